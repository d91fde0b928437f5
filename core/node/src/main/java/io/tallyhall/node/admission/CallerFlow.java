package io.tallyhall.node.admission;

import io.tallyhall.api.FlowControl;
import io.tallyhall.api.fairness.Patience;
import org.jspecify.annotations.Nullable;

/**
 * What one connection has sent, and the pace and window that it has been told. While the node is
 * crowded, the windows together hold only what it can answer in the time that clients keep back.
 * The backlog then waits in the clients, oldest call first, and costs the node nothing. Afterwards
 * a window doubles every second.
 */
public final class CallerFlow {
  private static final int LEAST_WINDOW = 4;
  private static final double DOUBLING_NANOS = 1e9;
  private static final double SMOOTHING = 1.0 / 16;
  private static final long RATE_WINDOW_NANOS = 200_000_000;

  /** Fewer often come close together by chance, and a light caller was then paced. */
  private static final int CALLS_THAT_SHOW_A_RATE = 16;

  /** So that a request spends about a quarter of its time unread at most. */
  private static final long PATIENCE_PER_INTERVAL_BEHIND_MS =
      4 * Admission.INTERVAL_NANOS / 1_000_000;

  private static final int INTERVALS_TO_OBEY = 2;

  /** About five seconds, in which a flood need not show again that a cut does not stop it. */
  private static final int INTERVALS_OF_DISTRUST = 125;

  private final Admission node;
  private final Pace pace;
  private FlowControl told = FlowControl.INITIAL;
  private long lastActiveInterval = -1;
  private long lastTimeoutMs;
  private double usualTimeoutMs = Double.NaN;

  /** Remembered, since attempts that have waited in the client show only what is left of it. */
  private double wholeTimeoutMs;

  private long sizedAtNanos;
  private double crowdedAtNanos = Double.NEGATIVE_INFINITY;
  private long countingSinceNanos;
  private int counted;
  private double callsPerMicro;
  private int intervalsBehind;

  /** What {@link #intervalsBehind} was when the window was cut, or 0 while it is whole. */
  private int cutAt;

  private long distrustedUntil;

  /** What was sent under a larger window is still on its way after a cut. */
  private int formerWindow;

  private long formerWindowUntil;

  CallerFlow(Admission node) {
    this.node = node;
    pace = node.pace;
    countingSinceNanos = pace.ageNanos();
  }

  /**
   * What waits in a socket cannot be counted, so a caller whose socket stays behind has its window
   * cut. If it stays behind as long again, it is beyond it.
   *
   * @param behind more of its bytes wait to be read
   */
  public void frameRead(boolean behind) {
    long interval = pace.interval();
    boolean isFirst = lastActiveInterval != interval;
    lastActiveInterval = interval;
    pace.frameRead(isFirst);
    if (!behind) {
      intervalsBehind = 0;
      cutAt = 0;
    } else if (isFirst && isLong(++intervalsBehind - cutAt, lastTimeoutMs)) {
      cutAt = cutAt == 0 ? intervalsBehind : cutAt;
      if (cutAt < intervalsBehind || interval < distrustedUntil) {
        distrustedUntil = interval + INTERVALS_OF_DISTRUST;
      }
    }
  }

  public void requestRead(long timeoutMs) {
    pace.requestRead();
    long countingNanos = pace.ageNanos() - countingSinceNanos;
    if (countingNanos >= (++counted < CALLS_THAT_SHOW_A_RATE ? RATE_WINDOW_NANOS : 1)) {
      callsPerMicro = counted * 1e3 / countingNanos;
      counted = 0;
      countingSinceNanos = pace.ageNanos();
    }
    lastTimeoutMs = timeoutMs;
    long countedMs = Math.min(timeoutMs, Admission.MOST_PATIENCE_MS);
    usualTimeoutMs =
        Double.isNaN(usualTimeoutMs)
            ? countedMs
            : usualTimeoutMs + (countedMs - usualTimeoutMs) * SMOOTHING;
  }

  /**
   * Whether a request beyond the window may have spent much of its time unread. If the I/O thread
   * is the slow one, no room ever fills, and only refusing catches up with the socket.
   */
  public boolean isFarBehind(long timeoutMs) {
    return pace.interval() < distrustedUntil && isLong(intervalsBehind, timeoutMs);
  }

  /**
   * How long a queue a request may join. Beyond the window that is a short one: such a caller keeps
   * any queue full, and its requests have waited in the socket as well.
   */
  public long timeToQueueMs(long timeoutMs, int owed) {
    if (owed <= (pace.interval() < formerWindowUntil ? formerWindow : told.window())) {
      return timeoutMs;
    }
    long shortMs = timeoutMs / 4;
    if (node.undecided() >= node.answeredIn((double) shortMs)) {
      crowdedAtNanos = pace.ageNanos();
    }
    return shortMs;
  }

  /** What to send with the next answers; null if the caller's last orders are near enough. */
  public @Nullable FlowControl update() {
    int size = Math.max(cutAt > 0 ? 0 : window(), Math.min(LEAST_WINDOW, node.answeredIn(0)));
    int micros = pace.microsFor(callsPerMicro);
    if (micros == told.paceMicros() && Math.abs(size - told.window()) <= told.window() / 8) {
      return null;
    }
    if (pace.interval() >= formerWindowUntil || size > formerWindow) {
      formerWindow = Math.max(size, told.window());
      formerWindowUntil = pace.interval() + INTERVALS_TO_OBEY;
    }
    told = new FlowControl(size, micros);
    return told;
  }

  private int window() {
    long now = pace.ageNanos();
    double faded = wholeTimeoutMs * Math.pow(0.5, (now - sizedAtNanos) / Pace.HALF_LIFE_NANOS);
    wholeTimeoutMs = usualTimeoutMs > faded ? usualTimeoutMs : faded;
    sizedAtNanos = now;
    int half = node.answeredIn(Math.floor(wholeTimeoutMs)) / 2;
    crowdedAtNanos =
        node.undecided() >= half ? now : Math.max(crowdedAtNanos, node.overrunAtNanos());
    long keptBackNanos = Patience.IN_CLIENT.keptBackNanos(((long) wholeTimeoutMs) * 1_000_000);
    double crowded =
        node.answeredIn(keptBackNanos / 1e6)
            * pace.partFor(callsPerMicro, node.answersPerMs() / 1e3);
    return (int) Math.min(half, crowded * Math.pow(2, (now - crowdedAtNanos) / DOUBLING_NANOS));
  }

  private static boolean isLong(int intervals, long timeoutMs) {
    return intervals > 1 && intervals > timeoutMs / PATIENCE_PER_INTERVAL_BEHIND_MS;
  }
}
