package io.tallyhall.range.periods;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Periods;
import io.tallyhall.ledger.earlier.Version1;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.platform.Zones;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/**
 * Fits this node's periods between the stored ones, which other zone rules may have made. A stored
 * boundary replaces the local one nearest to it, so a change of rules makes one period longer or
 * shorter. Merely cutting at it could leave an extra period of an hour, with a month's budget.
 */
public final class NodeCalendar implements Version1.LocalCalendar {
  private final Zones zones;

  public NodeCalendar(Zones zones) {
    this.zones = zones;
  }

  @Override
  public @Nullable Period periodAt(LimitSpec spec, Periods stored, long timeMs) {
    Allotment known = stored.find(timeMs);
    return known != null ? known.period() : periodWithin(spec, stored.gapAround(timeMs), timeMs);
  }

  public boolean knows(String zone) {
    return zones.find(zone) != null;
  }

  /** Null if the zone is unknown here. */
  public @Nullable Period periodWithin(LimitSpec spec, Period gap, long timeMs) {
    ZoneId zone = zones.find(spec.timeZone());
    if (zone == null) {
      return null;
    }
    long first =
        gap.startMs() == Period.ALL_TIME.startMs()
            ? gap.startMs()
            : Calendar.periodAt(spec, zone, gap.startMs()).boundaryNear(gap.startMs());
    // One millisecond back, a tie goes to the earlier boundary, and so to the longer period.
    long last =
        gap.isEndless()
            ? gap.endMs()
            : Calendar.periodAt(spec, zone, gap.endMs()).boundaryNear(gap.endMs() - 1);
    if (first >= last) {
      return gap;
    }
    Period local = Calendar.periodAt(spec, zone, Math.clamp(timeMs, first, last - 1));
    return new Period(
        local.startMs() == first ? gap.startMs() : local.startMs(),
        local.endMs() == last ? gap.endMs() : local.endMs());
  }
}
