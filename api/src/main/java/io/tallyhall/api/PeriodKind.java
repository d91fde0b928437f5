package io.tallyhall.api;

/** How often a limit starts again. The order is part of the wire and disk formats. */
public enum PeriodKind {
  MINUTE,
  HOUR,
  DAY,
  WEEK,
  MONTH,
  YEAR,
  LIFETIME,
  /** Only for a sliding limit. */
  SECOND,
  /** Caps what is held at once. */
  CONCURRENT;

  /** Whether such a limit has a single period. */
  public boolean isEndless() {
    return this == LIFETIME || this == CONCURRENT;
  }
}
