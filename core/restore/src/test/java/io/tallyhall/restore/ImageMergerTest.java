package io.tallyhall.restore;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Op;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.api.WorkspaceView;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.ledger.Ledger;
import io.tallyhall.ledger.LedgerMerge;
import io.tallyhall.ledger.budget.AccountCodec;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.BudgetCounters;
import io.tallyhall.ledger.budget.Fence;
import io.tallyhall.ledger.budget.HolderName;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.claims.DenialGrounds;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.EndedHold;
import io.tallyhall.ledger.command.Fit;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.command.LostKeys;
import io.tallyhall.ledger.command.PendingClaim;
import io.tallyhall.ledger.command.RefuseWaitingChange;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.ledger.command.WorkspaceCommand;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ImageMergerTest {
  private static final long NOW_MS = 1_000;
  private static final Position HOME = Position.home("w");
  private static final Position HOLDER = new Position(HOME.workspace(), Long.MIN_VALUE, 0);

  @Test
  void aVerdictThatItsHolderNeverCopiedIsRestored() {
    Ledger home = new Ledger(Bounds.ALL, (_, _, _, _) -> {});
    home.state().advanceTo(NOW_MS);
    var put = new Request.PutLimit("w", "t", LimitSpec.of("t", PeriodKind.DAY), 100, null, 0);
    home.apply(new Command.Change(HOME, put, new Period(0, 86_400_000), false));
    Ledger holder = home.split(List.of(new Bounds(HOLDER, Position.MAX))).getFirst();
    Cost cost = home.state().accounts().find(HOME, "w").limitSet().costOf(Amounts.of("t", 60));
    var charge = new Command.Admit(HOLDER.next(), 0, cost, 0, new byte[0], "", Proof.NONE);
    var pending = (PendingClaim) holder.apply(new Command.MayClaim(charge, DenialGrounds.NONE));
    assertThat(merge(home, holder)).noneMatch(RestoreItem.OfRecord.class::isInstance);

    home.apply(
        new Command.Judge(
            HOME,
            "w",
            HolderName.of(HOLDER, 0),
            0,
            0,
            List.of(pending.claim()),
            DenialGrounds.NONE));
    assertThat(merge(home, holder))
        .contains(
            new RestoreItem.OfRecord(HOLDER.next(), NOW_MS, new KeyRecord.Charged(NOW_MS, cost)))
        .flatMap(ImageMergerTest::countersIn)
        .extracting(BudgetCounters::used)
        .containsExactly(60L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHoldIsLostOnlyIfANewerParentHasBilledSince(boolean committed) {

    assertHoldIsLost(
        committed,
        committed
            ? List.of(new Command.Commit(HOLDER.next(), Cost.of(0, 60), false, Proof.NONE))
            : List.of());
  }

  @Test
  @ExpectedToFail(
      value = "no survivor shows whose work the parent has billed",
      withExceptions = AssertionError.class)
  void aHoldOutlastsOtherWorkOfANewerParent() {
    assertHoldIsLost(
        false,
        List.of(new Command.Admit(HOME.next(), 0, Cost.of(0, 1), 0, new byte[0], "", Proof.NONE)));
  }

  @Test
  @ExpectedToFail(
      value = "no caller is told of that refusal, so no log has it",
      withExceptions = AssertionError.class)
  void aScheduledChangeThatWasRefusedForMemoryIsNotMadeOrIsNamed() {
    Ledger home = new Ledger(Bounds.ALL, (_, _, _, _) -> {});
    home.beginEntry(9, NOW_MS);
    var daily = LimitSpec.of("t", PeriodKind.DAY);
    var day = new Period(0, 86_400_000);
    home.apply(
        new Command.Change(HOME, new Request.PutLimit("w", "t", daily, 100, null, 0), day, false));
    var later = new WorkspaceChange.Put(WorkspaceEdit.NONE.onPlan("pro"), NOW_MS + 1);
    home.apply(
        new WorkspaceCommand(
            HOME,
            "w",
            WorkspaceCommand.Cause.ASKED,
            new WorkspaceChange("w", later, ChangeTerms.of(0)),
            Plan.of("pro", new PlanLimit("more", daily, 500)),
            0,
            List.of(),
            DenialGrounds.NONE));
    ImageMerger merger = mergerOf(List.of(), NOW_MS + 2, (_, _, _) -> day);
    List<WorkspaceView> restored = new ArrayList<>();
    merger.tellLimitsTo((_, limits) -> restored.add(limits.settings().view()));
    merger.add(Bounds.ALL, piecesOf(home), Bounds.ALL);

    home.beginEntry(9, NOW_MS + 1);
    home.apply(new RefuseWaitingChange(HOME, "w", 1, "no memory"));

    WorkspaceView old = home.state().accounts().find(HOME, "w").limitSet().settings().view();
    Objects.requireNonNull(old.pending().refusal());
    if (merger.report().undetermined().isEmpty()) {
      assertThat(restored.getFirst().plan()).isEqualTo(old.plan());
    }
  }

  private static void assertHoldIsLost(boolean isLost, List<Command> sinceTheImage) {
    Ledger home = new Ledger(Bounds.ALL, (_, _, _, _) -> {});
    home.state().advanceTo(NOW_MS);
    var put = new Request.PutLimit("w", "t", LimitSpec.of("t", PeriodKind.DAY), 100, null, 0);
    home.apply(new Command.Change(HOME, put, new Period(0, 86_400_000), false));
    Cost cost = home.state().accounts().find(HOME, "w").limitSet().costOf(Amounts.of("t", 60));
    home.apply(new Command.Admit(HOLDER.next(), 0, cost, 60_000, new byte[] {1}, "", Proof.NONE));
    List<byte[]> beforeTheSplit = piecesOf(home);
    sinceTheImage.forEach(home::apply);
    Bounds child = new Bounds(HOLDER, Position.MAX);
    home.split(List.of(child));
    home.state().advanceTo(NOW_MS + 1);
    ImageMerger merger = mergerOf(List.of(), NOW_MS + 1, (_, _, _) -> null);

    merger.add(home.state().bounds(), piecesOf(home), home.state().bounds());

    assertThat(merger.add(Bounds.ALL, beforeTheSplit, child))
        .filteredOn(RestoreItem.OfHold.class::isInstance)
        .hasSize(isLost ? 0 : 1);
    assertThat(merger.report().lostHolds()).isEqualTo(isLost ? 1 : 0);
  }

  @Test
  void aSalvagedHolderThatHomeHasSinceAbsorbedCountsOnce() {
    Ledger home = new Ledger(Bounds.ALL, (_, _, _, _) -> {});
    home.beginEntry(6, NOW_MS);
    var put = new Request.PutLimit("w", "t", LimitSpec.of("t", PeriodKind.DAY), 1_000, null, 0);
    home.apply(new Command.Change(HOME, put, new Period(0, 86_400_000), false));
    Cost cost = home.state().accounts().find(HOME, "w").limitSet().costOf(Amounts.of("t", 60));
    List<Bounds> slice = List.of(new Bounds(HOLDER, Position.MAX));
    Ledger holder = home.split(slice).getFirst();
    holder.apply(new Command.Admit(HOLDER.next(), 0, cost, 0, new byte[0], "", Proof.NONE));

    LedgerMerge.absorb(
        home, holder.state().bounds(), ImageMerger.NO_CALENDAR, piecesOf(holder).iterator());
    home.split(slice);

    assertThat(merge(home, holder))
        .flatMap(ImageMergerTest::countersIn)
        .extracting(BudgetCounters::used)
        .containsExactly(60L);
  }

  @Test
  void aLaterHoldersHoldThatHomeHasNoRoomForEnds() {
    Ledger home = new Ledger(Bounds.ALL, (_, _, _, _) -> {});
    home.beginEntry(7, NOW_MS);
    var put = new Request.PutLimit("w", "t", LimitSpec.of("t", PeriodKind.DAY), 100, null, 0);
    home.apply(new Command.Change(HOME, put, new Period(0, 86_400_000), false));
    Ledger holder = home.split(List.of(new Bounds(HOLDER, Position.MAX))).getFirst();
    holder.state().advanceTo(NOW_MS + 9);
    holder.apply(
        new Command.Admit(HOLDER.next(), 0, Cost.of(0, 5), 60_000, new byte[] {1}, "", Proof.NONE));
    var line = new WorkLine("", "w", "k", Amounts.of("t", 100), NOW_MS + 1, Op.CHARGE);

    assertThat(merge(List.of(line), NOW_MS + 9, (_, _, _) -> null, home, holder))
        .noneMatch(RestoreItem.OfHold.class::isInstance)
        .flatMap(ImageMergerTest::countersIn)
        .containsExactly(new BudgetCounters(0, 100, 0, 0, 0));
  }

  @Test
  void aWorkspaceThatAwaitsARecountComesBackUnfencedAndWithinItsLimit() {
    // Home's history has lost its gift to the holder, and each has spent that budget.
    List<Ledger> ranges = new ArrayList<>();
    for (Position key : List.of(HOME.next(), HOLDER.next())) {
      Ledger whole = new Ledger(Bounds.ALL, (_, _, _, _) -> {});
      whole.beginEntry(6, NOW_MS);
      var put = new Request.PutLimit("w", "t", LimitSpec.of("t", PeriodKind.DAY), 100, null, 0);
      whole.apply(new Command.Change(HOME, put, new Period(0, 86_400_000), false));
      whole.apply(
          new Command.Admit(
              HOME.next(),
              0,
              Cost.of(0, ranges.isEmpty() ? 98 : 0),
              0,
              new byte[0],
              "",
              Proof.NONE));
      Ledger upper = whole.split(List.of(new Bounds(HOLDER, Position.MAX))).getFirst();
      ranges.add(whole.state().bounds().contains(key) ? whole : upper);
    }
    Ledger home = ranges.getFirst();
    Ledger holder = ranges.getLast();
    holder.apply(
        new Command.Admit(HOLDER.next(), 0, Cost.of(0, 5), 0, new byte[0], "", Proof.NONE));
    ranges.forEach(range -> range.beginEntry(9, NOW_MS));
    home.state()
        .accounts()
        .edit(home.state().accounts().find(HOME, "w"))
        .setFence(Fence.NONE.afterALoss(1));

    List<RestoreItem> items = merge(home, holder);

    assertThat(items)
        .flatMap(ImageMergerTest::countersIn)
        .containsExactly(new BudgetCounters(0, 100, 0, 0, 3));
    ByteReader in = new ByteReader(((RestoreItem.OfAccountPiece) items.getFirst()).bytes());
    assertThat(AccountCodec.read(() -> in, NOW_MS).isFenced()).isFalse();
  }

  @Test
  void aNewPeriodIsFittedToThoseThatHomeLacks() {
    long dayMs = 86_400_000;
    Ledger home = new Ledger(Bounds.ALL, (_, _, _, _) -> {});
    home.state().advanceTo(NOW_MS);
    var put = new Request.PutLimit("w", "t", LimitSpec.of("t", PeriodKind.DAY), 100, null, 0);
    home.apply(new Command.Change(HOME, put, new Period(0, dayMs), false));
    List<WorkLine> work =
        Stream.of(dayMs + 5, 2 * dayMs + 5)
            .map(at -> new WorkLine("", "w", "k" + at, Amounts.of("t", 1), at, Op.CHARGE))
            .toList();
    List<Long> gapStarts = new ArrayList<>();
    MergeInput.Calendar secondEarly =
        (_, gap, timeMs) -> {
          gapStarts.add(gap.startMs());
          return new Period(gap.startMs(), timeMs - 5 + dayMs - 1_000);
        };

    merge(work, 3 * dayMs, secondEarly, home);

    assertThat(gapStarts).containsExactly(dayMs, 2 * dayMs - 1_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void loggedWorkMakesUpForUsageThatACutLogLost(boolean deletedSince) {
    Ledger image = new Ledger(Bounds.ALL, (_, _, _, _) -> {});
    image.state().advanceTo(NOW_MS);
    var put = new Request.PutLimit("w", "t", LimitSpec.of("t", PeriodKind.DAY), 100, null, 0);
    image.apply(new Command.Upgrade());
    image.apply(new Command.Change(HOME, put, new Period(0, 86_400_000), false));
    Cost cost = image.state().accounts().find(HOME, "w").limitSet().costOf(Amounts.of("t", 60));
    if (deletedSince) {
      image.state().advanceTo(NOW_MS + 1);
      var delete = new Request.DeleteLimit("w", "t", null, 0);
      image.apply(new Command.Change(HOME, delete, new Period(0, 86_400_000), false));
    }
    var line = new WorkLine("", "w", "k", Amounts.of("t", 60), NOW_MS, Op.CHARGE);
    WorkLog work = new WorkLog(List.of(line), key -> "record of " + key);
    work.note(
        new RestoreItem.OfRecord(line.position(), NOW_MS, new KeyRecord.Charged(NOW_MS, cost)));
    var merger =
        new ImageMerger(
            new MergeInput(
                work,
                List.of(),
                List.of(),
                0,
                NOW_MS,
                (_, _, _) -> null,
                0,
                List.of(),
                0,
                Map.of()),
            Map.of());
    List<byte[]> pieces = new ArrayList<>();
    image.freeze().encode(pieces::add);

    merger.noteCutLog(Bounds.ALL, NOW_MS);

    assertThat(merger.add(Bounds.ALL, pieces, Bounds.ALL))
        .flatMap(ImageMergerTest::countersIn)
        .extracting(BudgetCounters::used)
        .containsExactly(60L);
    assertThat(merger.report().unsure).hasSize(1);
  }

  @Test
  void aCutInAClusterFromBeforeFormat6IsNamedSinceItStoppedAtItsHolds() {
    Ledger image = new Ledger(Bounds.ALL, (_, _, _, _) -> {});
    image.beginEntry(5, NOW_MS);
    LimitSpec spec = LimitSpec.of("t", PeriodKind.DAY);
    var put = new Request.PutLimit("w", "t", spec, 1_000, null, 0);
    image.apply(new Command.Change(HOME, put, new Period(0, 86_400_000), false));
    var cut = new Request.PutLimit("w", "t", spec, 100, null, 0);

    var change = new ChangeLine("", cut, 2_000, 2_000, 2, null);
    List<WorkLine> lines =
        List.of(
            new WorkLine("", "w", "charged", Amounts.of("t", 700), 3_000, Op.CHARGE),
            new WorkLine("", "w", "recorded", Amounts.of("t", 105), 4_000, Op.RECORD));
    WorkLog work = new WorkLog(lines, key -> "record of " + key);
    var merger =
        new ImageMerger(
            new MergeInput(
                work,
                List.of(change),
                List.of(),
                0,
                4_000,
                (_, _, _) -> null,
                0,
                List.of(),
                0,
                Map.of()),
            Map.of());

    merger.add(Bounds.ALL, piecesOf(image), Bounds.ALL);

    assertThat(merger.report().undetermined.toString()).contains("how much had been used and held");
  }

  @Test
  void aLoggedKeyThatLostItsOwnRecordButNotItsAdditionGetsThatRecordBack() {
    Ledger image = new Ledger(Bounds.ALL, (_, _, _, _) -> {});
    image.state().advanceTo(NOW_MS);
    var put = new Request.PutLimit("w", "t", LimitSpec.of("t", PeriodKind.DAY), 100, null, 0);
    image.apply(new Command.Change(HOME, put, new Period(0, 86_400_000), false));
    Cost ten = image.state().accounts().find(HOME, "w").limitSet().costOf(Amounts.of("t", 10));
    var line = new WorkLine("", "w", "k", Amounts.of("t", 30), NOW_MS + 2, Op.REPORT);
    var link = new EndedHold.Link(NOW_MS, 1, ten, Fit.of(ten));
    var added = new KeyRecord.Addition(NOW_MS + 1, link, ten, Fit.of(ten));
    WorkLog work = new WorkLog(List.of(line), key -> "record of " + key);
    work.note(new RestoreItem.OfRecord(added.positionFor(line.position()), NOW_MS + 1, added));
    var lost = List.of(new LostKeys(Bounds.ALL, NOW_MS + 2));
    var input =
        new MergeInput(
            work, List.of(), lost, 0, NOW_MS, (_, _, _) -> null, 0, List.of(), 0, Map.of());

    List<RestoreItem> items =
        new ImageMerger(input, Map.of()).add(Bounds.ALL, piecesOf(image), Bounds.ALL);

    assertThat(items)
        .filteredOn(RestoreItem.OfRecord.class::isInstance)
        .map(item -> ((RestoreItem.OfRecord) item).position())
        .containsExactlyInAnyOrder(
            line.position(), EndedHold.positionOf(line.position(), NOW_MS, 2));
  }

  @Test
  void aWorkspaceThatAlwaysThrowsIsLeftOutAndSaidToBe() {
    Ledger image = new Ledger(Bounds.ALL, (_, _, _, _) -> {});
    image.beginEntry(8, NOW_MS);
    LimitSpec daily = LimitSpec.of("t", PeriodKind.DAY);
    image.apply(
        new Command.Change(
            HOME,
            new Request.PutLimit("w", "t", daily, 100, null, 0),
            new Period(0, 86_400_000),
            false));
    var input =
        new MergeInput(
            new WorkLog(List.of(), key -> key),
            List.of(),
            List.of(),
            0,
            NOW_MS,
            (_, _, _) -> null,
            0,
            List.of(),
            0,
            Map.of());
    Fallback last = Fallback.after(new AssertionError("a fault")).next().next();
    var merger = new ImageMerger(input, Map.of("w", last));

    assertThat(merger.add(Bounds.ALL, piecesOf(image), Bounds.ALL))
        .noneMatch(RestoreItem.OfAccountPiece.class::isInstance);
    assertThat(merger.report().leftOut())
        .singleElement()
        .asString()
        .contains("the whole workspace", "a fault");
    assertThat(merger.report().undetermined()).hasSize(1);
  }

  private static List<RestoreItem> merge(Ledger... ranges) {
    return merge(List.of(), NOW_MS, (_, _, _) -> null, ranges);
  }

  private static List<RestoreItem> merge(
      List<WorkLine> lines, long nowMs, MergeInput.Calendar calendar, Ledger... ranges) {
    ImageMerger merger = mergerOf(lines, nowMs, calendar);
    List<RestoreItem> items = new ArrayList<>();
    for (Ledger range : ranges) {
      items.addAll(merger.add(range.state().bounds(), piecesOf(range), range.state().bounds()));
    }
    return items;
  }

  private static ImageMerger mergerOf(
      List<WorkLine> lines, long nowMs, MergeInput.Calendar calendar) {
    WorkLog work = new WorkLog(lines, key -> "record of " + key);
    return new ImageMerger(
        new MergeInput(work, List.of(), List.of(), 0, nowMs, calendar, 0, List.of(), 0, Map.of()),
        Map.of());
  }

  /** Those of each period of the first limit, if the item is a whole account. */
  private static List<BudgetCounters> countersIn(RestoreItem item) {
    if (!(item instanceof RestoreItem.OfAccountPiece piece)) {
      return List.of();
    }
    ByteReader in = new ByteReader(piece.bytes());
    return AccountCodec.read(() -> in, NOW_MS).periods(0).all().stream()
        .map(Allotment::counters)
        .toList();
  }

  private static List<byte[]> piecesOf(Ledger range) {
    List<byte[]> pieces = new ArrayList<>();
    range.freeze().encode(pieces::add);
    return pieces;
  }
}
