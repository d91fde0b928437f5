package io.tallyhall.range.reference;

import java.util.Comparator;

/** Something that pays for work. */
class Source {
  /** In the order in which they pay. */
  enum Kind {
    SIZE,
    /** What a refund gave back of expired credit. */
    REFUNDED,
    PLAIN_GRANT,
    CREDIT
  }

  static final Comparator<Source> PAYING_ORDER =
      Comparator.<Source, Kind>comparing(source -> source.kind)
          .thenComparingLong(source -> source.expiresAtMs)
          .thenComparingInt(source -> source.firstSpan);

  final Kind kind;
  final String key;
  final long expiresAtMs;

  /** The number of the first span that could use it. */
  final int firstSpan;

  /** What is neither spent nor pledged. A cut can take a size's below 0. */
  long free;

  int lastSpan = Integer.MAX_VALUE;

  /** When it ended, by {@link PlainWallet#endings}. */
  int ending = Integer.MAX_VALUE;

  boolean isExpired;
  boolean isTakenBack;

  /** What a take-back found free, and what holds have given back since. */
  long removed;

  Source(Kind kind, String key, long expiresAtMs, int firstSpan) {
    this.kind = kind;
    this.key = key;
    this.expiresAtMs = expiresAtMs;
    this.firstSpan = firstSpan;
  }

  boolean isLive() {
    return !isExpired && !isTakenBack;
  }

  boolean isBought() {
    return kind == Kind.CREDIT && !key.equals("rollover");
  }

  long spare() {
    return isLive() ? Math.max(0, free) : 0;
  }

  void take(long amount) {
    free -= amount;
  }

  boolean paysBefore(Source other) {
    return PAYING_ORDER.compare(this, other) < 0;
  }
}
