package io.tallyhall.restore;

import io.tallyhall.api.Op;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A line whose time is written only to the second or minute is taken at that time. This names a
 * workspace if anything else can have happened to it within the rest of that second or minute.
 */
record RoughTimes(MergeInput input, MergedBudgets budgets, Doubts doubts) {
  /**
   * @param work the lines that the backup lacks
   * @param changes those of the workspace, and those of the plans if any was made again on it
   * @param creditDueMs when credit next ends or moves on, after the logs' last time
   */
  void check(List<WorkLine> work, List<LoggedChange> changes, long creditDueMs) {

    NavigableMap<Long, WorkLine> rough = new TreeMap<>();
    for (WorkLine line : work) {
      if (slackMs(line.place()) > 0) {
        rough.merge(line.timeMs(), line, (a, b) -> slackMs(a.place()) < slackMs(b.place()) ? b : a);
        if (line.op() == Op.REFUND || mayLeaveItsLimits(line)) {
          name(line.place(), line.timeMs());
          return;
        }
      }
    }
    long dueMs = Math.min(creditDueMs, budgets.limitSet().settings().dueAtMs());
    checkAround(dueMs, dueMs, rough);
    long errorMs = input.clockErrorMs();
    budgets.events().all().forEach(it -> checkAround(it.fromMs, it.throughMs, rough));
    budgets.settings().switches().forEach(it -> checkAround(it.fromMs(), it.untilMs(), rough));
    for (LoggedChange change : changes) {
      if (change instanceof LoggedChange.Timed line) {
        checkChange(line.place(), line.timeMs());
      } else if (change instanceof LoggedChange.OfOverride line) {
        checkChange(line.place(), line.timeMs());
        checkAround(line.sentAtMs() - errorMs, line.timeMs() + errorMs, rough);
      }
    }
  }

  private boolean mayLeaveItsLimits(WorkLine line) {
    long lastMs = line.timeMs() + slackMs(line.place());
    return budgets.limitSet().remembered().stream()
        .filter(limit -> line.amounts().get(limit.spec().meter()) > 0)
        .anyMatch(
            limit ->
                limit.wasLiveAt(line.timeMs()) != limit.wasLiveAt(lastMs)
                    || (limit.wasLiveAt(lastMs) && !periodOf(limit, line).contains(lastMs)));
  }

  private Period periodOf(Limit limit, WorkLine line) {
    return budgets.periods().periodAround(limit.id(), line.timeMs());
  }

  private void checkAround(long fromMs, long throughMs, NavigableMap<Long, WorkLine> rough) {
    rough.headMap(throughMs, true).descendingMap().entrySet().stream()
        .takeWhile(it -> it.getKey() + MergeInput.MOST_SLACK_MS >= fromMs)
        .map(Map.Entry::getValue)
        .filter(line -> line.timeMs() + slackMs(line.place()) >= fromMs)
        .findFirst()
        .ifPresent(line -> name(line.place(), line.timeMs()));
  }

  private void checkChange(String place, long timeMs) {
    if (slackMs(place) > 0 && timeMs + slackMs(place) + input.clockErrorMs() >= budgets.startMs()) {
      name(place, timeMs);
    }
  }

  private void name(String place, long timeMs) {
    doubts.addForEveryLimit(
        Math.min(timeMs, budgets.startMs()),
        "times to the millisecond, in place of such as that of " + place);
  }

  private long slackMs(String place) {
    return input.slacksMs().getOrDefault(place, 0L);
  }
}
