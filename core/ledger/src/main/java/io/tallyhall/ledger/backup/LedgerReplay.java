package io.tallyhall.ledger.backup;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.SoleLedger;
import io.tallyhall.ledger.budget.Standing;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Makes a workspace's logged calls and changes again on a ledger, once for each {@link Guess}. It
 * keeps the trial that fits the logs best, and names each period that another, which fits them as
 * well, bills differently.
 */
record LedgerReplay(String workspace, MergedBudgets budgets, long endMs, Doubts doubts) {
  private static final int MOST_TRIALS_A_GUESS = 8;

  Trial run(MergeReport report) {
    List<Event> events = budgets.events().all();
    List<Trial> trials = new ArrayList<>(List.of(tryOut(Guess.ALL.getFirst(), events)));
    boolean holdsMatter =
        (!events.isEmpty() || trials.getFirst().hasDueEvents)
            && budgets.periods().all().stream()
                .flatMap(budget -> budget.works().stream())
                .anyMatch(work -> work.kind() != Work.Kind.AT_ONCE);
    // Without its usage, a reading may hide a hold that is in no log.
    holdsMatter |= events.stream().anyMatch(it -> it.reading != null && it.reading.used() == null);
    for (Guess guess : Guess.ALL.subList(1, Guess.ALL.size())) {
      if (guess.holds() == Guess.Holds.BRIEF ? !events.isEmpty() : holdsMatter) {
        trials.add(tryOut(guess, events));
      }
    }
    if (!trials.getFirst().unloggedHolds.isEmpty()) {
      trials.add(tryOut(Guess.UNLOGGED_LAST, events));
    }
    if (holdsMatter) {
      new MixedGuesses(budgets, trials.getFirst(), endMs)
          .walk(
              guess -> {
                trials.add(tryOut(guess, events));
                return trials.getLast().faultsOn(_ -> true);
              });
    }
    Trial best =
        Collections.min(
            trials,
            Comparator.comparingLong((Trial it) -> it.faultsOn(_ -> true))
                .thenComparingInt(it -> it.missedShortfalls));
    best.answers.forEach(
        (event, answer) -> {
          if (answer instanceof Answer.Refused refused) {
            report(event, refused, report);
          } else if (answer instanceof Answer.Granted granted && granted.replayed()) {
            doubts.add(
                event.name,
                event.fromMs,
                event.throughMs,
                "another key for " + event.place + ", since an earlier grant has that one");
          }
        });
    for (Trial.Contradiction each : best.contradictions) {
      MergedBudget budget = each.budget();
      doubts.add(budget.limit, budget.period, each.missing());
      if (!best.ledger.balances(budget.name).isEmpty() || budgets.homes().hasCredit(budget.name)) {
        // Credit carries the fault from an earlier period, and into later ones.
        doubts.add(budget.name, budgets.startMs(), Doubts.FROM_THEN_ON, each.missing());
      }
    }
    trials.remove(best);
    if (!trials.isEmpty()) {
      budgets.limitSet().remembered().stream()
          .map(Limit::name)
          .distinct()
          .forEach(name -> compare(name, best, trials));
    }
    if (!budgets.formats().areKnown() && (!events.isEmpty() || best.hasDueEvents)) {
      compareFormats(best, tryOut(Guess.UPGRADED, events));
    }
    // The new cluster's zone rules may differ from those by which subjects' rows are counted.
    budgets.periods().readable().forEach(it -> best.ledger.open(it.limit, it.period.middleMs()));
    return best;
  }

  private void report(Event event, Answer.Refused refused, MergeReport report) {
    if (refused.status() != Status.NOT_FOUND) {
      report.refuse(event.place, refused.message());
    } else if (event.kind == Event.Kind.TAKES_BACK) {
      report.refuse(event.place, "the limit had no grant under this key; add its line");
    } else {
      doubts.add(
          event.name,
          event.fromMs,
          event.throughMs,
          "the true time of " + event.place + ", a grant that met no limit");
    }
  }

  private Trial tryOut(Guess guess, List<Event> events) {
    Schedule schedule = new Schedule(guess, events);
    for (int count = 1; ; count++) {
      int lessons = schedule.lessons();
      Trial trial = new Trial(workspace, budgets, schedule, endMs);
      if (schedule.lessons() == lessons || count == MOST_TRIALS_A_GUESS) {
        return trial;
      }
    }
  }

  private void compare(String name, Trial best, List<Trial> others) {
    for (Trial other : others) {
      if (other.faultsOn(name::equals) > best.faultsOn(name::equals)
          && !best.restsOnUnloggedHolds()) {
        // That guess went too far, but one on the way to it may fit the logs.
        other.contradictions.stream()
            .filter(
                it ->
                    it.budget().name.equals(name)
                        && it.leastLimit() != null
                        && it.leastLimit() < it.budget().standingIn(best.ledger).limit())
            .map(Trial.Contradiction::budget)
            .forEach(it -> doubts.add(it.limit, it.period, lacking(name, it.period)));
        continue;
      }
      budgets
          .limitSet()
          .namesakes(name)
          .forEach(limit -> compareRows(limit, best.ledger, other.ledger));
      best.answers.forEach(
          (event, answer) -> {
            if (event.name.equals(name)
                && answer instanceof Answer.TakenBack
                && !answer.equals(other.answers.get(event))) {
              doubts.add(name, event.atMs, event.atMs, requireNonNull(event.lacking()));
            }
          });
      if (!best.ledger.balances(name).equals(other.ledger.balances(name))) {
        doubts.add(name, endMs, Doubts.FROM_THEN_ON, lacking(name, Period.ALL_TIME));
      }
    }
  }

  /**
   * The formats leave a period that is over or replaced with different limits, which is no bill.
   */
  private void compareFormats(Trial best, Trial upgraded) {
    for (Limit limit : budgets.limitSet().remembered()) {
      if (upgraded.faultsOn(limit.name()::equals) > best.faultsOn(limit.name()::equals)) {
        continue;
      }
      for (Period period : best.ledger.account().periods(limit.id()).periods()) {
        Standing row = best.ledger.standing(limit.id(), period.middleMs());
        Standing other = upgraded.ledger.standing(limit.id(), period.middleMs());
        boolean isCurrent = limit.live() && period.contains(endMs);
        if (upgraded.ledger.account().hasPeriod(limit.id(), period.middleMs())
            && (row.overage() != other.overage()
                || (isCurrent
                    && (row.limit() != other.limit()
                        || !best.ledger
                            .balances(limit.name())
                            .equals(upgraded.ledger.balances(limit.name())))))) {
          doubts.add(limit.id(), period, Formats.LACKING);
        }
      }
    }
  }

  private void compareRows(Limit limit, SoleLedger one, SoleLedger other) {
    for (Period period : one.account().periods(limit.id()).periods()) {
      Standing row = one.standing(limit.id(), period.middleMs());
      Standing otherRow = other.standing(limit.id(), period.middleMs());
      if (other.account().hasPeriod(limit.id(), period.middleMs())
          && (row.limit() != otherRow.limit() || row.used() != otherRow.used())) {
        doubts.add(limit.id(), period, lacking(limit.name(), period));
      }
    }
  }

  /** It blames the period's last event that depends on the usage. */
  private String lacking(String name, Period period) {
    return budgets.events().all().reversed().stream()
        .filter(event -> event.isAbout(name) && period.contains(event.atMs))
        .flatMap(event -> Stream.ofNullable(event.lacking()))
        .findFirst()
        .orElse(
            "how much had been used and held at a cut, or when credit came, expired or moved on");
  }
}
