package io.tallyhall.node.admission;

/**
 * How long a full I/O thread may pace any connection. A caller with 30 calls a second saves a
 * packet only at a far longer pace than {@link Pace} otherwise gives. That wait pays only while
 * calls queue for this thread anyway. See journal/full-io-threads.md.
 */
final class Relief {
  /** A thread's host may take the rest unseen. */
  private static final double FULL_SHARE = 0.75;

  /** After a longer one, TCP would acknowledge most answers in packets of their own. */
  private static final int MOST_MICROS = 48_000;

  /** A shorter one saves a light connection nothing, and a busy one may have it anyway. */
  private static final int LEAST_MICROS = 16_000;

  /** Few steps, since each change is told to every connection. */
  private static final int STEP_MICROS = 8_000;

  // From nothing to the most, and back. So a hiccup costs little, and a backlog has time to drain.
  private static final double RISING_NANOS = 250e6;
  private static final double FALLING_NANOS = 1_500e6;

  private static final int PACES_PER_TIMEOUT = 3;

  /** One frame is gathered while another is answered, and a backlog needs room to fill them. */
  private static final int FRAMES_IN_WINDOW = 3;

  /** From 0 to 1. */
  private double level;

  private long passages;
  private long heldNanos;

  /** See {@link Admission#heldByThisThread}. */
  void held(int count, long nanos) {
    passages += count;
    heldNanos += count * nanos;
  }

  /**
   * Ends an interval. If calls queue mainly elsewhere, fewer packets would not help them, and wider
   * windows would lengthen that queue.
   *
   * @param busyShare how much of it the thread ran or waited for a core
   * @param queuedMs a call's mean wait for any thread or log
   */
  void adapt(long elapsedNanos, double busyShare, double queuedMs) {
    // A call passes twice: on its way in, and as an answer.
    double hereMs = 2 * heldNanos / 1e6 / Math.max(1, passages);
    passages = 0;
    heldNanos = 0;
    boolean rises =
        busyShare > FULL_SHARE && hereMs > Math.max(Credit.LONGEST_QUEUE_MS, queuedMs / 2);
    level = Math.clamp(level + elapsedNanos / (rises ? RISING_NANOS : -FALLING_NANOS), 0, 1);
  }

  /** For a connection whose own rate asks for that pace, and whose calls have that timeout. */
  int microsFor(double wantedMicros, long timeoutMs) {
    double most = Math.min(wantedMicros, 1e3 * timeoutMs / PACES_PER_TIMEOUT);
    double micros = Math.min(most, level * (MOST_MICROS + STEP_MICROS / 2.0));
    return micros < LEAST_MICROS ? 0 : (int) micros / STEP_MICROS * STEP_MICROS;
  }

  /** What the connection's window needs beyond its {@link Credit}, which covers shorter paces. */
  static int moreWindow(int micros, double callsPerMicro) {
    return (int) Math.ceil(FRAMES_IN_WINDOW * Math.max(0, micros - LEAST_MICROS) * callsPerMicro);
  }
}
