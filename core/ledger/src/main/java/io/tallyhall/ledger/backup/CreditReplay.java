package io.tallyhall.ledger.backup;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Request;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.ledger.budget.Credit;
import io.tallyhall.ledger.budget.Credits;
import io.tallyhall.ledger.budget.Handover;
import io.tallyhall.ledger.budget.Pool;
import io.tallyhall.ledger.budget.Rollover;
import io.tallyhall.ledger.budget.Spending;
import io.tallyhall.ledger.limits.Limit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Follows the credit of one limit's name from the backup on: it is granted or rolls over, moves on,
 * expires and is taken back. Each period is left with the credit that it had at the end.
 */
final class CreditReplay {

  private record Event(long timeMs, Runnable action) {}

  private final String name;
  private final MergedBudgets budgets;
  private final MergeInput input;
  private final Doubts doubts;
  private final Map<MergedBudget, Pool> pools = new LinkedHashMap<>();
  private final List<Event> events = new ArrayList<>();

  /** Those that got credit which a hold of the period before may have kept for longer. */
  private final Set<MergedBudget> afterHolds = new HashSet<>();

  CreditReplay(String name, MergedBudgets budgets, MergeInput input, Doubts doubts) {
    this.name = name;
    this.budgets = budgets;
    this.input = input;
    this.doubts = doubts;
  }

  /** Once all work and holds are noted. Gives the grants and credit of each period that has any. */
  Map<MergedBudget, Pool> run(List<LoggedChange> log, MergeReport report) {
    boolean rolls = budgets.rollsOver(name);
    if (rolls) {
      openPeriodsOfDeletions();
    }
    List<MergedBudget> periods = budgets.periods().of(name);
    boolean books =
        budgets.mayHaveCredit(name) || log.stream().anyMatch(TakeBackLine.class::isInstance);
    for (MergedBudget budget : periods) {
      budgets.homes().adjustmentsOf(budget).credits().entries().forEach(this::expireInTime);
      budgets.grantsMadeAgainIn(budget).forEach(grant -> grant(budget, grant, books));
    }
    for (LoggedChange each : log) {
      if (each instanceof TakeBackLine line
          && line.request().name().equals(name)
          && line.timeMs() + MissingChanges.WRONG_CLOCK_MS >= budgets.homes().timeMs()) {
        events.add(
            new Event(
                line.timeMs(), () -> report.attempt(line.place(), () -> takeBack(line, report))));
      } else if (each instanceof WorkspaceLine line
          && line.request().action() instanceof WorkspaceChange.Delete
          && line.version() > budgets.imagedLimits().settings().version()
          && (rolls || !events.isEmpty())) {
        events.add(new Event(line.timeMs(), () -> endAll(line)));
      }
    }
    if (events.isEmpty() && !rolls) {
      return Map.of();
    }
    for (MergedBudget budget : periods) {
      pools.put(budget, budgets.poolWithoutNewCredit(budget));
      if (rolls
          && budget.period.endMs() > budgets.homes().timeMs()
          && !limitOf(budget).wasLiveAt(budget.period.endMs() - 1)) {
        stopRollover(budget);
      }
      if (budget.hasAddedWork() || budget.period.endMs() > budgets.homes().timeMs()) {
        long beganMs =
            Math.max(
                budgets.homes().timeMs(), limitOf(budget).mayBeLiveFrom(budget.period.startMs()));
        events.addFirst(new Event(beganMs, () -> moveInto(budget, beganMs)));
      }
    }
    Map<MergedBudget, Pool> imaged = new LinkedHashMap<>(pools);
    events.stream()
        .filter(event -> event.timeMs <= input.timeMs())
        .sorted(Comparator.comparingLong(Event::timeMs))
        .forEach(event -> make(event, imaged));
    return pools;
  }

  private void make(Event event, Map<MergedBudget, Pool> imaged) {
    event.action.run();
    imaged.forEach(
        (budget, before) -> {
          long added = poolOf(budget).capFor(before.size()) - before.capFor(before.size());
          if (added != budget.creditSince.lastEntry().getValue()) {
            budget.creditSince.put(event.timeMs, added);
          }
        });
  }

  /** They end the gaps whose periods roll over. */
  private void openPeriodsOfDeletions() {
    for (Limit limit : budgets.limitSet().namesakes(name)) {
      limit.pauses().spans().stream()
          .filter(pause -> pause.startMs() > budgets.homes().timeMs())
          .forEach(pause -> budgets.periods().at(limit.id(), pause.startMs()));
    }
  }

  private void stopRollover(MergedBudget budget) {
    pools.put(budget, poolOf(budget).with(poolOf(budget).credits().with(Rollover.NONE)));
  }

  private void grant(MergedBudget budget, TimedChange change, boolean books) {
    var grant = (Request.Grant) change.line().request();
    if (books) {
      events.add(new Event(change.atMs(), () -> bookBefore(budget, change)));
    }
    if (grant.expiresAtMs() != null) {
      Credit credit =
          Credit.of(grant.key(), grant.amount(), grant.expiresAtMs(), budget.period.startMs());
      events.add(new Event(change.atMs(), () -> add(budget, List.of(credit))));
      expireInTime(credit);
    }
  }

  /** The pool has all its period's plain grants from the start. */
  private void bookBefore(MergedBudget budget, TimedChange grant) {
    Map<String, Long> earlier = new TreeMap<>(poolOf(budget).grants());
    budgets.grantsMadeAgainIn(budget).stream()
        .filter(other -> other.atMs() >= grant.atMs())
        .forEach(later -> earlier.remove(((Request.Grant) later.line().request()).key()));
    var before =
        new Spending(
            poolOf(budget).withGrants(earlier),
            budget.period,
            budget.workBegunBy(grant.fromMs()) + budget.roomGivenBackAfter(grant.atMs()));
    pools.put(budget, poolOf(budget).with(before.booked().credits()));
  }

