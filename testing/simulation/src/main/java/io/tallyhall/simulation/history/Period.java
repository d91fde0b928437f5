package io.tallyhall.simulation.history;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.simulation.world.ZoneTable;
import java.util.Objects;

/** A span of time, worked out here by plain arithmetic rather than by the ledger's calendar. */
public record Period(long startMs, long endMs) {
  /**
   * For minutes, hours and days at a fixed offset, with or without an anchor, and for lifetimes.
   */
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
    long midnightMs = -1_000L * ZoneTable.offsetSeconds(spec.timeZone());
    long start =
        atMs
            - Math.floorMod(atMs - Objects.requireNonNullElse(spec.anchorMs(), midnightMs), length);
    return new Period(start, start + length);
  }
}
