package io.tallyhall.range.escrow;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.claims.DenialGrounds;
import io.tallyhall.ledger.state.Holds;
import io.tallyhall.range.leader.LeaderTerm;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A holder's overdue ends of holds, where home must keep their order. They are claimed together and
 * oldest first, one such <i>run</i> at a time, so that home can {@link EndMerger merge} the runs.
 */
final class LateEnds {
  interface End {
    Position key();

    long endMs();

    boolean wasPutOff();

    /** The grounds are for one of home's own, if it has its turn. */
    void claim(@Nullable DenialGrounds grounds);

    /** Answers a caller who cannot wait any longer. True if that was the end of it. */
    boolean timeOut();
  }

  private final LeaderTerm term;
  private final Holder holder;
  private final ClaimSender sender;
  private final List<End> waiting = new ArrayList<>();

  /** Home's last word, until it has been acted on. */
  private @Nullable Recall recall;

  private boolean hasNews;
  private boolean isRunDue;
  private boolean isLogging;

  LateEnds(LeaderTerm term, Holder holder, ClaimSender sender) {
    this.term = term;
    this.holder = holder;
    this.sender = sender;
  }

  void add(End end) {
    waiting.add(end);
    hasNews = true;
    runSoon();
  }

  void receive(Recall news) {
    recall = news;
    hasNews = true;
    runSoon();
  }

  boolean isIdle() {
    return waiting.isEmpty() && !isLogging;
  }

  boolean awaitRecall() {
    return waiting.stream().anyMatch(End::wasPutOff);
  }

  void tick() {
    waiting.removeIf(End::timeOut);
  }

  void evictUnowned() {
    List<End> gone =
        waiting.stream()
            .filter(end -> holder.epoch.isOver() || !term.pipeline().owns(end.key()))
            .toList();
    waiting.removeAll(Set.copyOf(gone));
    gone.forEach(end -> end.claim(null));
  }

  /** At the end of the turn, so that all that one sweep or one batch of verdicts adds is in it. */
  void runSoon() {
    if (hasNews && !isRunDue && !waiting.isEmpty()) {
      isRunDue = true;
      term.node().soon(this::run);
    }
  }

  private void run() {
    isRunDue = false;
    Account account = holder.account();
    if (account == null || isLogging || !sender.isRunOver() || (recall == null && awaitRecall())) {
      return;
    }
    hasNews = false;
    Recall last = requireNonNullElse(recall, Recall.NONE);
    // Home would only put off what lies beyond an end that is not here.
    long mergedMs =
        Math.min(last.endsThroughMs(), endedThroughMs(account, waiting) + Holds.GRACE_MS);
    long throughMs = Math.max(last.throughMs(), mergedMs);
    List<End> run = new ArrayList<>();
    waiting.removeIf(end -> (!end.wasPutOff() || end.endMs() - 1 <= throughMs) && run.add(end));
    if (run.isEmpty()) {
      return;
    }
    run.sort(Comparator.comparingLong(End::endMs));
    recall = run.stream().anyMatch(End::wasPutOff) ? null : recall;
    isLogging = true;
    if (account.isHome()) {
      holder.escrow.home(account).mergeOwn(run, endedThroughMs(account, run), this::logged);
    } else {
      sender.sendAsARun(() -> run.forEach(end -> end.claim(null)), this::logged);
    }
  }

  private void logged() {
    isLogging = false;
    runSoon();
  }

  private long endedThroughMs(Account account, List<End> ending) {
    Set<Position> keys = ending.stream().map(End::key).collect(toSet());
    return term.ledger().holds().endedThroughMs(account.first(), term.time().nowMs(), keys);
  }
}
