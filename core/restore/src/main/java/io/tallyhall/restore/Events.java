package io.tallyhall.restore;

import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Request;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.ledger.SoleLedger;
import io.tallyhall.ledger.budget.Pool;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gathers what happened to a workspace's limits after home's last image. */
final class Events {
  private final MergedBudgets budgets;
  private final List<Event> events = new ArrayList<>();

  /** By PUT, the limit whose size it went on spending. */
  private final Map<ChangeLine, LimitSpec> predecessors = new HashMap<>();

  /** The names that a logged change resizes between home's image and a holder's. */
  private final Set<String> resizedByTheLog = new HashSet<>();

  Events(MergedBudgets budgets) {
    this.budgets = budgets;
  }

  /** After {@link #finish}, in the order in which they were made. */
  List<Event> all() {
    return events;
  }

  boolean cuts(MergedBudget budget) {
    return events.stream()
        .filter(it -> it.isAbout(budget.name) && budget.period.contains(it.atMs))
        .anyMatch(
            it ->
                it.kind == Event.Kind.CUTS
                    || it.kind == Event.Kind.TAKES_BACK
                    || it.takesOver
                    || it.name.equals(Event.EVERY_NAME));
  }

  /** Whether any changes a limit of that name. */
  boolean change(String name) {
    return events.stream().anyMatch(it -> it.name.equals(name) && it.kind != Event.Kind.REFUNDS);
  }

  void notePredecessor(ChangeLine put, LimitSpec old) {
    predecessors.put(put, old);
  }

  @Nullable LimitSpec predecessorOf(ChangeLine put) {
    return predecessors.get(put);
  }

  /** {@code live} is the limit that its name had before. */
  void addPut(TimedChange change, Limit limit, @Nullable Limit live) {
    var put = (Request.PutLimit) change.line().request();
    LimitSpec predecessor = predecessorOf(change.line());
    boolean resizes =
        change.defined() ? switchNear(change) == null : live != null && live.id() == limit.id();
    Event.Kind kind =
        !resizes
            ? Event.Kind.SWITCHES
            : put.size() < sizeBefore(change, limit, live) ? Event.Kind.CUTS : Event.Kind.RAISES;
    Event event =
        add(kind, change, Event.unanswered(ledger -> ledger.put(put.terms(), predecessor)));
    // A gap has the size of the period before it.
    MergedBudget budget = budgets.periods().at(limit.id(), event.atMs);
    event.limit = limit.id();
    event.takesOver = predecessor != null && budget.keepsWork();
    if (change.defined()) {
      resizedByTheLog.add(put.name());
    }
  }

  private long sizeBefore(TimedChange change, Limit limit, @Nullable Limit live) {
    Limit before = change.defined() ? budgets.homes().limits().live(limit.name()) : live;
    return before == null ? 0 : before.size();
  }

  void addDelete(TimedChange change) {
    add(
        Event.Kind.SWITCHES,
        change,
        Event.unanswered(ledger -> ledger.delete(change.line().name())));
  }

  /** {@code live} is the limit that its name had at its logged time. */
  void addGrant(TimedChange change, MergedBudget budget, @Nullable Limit live) {
    var grant = (Request.Grant) change.line().request();
    long untilMs =
        Math.min(budget.period.endMs(), requireNonNullElse(grant.expiresAtMs(), Answer.NEVER));
    if (untilMs <= budgets.startMs()) {
      return;
    }
    Event event = add(Event.Kind.GRANTS, change, ledger -> ledger.grant(grant));
    event.confinedTo(budget.period.isEndless() ? 0 : budget.period.startMs(), untilMs - 1);
    if (change.defined()
        || live == null
        || live.id() != budget.limit
        || event.atMs != change.atMs()) {
      long liveMs = budgets.nearestLiveMs(budget, event.atMs);
      // It must follow the PUT of that instant.
      event.confinedTo(
          liveMs >= event.atMs && budgets.limitSet().limit(budget.limit).msFromASwitch(liveMs) == 0
              ? liveMs + 1
              : 0,
          liveMs < event.atMs ? liveMs : Answer.NEVER);
    }
    // Its answer shows that the changes before it came earlier than their lines say.
    events.stream()
        .filter(it -> it.name.equals(grant.name()) && it.atMs >= untilMs && it.fromMs < untilMs)
        .forEach(it -> it.confinedTo(0, event.atMs));
  }

  void addRefund(String place, MergedBudget budget, long amount, long billedAtMs, long timeMs) {
    Event.Action refund =
        Event.unanswered(ledger -> ledger.refund(budget.limit, amount, billedAtMs));
    events.add(new Event(Event.Kind.REFUNDS, place, budget.name, timeMs, refund));
  }

  private Event add(Event.Kind kind, TimedChange change, Event.Action action) {
    Long exactMs = kind == Event.Kind.SWITCHES && change.defined() ? switchNear(change) : null;
    ChangeLine line = change.line();
    Event event =
        new Event(
            kind, line.place(), line.name(), requireNonNullElse(exactMs, change.atMs()), action);
    events.add(exactMs == null ? event.between(change.fromMs(), change.throughMs()) : event);
    return event;
  }

