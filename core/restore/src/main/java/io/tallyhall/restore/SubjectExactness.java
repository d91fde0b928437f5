package io.tallyhall.restore;

import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.LimitUsage;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.subjects.Destination;
import io.tallyhall.ledger.subjects.SubjectRow;
import io.tallyhall.ledger.subjects.Undecided;
import java.util.HashMap;
import java.util.Map;

/** As {@link Exactness}, for the counter of one subject or member, which has no credit. */
final class SubjectExactness {
  private final MergedBudgets budgets;
  private final MergeInput input;
  private final Map<Integer, Boolean> mayBeCut = new HashMap<>();
  private final Map<Integer, Long> leastSizes = new HashMap<>();

  SubjectExactness(MergedBudgets budgets, MergeInput input) {
    this.budgets = budgets;
    this.input = input;
  }

  /** Of the result, it reads only the total of the work, which no order changes. */
  boolean holdsFor(
      SubjectReplay replay, SubjectRow imaged, SubjectReplay.Result result, MergedBudget budget) {
    Destination in = replay.destinationOf(budget, budgets.limitSet());
    if (!input.hasLogs() || !in.limit().spec().keepsWork() || !isReadable(in)) {
      return true;
    }
    long dueMs = budgets.limitSet().settings().dueAtMs();
    if (dueMs <= input.nowMs()
        && replay.bills.stream()
            .anyMatch(it -> it.endsByMs() >= dueMs && it.fitted() < it.amount())) {
      // Its hold may have ended after a pending change, which came after the logs' last time.
      return false;
    }
    Long override = replay.leastOverrides.get(budget.name);
    long size = imaged.size(in.limit(), in.period().endMs());
    if (override == null && !mayBeCut.computeIfAbsent(budget.limit, this::mayBeCut)) {
      long held = replay.imagedHolds.getOrDefault(budget, 0L);
      long used = imaged.usage(in.limit(), in.period(), input.timeMs(), Undecided.NOTHING).used();
      // Otherwise the backup has a cut that is still falling.
      if (held == 0 || used + held <= Math.min(size, leastSizeOf(budget.limit))) {
        return true;
      }
    }
    long least =
        Math.min(
            Math.min(size, requireNonNullElse(override, Long.MAX_VALUE)),
            Math.min(leastSizeOf(budget.limit), leastSizeOf(in.limit().id())));
    LimitUsage usage = replay.usage(result, budget, input.timeMs());
    boolean hasAllFitted =
        replay.refunded.isEmpty()
            && replay.imagedHolds.isEmpty()
            && replay.bills.stream().allMatch(it -> it.fitted() == it.amount())
            && imaged.usage(in.limit(), in.period(), input.timeMs(), Undecided.NOTHING).overage()
                == 0;
    return usage.overage() == 0 && (hasAllFitted || usage.used() + usage.held() <= least);
  }

  /** A limit that replaces another may go on with its counters, at a lower size. */
  private boolean mayBeCut(int id) {
    Limit limit = budgets.limitSet().limit(id);
    return budgets.events().change(limit.name())
        && (budgets.sizeHasFallen(id) || budgets.limitSet().namesakes(limit.name()).size() > 1);
  }

  private long leastSizeOf(int limit) {
    return leastSizes.computeIfAbsent(limit, budgets::leastSizeOf);
  }

  private boolean isReadable(Destination in) {
    return in.period().isEndless()
        || in.period().endMs() + in.limit().spec().longestPeriodMs() > input.timeMs();
  }
}
