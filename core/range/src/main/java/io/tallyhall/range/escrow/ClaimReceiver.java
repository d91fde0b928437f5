package io.tallyhall.range.escrow;

import static java.util.Objects.requireNonNull;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.HolderName;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.claims.DenialGrounds;
import io.tallyhall.ledger.claims.NumberedQueue;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.range.leader.LeaderContext;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.ProposalPipeline;
import io.tallyhall.range.leader.RangeTime;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Home's end of each {@link ClaimSender}: logs every claim once, in order, and sends verdicts. */
final class ClaimReceiver {
  private final class Sender extends ClaimLine {
    final ArrayDeque<ClaimBatch> batches = new ArrayDeque<>();

    /** Its claims before this number are judged, in line, or on their way through the log. */
    long submitted;

    /**
     * A claim before this number may have failed to end its hold. The holder's marks count on that
     * end until it has copied the verdict.
     */
    long doubted;

    Sender(long judged) {
      submitted = judged;
      doubted = judged;
    }

    @Override
    void submit(int count, @Nullable DenialGrounds inTurn) {
      for (int left = count; left > 0; ) {
        ClaimBatch batch = batches.removeFirst();
        int size = batch.claims().size();
        if (left < size) {
          batches.addFirst(batch.part(left, size));
        }
        left -= size;
        log(this, batch.part(0, Math.min(size, left + size)), inTurn);
      }
    }
  }

  private final ProposalPipeline pipeline;
  private final RangeTime time;
  private final LedgerState ledger;
  private final LeaderContext node;
  private final Home home;
  private final Exactness exactness;
  private final EndMerger ends;
  private final Map<HolderName, Sender> senders = new HashMap<>();

  ClaimReceiver(LeaderTerm term, Home home, Exactness exactness, EndMerger ends) {
    pipeline = term.pipeline();
    time = term.time();
    ledger = term.ledger();
    node = term.node();
    this.home = home;
    this.exactness = exactness;
    this.ends = ends;
  }

  void receive(Account account, ClaimBatch batch) {
    long judged = ledger.claims().verdicts(account, batch.holder()).next();
    Sender sender = senders.computeIfAbsent(batch.holder(), _ -> new Sender(judged));
    long next = Math.max(sender.submitted, batch.copied());
    if (batch.first() > next) {
      // An earlier batch is lost or late, and the holder will go back to it.
      send(account, batch.holder(), next, List.of());
      return;
    } else if (judged > batch.first()) {
      sendVerdicts(account, batch);
    }
    ClaimBatch fresh = batch.from(next);
    if (!fresh.claims().isEmpty()) {
      sender.submitted = next + fresh.claims().size();
      take(account, sender, fresh);
    }
    // Only now is every later command behind the ends that the mark counts on.
    if (batch.mark() != null && batch.copied() >= sender.doubted && sender.isEmpty()) {
      exactness.noteMark(batch.holder().first(), batch.mark());
    }
  }

  private void take(Account account, Sender sender, ClaimBatch batch) {
    RunMark run = batch.run();
    if (run == null && sender.isEmpty()) {
      log(sender, batch, null);
      return;
    } else if (run != null) {
      sender.note(run, batch.first() <= run.first());
    }
    sender.batches.add(batch);
    batch.claims().forEach(claim -> sender.add(claim.endsByMs()));
    ends.enlist(batch.holder(), sender);
    ends.merge(account);
  }

  private void log(Sender sender, ClaimBatch batch, @Nullable DenialGrounds inTurn) {
    Account account = requireNonNull(home.account());
    long next = batch.first();
    for (Claim claim : batch.claims()) {
      next++;
      exactness.noteClaim(claim, time.nowMs());
      if (claim.kind() == Claim.Kind.SETTLEMENT && lacksPeriod(account, claim)) {
        sender.doubted = next;
      }
    }
    if (inTurn == null) {
      judge(account, batch);
    } else {
      submit(account, batch, inTurn.in(ends.follow(batch.holder(), next - 1)));
    }
    pipeline.afterLog(() -> judged(batch));
  }

  private static boolean lacksPeriod(Account account, Claim claim) {
    for (int line = 0; line < claim.lineCount(); line++) {
      if (claim.share(account, line) == null) {
        return true;
      }
    }
    return false;
  }

  /** One command for each run of claims that have the same grounds, which is usually all. */
  private void judge(Account account, ClaimBatch batch) {
    int from = 0;
    long latestMs = 0;
    for (int i = 0; i < batch.claims().size(); i++) {
      if (!batch.claims().get(i).onlyFrees(account)) {
        long sinceMs = batch.sinceMs(i, time.nowMs());
        if (latestMs != 0
            && exactness.isExactFor(account, sinceMs) != exactness.isExactFor(account, latestMs)) {
          submit(account, batch.part(from, i), exactness.grounds(account, latestMs));
          from = i;
          latestMs = 0;
        }
        latestMs = Math.max(latestMs, sinceMs);
      }
    }
    submit(account, batch.part(from, batch.claims().size()), exactness.grounds(account, latestMs));
  }

  private void submit(Account account, ClaimBatch batch, DenialGrounds grounds) {
    pipeline.submit(
        new Command.Judge(
            account.first(),
            account.name(),
            batch.holder(),
            batch.copied(),
            batch.first(),
            batch.claims(),
            grounds));
  }

  private void judged(ClaimBatch batch) {
    Account account = home.account();
    if (account != null) {
      List<Verdict> verdicts = sendVerdicts(account, batch);
      for (int i = 0; i < Math.min(verdicts.size(), batch.claims().size()); i++) {
        long sinceMs = batch.sinceMs(i, ledger.timeMs());
        home.judged(account, batch.holder(), batch.claims().get(i), sinceMs, verdicts.get(i));
      }
    }
  }

  private List<Verdict> sendVerdicts(Account account, ClaimBatch batch) {
    NumberedQueue<Verdict> stored = ledger.claims().verdicts(account, batch.holder());
    // Otherwise the batch is a late copy, whose verdicts the holder has.
    List<Verdict> verdicts =
        stored.first() <= batch.first() ? stored.from(batch.first()) : List.of();
    if (!verdicts.isEmpty()) {
      send(account, batch.holder(), batch.first(), verdicts);
    }
    return verdicts;
  }

  private void send(Account account, HolderName holder, long first, List<Verdict> verdicts) {
    var message = new VerdictBatch(account.name(), first, verdicts, exactness.usageProof(account));
    node.messenger().send(holder.address(), message.encodeFrom(account));
  }
}
