package io.tallyhall.ledger.backup;

import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.Position;
import io.tallyhall.api.Rules;
import io.tallyhall.api.SetOverride;
import io.tallyhall.ledger.Details;
import io.tallyhall.ledger.Hold;
import io.tallyhall.ledger.PartyBudgets;
import io.tallyhall.ledger.RestoreItem;
import io.tallyhall.ledger.budget.Refunded;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Sizes;
import io.tallyhall.ledger.subjects.Destination;
import io.tallyhall.ledger.subjects.SubjectRow;
import io.tallyhall.ledger.subjects.Undecided;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one workspace that a restore may change: those with open holds, logged work or logged
 * overrides. The others are passed on as each image is read, since there may be many millions.
 */
final class MergedSubjects {
  /** The size that a logged override took the place of, or {@link Sizes#UNSET}. */
  private record Replaced(int limit, long untilMs, long size) {}

  private record Counted(Party party, MergedBudget budget) {}

  /** One counter, with all that go on in it. */
  private record Total(Party party, int limit, long periodEndMs) {}

  /** Usage that no line proves to have fitted, and the greatest size that the lines have met. */
  private record Presumed(long used, long size) {}

  private final String workspace;
  private final long hash;
  private final MergedBudgets budgets;
  private final List<LoggedChange.OfOverride> overrides;
  private final Set<Position> logged = new HashSet<>();
  private final Map<Position, SubjectRow> rows = new TreeMap<>();
  private final Map<Position, List<Replaced>> replaced = new HashMap<>();
  private final Set<Counted> withLoggedWork = new LinkedHashSet<>();
  private final Map<Total, Long> loggedWork = new HashMap<>();
  private final Map<Counted, Presumed> presumed = new HashMap<>();
  private final Set<Counted> touched = new LinkedHashSet<>();
  private final Map<Total, CounterLog> counterLogs = new HashMap<>();
  private final List<RestoreItem> records = new ArrayList<>();

  MergedSubjects(
      String workspace, MergedBudgets budgets, WorkLog work, List<LoggedChange> changes) {
    this.workspace = workspace;
    this.budgets = budgets;
    hash = Position.home(workspace).workspace();
    overrides =
        changes.stream()
            .filter(LoggedChange.OfOverride.class::isInstance)
            .map(LoggedChange.OfOverride.class::cast)
            .sorted(Comparator.comparingLong(LoggedChange.OfOverride::timeMs))
            .toList();
    Stream.concat(work.partiesOf(workspace), overrides.stream().map(it -> it.request().party()))
        .forEach(
            party ->
                logged.addAll(
                    List.of(party.rowAt(hash, 0, Per.SUBJECT), party.rowAt(hash, 0, Per.MEMBER))));
  }

  /** Returns the row's item if it may be loaded at once, ahead of its account. */
  @Nullable RestoreItem add(SubjectRow imaged, boolean sharesItsHash, long imageTimeMs) {
    SubjectRow row = imaged.ranked(0);
    if (row.forgetHolds() || sharesItsHash || logged.contains(row.position())) {
      rows.put(row.position(), row);
      return null;
    }
    return itemOf(row, imageTimeMs);
  }

  /** Each is made again in order, which changes nothing if the backup has it. Returns how many. */
  int replayOverrides(MergeInput input, KeyGaps gaps, MergeReport report) {
    int made = 0;
    var resends = new Resends();
    for (LoggedChange.OfOverride line : overrides) {
      SetOverride request = line.request();
      // An earlier restore has made it or undone it, or the backup has it.
      if (line.timeMs() + input.clockErrorMs() < gaps.restoredAtMsAt(request.position())
          || resends.isResend(request, line.timeMs())
          || line.timeMs() + MissingChanges.WRONG_CLOCK_MS
              < gaps.imageTimeMsAt(request.position())) {
        continue;
      }
      boolean isMissing = line.timeMs() > gaps.imageTimeMsAt(request.position());
      Limit limit = limitMetBy(line, isMissing);
      boolean fits = limit != null && limit.spec().per() == request.party().level();
      if (limit != null && fits && (!limit.live() || isLiveSince(limit, line.timeMs()))) {
        SubjectRow row = rowOf(request.party(), limit);
        if (isMissing) {
          row.repay(budgets.history().setAt(line.timeMs()), Undecided.NOTHING);
        }
        row.dropEndedOverrides(budgets.history().setAt(line.timeMs()), line.timeMs());
        replaced
            .computeIfAbsent(row.position(), _ -> new ArrayList<>())
            .add(
                new Replaced(
                    limit.id(),
                    line.timeMs(),
                    row.overrides(limit) ? row.size(limit, Answer.NEVER) : Sizes.UNSET));
        row.override(
            limit,
            requireNonNullElse(request.size(), Sizes.UNSET),
            budgets.periods().periodAround(limit.id(), line.timeMs()).startMs());
        var answer =
            new Answer.Limit(
                limit.name(), limit.spec(), row.size(limit, Answer.NEVER), limit.version());
        input.work().missingRecordOf(request, answer, line.timeMs()).ifPresent(records::add);
        made += line.timeMs() > budgets.imagedAtMs() ? 1 : 0;
      } else if (!fits && line.timeMs() > budgets.imagedAtMs()) {
        report.refuse(
            line.place(),
            "the workspace had no limit per %s named %s then; add its PUT"
                .formatted(request.party().level(), request.name()));
      }
    }
    return made;
  }

