package io.tallyhall.range.escrow;

import io.tallyhall.api.Answer;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.HolderName;
import io.tallyhall.ledger.claims.DenialGrounds;
import io.tallyhall.ledger.claims.EndTurn;
import io.tallyhall.ledger.state.Holds;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.Waits;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Logs the holders' runs of {@link LateEnds} in the order of their instants, so that a backlog of
 * any length takes one round of messages. An end waits only while its own holder has none before
 * it, so no wait is circular. If nothing moves all the same, the ends are judged as they stand.
 */
final class EndMerger {
  private final LeaderTerm term;
  private final Exactness exactness;
  private final GatherPolicy gathering;
  private final Map<HolderName, ClaimLine> lines = new TreeMap<>();

  /** Behind the last claim that was logged in its turn, until that has been judged. */
  private @Nullable EndTurn turn;

  private int unjudged;

  /**
   * Merging has waited in vain at this instant, and rests until the ends have passed it without.
   */
  private long stuckAtMs = Long.MIN_VALUE;

  private long movedAtNanos;
  private boolean isInARound;

  EndMerger(LeaderTerm term, Exactness exactness, GatherPolicy gathering) {
    this.term = term;
    this.exactness = exactness;
    this.gathering = gathering;
  }

  /** For a line that has got claims. */
  void enlist(HolderName holder, ClaimLine line) {
    lines.put(holder, line);
    term.pipeline().keepTicking();
  }

  boolean isWaiting() {
    return lines.values().stream().anyMatch(line -> !line.isEmpty());
  }

  /** Ends after the next event must wait for it. 0 while none can be merged. */
  long mergesThroughMs(Account account) {
    return term.node().usesFormat8()
            && account.keepsOrder()
            && exactness.hasExactPools()
            && !gathering.awaitsGathering(account, exactness)
            && exactness.exactThroughMs(account) - Holds.GRACE_MS > stuckAtMs
        ? Math.min(account.order().nextEventMs(), Answer.NEVER - 1)
        : 0;
  }

  void putOff(HolderName holder, long endMs) {
    ClaimLine line = lines.get(holder);
    if (line != null) {
      line.miss(endMs);
    }
  }

  void tick(Account account) {
    if (isWaiting()) {
      gathering.wantCensus();
      if (term.node().nanos() - movedAtNanos > term.waits().nanos(Waits.Wait.PARKED)) {
        stuckAtMs = Math.max(stuckAtMs, endedBeforeMs());
      }
      merge(account);
    }
  }

  void merge(Account account) {
    if (!isWaiting()) {
      return;
    } else if (!isInARound) {
      isInARound = true;
      movedAtNanos = term.node().nanos();
    }
    logThrough(account, mergesThroughMs(account));
    // Holders that each waited for another's next run would take one round after the other.
    if (isWaiting() && awaitedBeforeMs() > endedBeforeMs()) {
      logThrough(account, 0);
    }
    if (!isWaiting()) {
      isInARound = false;
      lines.values().forEach(ClaimLine::beginRound);
    }
  }

  /** Each pass logs the ends that lie within the grace of the earliest that is left. */
  private void logThrough(Account account, long throughMs) {
    for (boolean moved = true; moved; ) {
      moved = false;
      long dueMs = Math.min(throughMs, beyondTheGrace(endedBeforeMs()));
      for (ClaimLine line : lines.values()) {
        moved |= logInTurn(account, line, dueMs) || logOutOfTurn(line, dueMs, throughMs);
      }
    }
  }

  /** Returns the turn of a holder's claims up to that number, and puts the next behind them. */
  EndTurn follow(HolderName holder, long number) {
    EndTurn theirs = currentTurn();
    turn = theirs.after(holder, number);
    return theirs;
  }

  private boolean logInTurn(Account account, ClaimLine line, long dueMs) {
    int count = 0;
    for (; line.nextEndMs() <= dueMs; count++) {
      line.take();
    }
    if (count > 0) {
      movedAtNanos = term.node().nanos();
      DenialGrounds grounds = exactness.groundsOnceEnded(account);
      turn = currentTurn();
      line.submit(count, grounds.in(turn));
      unjudged++;
      term.pipeline().afterLog(() -> turn = --unjudged == 0 ? null : turn);
    }
    return count > 0;
  }

  private boolean logOutOfTurn(ClaimLine line, long dueMs, long throughMs) {
    int count = 0;
    while (!line.isEmpty()
        && line.nextEndMs() > dueMs
        && line.nextEndMs() > Math.min(throughMs, beyondTheGrace(line.endedBeforeMs()))) {
      line.miss(line.take());
      count++;
    }
    if (count > 0) {
      line.submit(count, null);
    }
    return count > 0;
  }

  private EndTurn currentTurn() {
    return turn != null ? turn : new EndTurn(term.ledger().bounds().last(), null, 0);
  }

  private long endedBeforeMs() {
    return leastOverHolders(ClaimLine::endedBeforeMs);
  }

  /** The same, over the holders whose run may yet come in this round. */
  private long awaitedBeforeMs() {
    return leastOverHolders(line -> line.hasHadItsRun() ? Long.MAX_VALUE : line.endedBeforeMs());
  }

  private long leastOverHolders(ToLongFunction<ClaimLine> timeMs) {
    return exactness.endedBeforeMs(
        answer -> {
          ClaimLine line = lines.get(answer.holder());
          return line != null && line.speaksFor(answer.bounds().last())
              ? timeMs.applyAsLong(line)
              : 0;
        });
  }

  private static long beyondTheGrace(long timeMs) {
    return Math.min(timeMs, Long.MAX_VALUE - Holds.GRACE_MS) + Holds.GRACE_MS - 1;
  }
}
