package io.tallyhall.restore;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.Position;
import io.tallyhall.api.SetOverride;
import io.tallyhall.ledger.budget.LimitKind;
import io.tallyhall.ledger.budget.Refunded;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.command.Details;
import io.tallyhall.ledger.command.Hold;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Sizes;
import io.tallyhall.ledger.state.PartyClaims;
import io.tallyhall.ledger.subjects.Destination;
import io.tallyhall.ledger.subjects.SubjectRow;
import io.tallyhall.ledger.subjects.Undecided;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one workspace that a restore may change: those with open holds, logged work or logged
 * overrides. The others are passed on as each image is read, since there may be many millions.
 */
final class MergedSubjects {
  /** One counter, with all that go on in it. */
  private record Total(Position row, int limit, long periodEndMs) {}

  private record Fitted(Object source, MergedBudget budget) {}

  private final String workspace;
  private final long hash;
  private final MergedBudgets budgets;
  private final List<LoggedChange.OfOverride> overrides;
  private final Set<Position> logged = new HashSet<>();
  private final Map<Position, SubjectRow> rows = new TreeMap<>();
  private final Map<Position, SubjectReplay> replays = new TreeMap<>();

  /** Where keys were lost: the sum of all the lines, and those of them that were not billed. */
  private final Map<Total, Long> loggedWork = new LinkedHashMap<>();

