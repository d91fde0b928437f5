package io.tallyhall.routing;

/** Whether a node may be polled about holds, by how long its polls have waited lately. */
final class PollPace {
  private static final int MOST_UNANSWERED = 64;

  /** About 100 ms. More polls would only add to what makes that node slow. */
  private static final int SWEEPS_BEFORE_LATE = 4;

  /** About a second. */
  private static final int SWEEPS_OF_REST = 40;

  private int lag;
  private int restLeft;

  /** How many whole sweeps the oldest poll has waited. A pause of this client adds none. */
  int lag() {
    return lag;
  }

  boolean admitsOneMore(int unanswered) {
    return unanswered < MOST_UNANSWERED && restLeft == 0;
  }

  boolean needsSweeps() {
    return lag > 0 || restLeft > 0;
  }

  void swept(int oldestLag) {
    lag = oldestLag;
    restLeft = lag >= SWEEPS_BEFORE_LATE ? SWEEPS_OF_REST : Math.max(0, restLeft - 1);
  }
}
