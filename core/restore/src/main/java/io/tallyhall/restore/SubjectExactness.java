package io.tallyhall.restore;

import io.tallyhall.api.LimitUsage;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.subjects.Destination;
import io.tallyhall.ledger.subjects.SubjectRow;
import io.tallyhall.ledger.subjects.Undecided;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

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
    if (budgets.limitSet().settings().dueAtMs() <= input.nowMs()
        && (replay.imagedHolds.containsKey(budget)
            || replay.bills.stream().anyMatch(it -> it.fitted() < it.amount()))) {
      // A hold may have ended after a pending change, which came after the logs' last time.
      return false;
    }

    long size = imaged.size(in.limit(), in.period().endMs());
    if (overridesOf(replay, budget).findAny().isEmpty()
        && !mayBeCut.computeIfAbsent(budget.limit, this::mayBeCut)) {
      long held = replay.imagedHolds.getOrDefault(budget, 0L);
      long used = imaged.usage(in.limit(), in.period(), input.timeMs(), Undecided.NOTHING).used();
      // Otherwise the backup has a cut that is still falling.
      if (held == 0 || used + held <= Math.min(size, leastSizeOf(budget.limit))) {
        return true;
      }
    }
    long least = leastSizeOf(replay, imaged, budget);
    LimitUsage usage = replay.usage(result, budget, input.timeMs());
    boolean hasAllFitted =
        replay.refunded.isEmpty()
            && replay.imagedHolds.isEmpty()
            && replay.bills.stream().allMatch(it -> it.fitted() == it.amount())
            && imaged.usage(in.limit(), in.period(), input.timeMs(), Undecided.NOTHING).overage()
                == 0;
    return usage.overage() == 0 && (hasAllFitted || usage.used() + usage.held() <= least);
  }

  /**
   * Whether its thresholds are the same in every order. Which are reached, and under which ids,
   * depends on the size and the refunds at the end of each piece of work.
   */
  boolean alertsHoldFor(
      SubjectReplay replay, SubjectRow imaged, SubjectReplay.Result result, MergedBudget budget) {
    Destination in = replay.destinationOf(budget, budgets.limitSet());
    int lowest =
        budgets
            .history()
            .sets()
            .flatMap(set -> set.namesakes(budget.name).stream())
            .flatMap(limit -> limit.spec().extras().alertAt().stream())
            .min(Integer::compare)
            .orElse(0);
    if (lowest == 0 || !in.limit().spec().keepsWork()) {
      return true;
    }
    LimitUsage usage = replay.usage(result, budget, input.timeMs());
    if ((usage.used() + usage.overage()) * 100.0
        < (double) lowest * leastSizeOf(replay, imaged, budget)) {
      return true;
    }
    return !replay.mayStraddleItsOwnEvents(budget, input.clockErrorMs())
        && budgets.events().all().stream()
            .filter(
                it ->
                    it.isAbout(budget.name)
                        && it.kind != Event.Kind.UPGRADES
                        && it.mayLieIn(budget.period))
            .noneMatch(
                it ->
                    replay.mayStraddle(
                        budget,
                        it.fromMs,
                        it.kind == Event.Kind.SWITCHES ? it.atMs - 1 : it.throughMs));
  }

  /** Of all that the counter may have had since the backup. */
  private long leastSizeOf(SubjectReplay replay, SubjectRow imaged, MergedBudget budget) {
    Destination in = replay.destinationOf(budget, budgets.limitSet());
    return LongStream.of(
            imaged.size(in.limit(), in.period().endMs()),
            leastSizeOf(budget.limit),
            leastSizeOf(in.limit().id()))
        .reduce(overridesOf(replay, budget).reduce(Long.MAX_VALUE, Math::min), Math::min);
  }

  private static LongStream overridesOf(SubjectReplay replay, MergedBudget budget) {
    return replay.overrides.stream()
        .filter(it -> it.line().request().name().equals(budget.name))
        .mapToLong(SubjectReplay.Overriding::size);
  }

  /** Names the periods in which it matters when that override was made. */
  void check(SubjectReplay.Overriding override, SubjectRow imaged, Doubts doubts) {
    Limit limit = budgets.limitSet().limit(override.limit());
    long fromMs = override.line().sentAtMs() - input.clockErrorMs();
    long throughMs = override.line().timeMs() + input.clockErrorMs();
    String itsTime = "the time of " + override.line().place();
    Period first = budgets.periods().periodAround(limit.id(), fromMs);
    if (limit.createdAtMs() < first.endMs() && !first.contains(throughMs)) {
      Period last = budgets.periods().periodAround(limit.id(), throughMs);
      doubts.add(limit.id(), first.spanning(last), itsTime + ", which raced the end of a period");
    }
    // An override ends with its limit, and a size that it does not hide repays overage.
    if (hasHadAnEnd(limit)
        || imaged.usage(limit, first, input.timeMs(), Undecided.NOTHING).overage() > 0) {
      budgets.events().all().stream()
          .filter(it -> it.isAbout(limit.name()) && it.kind != Event.Kind.UPGRADES)
          .filter(it -> it.fromMs <= throughMs && fromMs <= it.throughMs)
          .findFirst()
          .ifPresent(
              it ->
                  doubts.add(
                      limit.name(),
                      fromMs,
                      Doubts.FROM_THEN_ON,
                      itsTime + ", which raced " + it.place));
    }
  }

  /** Counters outlast a limit's end, and may go on at a lower size or without their override. */
  private boolean mayBeCut(int id) {
    Limit limit = budgets.limitSet().limit(id);
    return budgets.homes().differOn(limit.name())
        || (budgets.events().change(limit.name())
            && (budgets.sizeHasFallen(id) || hasHadAnEnd(limit)));
  }

  /** Whether a limit of its name has ever been deleted or replaced. */
  private boolean hasHadAnEnd(Limit limit) {
    return budgets.limitSet().namesakes(limit.name()).stream()
        .anyMatch(it -> !it.live() || !it.pauses().isEmpty());
  }

  private long leastSizeOf(int limit) {
    return leastSizes.computeIfAbsent(limit, budgets::leastSizeOf);
  }

  private boolean isReadable(Destination in) {
    return in.period().isEndless()
        || in.period().endMs() + in.limit().spec().longestPeriodMs() > input.timeMs();
  }
}
