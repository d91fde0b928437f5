package io.tallyhall.api;

import java.util.random.RandomGenerator;

/**
 * Tells a late copy of a report or extension from a new call with the same fields. A sender draws a
 * series at random, and counts its calls in the order in which they begin. 0 is no number.
 */
public final class CallNumber {
  public static final long PER_SERIES = 10_000_000;

  /** Every number is then exact in JavaScript. */
  public static final long MAX_SERIES = 900_000_000;

  private CallNumber() {}

  public static long of(long series, long count) {
    Rules.checkRange("a call's series", series, 1, MAX_SERIES);
    Rules.checkRange("a call's count", count, 0, PER_SERIES - 1);
    return series * PER_SERIES + count;
  }

  /** It leaves room for counting on into later series. */
  public static long first(RandomGenerator random) {
    return of(random.nextLong(1, MAX_SERIES - PER_SERIES), 0);
  }

  /** A node numbers the reports of callers who sent no number, in series that no caller has. */
  public static long firstOfANode(RandomGenerator random) {
    return first(random) + MAX_SERIES * PER_SERIES;
  }

  public static boolean isOfANode(long call) {
    return call / PER_SERIES > MAX_SERIES;
  }

  public static boolean shareASeries(long call, long other) {
    return call / PER_SERIES == other / PER_SERIES;
  }

  /** Whether that call had surely begun by the time that the other did. */
  public static boolean beganBy(long call, long other) {
    return shareASeries(call, other) && call <= other;
  }
}
