package io.tallyhall.simulation.history;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.audit.limits.AuditedPeriod;
import io.tallyhall.simulation.world.Violation;
import io.tallyhall.simulation.world.ZoneTable;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongFunction;

/**
 * The periods that ranges have stored for the limits in disputed zones. Arithmetic can only say
 * roughly where those lie, so answers are judged by these, and these must tile time.
 */
public final class LoggedPeriods {
  private static final long SHIFT_MS = ZoneTable.MAX_SHIFT_SECONDS * 1_000L;

  private record Name(String workspace, String limit, LimitSpec spec) {}

  private final Map<Name, NavigableMap<Long, AuditedPeriod>> byStart = new HashMap<>();

  /** Takes a period that some range holds, as often as it likes. */
  public void add(String workspace, String limit, LimitSpec spec, AuditedPeriod period) {
    if (!ZoneTable.isDisputed(spec.timeZone())) {
      return;
    }
    Name name = new Name(workspace, limit, spec);
    NavigableMap<Long, AuditedPeriod> periods = periodsOf(name);
    if (period.equals(periods.get(period.startMs()))) {
      return;
    }
    AuditedPeriod usual =
        AuditedPeriod.containing(unshifted(spec), (period.startMs() + period.endMs()) / 2);
    require(
        Math.abs(period.startMs() - usual.startMs()) <= SHIFT_MS
            && Math.abs(period.endMs() - usual.endMs()) <= SHIFT_MS,
        name,
        period + " follows no node's zone rules");
    for (AuditedPeriod other : periods.values()) {
      long gapMs = Math.max(period.startMs() - other.endMs(), other.startMs() - period.endMs());
      require(gapMs >= 0, name, period + " overlaps " + other);
      require(gapMs == 0 || gapMs > 2 * SHIFT_MS, name, period + " does not meet " + other);
    }
    periods.put(period.startMs(), period);
  }

  public LongFunction<AuditedPeriod> calendar(String workspace, String limit, LimitSpec spec) {
    return ZoneTable.isDisputed(spec.timeZone())
        ? atMs -> at(workspace, limit, spec, atMs)
        : AuditedPeriod.calendar(spec);
  }

  /** Empty unless the zone is disputed. */
  public List<AuditedPeriod> stored(String workspace, String limit, LimitSpec spec) {
    return List.copyOf(periodsOf(new Name(workspace, limit, spec)).values());
  }

  /** Where none was stored, a period that no answer names and in which nothing can be found. */
  AuditedPeriod at(String workspace, String limit, LimitSpec spec, long atMs) {

    Map.Entry<Long, AuditedPeriod> before =
        periodsOf(new Name(workspace, limit, spec)).floorEntry(atMs);
    return before != null && atMs < before.getValue().endMs()
        ? before.getValue()
        : new AuditedPeriod(atMs - 1, atMs + 2);
  }

  private static LimitSpec unshifted(LimitSpec spec) {
    String zone = ZoneOffset.ofTotalSeconds(ZoneTable.offsetSeconds(spec.timeZone())).getId();
    return new LimitSpec(spec.meter(), spec.period(), zone, spec.anchorMs());
  }

  private NavigableMap<Long, AuditedPeriod> periodsOf(Name name) {
    return byStart.computeIfAbsent(name, _ -> new TreeMap<>());
  }

  private static void require(boolean condition, Name name, String problem) {
    if (!condition) {
      throw new Violation("periods", name.workspace() + " " + name.limit() + ": " + problem);
    }
  }
}
