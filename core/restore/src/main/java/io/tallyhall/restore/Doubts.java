package io.tallyhall.restore;

import io.tallyhall.api.Answer;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The periods of one workspace that the backup and the logs do not determine, and why. */
final class Doubts {
  /** In place of an end, for a doubt that no later change settles. */
  static final long FROM_THEN_ON = Answer.NEVER;

  private record OnName(String name, long fromMs, long throughMs, String missing) {}

  private record OnPeriod(int limit, Period period, String missing) {}

  private record Unused(String place, String reason) {}

  private final List<Unused> leftOut = new ArrayList<>();
  private final List<OnName> onNames = new ArrayList<>();
  private final Set<OnPeriod> onPeriods = new LinkedHashSet<>();
  private @Nullable OnName onEveryName;

  /** About every limit of that name in that time, which may not be defined yet. */
  void add(String name, long fromMs, long throughMs, String missing) {
    onNames.add(new OnName(name, fromMs, throughMs, missing));
  }

  void add(int limit, Period period, String missing) {
    onPeriods.add(new OnPeriod(limit, period, missing));
  }

  /** One reason is enough for that, so it keeps the earliest. */
  void addForEveryLimit(long fromMs, String missing) {
    if (onEveryName == null || fromMs < onEveryName.fromMs) {
      onEveryName = new OnName(Event.EVERY_NAME, fromMs, FROM_THEN_ON, missing);
    }
  }

  /** For a line that cannot be made again. */
  void leaveOut(String place, String reason) {
    leftOut.add(new Unused(place, reason));
  }

  /** Leaves the line out if the step finds it invalid. */
  void attempt(String place, Runnable step) {
    try {
      step.run();
    } catch (InvalidRequestException e) {
      leaveOut(place, String.valueOf(e.getMessage()));
    }
  }

  void reportLeftOut(String workspace, MergeReport report) {
    leftOut.forEach(it -> report.leaveOut(workspace, it.place, it.reason));
  }

  /** Whether the order or number of that name's changes is in doubt. */
  boolean isAbout(String name) {
    return onNames.stream().anyMatch(doubt -> doubt.name.equals(name));
  }

  /** Once every change is defined. */
  void report(String workspace, MergedBudgets budgets, MergeReport report) {
    reportLeftOut(workspace, report);
    OnName all = onEveryName;
    if (all != null) {
      budgets
          .limitSet()
          .remembered()
          .forEach(it -> add(it.name(), all.fromMs, all.throughMs, all.missing));
    }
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
