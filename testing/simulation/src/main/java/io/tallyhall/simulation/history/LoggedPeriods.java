package io.tallyhall.simulation.history;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.simulation.world.ZoneTable;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The periods that ranges have stored for the limits in disputed zones. Arithmetic can only say
 * roughly where those lie, so answers are judged by these, and these must tile time.
 */
public final class LoggedPeriods {
  private static final long SHIFT_MS = ZoneTable.MAX_SHIFT_SECONDS * 1_000L;

  private record Name(String workspace, String limit, LimitSpec spec) {}

  private final Map<Name, NavigableMap<Long, Period>> byStart = new HashMap<>();

  /** Takes a period that some range holds, as often as it likes. */
  public void add(String workspace, String limit, LimitSpec spec, Period period) {
    if (!ZoneTable.isDisputed(spec.timeZone())) {
      return;
    }
    Name name = new Name(workspace, limit, spec);
    NavigableMap<Long, Period> periods = periodsOf(name);
    if (period.equals(periods.get(period.startMs()))) {
      return;
    }
    Period usual = Period.of(spec, (period.startMs() + period.endMs()) / 2);
    require(
        Math.abs(period.startMs() - usual.startMs()) <= SHIFT_MS
            && Math.abs(period.endMs() - usual.endMs()) <= SHIFT_MS,
        name,
        period + " follows no node's zone rules");
    for (Period other : periods.values()) {
      long gapMs = Math.max(period.startMs() - other.endMs(), other.startMs() - period.endMs());
      require(gapMs >= 0, name, period + " overlaps " + other);
      require(gapMs == 0 || gapMs > 2 * SHIFT_MS, name, period + " does not meet " + other);
    }
    periods.put(period.startMs(), period);
  }

  /** Where none was stored, a period that no answer names and in which nothing can be found. */
  Period at(String workspace, String limit, LimitSpec spec, long atMs) {
    if (!ZoneTable.isDisputed(spec.timeZone())) {
      return Period.of(spec, atMs);
    }
    Map.Entry<Long, Period> before = periodsOf(new Name(workspace, limit, spec)).floorEntry(atMs);
    return before != null && atMs < before.getValue().endMs()
        ? before.getValue()
        : new Period(atMs - 1, atMs + 2);
  }

  private NavigableMap<Long, Period> periodsOf(Name name) {
    return byStart.computeIfAbsent(name, _ -> new TreeMap<>());
  }

  private static void require(boolean condition, Name name, String problem) {
    if (!condition) {
      throw new Violation("periods", name.workspace() + " " + name.limit() + ": " + problem);
    }
  }
}