  private void expireInTime(Credit credit) {
    events.add(new Event(credit.expiresAtMs(), () -> expire(credit.expiresAtMs())));
  }

  private void expire(long timeMs) {
    for (MergedBudget budget : List.copyOf(pools.keySet())) {
      if (poolOf(budget).credits().soonestEndMs() <= timeMs) {
        end(
            budget,
            timeMs,
            timeMs - 1,
            spending -> spending.afterEnding(credit -> credit.expiresAtMs() <= timeMs),
            "when credit expired");
      }
    }
  }

  private void endAll(WorkspaceLine deletion) {
    for (MergedBudget budget : List.copyOf(pools.keySet())) {
      end(
          budget,
          deletion.sentAtMs() - input.clockErrorMs(),
          deletion.timeMs() + input.clockErrorMs(),
          spending -> spending.afterEnding(_ -> true),
          "at " + deletion.place());
      if (budget.period.endMs() <= deletion.timeMs()) {
        stopRollover(budget);
      }
    }
  }

  private void takeBack(TakeBackLine line, MergeReport report) {
    String key = line.request().key();
    List<MergedBudget> having =
        pools.keySet().stream()
            .filter(
                budget ->
                    poolOf(budget).grants().containsKey(key)
                        || poolOf(budget).credits().get(key) != null)
            .toList();
    if (having.isEmpty()) {
      throw new InvalidRequestException("the limit had no grant under this key; add its line");
    } else if (having.stream()
        .map(budget -> poolOf(budget).credits().get(key))
        .anyMatch(it -> it != null && it.isTakenBack())) {
      return;
    }
    long fromMs = line.sentAtMs() - input.clockErrorMs();
    long throughMs = line.timeMs() + input.clockErrorMs();
    long unspent =
        having.stream().mapToLong(budget -> mostSpent(budget, fromMs, throughMs).leftOf(key)).sum();
    having.forEach(
        budget ->
            end(
                budget,
                fromMs,
                throughMs,
                spending -> spending.afterTakingBack(key, unspent),
                "at " + line.place()));
    report.changes++;
  }

  /**
   * It takes the most that may have been used, so that no overage is billed that may not be true.
   */
  private void end(
      MergedBudget budget,
      long fromMs,
      long throughMs,
      Function<Spending, Pool> ending,
      String when) {
    Pool after = ending.apply(mostSpent(budget, fromMs, throughMs));
    boolean mayHaveLackedIt =
        afterHolds.contains(budget)
            && mostSpent(budget, fromMs, throughMs).used() > poolOf(budget).size();
    if (!after.equals(ending.apply(leastSpent(budget, fromMs, throughMs)))
        || (!after.equals(poolOf(budget))
            && (mayHaveLackedIt || budgets.isResizedAfter(budget, fromMs)))) {
      doubts.add(budget.limit, budget.period, "how much had been used " + when);
    }
    pools.put(budget, after);
  }

  private void moveInto(MergedBudget current, long timeMs) {
    for (MergedBudget old : List.copyOf(pools.keySet())) {
      Credits credits = poolOf(old).credits();
      boolean isOver =
          old.limit == current.limit
              ? old.period.endMs() <= timeMs
              : limitOf(old).mayBeLiveFrom(old.period.startMs()) <= timeMs
                  && !limitOf(old).wasLiveAt(timeMs);
      if (isOver
          && credits.outlastsItsPeriod()
          && limitOf(old).meter() == limitOf(current).meter()
          && limitOf(current).wasLiveAt(timeMs)
          && current.period.contains(timeMs)
          && limitOf(current).spec().takesGrants()) {
        Spending taken = spending(old, old.takenAt(timeMs));
        Handover handover =
            Handover.of(
                taken, budgets.periods().idlePeriodsAfter(old), poolOf(current), false, -1, timeMs);
        boolean leavesNoRoom = handover.from().capFor(handover.from().size()) <= taken.used();
        if (leavesNoRoom && old.workEndedBefore(timeMs) < old.work() && old.fitted() < old.work()) {
          doubts.add(
              old.limit,
              old.period,
              "the shortfall of each commit, since work beyond a hold may have come after the credit had moved on");
        }
        if (old.mayHaveHeldAt(timeMs)) {
          afterHolds.add(current);
        }
        pools.put(old, handover.from());
        pools.put(current, handover.to());
      }
    }
  }

  private void add(MergedBudget budget, List<Credit> credits) {
    pools.put(budget, poolOf(budget).with(poolOf(budget).credits().plus(credits)));
  }

  /**
   * At some instant of that span. The pool has the room of later refunds too, so that is offset.
   */
  private Spending mostSpent(MergedBudget budget, long fromMs, long throughMs) {
    return spending(budget, budget.workBegunBy(throughMs) + budget.roomGivenBackAfter(fromMs - 1));
  }

  private Spending leastSpent(MergedBudget budget, long fromMs, long throughMs) {
    return spending(budget, budget.workEndedBefore(fromMs) + budget.roomGivenBackAfter(throughMs));
  }

  private Spending spending(MergedBudget budget, long used) {
    return new Spending(poolOf(budget), budget.period, used);
  }

  private Pool poolOf(MergedBudget budget) {
    return requireNonNull(pools.get(budget));
  }

  private Limit limitOf(MergedBudget budget) {
    return budgets.limitSet().limit(budget.limit);
  }
}