  /** For a change that a holder's image has: when that says it switched a limit, if it did. */
  private @Nullable Long switchNear(TimedChange change) {
    ChangeLine line = change.line();
    return budgets.imagedLimits().namesakes(line.name()).stream()
        .flatMap(
            limit ->
                switchesOf(limit)
                    .filter(
                        ms ->
                            line.request() instanceof Request.PutLimit put
                                ? limit.wasLiveAt(ms) && limit.spec().isSameLimitAs(put.spec())
                                : !limit.wasLiveAt(ms)))
        .filter(change::mayBeAt)
        .min(Comparator.comparingLong(ms -> Math.abs(ms - change.atMs())))
        .orElse(null);
  }

  /** When it was put, deleted or put again since home's image. */
  private Stream<Long> switchesOf(Limit limit) {
    return Stream.concat(
            Stream.of(limit.createdAtMs()),
            limit.pauses().spans().stream().flatMap(it -> Stream.of(it.startMs(), it.endMs())))
        .filter(ms -> ms > budgets.startMs() && ms != Answer.NEVER);
  }

  /** Once all changes and work are in. */
  void finish(List<LoggedChange> log, MergeInput input, long restoredAtMs) {
    if (!budgets.homes().isLost()) {
      addChangesThatHomeLacks();
      budgets.periods().all().stream()
          .filter(budgets::isCutDuringTheBackup)
          .forEach(it -> addCut(it, input.timeMs()));
    }
    // The image has the earlier ones, or an earlier restore has made or undone them.
    long sinceMs =
        Math.max(
            budgets.startMs() - MissingChanges.WRONG_CLOCK_MS, restoredAtMs - input.clockErrorMs());
    for (LoggedChange each : log) {
      if (each instanceof TakeBackLine line && line.timeMs() >= sinceMs) {
        addTakeBack(line, log, input.clockErrorMs());
      } else if (each instanceof WorkspaceLine line
          && line.request().action() instanceof WorkspaceChange.Delete
          && line.version() > budgets.homes().limits().settings().version()
          && line.timeMs() >= sinceMs) {
        events.add(
            new Event(
                    Event.Kind.SWITCHES,
                    line.place(),
                    Event.EVERY_NAME,
                    line.timeMs(),
                    Event.unanswered(SoleLedger::endCredit))
                .between(
                    line.sentAtMs() - input.clockErrorMs(), line.timeMs() + input.clockErrorMs()));
      }
    }
    for (long timeMs : budgets.formats().risesAfter(budgets.startMs())) {
      Event.Action upgrade = Event.unanswered(ledger -> ledger.enter(budgets.formats().at(timeMs)));
      if (timeMs <= input.timeMs()) {
        events.addFirst(
            new Event(Event.Kind.UPGRADES, "the upgrade", Event.EVERY_NAME, timeMs, upgrade));
      }
    }
    events.forEach(this::putBeforeItsWork);
    events.sort(Comparator.comparingLong(event -> event.atMs));
    Map<String, NavigableSet<Long>> workTimes = new HashMap<>();
    for (Event event : events) {
      event.confinedTo(budgets.startMs() + 1, Math.max(event.atMs, input.timeMs() + 1));
      if (event.kind == Event.Kind.SWITCHES) {
        NavigableSet<Long> timesMs =
            workTimes.computeIfAbsent(event.name, _ -> timesOfWorkAt(event, _ -> true));
        event.confinedTo(
            requireNonNullElse(timesMs.lower(event.atMs), 0L) + 1,
            requireNonNullElse(timesMs.ceiling(event.atMs), Answer.NEVER));
      }
    }
    giveRoomToRacingWork();
    events.sort(Comparator.comparingLong(event -> event.atMs));
  }

  /** Allowed work had room, so a raise that it raced goes before it, and a cut after it. */
  private void giveRoomToRacingWork() {
    List<Event> changes = events.stream().filter(it -> it.kind != Event.Kind.REFUNDS).toList();
    Map<String, NavigableSet<Long>> allowedMs = new HashMap<>();
    for (int i = 0; i < changes.size(); i++) {
      Event event = changes.get(i);
      NavigableSet<Long> timesMs =
          allowedMs.computeIfAbsent(event.name, _ -> timesOfWorkAt(event, it -> it.fitted() > 0));
      if (event.kind == Event.Kind.RAISES || event.kind == Event.Kind.GRANTS) {
        long fromMs = Math.max(event.fromMs, i == 0 ? 0 : changes.get(i - 1).atMs);
        event.atMs = Math.min(event.atMs, requireNonNullElse(timesMs.ceiling(fromMs), event.atMs));
      } else if (event.kind == Event.Kind.CUTS) {
        long throughMs =
            Math.min(
                event.throughMs, i + 1 == changes.size() ? Answer.NEVER : changes.get(i + 1).atMs);
        event.atMs = Math.max(event.atMs, requireNonNullElse(timesMs.lower(throughMs), 0L) + 1);
      }
    }
  }

