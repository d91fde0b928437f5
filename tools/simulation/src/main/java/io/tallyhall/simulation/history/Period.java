package io.tallyhall.simulation.history;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import java.util.Objects;

/** A span of time, worked out here by plain arithmetic rather than by the ledger's calendar. */
public record Period(long startMs, long endMs) {
  /** For minutes, hours and days in UTC, with or without an anchor, and for lifetimes. */
  public static Period of(LimitSpec spec, long atMs) {
    long length =
        switch (spec.period()) {
          case MINUTE -> 60_000;
          case HOUR -> 3_600_000;
          case DAY -> 86_400_000;
          case LIFETIME -> 0;
          default -> throw new IllegalArgumentException("no fixed length: " + spec.period());
        };
    if (length == 0) {
      return new Period(0, Answer.NEVER);
    }
    long start =
        atMs - Math.floorMod(atMs - Objects.requireNonNullElse(spec.anchorMs(), 0L), length);
    return new Period(start, start + length);
  }

  /** The period that an answer names by its start; a lifetime's start may be any instant. */
  static Period startingAt(LimitSpec spec, long startMs, Exchange source) {
    Period period = of(spec, startMs);
    source.require(
        period.endMs == Answer.NEVER || period.startMs == startMs,
        "periods",
        "no period starts then");
    return period;
  }
}
