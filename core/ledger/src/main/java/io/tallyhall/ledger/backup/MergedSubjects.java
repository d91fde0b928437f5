package io.tallyhall.ledger.backup;

import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.Position;
import io.tallyhall.api.SetOverride;
import io.tallyhall.ledger.Details;
import io.tallyhall.ledger.Hold;
import io.tallyhall.ledger.PartyBudgets;
import io.tallyhall.ledger.RestoreItem;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Sizes;
import io.tallyhall.ledger.subjects.SubjectRow;
import io.tallyhall.ledger.subjects.Undecided;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one workspace that a restore may change: those with open holds, logged work or logged
 * overrides. The others are passed on as each image is read, since there may be many millions.
 */
final class MergedSubjects {
  private final String workspace;
  private final long hash;
  private final MergedBudgets budgets;
  private final List<LoggedChange.OfOverride> overrides;
  private final Set<Position> logged = new HashSet<>();
  private final Map<Position, SubjectRow> rows = new TreeMap<>();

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
  int replayOverrides(MergeReport report) {
    int made = 0;
    for (LoggedChange.OfOverride line : overrides) {
      SetOverride request = line.request();
      Limit limit = budgets.history().setAt(line.timeMs()).live(request.name());
      boolean fits = limit != null && limit.spec().per() == request.party().level();
      if (limit != null && fits && isLiveSince(limit, line.timeMs())) {
        SubjectRow row = rowOf(request.party(), limit);
        row.dropOverridesOfDeleted(budgets.history().setAt(line.timeMs()), line.timeMs());
        row.override(
            limit,
            requireNonNullElse(request.size(), Sizes.UNSET),
            budgets.periodAround(limit.id(), line.timeMs()).startMs());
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
            .count(limit, hold.periods().get(i), Use.HOLD, 0, hold.cost().on(limit.meter()), 0);
      }
    }
  }

  /** Counts the line for its party, if the limit is theirs. Returns how much of it fitted. */
  long bill(WorkLine line, Party party, MergedBudget budget, long amount, long held) {
    Limit limit = budgets.limitSet().limit(budget.limit);
    if (!PartyBudgets.applies(limit.spec(), party)) {
      return amount;
    }
    LimitSet then = budgets.history().setAt(line.timeMs());
    SubjectRow row = rowOf(party, limit);
    long room =
        row.room(
            limit.id() < then.limits().size() ? then.limit(limit.id()) : limit,
            budget.period.endMs());
    long known =
        budget.fitted(line, amount, Math.min(amount, held), held > 0 || line.mayHaveHeld());
    long fitted = line.shortfall().isEmpty() ? Math.clamp(room, known, amount) : known;
    row.count(limit, budget.period, Use.RECORD, 0, amount, fitted);
    return fitted;
  }

  void addItemsTo(List<RestoreItem> items, long timeMs) {
    for (SubjectRow row : rows.values()) {
      row.repay(budgets.limitSet(), Undecided.NOTHING);
      row.dropStale(budgets.limitSet(), timeMs);
      if (!row.isEmpty()) {
        items.add(itemOf(row, timeMs));
      }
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
