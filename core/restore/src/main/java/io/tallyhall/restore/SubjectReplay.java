package io.tallyhall.restore;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.ledger.budget.LimitKind;
import io.tallyhall.ledger.budget.Refunded;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.subjects.CrossedThresholds;
import io.tallyhall.ledger.subjects.Destination;
import io.tallyhall.ledger.subjects.PartyThresholds;
import io.tallyhall.ledger.subjects.SubjectRow;
import io.tallyhall.ledger.subjects.Undecided;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the logged work, refunds and overrides of one subject or member again on its row, in the
 * order of their times and each with the limits of its time.
 */
final class SubjectReplay {
  /**
   * @param source its line, or else its hold
   * @param fitted the part of the {@code amount} that is known to be no overage
   * @param covered the part of that which an open hold of the images had room for
   * @param endsByMs after {@code timeMs} if it had a hold
   */
  record Bill(
      Object source,
      MergedBudget budget,
      long timeMs,
      long amount,
      long fitted,
      long covered,
      long endsByMs) {}

  /** A logged override that the backup may lack, and the id of the limit that it met. */
  record Overriding(LoggedChange.OfOverride line, int limit) {
    long size() {
      return requireNonNullElse(line.request().size(), Long.MAX_VALUE);
    }
  }

  /** Changes the row, given the limits that stand. */
  interface Action {
    void makeOn(SubjectRow row, LimitSet limits);
  }

  /** The row in the end, and by source and period how much of each bill fitted. */
  record Result(SubjectRow row, Map<Bill, Long> fits, List<Alert> alerts) {}

  private record Step(long timeMs, BiConsumer<Result, LimitSet> action) {}

  private record Unplaced(long timeMs, long throughMs, BiConsumer<Result, LimitSet> action) {}

  private final String workspace;
  private final LimitHistory history;
  private final Formats formats;
  private final List<Unplaced> unplaced = new ArrayList<>();
  private final List<Step> refunds = new ArrayList<>();
  final List<Bill> bills = new ArrayList<>();

  /** By period, what the open holds of the images hold. */
  final Map<MergedBudget, Long> imagedHolds = new LinkedHashMap<>();

  final Set<MergedBudget> refunded = new LinkedHashSet<>();

  final List<Overriding> overrides = new ArrayList<>();

  /** As its bills name it, since a member's row lacks its subject. */
  Party party = Party.NONE;

  SubjectReplay(String workspace, LimitHistory history, Formats formats) {
    this.formats = formats;
    this.workspace = workspace;
    this.history = history;
  }

  /** Those in which anything happens. */
  Stream<MergedBudget> periods() {
    return Stream.of(
            bills.stream().map(Bill::budget), imagedHolds.keySet().stream(), refunded.stream())
        .flatMap(it -> it)
        .distinct();
  }

  /** It may have been made as late as {@code throughMs}. {@code startMs} is that of its period. */
  void addOverride(
      LoggedChange.OfOverride line, long throughMs, Limit limit, long startMs, Action action) {
    party = line.request().party();
    unplaced.add(
        new Unplaced(
            line.timeMs(),
            throughMs,
            (result, limits) ->
                tellAround(
                    result,
                    result.row.counterSince(limit, startMs),
                    limits,
                    line.timeMs(),
                    () -> action.makeOn(result.row, limits))));
  }

  /** Work that was admitted had room, so an override that it raced goes after it. */
  private Step placed(Unplaced override) {
    long throughMs =
        history.timesOfChanges(override.timeMs, override.throughMs).stream()
            .findFirst()
            .orElse(override.throughMs);
    long timeMs =
        bills.stream()
            .filter(it -> (it.fitted > 0 || it.endsByMs > it.timeMs) && it.timeMs + 1 < throughMs)
            .mapToLong(it -> it.timeMs + 1)
            .reduce(override.timeMs, Math::max);
    return new Step(timeMs, override.action);
  }

  void addRefund(long timeMs, MergedBudget budget, Refunded refund) {
    refunded.add(budget);
    refunds.add(
        new Step(
            timeMs,
            (result, limits) -> {
              Destination in = destinationOf(budget, limits);
              tellAround(
                  result,
                  withItsStart(in, budget),
                  limits,
                  timeMs,
                  () -> result.row.count(in.limit(), in.period(), refund));
            }));
  }