  /** In a salvage, another range's image may show that limit as replaced since. */
  private @Nullable Limit limitMetBy(LoggedChange.OfOverride line, boolean isMissing) {
    LimitSet limits = budgets.history().setAt(line.timeMs());
    return limits.namesakes(line.request().name()).stream()
        .filter(limit -> isMissing && limit.wasLiveAt(line.timeMs()))
        .findAny()
        .orElse(limits.live(line.request().name()));
  }

  /** If not, the override has lapsed, or else the backup has it. */
  private static boolean isLiveSince(Limit limit, long timeMs) {
    return limit.createdAtMs() <= timeMs
        && limit.pauses().spans().stream().allMatch(pause -> pause.startMs() < timeMs);
  }

  void hold(Hold hold) {
    Party party = Details.partyOf(hold.details());
    for (int i = 0; i < hold.limits().length; i++) {
      Limit limit = budgets.limitSet().limit(hold.limits()[i]);
      if (PartyBudgets.applies(limit.spec(), party)) {
        rowOf(party, limit)
            .count(
                limit,
                hold.periods().get(i),
                Use.HOLD,
                0,
                hold.cost().on(limit.meter()),
                0,
                hold.decidedAtMs());
      }
    }
  }

  /** Counts the line for its party, if the limit is theirs. Returns how much of it fitted. */
  long bill(
      WorkLine line, Party party, MergedBudget budget, long amount, long held, long clockErrorMs) {
    Limit limit = budgets.limitSet().limit(budget.limit);
    if (!PartyBudgets.applies(limit.spec(), party)) {
      return amount;
    }
    SubjectRow row = rowOf(party, limit);
    if (asOf(line.timeMs(), limit).live()) {
      row.follow(budgets.history().setAt(line.timeMs()));
    }
    long endMs = budget.period.endMs();
    // Work that raced a change gets the greatest size.
    long size =
        timesOfSizes(row, line.timeMs() - 2 * clockErrorMs, line.timeMs() + 2 * clockErrorMs)
            .filter(timeMs -> asOf(timeMs, limit).live())
            .map(timeMs -> sizeAt(timeMs, row, limit, endMs))
            .max()
            .orElseGet(() -> sizeAt(line.timeMs(), row, limit, endMs));
    long room = size - row.size(limit, endMs) + row.room(limit, endMs, line.timeMs());
    long known =
        budget.fitted(line, amount, Math.min(amount, held), held > 0 || line.mayHaveHeld());
    long sure = mayHaveMissed(line, limit) ? 0 : known;
    long fitted = Math.clamp(room, sure, line.shortfall().isEmpty() ? amount : known);

    // An overrun has the time of its hold, so it may have taken the room of work that came first.
    var counter = new Counted(party.upTo(limit.spec().per()), budget);
    logOf(counter).work(line.timeMs(), amount);
    Presumed before = presumed.getOrDefault(counter, new Presumed(0, size));
    long greatestSize = Math.max(size, before.size);
    long lacking = sure - Math.clamp(room + greatestSize - size, 0, sure);
    long displaced = Math.min(lacking, before.used);
    presumed.put(counter, new Presumed(before.used - displaced + fitted - sure, greatestSize));
    row.count(limit, budget.period, Use.RECORD, 0, amount, fitted - displaced, line.timeMs());
    budget.usedByParties += fitted - displaced;
    return fitted;
  }

  /** An instant for each size that the row's limits had within those times. */
  private LongStream timesOfSizes(SubjectRow row, long fromMs, long throughMs) {
    Stream<Long> changes =
        Stream.concat(
            budgets.history().timesOfChanges(fromMs, throughMs).stream(),
            replaced.getOrDefault(row.position(), List.of()).stream()
                .map(Replaced::untilMs)
                .filter(timeMs -> fromMs < timeMs && timeMs <= throughMs));
    return LongStream.concat(LongStream.of(fromMs), changes.mapToLong(Long::longValue));
  }

  private boolean mayHaveMissed(WorkLine line, Limit limit) {
    return budgets.history().racing(line.timeMs(), limit.spec().meter()).stream()
        .anyMatch(change -> change.limit() == limit.id());
  }

