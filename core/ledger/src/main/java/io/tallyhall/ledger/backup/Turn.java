package io.tallyhall.ledger.backup;

import io.tallyhall.api.Answer;

/** A place in the order of a replay: a millisecond, and one of three steps within it. */
record Turn(long timeMs, Step step) implements Comparable<Turn> {
  static final Turn NEVER = ofWork(Answer.NEVER);

  enum Step {
    CHANGES,
    WORK,
    REFUNDS
  }

  static Turn ofWork(long timeMs) {
    return new Turn(timeMs, Step.WORK);
  }

  boolean isBefore(Turn other) {
    return compareTo(other) < 0;
  }

  Turn orLater(Turn other) {
    return isBefore(other) ? other : this;
  }

  Turn orEarlier(Turn other) {
    return isBefore(other) ? this : other;
  }

  @Override
  public int compareTo(Turn other) {
    return timeMs == other.timeMs ? step.compareTo(other.step) : Long.compare(timeMs, other.timeMs);
  }
}
