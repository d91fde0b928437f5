package io.tallyhall.restore;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.Answer;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Request;
import io.tallyhall.ledger.limits.ChangeRule;
import io.tallyhall.ledger.limits.CounterKey;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Pauses;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.limits.WorkspaceSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which limits a workspace had at each instant: the backup's, and then those of each change. */
final class LimitHistory {
  /** A change that put, deleted or replaced the limit of that id. */
  record Switch(int limit, TimedChange change) {}

  private final LimitSet imaged;
  private final LongFunction<ChangeRule> rule;
  private final MergeInput.Calendar calendar;
  private final List<Switch> switches = new ArrayList<>();

  /** By name and time, the logged PUTs and DELETEs that the backup has. */
  private final Map<String, NavigableMap<Long, ChangeLine>> earlier = new HashMap<>();

  private final NavigableMap<Long, LimitSet> changed = new TreeMap<>();

  /** Each that was defined, in order, also where several share a millisecond. */
  private final List<LimitSet> defined = new ArrayList<>();

  /** Without a calendar, a subject's last period may get a size that was put after it. */
  LimitHistory(LimitSet imaged) {
    this(imaged, _ -> ChangeRule.FORMAT_9, (_, _, _) -> null);
  }

  LimitHistory(LimitSet imaged, LongFunction<ChangeRule> rule, MergeInput.Calendar calendar) {
    this.rule = rule;
    this.imaged = imaged;
    this.calendar = calendar;
  }

  long lastChangeMs() {
    return changed.isEmpty() ? 0 : changed.lastKey();
  }

  LimitSet latest() {
    return changed.isEmpty() ? imaged : changed.lastEntry().getValue();
  }

  /**
   * Makes a PUT or DELETE, none of which may be earlier than the last. Throws {@link
   * InvalidRequestException} if the old cluster would have refused it.
   */
  void change(Request request, long timeMs) {
    Limit live = latest().live(((Request.LimitChange) request).name());
    if (request instanceof Request.PutLimit put) {
      put(put, timeMs);
    } else if (live != null) {
      define(live.changed(live.size(), false), timeMs);
    }
  }

  /**
   * As {@link #change}, or a grant, which gives its limit a new version too.
   *
   * @param mayReplace whether a PUT replaces a limit even if its line does not say so
   */
  void make(TimedChange change, boolean mayReplace) {
    LimitSet before = latest();
    String name = change.line().name();
    if (mayReplace && change.line().request() instanceof Request.PutLimit put) {
      change(put.replacing(), change.atMs());
    } else if (!change.line().isGrant()) {
      change(change.line().request(), change.atMs());
    }
    for (Limit limit : latest().namesakes(name)) {
      Limit old = formOf(limit, before);
      if (old == null || old.live() != limit.live()) {
        switches.add(new Switch(limit.id(), change));
      }
      boolean touched = change.line().isGrant() ? limit.live() : !limit.equals(old);
      if (touched
          && limit.version() < change.version()
          && (limit.live() || latest().live(name) == null)) {
        define(limit.changed(limit.size(), limit.live(), change.version()), change.atMs());
      }
    }
  }

  /** After a change of that name, as home does it for the counters of subjects and members. */
  void continueCounters(
      LimitSet before, String name, @Nullable LimitSpec predecessor, long timeMs) {
    Limit live = latest().live(name);
    Limit old = predecessor == null ? live : latest().find(name, predecessor);
    if (live == null || old == null || live.spec().isPooled()) {
      return;
    }
    Period from = calendar.periodWithin(old.spec(), Period.ALL_TIME, timeMs);
    if (from != null && old.wentBefore(from)) {
      continueCounters(before, name, null, timeMs);
      return;
    }
    Period to = calendar.periodWithin(live.spec(), Period.ALL_TIME, timeMs);
    if (from != null && to != null) {
      var oldKey = new CounterKey(old.id(), from.endMs());
      var ownKey = new CounterKey(live.id(), to.endMs());
      latest().handingOn(oldKey, ownKey, timeMs).forEach(limit -> define(limit, timeMs));
      if (before.hasCountersOf(live, to) && rule.apply(timeMs) != ChangeRule.FORMAT_6) {
        latest().joining(before, ownKey, oldKey, timeMs).ifPresent(it -> define(it, timeMs));
      }
    }
  }

