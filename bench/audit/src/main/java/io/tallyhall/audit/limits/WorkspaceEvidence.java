package io.tallyhall.audit.limits;

import static java.util.Objects.requireNonNull;

import io.tallyhall.audit.history.AuditSettings;
import io.tallyhall.audit.history.Findings;
import io.tallyhall.audit.history.Promise;
import io.tallyhall.audit.limits.FactLog.Kind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * All that was learned about one workspace's limits, without keys. Evidence from processes that
 * shared the workspace adds up, and is judged only then.
 */
public final class WorkspaceEvidence {
  /** One period of the limit with that index. */
  public record PeriodId(int limit, long startMs) {}

  /** Work that did not fit at least one of these periods, between two ticks. */
  public record SharedShortfall(
      long from, long to, long amount, List<PeriodId> periods, List<PeriodId> sure) {}

  /** A hold could not grow, so one of these periods must have lacked its amount. */
  public record RefusedGrowth(long from, long to, List<PeriodId> periods, List<Long> amounts) {}

  /**
   * A read of all limits that ever had one name, deleted or not.
   *
   * @param work its sum of {@code used + overage}
   * @param onEither acknowledged work that is in one of the periods, though it is not known which
   */
  public record NameReading(long from, long work, long onEither, List<PeriodId> periods) {}

  public String workspace = "";
  public String label = "";
  public final List<LimitEvidence> limits = new ArrayList<>();
  public final List<SharedShortfall> shortfalls = new ArrayList<>();
  public final List<RefusedGrowth> refusedGrowths = new ArrayList<>();
  public final List<NameReading> nameReadings = new ArrayList<>();

  public void add(WorkspaceEvidence other) {
    for (int i = 0; i < other.limits.size(); i++) {
      limits.get(i).add(other.limits.get(i));
    }
    shortfalls.addAll(other.shortfalls);
    refusedGrowths.addAll(other.refusedGrowths);
    nameReadings.addAll(other.nameReadings);
  }

  /**
   * Adds the workspace's findings and figures, with {@code seconds} of unspent budget. Call once.
   */
  public void judge(AuditSettings settings, int seconds, Findings findings) {
    List<SharedShortfall> unplaced = shortfalls;
    Map<PeriodId, PeriodBounds> bounds = bounds(settings);
    // Placing one shortfall tightens the bounds, which may place another.
    while (!unplaced.isEmpty()) {
      List<SharedShortfall> left = new ArrayList<>();
      for (SharedShortfall shortfall : unplaced) {
        place(shortfall, bounds, left, findings);
      }
      if (left.equals(unplaced)) {
        break;
      }
      unplaced = left;
      bounds = bounds(settings);
    }
    for (PeriodBounds period : bounds.values()) {
      PeriodReporter reporter = new PeriodReporter(this, period, settings, findings);
      new BudgetRules(period, settings, reporter).check(seconds);
      new UsageRules(period, settings, reporter).check();
    }
    for (RefusedGrowth growth : refusedGrowths) {
      if (fitted(growth, bounds)) {
        findings.report(Promise.P8, workspace, growth + " though every limit had room");
      }
    }
    for (NameReading read : nameReadings) {
      long least = read.onEither;
      for (PeriodId id : read.periods) {
        least += requireNonNull(bounds.get(id)).leastWork(read.from);
      }
      if (read.work < least) {
        findings.report(
            Promise.P7,
            workspace,
            "%s: the work under this name is %d, not %d".formatted(read, read.work, least));
      }
    }
  }

  private static boolean fitted(RefusedGrowth growth, Map<PeriodId, PeriodBounds> bounds) {
    for (int i = 0; i < growth.periods.size(); i++) {
      PeriodBounds period = requireNonNull(bounds.get(growth.periods.get(i)));
      long leastRoom =
          period.leastLimit(growth.from, growth.to) - period.mostTaken(growth.from, growth.to);
      if (!period.limit.soft && growth.amounts.get(i) > Math.max(0, leastRoom)) {
        return false;
      }
    }
    return true;
  }

  /**
   * A shortfall needs a limit that was full with just what the answer says, and a limit that had
   * room for all the work took all of it. What is still undetermined goes to {@code left}.
   */
  private void place(
      SharedShortfall shortfall,
      Map<PeriodId, PeriodBounds> bounds,
      List<SharedShortfall> left,
      Findings findings) {
    List<PeriodId> mayBeFull = new ArrayList<>();
    List<PeriodId> open = new ArrayList<>();
    for (PeriodId id : shortfall.periods) {
      PeriodBounds period = requireNonNull(bounds.get(id));
      long leastRoom =
          period.limit.soft
              ? Long.MAX_VALUE
              : period.leastLimit(shortfall.from, shortfall.to)
                  - (period.mostTaken(shortfall.from, shortfall.to) - shortfall.amount);
      if (leastRoom >= shortfall.amount) {
        determine(shortfall, id, Kind.CHARGED);
      } else {
        open.add(id);
      }
      if (leastRoom <= 0) {
        mayBeFull.add(id);
      }
    }
    if (mayBeFull.isEmpty()) {
      findings.report(Promise.P8, workspace, shortfall + " though every limit had room");
    } else if (mayBeFull.size() == 1) {
      determine(shortfall, mayBeFull.getFirst(), Kind.OVERAGE);
    } else {
      left.add(
          new SharedShortfall(
              shortfall.from, shortfall.to, shortfall.amount, open, shortfall.sure));
    }
  }

  private void determine(SharedShortfall shortfall, PeriodId id, Kind kind) {
    PeriodEvidence period = limits.get(id.limit).period(id.startMs);
    boolean sure = shortfall.sure.contains(id);
    period.add(Kind.USED_OR_OVERAGE, sure, -shortfall.amount, shortfall.from, shortfall.to);
    period.add(kind, sure, shortfall.amount, shortfall.from, shortfall.to);
  }

  private Map<PeriodId, PeriodBounds> bounds(AuditSettings settings) {
    Map<PeriodId, PeriodBounds> bounds = new LinkedHashMap<>();
    for (int i = 0; i < limits.size(); i++) {
      for (long startMs : limits.get(i).periods.keySet()) {
        bounds.put(new PeriodId(i, startMs), new PeriodBounds(limits.get(i), startMs, settings));
      }
    }
    return bounds;
  }
}
