package io.tallyhall.restore;

import io.tallyhall.ledger.SoleLedger;
import io.tallyhall.ledger.budget.Pool;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Names the limits of one name, unless they end alike in every order that the logs allow. No log
 * says when a hold ended or what it held, a hold that billed nothing may be in none, and a change
 * has only a span of time. Nothing here tries an order, or reads the result of one.
 */
final class Exactness {
  private final MergedBudgets budgets;
  private final String name;
  private final List<MergedBudget> periods;
  private final List<Event> events;

  /** False if only the backup is restored, whose open holds then just stay open. */
  private final boolean hasLogs;

  private final long nowMs;
  private final Doubts doubts;

  /** Whether anything but a period's own size can pay for its work. */
  private final boolean hasSeveralSources;

  private Exactness(
      MergedBudgets budgets,
      List<MergedBudget> periods,
      String name,
      MergeInput input,
      Doubts doubts) {
    this.budgets = budgets;
    this.name = name;
    this.periods = periods;
    hasLogs = input.hasLogs();
    nowMs = input.nowMs();
    this.doubts = doubts;
    // Of the upgrades, only that to format 7 changes what pays for work.
    events =
        budgets.events().all().stream()
            .filter(it -> it.isAbout(name))
            .filter(it -> it.kind != Event.Kind.UPGRADES || budgets.formats().at(it.atMs - 1) < 7)
            .toList();
    hasSeveralSources = hasCreditOfItsOwn() || events.stream().anyMatch(Exactness::movesCredit);
  }

  /** Of the ledger after the replay, it asks only when credit has come due, and next does. */
  static void check(MergedBudgets budgets, MergeInput input, SoleLedger ledger, Doubts doubts) {
    Map<String, List<MergedBudget>> byName =
        budgets.periods().all().stream().collect(Collectors.groupingBy(it -> it.name));
    for (String name :
        budgets.limitSet().remembered().stream().map(Limit::name).distinct().toList()) {
      new Exactness(budgets, byName.getOrDefault(name, List.of()), name, input, doubts)
          .check(ledger);
    }
  }

  private void check(SoleLedger ledger) {
    // A hold may have ended after the logs' last time, so all that is due by now counts.
    boolean creditCameDue =
        ledger.hasPassedADueEvent() || (ledger.dueAtMs() <= nowMs && works().findAny().isPresent());
    if (budgets.limitSet().settings().dueAtMs() <= nowMs
        && works().anyMatch(it -> hasSeveralSources || !it.hasFitted() || it.isImagedHold())) {
      nameAll("how much had been used and held at its pending change");
    }
    events.forEach(this::checkItsPeriod);
    if (!budgets.formats().areKnown() && mayMeetNewRules(creditCameDue)) {
      nameAll(Formats.LACKING);
    } else if (hasSeveralSources) {
      checkSources(creditCameDue);
    } else {
      periods.forEach(this::checkCuts);
    }
    if (budgets.history().hasBeen(name, Limit::hasAlerts)) {
      checkAlerts();
    }
  }

  /** A change that may lie on either side of a period's end changes either period. */
  private void checkItsPeriod(Event event) {
    if (event.kind == Event.Kind.GRANTS || event.kind == Event.Kind.UPGRADES) {
      return;
    }
    for (Limit limit : budgets.limitSet().namesakes(name)) {
      Period first = budgets.periods().periodAround(limit.id(), event.fromMs);
      boolean meetsIt = limit.wasLiveAt(event.atMs - 1) || limit.wasLiveAt(event.atMs);
      if (meetsIt && !first.contains(event.throughMs)) {
        String missing = "the time of " + event.place + ", which raced the end of a period";
        if (hasSeveralSources) {
          nameAll(missing);
        } else {
          Period last = budgets.periods().periodAround(limit.id(), event.throughMs);
          doubts.add(limit.id(), first.spanning(last), missing);
        }
      }
    }
  }