  /** Its answer may have come a period after the first work that met its limit. */
  private void putBeforeItsWork(Event put) {
    MergedBudget first =
        put.limit == null || put.kind != Event.Kind.SWITCHES
            ? null
            : budgets.periods().find(put.limit, put.fromMs);
    if (first != null) {
      Limit limit = budgets.limitSet().limit(first.limit);
      first.works().stream()
          .map(Work::timeMs)
          .filter(ms -> ms >= put.fromMs && !limit.wasLiveAt(ms))
          .findFirst()
          .ifPresent(ms -> put.confinedTo(0, ms));
    }
  }

  private NavigableSet<Long> timesOfWorkAt(Event event, Predicate<Work> among) {
    return budgets.periods().all().stream()
        .filter(budget -> event.isAbout(budget.name))
        .flatMap(budget -> budget.works().stream())
        .filter(among)
        .map(Work::timeMs)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** It follows its grant, however their lines are dated. */
  private void addTakeBack(TakeBackLine line, List<LoggedChange> log, long clockErrorMs) {
    Request.TakeBack request = line.request();
    long atMs =
        LoggedChange.only(ChangeLine.class, log)
            .filter(
                it ->
                    it.request() instanceof Request.Grant grant
                        && grant.key().equals(request.key()))
            .mapToLong(ChangeLine::timeMs)
            .filter(ms -> ms <= line.timeMs() + 2 * clockErrorMs)
            .reduce(line.timeMs(), Math::max);
    events.add(
        new Event(
                Event.Kind.TAKES_BACK,
                line.place(),
                request.name(),
                atMs,
                ledger -> ledger.takeBack(request))
            .between(line.sentAtMs() - clockErrorMs, line.timeMs() + clockErrorMs));
  }

  /** Holders may have admitted work until they heard of it. */
  private void addCut(MergedBudget budget, long endMs) {
    long throughMs =
        events.stream()
            .filter(it -> it.isAbout(budget.name))
            .mapToLong(it -> it.atMs - 1)
            .reduce(Math.min(endMs + 1, budget.period.endMs() - 1), Math::min);
    Pool pool = budgets.homes().poolOf(budget);
    Event cut =
        new Event(
            Event.Kind.CUTS,
            "the cut that was under way during the backup",
            budget.name,
            pool.isBeingCut() ? throughMs : budgets.startMs(),
            Event.unanswered(ledger -> ledger.cut(budget.limit, budget.period.middleMs())));
    events.addFirst(cut.between(budgets.startMs(), cut.atMs));
  }

  /** In a salvage, a holder's image may have changes that neither home's nor the log has. */
  private void addChangesThatHomeLacks() {
    LimitSet atHome = budgets.homes().limits();
    LimitSet imaged = budgets.imagedLimits();
    if (imaged.version() == atHome.version()) {
      return;
    }
    List<Event> unlogged = new ArrayList<>();
    boolean continues = imaged.settings().version() != atHome.settings().version();
    for (Limit limit : imaged.remembered()) {
      String place = "the change of " + limit.name() + " that its home range lacks";
      Limit before = atHome.live(limit.name());
      if (before != null
          && before.id() == limit.id()
          && !before.terms().equals(limit.terms())
          && !resizedByTheLog.contains(limit.name())) {
        Event.Kind kind = limit.size() < before.size() ? Event.Kind.CUTS : Event.Kind.RAISES;
        unlogged.add(
            new Event(
                    kind,
                    place,
                    limit.name(),
                    budgets.startMs(),
                    Event.unanswered(ledger -> ledger.put(limit.terms(), null)))
                .between(budgets.startMs(), budgets.imagedAtMs()));
      }
      switchesOf(limit)
          .filter(
              ms -> events.stream().noneMatch(it -> it.name.equals(limit.name()) && it.atMs == ms))
          .filter(
              ms ->
                  limit.wasLiveAt(ms)
                      || imaged.namesakes(limit.name()).stream().noneMatch(it -> it.wasLiveAt(ms)))
          .forEach(
              ms ->
                  unlogged.add(
                      new Event(
                          Event.Kind.SWITCHES,
                          place,
                          limit.name(),
                          ms,
                          Event.unanswered(ledger -> makeSwitch(ledger, limit, ms, continues)))));
    }
    events.addAll(0, unlogged);
  }

  private void makeSwitch(SoleLedger ledger, Limit limit, long timeMs, boolean continues) {
    if (!limit.wasLiveAt(timeMs)) {
      ledger.delete(limit.name());
      return;
    }
    Limit old =
        budgets.formats().ruleAt(timeMs).predecessorOf(limit.terms(), ledger.account().limitSet());
    ledger.put(limit.terms(), continues && old != null && old.version() > 0 ? old.spec() : null);
  }
}
