package io.tallyhall.range.escrow;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.claims.DenialGrounds;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** One holder's claims that wait at home for the {@link EndMerger}. They keep their order. */
abstract class ClaimLine {
  /** For each claim, the instant of the end that it names, or never. */
  private final ArrayDeque<Long> endsMs = new ArrayDeque<>();

  /** Those of them that no later claim's lies before. */
  private final ArrayDeque<Long> leastEndsMs = new ArrayDeque<>();

  private @Nullable RunMark mark;
  private boolean hasHadItsRun;

  /** The earliest end of the run that was logged out of turn, or put off. */
  private long missedMs = Long.MAX_VALUE;

  /**
   * Logs that many claims, which have been taken: with those grounds, or as if there were no line.
   */
  abstract void submit(int count, @Nullable DenialGrounds inTurn);

  /** A run whose first claims went to an earlier leader proves nothing. */
  final void note(RunMark newMark, boolean isWhole) {
    if (mark == null || isWhole || mark.first() != newMark.first()) {
      missedMs = isWhole ? Long.MAX_VALUE : 0;
    }
    mark = newMark;
    hasHadItsRun = newMark.isFinal();
  }

  /** Whether a whole run has come in this round, so that only the next can raise the mark. */
  final boolean hasHadItsRun() {
    return hasHadItsRun;
  }

  final void beginRound() {
    hasHadItsRun = false;
  }

  final void add(long endMs) {
    endsMs.add(endMs);
    while (!leastEndsMs.isEmpty() && leastEndsMs.getLast() > endMs) {
      leastEndsMs.removeLast();
    }
    leastEndsMs.add(endMs);
  }

  final boolean isEmpty() {
    return endsMs.isEmpty();
  }

  final long nextEndMs() {
    return isEmpty() ? Answer.NEVER : endsMs.getFirst();
  }

  final long take() {
    long endMs = endsMs.removeFirst();
    if (leastEndsMs.getFirst() == endMs) {
      leastEndsMs.removeFirst();
    }
    return endMs;
  }

  final void miss(long endMs) {
    missedMs = Math.min(missedMs, endMs);
  }

  final boolean speaksFor(Position last) {
    return mark != null && mark.last().compareTo(last) >= 0;
  }

  /** Each of the holder's ends before this is over, or has been logged in its turn. */
  final long endedBeforeMs() {
    long markedMs = mark == null ? 0 : Math.min(mark.beforeMs(), missedMs);
    return isEmpty() ? markedMs : Math.min(markedMs, leastEndsMs.getFirst());
  }
}
