package io.tallyhall.ledger.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.SoleLedger;
import io.tallyhall.ledger.budget.Pool;
import io.tallyhall.ledger.budget.Standing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One run of a workspace's calls and events on a ledger, in the order that a schedule gives. */
final class Trial {
  /**
   * Where the ledger did not bear the logs out, and what they may lack.
   *
   * @param leastLimit what the period's limit must have been, if that is all that is wrong
   */
  record Contradiction(MergedBudget budget, String missing, @Nullable Long leastLimit) {}

  final SoleLedger ledger;
  final List<Contradiction> contradictions = new ArrayList<>();
  final Map<Event, Answer> answers = new LinkedHashMap<>();

  /**
   * The holds of the images that no line ends and that have ended, and whether before their time.
   */
  final IdentityHashMap<Object, Boolean> endedHolds = new IdentityHashMap<>();

  /** How many calls had more room than their lines say. Another limit may have had less. */
  int missedShortfalls;

  /** Whether credit came due, before which the order of calls may matter. */
  final boolean hasDueEvents;

  /** What readings have shown to be held beyond the holds of this guess. */
  final List<Long> unloggedHolds = new ArrayList<>();

  private final Map<MergedBudget, Map<Object, Long>> fits = new HashMap<>();
  private final Map<MergedBudget, Long> lastLimits = new HashMap<>();
  private final Schedule schedule;
  private final TrialCalls calls;

  Trial(String workspace, MergedBudgets budgets, Schedule schedule, long endMs) {
    this.schedule = schedule;
    List<Schedule.Timed> events = schedule.events();
    Turn last =
        new Turn(
            events.isEmpty() ? endMs : Math.max(endMs, events.getLast().turn().timeMs()),
            Turn.Step.REFUNDS);
    List<Call> earlier = new ArrayList<>();
    List<Call> later = new ArrayList<>();
    plan(budgets, events, last, earlier, later);
    var start = new MergedAccount(workspace, budgets, earlier, schedule.guess, this::noteFit);
    ledger =
        new SoleLedger(
            start.account,
            schedule.guess.isUpgraded() ? Formats.NEWEST : budgets.formats().at(budgets.startMs()),
            budgets.startMs(),
            budgets.periods()::periodToOpen);
    calls = new TrialCalls(ledger, schedule, this::noteFit);
    start.ended.forEach(calls::noteFitted);
    start.holds.forEach(calls::resume);
    hasDueEvents = ledger.dueAtMs() <= endMs;
    run(events, new ArrayDeque<>(later), last);
    calls.crowded.forEach(schedule::noteCrowded);
    budgets.periods().readable().forEach(budget -> check(budget, budgets));
  }

  private void plan(
      MergedBudgets budgets,
      List<Schedule.Timed> events,
      Turn last,
      List<Call> earlier,
      List<Call> later) {
    Map<MergedBudget, List<Schedule.Timed>> readings = new HashMap<>();
    for (Schedule.Timed each : events) {
      Event.Reading reading = each.event().reading;
      if (reading != null && reading.budget().period.contains(each.turn().timeMs())) {
        readings.computeIfAbsent(reading.budget(), _ -> new ArrayList<>()).add(each);
        MergedBudget predecessor = each.event().predecessor;
        if (predecessor != null) {
          readings.computeIfAbsent(predecessor, _ -> new ArrayList<>()).add(each);
        }
      }
    }
    for (MergedBudget budget : budgets.periods().all()) {
      for (Call call :
          CallPlanner.plan(budget, readings.getOrDefault(budget, List.of()), schedule, last)) {
        (call.work().timeMs() <= budgets.startMs() ? earlier : later).add(call);
      }
    }
    later.sort(Comparator.comparing(Call::start));
  }

  private void run(List<Schedule.Timed> events, Queue<Call> coming, Turn last) {
    for (Schedule.Timed each : events) {
      runUntil(each.turn(), coming);
      make(each.event(), each.turn().timeMs(), last);
    }
    runUntil(last, coming);
    calls.endAllOf(endedHolds.keySet());
  }

  private void runUntil(Turn turn, Queue<Call> coming) {
    while (!coming.isEmpty() && coming.element().start().isBefore(turn)) {
      calls.advanceTo(coming.element().start());
      calls.begin(coming.remove());
    }
    calls.advanceTo(turn);
    calls.admitWaiting();
  }

