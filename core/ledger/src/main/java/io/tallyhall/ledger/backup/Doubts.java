package io.tallyhall.ledger.backup;

import io.tallyhall.api.Answer;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The periods of one workspace that the backup and the logs do not determine, and why. */
final class Doubts {
  /** In place of an end, for a doubt that no later change settles. */
  static final long FROM_THEN_ON = Answer.NEVER;

  private record OnName(String name, long fromMs, long throughMs, String missing) {}

  private record OnPeriod(int limit, Period period, String missing) {}

  private final List<OnName> onNames = new ArrayList<>();
  private final Set<OnPeriod> onPeriods = new LinkedHashSet<>();

  /** About every limit of that name in that time, which may not be defined yet. */
  void add(String name, long fromMs, long throughMs, String missing) {
    onNames.add(new OnName(name, fromMs, throughMs, missing));
  }

  void add(int limit, Period period, String missing) {
    onPeriods.add(new OnPeriod(limit, period, missing));
  }

  /** Whether the order or number of that name's changes is in doubt. */
  boolean isAbout(String name) {
    return onNames.stream().anyMatch(doubt -> doubt.name.equals(name));
  }

  /** Once every change is defined. */
  void report(String workspace, MergedBudgets budgets, MergeReport report) {
    for (OnName doubt : onNames) {
      for (Limit limit : budgets.limitSet().namesakes(doubt.name)) {
        long fromMs = Math.max(doubt.fromMs, Math.min(limit.createdAtMs(), doubt.throughMs));
        if (limit.live() || lastDeletionMs(limit) >= doubt.fromMs) {
          Period first = budgets.periods().periodAround(limit.id(), fromMs);
          add(
              limit.id(),
              doubt.throughMs == FROM_THEN_ON
                  ? new Period(first.startMs(), FROM_THEN_ON)
                  : first.spanning(budgets.periods().periodAround(limit.id(), doubt.throughMs)),
              doubt.missing);
        }
      }
    }
    for (OnPeriod doubt : onPeriods) {
      String name = budgets.limitSet().limit(doubt.limit).name();
      report.undetermined.add(
          new MergeReport.Undetermined(workspace, name, doubt.period, doubt.missing));
    }
  }

  private static long lastDeletionMs(Limit limit) {
    return limit.pauses().isEmpty() ? Long.MIN_VALUE : limit.pauses().spans().getLast().startMs();
  }
}