  /**
   * A logged PUT or DELETE that needs no making.
   *
   * @param split whether holders obeyed it only some time after home
   */
  void noteImaged(TimedChange change, boolean split) {
    ChangeLine line = change.line();
    earlier.computeIfAbsent(line.name(), _ -> new TreeMap<>()).put(line.timeMs(), line);
    long halfMs = (change.throughMs() - change.fromMs()) / 2 + 1;
    for (Limit limit : imaged.namesakes(line.name())) {
      if (split && limit.msFromASwitch(change.fromMs() + halfMs) <= halfMs) {
        switches.add(new Switch(limit.id(), change));
      }
    }
  }

  /** The switches of limits on that meter that may have come before the instant or after it. */
  List<Switch> racing(long timeMs, String meter) {
    return switches.stream()
        .filter(it -> it.change.mayBeAt(timeMs))
        .filter(it -> latest().limit(it.limit).spec().meter().equals(meter))
        .toList();
  }

  /** The logged changes that switched that limit, and may have come at the instant or later. */
  List<TimedChange> switchesSince(int limit, long timeMs) {
    return switches.stream()
        .filter(it -> it.limit == limit && it.change.throughMs() >= timeMs)
        .map(Switch::change)
        .toList();
  }

  /** As {@link #liveAt}, but by the log where a limit has forgotten its early deletions. */
  List<Limit> countingAt(long timeMs) {
    return setAt(timeMs).limits().stream().filter(limit -> counted(limit, timeMs)).toList();
  }

  private boolean counted(Limit limit, long timeMs) {
    boolean remembered = limit.wasLiveAt(timeMs);
    NavigableMap<Long, ChangeLine> log = earlier.get(limit.name());
    if (log == null || timeMs < log.firstKey() || timeMs > log.lastKey()) {
      return remembered;
    }
    List<Period> pauses = limit.pauses().spans();
    boolean forgotten =
        pauses.isEmpty()
            || timeMs < pauses.getFirst().startMs()
            || (timeMs < pauses.getFirst().endMs()
                && (pauses.size() >= Pauses.MAX_SPANS
                    || pauses.getFirst().startMs() == limit.createdAtMs()));
    if (!forgotten || limit.msFromASwitch(timeMs) <= MissingChanges.WRONG_CLOCK_MS) {
      return remembered;
    }
    return requireNonNull(log.floorEntry(timeMs)).getValue().request()
            instanceof Request.PutLimit put
        && put.spec().isSameLimitAs(limit.spec());
  }

  /** Of the limits that {@code among} accepts, those that were live at the instant. */
  List<Limit> liveAt(long timeMs, Predicate<Limit> among) {
    return setAt(timeMs).limits().stream()
        .filter(limit -> among.test(limit) && limit.wasLiveAt(timeMs))
        .toList();
  }

  /**
   * As {@link #liveAt}, for a call that must have met a limit. If there was none, the call shares
   * its millisecond with a DELETE, or its time is crossed with a change's, logged or in the backup.
   */
  List<Limit> metAt(long timeMs, Predicate<Limit> among) {
    List<Limit> met = liveAt(timeMs, among);
    met = met.isEmpty() ? liveAt(timeMs - 1, among) : met;
    met = met.isEmpty() ? switchedNearest(latest(), timeMs, among) : met;
    met = met.isEmpty() ? liveAfterAChangeNear(timeMs, among) : met;
    return met.isEmpty() ? switchedNearest(imaged, timeMs, among) : met;
  }