  private void make(Event event, long timeMs, Turn last) {
    Event.Reading reading = event.reading;
    if (reading == null || !reading.budget().period.contains(timeMs)) {
      Optional.ofNullable(event.action.makeOn(ledger)).ifPresent(it -> answers.put(event, it));
      return;
    }
    // A log with readings need not have the holds that billed nothing.
    MergedBudget counted = requireNonNullElse(event.predecessor, reading.budget());
    Standing before = counted.standingIn(ledger);
    long room = counted.isSoft() ? before.limit() : ledger.free(counted.limit, timeMs);
    boolean stopsAtItsHolds =
        event.kind == Event.Kind.CUTS && !counted.isSoft() && !ledger.hasWallet(counted.limit);
    long unlogged =
        Math.min(
            room,
            stopsAtItsHolds
                ? reading.limit() - before.used() - before.held()
                : schedule.moreHeldAt(event));
    Position hold =
        unlogged > 0 && ledger.admits(counted.limit, timeMs)
            ? ledger.hold(counted.limit, timeMs, unlogged)
            : null;
    event.action.makeOn(ledger);
    ledger.advanceTo(timeMs);
    boolean unloggedLast = restsOnUnloggedHolds();
    if (unloggedLast) {
      calls.makeRoom(counted, () -> reading.budget().standingIn(ledger).limit() > reading.limit());
    }
    check(event, reading, before.held(), unlogged < room);
    boolean isShown =
        hold != null
            && (!stopsAtItsHolds
                || reading.limit() > ledger.account().limitSet().limit(counted.limit).size())
            && (ledger.hasWallet(counted.limit)
                || ledger.account().peek(counted.limit, timeMs).pool().owed() > 0);
    if (isShown) {
      unloggedHolds.add(unlogged);
    }
    if (hold != null && isShown && unloggedLast) {
      Work work = Work.ofHold(Work.Kind.RELEASED_HOLD, event, timeMs, 0, 0, unlogged);
      calls.keep(
          new Call(counted, work, 0, 0, unlogged, last.orEarlier(Turn.ofWork(work.endsByMs()))),
          hold);
    } else if (hold != null) {
      ledger.commit(hold, 0);
    }
  }

  private void check(Event event, Event.Reading reading, long held, boolean mayHoldMore) {
    Standing row = reading.budget().standingIn(ledger);
    // Holds raise their own period's limit, and lower their successor's.
    long excess = (row.limit() - reading.limit()) * (event.predecessor == null ? 1 : -1);
    if (excess < 0 && mayHoldMore && event.kind != Event.Kind.RAISES) {
      schedule.noteMoreHeld(event, -excess);
    } else if (excess > 0 && schedule.moreHeldAt(event) > 0) {
      schedule.noteMoreHeld(event, -Math.min(excess, schedule.moreHeldAt(event)));
    } else if (excess > 0 && held > 0) {
      schedule.noteMostHeld(event, Math.max(0, held - excess));
    }
    boolean cameTooEarly =
        row.used() < requireNonNullElse(reading.used(), 0L)
            && row.used() + row.held() >= row.limit()
            && schedule.guess.changes() == Guess.Changes.EARLY;
    // A hold that is in no log may have kept an earlier cut from falling.
    long highest = Math.max(row.limit(), lastLimits.getOrDefault(reading.budget(), 0L));
    if (!reading.budget().isSoft()) {
      lastLimits.put(reading.budget(), reading.limit());
    }
    if (reading.limit() < row.limit() || reading.limit() > highest || cameTooEarly) {
      String missing = "a change that explains the period_limit of " + event.place;
      contradictions.add(
          new Contradiction(
              reading.budget(),
              event.predecessor == null ? missing : requireNonNull(event.lacking()),
              null));
    }
  }

  private void check(MergedBudget budget, MergedBudgets budgets) {
    long timeMs = budget.period.middleMs();
    // A period that was over, and that no line touches, is the backup's word.
    if ((budget.works().isEmpty() && budget.period.endMs() <= budgets.startMs())
        || !ledger.account().hasPeriod(budget.limit, timeMs)) {
      return;
    }
    Pool pool = ledger.account().peek(budget.limit, timeMs).pool();
    boolean hadRoom =
        budget.imagedUsed() <= budgets.poolAtTheStart(budget).cap()
            || budgets.events().cuts(budget);
    if (calls.mustFit(budget)
        > Math.max(pool.capOncePaid(), hadRoom ? budget.standingIn(ledger).used() : 0)) {
      contradictions.add(
          new Contradiction(
              budget,
              "a raise, grant or hold that gave room to the allowed work",
              calls.mustFit(budget)));
    }
  }

  private void noteFit(Call call, long amount) {
    Work work = call.work();
    fits.computeIfAbsent(call.budget(), _ -> new IdentityHashMap<>())
        .merge(work.source(), Math.max(amount, call.fitted()), Long::sum);
    if (work.source() instanceof WorkLine line
        && !line.shortfall().isZero()
        && !call.budget().isSoft()
        && amount > call.fitted()) {
      missedShortfalls++;
    }
    if (work.kind() == Work.Kind.OPEN_HOLD) {
      endedHolds.merge(work.source(), call.end().timeMs() < work.endsByMs(), Boolean::logicalOr);
    }
  }

  /** How much of that line's or hold's {@code amount} fitted the period. */
  long fitOf(Object source, MergedBudget budget, long amount) {
    return budget.keepsWork()
        ? fits.getOrDefault(budget, Map.of()).getOrDefault(source, amount)
        : amount;
  }

  boolean restsOnUnloggedHolds() {
    return schedule.guess.equals(Guess.UNLOGGED_LAST);
  }

  /** How often the ledger contradicted what the logs say of that limit, or of any. */
  long faultsOn(Predicate<String> name) {
    return contradictions.stream().filter(it -> name.test(it.budget.name)).count()
        + answers.entrySet().stream()
            .filter(it -> it.getValue() instanceof Answer.Refused && name.test(it.getKey().name))
            .count();
  }
}