  private final Map<Total, List<SubjectReplay.Bill>> unbilled = new HashMap<>();
  private final Map<Fitted, Long> fits = new HashMap<>();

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
    if (row.forgetHolds(budgets.imagedLimits())
        || sharesItsHash
        || logged.contains(row.position())) {
      rows.put(row.position(), row);
      return null;
    }
    return itemOf(row, imageTimeMs);
  }

  /** Each is made again in order, which changes nothing if the backup has it. Returns how many. */
  int replayOverrides(MergeInput input, KeyGaps gaps, Doubts doubts) {
    int made = 0;
    Map<List<Object>, LoggedChange.OfOverride> latest = new HashMap<>();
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
        LoggedChange.OfOverride rival = latest.put(List.of(request.name(), request.party()), line);
        if (rival != null
            && line.sentAtMs() - rival.timeMs() <= 2 * input.clockErrorMs()
            && !Objects.equals(request.size(), rival.request().size())) {
          doubts.add(
              request.name(),
              rival.timeMs(),
              Doubts.FROM_THEN_ON,
              "the order of "
                  + rival.place()
                  + " and "
                  + line.place()
                  + ", two overrides that raced");
        }
        SubjectRow row = rowOf(request.party(), limit);
        long startMs = budgets.periods().periodAround(limit.id(), line.timeMs()).startMs();
        SubjectReplay.Action override =
            (own, limits) -> {
              own.dropEndedOverrides(limits, line.timeMs());
              own.override(limit, requireNonNullElse(request.size(), Sizes.UNSET), startMs);
            };
        if (isMissing) {
          replayOf(row)
              .addOverride(line, line.timeMs() + input.clockErrorMs(), limit, startMs, override);
        } else {
          override.makeOn(row, budgets.history().setAt(line.timeMs()));
        }
        if (line.timeMs() + input.clockErrorMs() > gaps.imageTimeMsAt(request.position())) {
          replayOf(row).overrides.add(new SubjectReplay.Overriding(line, limit.id()));
        }
        var answer =
            new Answer.Limit(
                limit.name(),
                limit.spec(),
                requireNonNullElse(request.size(), limit.size()),
                limit.version());
        input.work().missingRecordOf(request, answer, line.timeMs()).ifPresent(records::add);
        made += line.timeMs() > budgets.imagedAtMs() ? 1 : 0;
      } else if (!fits && line.timeMs() > budgets.imagedAtMs()) {
        doubts.leaveOut(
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
        && limit.pauses().spans().stream().allMatch(pause -> pause.endMs() <= timeMs);
  }

  void hold(Hold hold) {
    Party party = Details.partyOf(hold.details());
    for (int i = 0; i < hold.limits().length; i++) {
      Limit limit = budgets.limitSet().limit(hold.limits()[i]);
      if (PartyClaims.applies(limit.spec(), party)) {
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

  /** Notes work for its party, if the limit is theirs. */
  void bill(Party party, SubjectReplay.Bill bill) {
    Limit limit = budgets.limitSet().limit(bill.budget().limit);
    if (PartyClaims.applies(limit.spec(), party)) {
      SubjectReplay replay = replayOf(rowOf(party, limit));
      replay.party = party;
      boolean mayHaveMissedIt =
          budgets.history().racing(bill.timeMs(), limit.spec().meter()).stream()
              .anyMatch(change -> change.limit() == limit.id());
      replay.bills.add(
          LimitKind.ofOneCounter(limit.spec()).isSoft() || mayHaveMissedIt
              ? doubtful(bill, bill.amount())
              : bill);
    }
  }

  /** For each open hold of the images, however it ends. */
  void noteImaged(Hold hold) {
    Party party = Details.partyOf(hold.details());
    for (MergedBudget budget : budgets.periods().of(hold)) {
      Limit limit = budgets.limitSet().limit(budget.limit);
      if (PartyClaims.applies(limit.spec(), party)) {
        replayOf(rowOf(party, limit))
            .imagedHolds
            .merge(budget, hold.cost().on(limit.meter()), MergedBudget::sum);
      }
    }
  }

  private static SubjectReplay.Bill doubtful(SubjectReplay.Bill bill, long amount) {
    return new SubjectReplay.Bill(
        bill.source(), bill.budget(), bill.timeMs(), amount, 0, 0, bill.endsByMs());
  }

  /** Where keys were lost: for all the lines, billed before or not. */
  void noteLogged(Party party, SubjectReplay.Bill bill, boolean isBilled) {
    Limit limit = budgets.limitSet().limit(bill.budget().limit);
    if (PartyClaims.applies(limit.spec(), party) && limit.spec().keepsWork()) {
      SubjectRow row = rowOf(party, limit);
      replayOf(row).party = party;
      Destination in = replayOf(row).destinationOf(bill.budget(), budgets.limitSet());
      var total = new Total(row.position(), in.limit().id(), in.period().endMs());
      loggedWork.merge(total, bill.amount(), MergedBudget::sum);
      if (!isBilled) {
        unbilled.computeIfAbsent(total, _ -> new ArrayList<>()).add(bill);
      }
    }
  }

  void refund(Party party, MergedBudget budget, long timeMs, Refunded refunded) {
    Limit limit = budgets.limitSet().limit(budget.limit);
    if (PartyClaims.applies(limit.spec(), party)) {
      replayOf(rowOf(party, limit)).party = party;
      replayOf(rowOf(party, limit)).addRefund(timeMs, budget, refunded);
    }
  }

  /** Once all is noted. It names the periods whose bills depend on an order that no log has. */
  void replay(MergeInput input, Doubts doubts) {
    loggedWork.forEach((total, work) -> raiseToLogged(total, work, input.timeMs()));
    var exactness = new SubjectExactness(budgets, input);
    replays.forEach(
        (position, replay) -> {
          SubjectRow imaged = requireNonNull(rows.get(position));
          replay.overrides.forEach(it -> exactness.check(it, imaged, doubts));
          SubjectReplay.Result result = replay.run(imaged);
          replay
              .periods()
              .filter(budget -> !exactness.holdsFor(replay, imaged, result, budget))
              .map(budget -> replay.destinationOf(budget, budgets.limitSet()))
              .forEach(
                  in ->
                      doubts.add(
                          in.limit().id(),
                          in.period(),
                          "the order of a subject's work and a change of its size"));
          replay
              .periods()
              .filter(budget -> !exactness.alertsHoldFor(replay, imaged, result, budget))
              .forEach(
                  budget ->
                      doubts.add(
                          budget.limit,
                          budget.period,
                          "which of a subject's work had ended by a refund or change, to tell which alerts were sent"));
          rows.put(position, result.row());
          result.alerts().forEach(alert -> records.add(new RestoreItem.OfPartyAlert(alert)));
          result.alerts().forEach(new AlertIdDoubts(budgets, doubts)::check);
          result
              .fits()
              .forEach(
                  (bill, amount) -> fits.put(new Fitted(bill.source(), bill.budget()), amount));
        });
  }

  /** A row and the log each count no work twice, so neither does the greater of them. */
  private void raiseToLogged(Total total, long work, long timeMs) {
    List<SubjectReplay.Bill> lines = unbilled.getOrDefault(total, List.of());
    if (lines.stream().noneMatch(it -> it.budget().unsure)) {
      return;
    }
    SubjectReplay replay = requireNonNull(replays.get(total.row));
    LimitUsage known =
        replay.usage(
            replay.run(requireNonNull(rows.get(total.row))), lines.getFirst().budget(), timeMs);
    long missing = work - known.used() - known.overage();
    for (SubjectReplay.Bill line : lines.reversed()) {
      if (missing > 0) {
        replay.bills.add(doubtful(line, Math.min(missing, line.amount())));
      }
      missing -= line.amount();
    }
  }

  /** After {@link #replay}: how much of that line's or hold's {@code amount} fitted its party. */
  long fitOf(Object source, MergedBudget budget, long amount) {
    return fits.getOrDefault(new Fitted(source, budget), amount);
  }

  void addItemsTo(List<RestoreItem> items, long timeMs) {
    items.addAll(records);
    for (SubjectRow row : rows.values()) {
      row.repay(budgets.limitSet(), Undecided.NOTHING);
      row.dropStale(budgets.limitSet(), timeMs);
      if (!row.isEmpty()) {
        items.add(itemOf(row, timeMs));
      }
    }
  }

  private SubjectReplay replayOf(SubjectRow row) {
    return replays.computeIfAbsent(
        row.position(), _ -> new SubjectReplay(workspace, budgets.history(), budgets.formats()));
  }

  private RestoreItem itemOf(SubjectRow row, long timeMs) {
    return new RestoreItem.OfSubject(workspace, row, row.dueMs(budgets.limitSet(), timeMs));
  }

  private SubjectRow rowOf(Party party, Limit limit) {
    SubjectRow empty = SubjectRow.empty(hash, 0, party, limit.spec().per());
    SubjectRow row = rows.computeIfAbsent(empty.position(), _ -> empty);
    row.nameAfter(party);
    return row;
  }
}