  private Limit asOf(long timeMs, Limit limit) {
    LimitSet set = budgets.history().setAt(timeMs);
    return limit.id() < set.limits().size() ? set.limit(limit.id()) : limit;
  }

  private long sizeAt(long timeMs, SubjectRow row, Limit limit, long endMs) {
    Limit then = asOf(timeMs, limit);
    return replaced.getOrDefault(row.position(), List.of()).stream()
        .filter(it -> it.limit == limit.id() && it.untilMs > timeMs)
        .findFirst()
        .map(it -> it.size == Sizes.UNSET ? then.size() : it.size)
        .orElseGet(() -> row.size(then, endMs));
  }

  /** Where keys were lost: for all the lines, billed before or not. */
  void noteLogged(Party party, MergedBudget budget, long amount, long timeMs) {
    LimitSpec spec = budgets.limitSet().limit(budget.limit).spec();
    if (PartyBudgets.applies(spec, party)) {
      var counted = new Counted(party.upTo(spec.per()), budget);
      withLoggedWork.add(counted);
      logOf(counted).loggedWork(timeMs, amount);
      loggedWork.merge(
          totalOf(counted), amount, (sum, more) -> Math.min(sum + more, Rules.MAX_AMOUNT));
    }
  }

  /** A row and the log each count no work twice, so neither does the greater of them. */
  private void raiseToLogged(Counted counted, long timeMs) {
    Destination in = destinationOf(counted.budget);
    SubjectRow row = rowOf(counted.party, in.limit());
    row.follow(budgets.limitSet());
    LimitUsage known = row.usage(in.limit(), in.period(), timeMs, Undecided.NOTHING);
    long missing = loggedWork.getOrDefault(totalOf(counted), 0L) - known.used() - known.overage();
    if (counted.budget.unsure && missing > 0 && in.limit().spec().keepsWork()) {
      row.count(in.limit(), in.period(), Use.RECORD, 0, missing, 0, timeMs);
    }
  }

  private Destination destinationOf(MergedBudget budget) {
    return Destination.of(
        budgets.limitSet(), budgets.limitSet().limit(budget.limit), budget.period);
  }

  private Total totalOf(Counted counted) {
    Destination in = destinationOf(counted.budget);
    return new Total(counted.party, in.limit().id(), in.period().endMs());
  }

  void addItemsTo(List<RestoreItem> items, long timeMs) {
    withLoggedWork.forEach(counted -> raiseToLogged(counted, timeMs));
    touched.forEach(counted -> repayBeforeCuts(counted, logOf(counted)));
    items.addAll(records);
    for (SubjectRow row : rows.values()) {
      row.repay(budgets.limitSet(), Undecided.NOTHING);
      row.dropStale(budgets.limitSet(), timeMs);
      if (!row.isEmpty()) {
        items.add(itemOf(row, timeMs));
      }
    }
  }

  /** What a size, a raise or a refund had room for stays used, whatever cut came later. */
  private void repayBeforeCuts(Counted counted, CounterLog log) {
    Destination in = destinationOf(counted.budget);
    Limit limit = budgets.limitSet().limit(counted.budget.limit);
    SubjectRow row = rowOf(counted.party, limit);
    row.follow(budgets.limitSet());
    long endMs = counted.budget.period.endMs();
    long fromMs = Math.max(counted.budget.period.startMs(), budgets.homes().firstTimeMs());
    if (endMs <= fromMs) {
      return;
    }
    for (long changeMs : timesOfSizes(row, fromMs, endMs).filter(it -> it > fromMs).toArray()) {
      if (limit.wasLiveAt(changeMs - 1) && limit.spec().keepsWork()) {
        long size = sizeAt(changeMs - 1, row, limit, endMs);
        row.repayAtSize(in, size - log.roomSince(changeMs), log.workSince(changeMs));
      }
    }
  }

  private CounterLog logOf(Counted counted) {
    touched.add(counted);
    return counterLogs.computeIfAbsent(totalOf(counted), _ -> new CounterLog());
  }

  void refund(Party party, MergedBudget budget, long timeMs, Refunded refunded) {
    Limit limit = budgets.limitSet().limit(budget.limit);
    if (PartyBudgets.applies(limit.spec(), party)) {
      rowOf(party, limit).count(limit, budget.period, refunded);
      logOf(new Counted(party.upTo(limit.spec().per()), budget)).refund(timeMs, refunded.room());
    }
  }

  private RestoreItem itemOf(SubjectRow row, long timeMs) {
    return new RestoreItem.OfSubject(workspace, row, row.dueMs(budgets.limitSet(), timeMs));
  }

  private SubjectRow rowOf(Party party, Limit limit) {
    SubjectRow empty = SubjectRow.empty(hash, 0, party, limit.spec().per());
    return rows.computeIfAbsent(empty.position(), _ -> empty);
  }
}