  /** Cluster format 7 changed how credit pays, and what a limit takes over from another. */
  private boolean mayMeetNewRules(boolean creditCameDue) {
    return hasSeveralSources
        ? creditCameDue || !events.isEmpty()
        : budgets.limitSet().namesakes(name).size() > 1
            && events.stream().anyMatch(it -> it.kind == Event.Kind.SWITCHES);
  }

  /** From the backup, or by rolling over. */
  private boolean hasCreditOfItsOwn() {
    return budgets.homes().hasCredit(name)
        || budgets.homes().hasWallet(name)
        || budgets.history().hasBeen(name, it -> it.live() && it.spec().extras().rollover() > 0)
        || periods.stream()
            .anyMatch(it -> isAtIssue(it) && !budgets.poolAtTheStart(it).grants().isEmpty());
  }

  private static boolean movesCredit(Event event) {
    return event.kind == Event.Kind.GRANTS
        || event.kind == Event.Kind.TAKES_BACK
        || event.takesOver;
  }

  /**
   * While the sources stay the same, only the total of the work says what each has paid. Once they
   * change, it matters what was held and spent just then, unless there is no work to pay for.
   */
  private void checkSources(boolean creditCameDue) {
    boolean hasWork =
        works().findAny().isPresent()
            || grantsRacedToPayOverage()
            || events.stream()
                .anyMatch(it -> it.kind == Event.Kind.REFUNDS || it.kind == Event.Kind.TAKES_BACK);
    boolean holdsLeaveNoTrace = budgets.formats().at(budgets.startMs()) >= 7 || !hasLogs;
    if (!hasWork && holdsLeaveNoTrace) {
      return;
    }
    if (holdsLeaveNoTrace && !creditCameDue && endsWithItsFirstGrant()) {
      periods.forEach(this::checkCuts);
    } else if (!events.isEmpty()) {
      Event blamed =
          events.stream().filter(Exactness::movesCredit).findFirst().orElse(events.getLast());
      nameAll("how much had been used and held at " + blamed.place);
    } else if (creditCameDue || periods.stream().anyMatch(this::hasWorkOfEarlierSources)) {
      nameAll("how much had been used and held when credit came, expired or moved on");
    } else {
      periods.forEach(this::checkCuts);
    }
  }

  /** Whichever came first has paid for it. */
  private boolean grantsRacedToPayOverage() {
    List<Event> grants = events.stream().filter(it -> it.kind == Event.Kind.GRANTS).toList();
    return periods.stream().anyMatch(it -> isAtIssue(it) && it.counters().overage() > 0)
        && IntStream.range(1, grants.size())
            .anyMatch(i -> grants.get(i).fromMs <= grants.get(i - 1).throughMs);
  }

  /** A grant pays for no charge from before it, and the work after it is only a total. */
  private boolean endsWithItsFirstGrant() {
    if (events.isEmpty() || events.getLast().kind != Event.Kind.GRANTS || hasCreditOfItsOwn()) {
      return false;
    }
    long grantedByMs = events.getLast().throughMs;
    return events.subList(0, events.size() - 1).stream()
            .noneMatch(
                it ->
                    movesCredit(it) || it.kind == Event.Kind.CUTS || it.kind == Event.Kind.REFUNDS)
        && periods.stream().noneMatch(it -> budgets.sizeHasFallen(it.limit))
        && works()
            .filter(it -> it.timeMs() <= grantedByMs)
            .allMatch(it -> it.kind() == Work.Kind.AT_ONCE && it.hasFitted());
  }

  private boolean hasWorkOfEarlierSources(MergedBudget budget) {
    int[] limit = {budget.limit};
    return worksOf(budget)
        .anyMatch(it -> budgets.homes().limits().liesInAClosedSpan(limit, it.timeMs()));
  }

