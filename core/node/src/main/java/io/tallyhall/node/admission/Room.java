package io.tallyhall.node.admission;

import io.tallyhall.api.fairness.Patience;

/** How many attempts a node can answer in a given time, by the rate that it has shown. */
final class Room {
  /** No range keeps an attempt waiting longer, however patient its caller. */
  static final long MOST_PATIENCE_MS = 500;

  static final int LEAST = 256;

  /** Assumed until the node shows more, or less. */
  private static final double USUAL_ANSWERS_PER_MS = 40;

  private static final double MEMORY_NANOS = 10e9;

  /** In each interval in which the node shows that it has become slower. */
  private static final double FALL = 0.8;

  /** In each other interval, while the rate is below the usual one. */
  private static final double RECOVERY = 1.02;

  private final int most;
  private double answersPerMs = USUAL_ANSWERS_PER_MS;
  private double lastAnswersPerMs;

  Room(int most) {
    this.most = most;
  }

  int most() {
    return most;
  }

  /** The last of more attempts than this would be answered too late. */
  int within(long timeoutMs) {
    return answeredIn((double) Math.min(timeoutMs, MOST_PATIENCE_MS));
  }

  /** The same for attempts that have waited in their clients for as long as they may. */
  int afterWaiting(long timeoutMs) {
    long patienceNanos = Math.min(timeoutMs, MOST_PATIENCE_MS) * 1_000_000;
    return answeredIn(Patience.IN_CLIENT.keptBackNanos(patienceNanos) / 1e6);
  }

  /**
   * Ends an interval.
   *
   * @param strained it had more than it could answer in time, so this is all that it can do now
   */
  void shown(int answers, long elapsedNanos, boolean strained) {
    double faded = answersPerMs * MEMORY_NANOS / (MEMORY_NANOS + elapsedNanos);
    double assumed =
        strained
            ? answersPerMs * FALL
            : Math.max(faded, Math.min(USUAL_ANSWERS_PER_MS, answersPerMs * RECOVERY));
    lastAnswersPerMs = answers * 1e6 / elapsedNanos;
    answersPerMs = Math.max(assumed, lastAnswersPerMs);
  }

  /** Calls that another node has been answering count as shown. */
  void expect(double callsPerSecond) {
    answersPerMs = Math.max(answersPerMs, lastAnswersPerMs + callsPerSecond / 1e3);
  }

  double answersPerSecond() {
    return answersPerMs * 1e3;
  }

  private int answeredIn(double millis) {
    return Math.min(most, Math.max(LEAST, (int) (answersPerMs * millis)));
  }
}