  /** Each hold ends before the next change that no work with its room follows. */
  Result run(SubjectRow imaged) {
    var result = new Result(imaged.copy(), new HashMap<>(), new ArrayList<>());
    List<Step> changes = unplaced.stream().map(this::placed).toList();
    NavigableSet<Long> changesMs =
        new TreeSet<>(history.timesOfChanges(Long.MIN_VALUE, Answer.NEVER));
    changes.forEach(change -> changesMs.add(change.timeMs));
    NavigableSet<Long> newRoomMs = new TreeSet<>(changesMs);
    refunds.forEach(refund -> newRoomMs.add(refund.timeMs));
    Map<MergedBudget, NavigableSet<Long>> fittedMs = timesOfFittedWork();
    Map<Integer, NavigableSet<Long>> cutsMs = new HashMap<>();
    List<Step> steps = new ArrayList<>(changes);
    List<Step> records = new ArrayList<>();
    List<Step> doubtful = new ArrayList<>();
    for (Bill bill : bills.stream().sorted(Comparator.comparingLong(Bill::timeMs)).toList()) {
      Limit limit = history.latest().limit(bill.budget.limit);
      long timeMs = bill.timeMs;
      boolean mayWait = limit.spec().keepsWork() && bill.endsByMs > bill.timeMs;
      // Lines are only roughly in order. What fitted with no new room since may have come first.
      Long yieldsToMs =
          limit.spec().keepsWork() && fittedMs.containsKey(bill.budget)
              ? fittedMs
                  .get(bill.budget)
                  .lower(requireNonNullElse(newRoomMs.higher(timeMs), Answer.NEVER))
              : null;
      boolean yields = yieldsToMs != null && yieldsToMs >= timeMs;
      if (bill.covered > 0) {
        // The row has forgotten that hold, so other work would take its room.
        count(result, bill, bill.covered, bill.covered, timeMs, history.setAt(0));
      }
      long atOnce = mayWait || yields ? bill.fitted : bill.amount;
      steps.add(
          new Step(
              timeMs,
              (_, limits) ->
                  count(
                      result,
                      bill,
                      atOnce - bill.covered,
                      bill.fitted - bill.covered,
                      timeMs,
                      limits)));
      if (atOnce < bill.amount && !mayWait) {
        records.add(
            new Step(
                requireNonNull(yieldsToMs),
                (_, limits) -> count(result, bill, bill.amount - atOnce, 0, timeMs, limits)));
      } else if (atOnce < bill.amount) {
        // It must not take the room of later work that is known to have fitted, short of a cut.
        long cutMs =
            requireNonNullElse(
                cutsMs.computeIfAbsent(limit.id(), id -> timesOfCuts(id, changes)).higher(timeMs),
                bill.endsByMs);
        Long fittedUntilMs = fittedMs.getOrDefault(bill.budget, new TreeSet<>()).lower(cutMs);
        Long changeMs = changesMs.higher(Math.max(timeMs, requireNonNullElse(fittedUntilMs, 0L)));
        long endMs = Math.min(requireNonNullElse(changeMs, bill.endsByMs), bill.endsByMs) - 1;
        doubtful.add(
            new Step(
                endMs, (_, limits) -> count(result, bill, bill.amount - atOnce, 0, endMs, limits)));
      }
    }
    steps.addAll(records);
    steps.addAll(doubtful);
    steps.addAll(refunds);
    steps.sort(Comparator.comparingLong(Step::timeMs));
    for (Step step : steps) {
      LimitSet limits = history.setAt(step.timeMs);
      limits = result.row.isReadableBy(limits) ? limits : history.latest();
      catchUp(result, limits, step.timeMs);
      result.row.repay(limits, Undecided.NOTHING);
      step.action.accept(result, limits);
      result.row.repay(
          result.row.isReadableBy(limits) ? limits : history.latest(), Undecided.NOTHING);
    }
    result.row.repay(history.latest(), Undecided.NOTHING);
    return result;
  }

  /** When that limit's counter may have lost room: by an override, a lower size or its end. */
  private NavigableSet<Long> timesOfCuts(int id, List<Step> overriding) {
    NavigableSet<Long> times = new TreeSet<>();
    overriding.forEach(change -> times.add(change.timeMs));
    for (long timeMs : history.timesOfChanges(Long.MIN_VALUE, Answer.NEVER)) {
      LimitSet before = history.setAt(timeMs - 1);
      if (id < before.limits().size()) {
        Limit next = history.setAt(timeMs).limit(id);
        if (!next.live() || next.size() < before.limit(id).size()) {
          times.add(timeMs);
        }
      }
    }
    return times;
  }