  /**
   * A period whose limit only rises uses as much of its work as fits in the end. A cut stops at
   * what is used and held just then, and falls as those holds end. So it ends at its size if the
   * work before it fits under that, and at that work if all of it is known to have fitted.
   */
  private void checkCuts(MergedBudget budget) {
    if (!budget.keepsWork() || !isAtIssue(budget)) {
      return;
    }
    List<Event> within = events.stream().filter(it -> it.mayLieIn(budget.period)).toList();
    boolean fell = !within.isEmpty() && budgets.sizeHasFallen(budget.limit);
    List<Event> cuts =
        within.stream()
            .filter(it -> it.kind == Event.Kind.CUTS || (fell && it.kind == Event.Kind.SWITCHES))
            .toList();
    Pool atFirst = budgets.poolAtTheStart(budget);
    boolean goesOnFalling =
        atFirst.owed() > 0 && (!within.isEmpty() || worksOf(budget).anyMatch(Work::isImagedHold));
    if (cuts.isEmpty() && !goesOnFalling) {
      return;
    }
    long cutByMs = cuts.stream().mapToLong(it -> it.throughMs).reduce(budgets.startMs(), Math::max);
    boolean fitsUnderIt =
        budget.mostWorkBy(cutByMs) <= Math.min(atFirst.size(), budgets.leastSizeOf(budget.limit));
    boolean hasAllFitted =
        within.stream().noneMatch(it -> it.kind == Event.Kind.REFUNDS)
            && (worksOf(budget).findAny().isEmpty()
                || (budget.counters().overage() == 0
                    && worksOf(budget)
                        .filter(it -> it.timeMs() <= cutByMs)
                        .allMatch(Work::hasFitted)));
    boolean cutsFall = budgets.formats().at(budgets.startMs()) >= 6 || !hasLogs;
    if (!cutsFall || !(fitsUnderIt || hasAllFitted)) {
      String place = cuts.isEmpty() ? "the cut that the backup has" : cuts.getLast().place;
      doubts.add(budget.limit, budget.period, "how much had been used and held at " + place);
    }
  }

  /** Whether a threshold was reached depends on the limit at the end of each piece of work. */
  private void checkAlerts() {
    boolean tellsItsBalance =
        budgets.history().hasBeen(name, it -> it.spec().extras().lowBalance() > 0);
    for (MergedBudget budget : periods) {
      long endMs = budget.period.endMs();
      if (tellsItsBalance
          && budgets.startMs() < endMs
          && endMs <= nowMs
          && worksOf(budget).anyMatch(work -> work.amount() > 0 && work.endsByMs() >= endMs)) {
        // Only a period that still runs tells its balance, and a receiver pays for that alert.
        doubts.add(
            budget.limit,
            budget.period,
            "which holds had ended with the period, to tell whether its balance was low");
      }
      boolean hasRefunds =
          budget.counters().refunded().room() > 0
              || events.stream()
                  .anyMatch(it -> it.kind == Event.Kind.REFUNDS && it.mayLieIn(budget.period));
      if (budgets.formats().mayHaveReached8() && hasRefunds && budget.hasLoggedWork()) {
        // From format 8, a threshold leaves refunded work out.
        doubts.add(budget.limit, budget.period, Formats.LACKING);
      }
      events.stream()
          .filter(event -> event.kind != Event.Kind.UPGRADES && event.mayLieIn(budget.period))
          .filter(event -> worksOf(budget).anyMatch(work -> work.mayStraddle(event)))
          .findFirst()
          .ifPresent(
              event ->
                  doubts.add(
                      budget.limit,
                      budget.period,
                      "which work had ended by "
                          + event.place
                          + ", to tell which alerts were sent"));
    }
  }

  private boolean isAtIssue(MergedBudget budget) {
    return budget.period.endMs() > budgets.startMs() || !budget.works().isEmpty();
  }

  private Stream<Work> works() {
    return periods.stream().flatMap(this::worksOf);
  }

  private Stream<Work> worksOf(MergedBudget budget) {
    return budget.works().stream().filter(it -> hasLogs || it.kind() != Work.Kind.OPEN_HOLD);
  }

  private void nameAll(String missing) {
    long fromMs = works().mapToLong(Work::timeMs).reduce(budgets.startMs(), Math::min);
    doubts.add(name, fromMs, Doubts.FROM_THEN_ON, missing);
  }
}
