package io.tallyhall.range.escrow;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.Command;
import io.tallyhall.ledger.KeyState;
import io.tallyhall.ledger.Ledger;
import io.tallyhall.ledger.Outcome;
import io.tallyhall.ledger.PendingClaim;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.range.leader.LeaderContext;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.LogStep;
import io.tallyhall.range.leader.ProposalPipeline;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The requests that a holder cannot decide alone. Each is proposed as a command that may become a
 * claim, or waits for its verdict, or is parked with nothing in the log.
 */
final class ClaimRequests {
  private static final long PARK_NANOS = 250_000_000;
  private static final long VERDICT_NANOS = 500_000_000;

  /** Each batch of verdicts visits all that are parked, so more would slow what they wait for. */
  private static final int MAX_PARKED_ON_NODE = 3_072;

  private static final int MIN_PARKED = 128;

  private final ProposalPipeline pipeline;
  private final Ledger ledger;
  private final LeaderContext node;
  private final Holder holder;
  private final ClaimSender sender;
  private final ArrayDeque<Waiting> parked = new ArrayDeque<>();

  /** In the order of their claims. */
  private final ArrayDeque<Waiting> awaitingVerdict = new ArrayDeque<>();

  /** Commands that may become claims, submitted and not yet applied. */
  private int proposed;

  ClaimRequests(LeaderTerm term, Holder holder, ClaimSender sender) {
    pipeline = term.pipeline();
    ledger = term.ledger();
    node = term.node();
    this.holder = holder;
    this.sender = sender;
  }

  void claim(Command.OnKey command, Claimant claimant) {
    advance(new Waiting(command.position(), command, claimant));
  }

  /** Starts the claimant over once the claim on that key is copied. */
  void awaitCopy(Position key, Claimant claimant) {
    advance(new Waiting(key, null, claimant));
  }

  boolean mayAddClaims() {
    return proposed > 0;
  }

  /** Whether a parked request needs a notice: for a period, or to learn that a budget is exact. */
  boolean needsNotice(Account account) {
    return parked.stream().anyMatch(request -> request.gotAgain || request.lacksPeriod(account));
  }

  void receive(VerdictBatch batch) {
    sender.receive(
        batch,
        (number, claim, verdict) -> {
          if (!awaitingVerdict.isEmpty() && awaitingVerdict.getFirst().number == number) {
            awaitingVerdict.remove().judged(claim, verdict);
          }
        },
        () -> retryParked(false));
  }

  /** Oldest first. {@code claimAgain} also frees those that wait for a budget to become exact. */
  void retryParked(boolean claimAgain) {
    for (int left = parked.size(); left > 0 && !parked.isEmpty(); left--) {
      Waiting request = parked.remove();
      request.gotAgain &= !claimAgain;
      advance(request);
    }
  }

  /** True while requests wait. */
  boolean tick() {
    retryParked(false);
    while (!awaitingVerdict.isEmpty() && awaitingVerdict.getFirst().hasWaited(VERDICT_NANOS)) {
      awaitingVerdict.remove().claimant.giveUpInDoubt();
    }
    return !parked.isEmpty() || !awaitingVerdict.isEmpty();
  }

  /** After a split, which leaves no claim pending, or the end of the term. */
  void evictUnowned() {
    retryParked(false);
    while (!awaitingVerdict.isEmpty()) {
      awaitingVerdict.remove().claimant.abandoned(true);
    }
  }

  private void advance(Waiting request) {
    Account account = holder.account();
    Command.OnKey command = request.command;
    if (account == null
        || !pipeline.owns(request.key)
        || (command == null && !ledger.claims().isPending(request.key))) {
      request.claimant.applied(Outcome.Plain.MOVED);
    } else if (request.hasWaited(PARK_NANOS)) {
      request.refuse();
    } else if (command != null && request.mayBeProposed(account, command)) {
      proposed += account.isHome() ? 0 : 1;
      request.counted = !account.isHome();
      pipeline.submit(holder.mayClaim(account, command), request);
    } else if (parked.size() >= Math.max(MIN_PARKED, MAX_PARKED_ON_NODE / node.ledRanges())) {
      request.refuse();
    } else {
      parked.add(request);
      if (request.lacksPeriod(account)) {
        holder.askUnlessExpecting();
      }
    }
  }

  private final class Waiting implements LogStep {
    final Position key;

    /** Null if it waits only for another request's claim on the key. */
    final Command.@Nullable OnKey command;

    final Claimant claimant;
    final long sinceNanos = node.nanos();
    long number;
    boolean counted;
    boolean gotAgain;

    Waiting(Position key, Command.@Nullable OnKey command, Claimant claimant) {
      this.key = key;
      this.command = command;
      this.claimant = claimant;
    }

    boolean mayBeProposed(Account account, Command.OnKey next) {
      boolean waitsForExactness =
          gotAgain
              && !(next instanceof Command.OnNewKey onNewKey
                  && holder.decidesAlone(account, onNewKey));
      return !waitsForExactness
          && !lacksPeriod(account)
          && (account.isHome()
              || (sender.hasRoomFor(next, proposed) && !holder.escrow.isDrainingForSplit()));
    }

    /** Home opens its own periods, and any other holder is told of them. */
    boolean lacksPeriod(Account account) {
      return !account.isHome()
          && command instanceof Command.OnNewKey onNewKey
          && !account.hasPeriods(account.limitSet().limitsOn(onNewKey.cost()), pipeline.nowMs());
    }

    boolean hasWaited(long nanos) {
      return node.nanos() > Math.min(sinceNanos + nanos, claimant.deadlineNanos());
    }

    void refuse() {
      claimant.refuse(
          command == null
              ? "busy: another attempt on this key is undecided"
              : "busy: budget could not be fetched in time");
    }

    void judged(PendingClaim claim, Verdict verdict) {
      Account account = requireNonNull(holder.account());
      holder.judged(account, claim.claim(), verdict);
      KeyState state = claim.stateAfter(verdict, account.limitSet());
      if (state == null) {
        gotAgain = true;
        advance(this);
      } else {
        claimant.applied(state);
      }
    }

    @Override
    public void applied(Outcome outcome) {
      leaveLog();
      switch (outcome) {
        case PendingClaim _ -> {
          number = sender.pending().next() - 1;
          awaitingVerdict.add(this);
          sender.sendSoon();
        }
        case Outcome.Judged(PendingClaim claim, Verdict verdict) -> judged(claim, verdict);
        default -> claimant.applied(outcome);
      }
    }

    @Override
    public void abandoned(boolean wasProposed) {
      leaveLog();
      claimant.abandoned(wasProposed);
    }

    @Override
    public void shed() {
      leaveLog();
      claimant.shed();
    }

    @Override
    public long deadlineNanos() {
      return claimant.deadlineNanos();
    }

    private void leaveLog() {
      proposed -= counted ? 1 : 0;
    }
  }
}