  /** A log's clock is a little off, so the limit that came or went nearest is the likeliest. */
  private static List<Limit> switchedNearest(LimitSet set, long timeMs, Predicate<Limit> among) {
    List<Limit> all = set.limits().stream().filter(among).toList();
    long nearestMs =
        all.stream()
            .mapToLong(it -> it.msFromASwitch(timeMs))
            .reduce(WorkBiller.MISDATED_MS, Math::min);
    return all.stream().filter(limit -> limit.msFromASwitch(timeMs) == nearestMs).toList();
  }

  /** A change is logged after it is made, so the next is tried first. */
  private List<Limit> liveAfterAChangeNear(long timeMs, Predicate<Limit> among) {
    long fromMs = timeMs - WorkBiller.MISDATED_MS;
    List<LimitSet> near = new ArrayList<>(List.of(setAt(timeMs)));
    near.addAll(changed.subMap(timeMs, false, timeMs + WorkBiller.MISDATED_MS, true).values());
    near.addAll(changed.subMap(fromMs, false, timeMs, true).sequencedValues().reversed());
    return Stream.concat(near.stream(), Stream.of(setAt(fromMs)))
        .map(set -> set.limits().stream().filter(among.and(Limit::live)).toList())
        .filter(limits -> !limits.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  Set<Long> timesOfChanges(long afterMs, long throughMs) {
    return changed.subMap(afterMs, false, throughMs, true).keySet();
  }

  /** The backup's, and then those after each change of a limit. */
  Stream<LimitSet> sets() {
    return Stream.concat(Stream.of(imaged), defined.stream());
  }

  /** Whether any form that a limit of that name has had since the backup passes the test. */
  boolean hasBeen(String name, Predicate<Limit> test) {
    return sets().flatMap(set -> set.namesakes(name).stream()).anyMatch(test);
  }

  LimitSet setAt(long timeMs) {
    Map.Entry<Long, LimitSet> last = changed.floorEntry(timeMs);
    return last == null ? imaged : last.getValue();
  }

  private void put(Request.PutLimit put, long timeMs) {
    Limit live = latest().live(put.name());
    Limit limit = latest().afterPut(put.terms(), rule.apply(timeMs), timeMs);
    String tooMany =
        latest()
            .refusalToGrow(live == null ? 1 : 0, limit.id() == latest().limits().size() ? 1 : 0);
    if (tooMany != null) {
      throw new InvalidRequestException(tooMany);
    } else if (live != null && live.id() != limit.id()) {
      if (!put.replace()) {
        throw new InvalidRequestException(
            "the limit had another meter, period, time_zone or anchor; give those, or set replace to true");
      }
      define(live.changed(live.size(), false), timeMs);
    } else if (live != null && live.terms().equals(put.terms())) {
      return;
    }
    Period current =
        limit.spec().isPooled()
            ? null
            : calendar.periodWithin(limit.spec(), Period.ALL_TIME, timeMs);
    define(
        latest()
            .resizedIn(
                limit,
                requireNonNullElse(current, new Period(timeMs, Answer.NEVER)),
                rule.apply(timeMs),
                timeMs),
        timeMs);
  }

  void define(WorkspaceSettings settings, long timeMs) {
    changed.put(
        changed.isEmpty() ? timeMs : Math.max(timeMs, changed.lastKey()), latest().with(settings));
  }

  /** By its id, since a limit that returns to an earlier anchor may be a new one. */
  private static @Nullable Limit formOf(Limit limit, LimitSet earlier) {
    return limit.id() < earlier.limits().size() ? earlier.limit(limit.id()) : null;
  }

  private void define(Limit limit, long timeMs) {
    Limit before = formOf(limit, latest());
    boolean switched = before != null && before.live() != limit.live();
    changed.put(timeMs, latest().with(switched ? limit.switchedAt(timeMs) : limit));
    defined.add(latest());
  }
}