  /** Whether that period's work may have ended on either side of a refund or an override. */
  boolean mayStraddleItsOwnEvents(MergedBudget budget, long clockErrorMs) {
    return refunds.stream().anyMatch(it -> mayStraddle(budget, it.timeMs, it.timeMs))
        || overrides.stream()
            .map(Overriding::line)
            .filter(it -> it.request().name().equals(budget.name))
            .anyMatch(
                it ->
                    mayStraddle(budget, it.sentAtMs() - clockErrorMs, it.timeMs() + clockErrorMs));
  }

  boolean mayStraddle(MergedBudget budget, long fromMs, long throughMs) {
    return bills.stream()
        .anyMatch(
            it ->
                it.budget.equals(budget)
                    && it.amount > 0
                    && it.timeMs <= throughMs
                    && fromMs <= it.endsByMs);
  }

  private Map<MergedBudget, NavigableSet<Long>> timesOfFittedWork() {
    Map<MergedBudget, NavigableSet<Long>> times = new HashMap<>();
    for (Bill bill : bills) {
      if (bill.fitted > bill.covered) {
        times.computeIfAbsent(bill.budget, _ -> new TreeSet<>()).add(bill.timeMs);
      }
    }
    return times;
  }

  private void count(
      Result result, Bill bill, long amount, long fitted, long endedAtMs, LimitSet limits) {
    Destination in = destinationOf(bill.budget, limits);
    long room = result.row.room(in.limit(), in.period().endMs(), bill.timeMs);
    boolean isSoft =
        LimitKind.ofOneCounter(history.latest().limit(bill.budget.limit).spec()).isSoft();
    result.fits.merge(bill, isSoft ? amount : Math.clamp(room, fitted, amount), Long::sum);
    Destination told = withItsStart(in, bill.budget);
    tellAround(
        result,
        told,
        limits,
        endedAtMs,
        () -> {
          result.row.count(in.limit(), in.period(), Use.RECORD, 0, amount, fitted, bill.timeMs);
          result.row.repayAsOf(in.limit(), in.period(), amount - fitted, endedAtMs);
        });
    if (formats.at(endedAtMs) < 9 && in.limit().spec().alertsParties()) {
      LimitSet knowing = result.row.isReadableBy(limits) ? limits : history.latest();
      result.alerts.addAll(
          new CrossedThresholds(workspace, party, knowing, in.limit(), told.period())
              .crossedBy(amount, result.row, endedAtMs));
    }
  }

  /** The old cluster may have been lost before it could send the alerts of that change. */
  private void tellAround(
      Result result, @Nullable Destination in, LimitSet limits, long timeMs, Runnable change) {
    if (in == null || formats.at(timeMs) < 9) {
      change.run();
      return;
    }
    LimitSet knowing = in.limit().id() < limits.limits().size() ? limits : history.latest();
    result.alerts.addAll(
        thresholdsOf(result, knowing, timeMs).around(in.limit(), in.period(), change).raised());
  }

  /**
   * Before a later size repays the overage. The new cluster's sweep does this after the last step.
   */
  private void catchUp(Result result, LimitSet limits, long timeMs) {
    if (formats.at(timeMs) >= 9 && !party.isNone()) {
      result.row.follow(limits);
      result.alerts.addAll(thresholdsOf(result, limits, timeMs).catchUp().raised());
    }
  }

  private PartyThresholds thresholdsOf(Result result, LimitSet limits, long timeMs) {
    return new PartyThresholds(workspace, party, limits, result.row, timeMs);
  }

  /** A successor's counter knows only the end of its period. */
  private static Destination withItsStart(Destination in, MergedBudget budget) {
    return new Destination(in.limit(), new Period(budget.period.startMs(), in.period().endMs()));
  }

  /** A line's time may be a little before its limit's PUT. */
  Destination destinationOf(MergedBudget budget, LimitSet limits) {
    LimitSet knowing = budget.limit < limits.limits().size() ? limits : history.latest();
    return Destination.of(knowing, knowing.limit(budget.limit), budget.period);
  }

  /** As that period reads in the end, with all that goes on in it. */
  LimitUsage usage(Result result, MergedBudget budget, long timeMs) {
    Destination in = destinationOf(budget, history.latest());
    return result.row.usage(in.limit(), in.period(), timeMs, Undecided.NOTHING);
  }
}
