package io.tallyhall.restore;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Op;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.ledger.Ledger;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.AccountCodec;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.PlanCommand;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A backup of cluster format 6, whose limit then gets a grant, 700 of work and a cut to 100. */
class FormatsTest {
  private static final Position HOME = Position.home("w");
  private static final LimitSpec DAILY = LimitSpec.of("t", PeriodKind.DAY);

  private final List<WorkLine> lines =
      new ArrayList<>(List.of(new WorkLine("", "w", "k", Amounts.of("t", 700), 3_000, Op.CHARGE)));
  private MergeReport report = new MergeReport();

  @ParameterizedTest
  @CsvSource({"6, 1500, 700", "8, 1500, 1200", "7, 1500, 1200", "7, 3500, 1200", "7, 4500, 700"})
  void eachCallFollowsTheRulesOfItsTime(int format, long sinceMs, long limit) {
    assertThat(limitAfter(100, List.of(new LoggedChange.OfFormat(format, sinceMs))))
        .isEqualTo(limit);
    assertThat(report.undetermined()).isNotEmpty();
  }

  @Test
  void aGrantNeedsAFormatLineForFormat7() {
    assertThat(limitAfter(100, List.of())).isEqualTo(700);
    assertThat(lacking()).containsExactly(Formats.LACKING);

    limitAfter(100, List.of(new LoggedChange.OfFormat(8, 4_500)));
    assertThat(lacking()).containsExactly(Formats.LACKING);

    limitAfter(100, List.of(new LoggedChange.OfFormat(7, 4_500)));
    assertThat(lacking()).doesNotContain(Formats.LACKING);
  }

  @Test
  void aNewCustomerIsNamedSinceADeniedCallMayHaveBroughtTheDefaultPlan() {
    Ledger image = withPlan(new PlanLimit("free", DAILY, 5));

    Account account = merge(image, List.of(new ChangeLine("first", put(1_000), 2_000, 1, null)));

    assertThat(account.limitSet().live()).extracting(Limit::name).containsExactly("t");
    assertThat(lacking()).singleElement().asString().contains("brought the default plan");
  }

  @ParameterizedTest
  @CsvSource({"1500, 1200", "4500, 700"})
  void soDoesEachCallOfALostRangeWhenTheOthersWereUpgraded(long sinceMs, long limit) {
    assertThat(lostLimitAfter(6, List.of(new LoggedChange.OfFormat(7, sinceMs)))).isEqualTo(limit);
    assertThat(report.undetermined()).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"6", "7"})
  void aLostRangeNeedsAFormatLineWhateverTheOthersShow(int firstFormat) {
    assertThat(lostLimitAfter(firstFormat, List.of())).isEqualTo(1_200);
    assertThat(lacking()).anyMatch(it -> it.startsWith("a format line"));
  }

  @ParameterizedTest
  @CsvSource({"7, 0, true", "7, 7, false", "7, 8, false", "8, 0, false"})
  void aThresholdBesideARefundNeedsToKnowWhetherFormat8HadCome(
      int imaged, int logged, boolean isNamed) {
    Ledger image = new Ledger(Bounds.ALL, (_, _, _, _) -> {});
    image.beginEntry(imaged, 1_000);
    var put = new Request.PutLimit("w", "t", DAILY.withAlertAt(50), 1_000, null, 0);
    image.apply(new Command.Change(HOME, put, new Period(0, 86_400_000), false));
    lines.add(new WorkLine("", "w", "k", Amounts.of("t", 700), 4_000, Op.REFUND));

    merge(image, logged == 0 ? List.of() : List.of(new LoggedChange.OfFormat(logged, 1_500)));

    assertThat(lacking()).isEqualTo(isNamed ? List.of(Formats.LACKING) : List.of());
  }

  private List<String> lacking() {
    return report.undetermined().stream().map(MergeReport.Undetermined::missing).toList();
  }

  private long lostLimitAfter(int firstFormat, List<LoggedChange> formats) {
    Position other = Position.home("other");
    Ledger image = new Ledger(Bounds.ALL, (_, _, _, _) -> {});
    image.beginEntry(firstFormat, 1_000);
    var put = new Request.PutLimit("other", "t", DAILY, 1, null, 0);
    image.apply(new Command.Change(other, put, new Period(0, 86_400_000), false));
    image.beginEntry(7, 5_000);
    List<byte[]> pieces = new ArrayList<>();
    image.freeze().encode(pieces::add);

    List<LoggedChange> log = grantAndCut(100, formats);
    log.add(new ChangeLine("first", put(1_000), 1_000, 1, null));
    ImageMerger merger = mergerOf(log);
    merger.addPlans(Bounds.ALL, pieces);
    List<RestoreItem> items = merger.addLost(Bounds.ofWorkspace(HOME));
    merger.add(Bounds.ALL, pieces, Bounds.ofWorkspace(other));
    return accountIn(items).peek(0, 5_000).pool().cap();
  }

  @Test
  void theAlertsOfALimitThatCameAfterTheBackupAreNamed() {
    var put = new Request.PutLimit("w", "t", DAILY.withAlertAt(50), 1_000, null, 0);

    merge(
        withPlan(new PlanLimit("free", DAILY, 5)),
        List.of(new ChangeLine("first", put, 2_000, 1, null), new LoggedChange.OfFormat(6, 1)));

    assertThat(lacking()).anyMatch(it -> it.startsWith("the ids"));
  }

  @Test
  void anEditOfAPlanThatLeavesAnOptionOutNeedsAFormatLine() {
    PlanLimit plain = new PlanLimit("free", DAILY, 9);
    var edit =
        new PlanChange(
            "free", PlanChange.Put.ofWhatIsUsed(Plan.of("free", plain), false), ChangeTerms.of(0));

    merge(
        withPlan(plain.with(DAILY.withRollover(50))),
        List.of(
            new ChangeLine("first", put(1_000), 2_000, 1, null),
            new PlanLine("edit", edit, 4_000, 4_000, 2)));

    assertThat(lacking()).contains(Formats.LACKING);
  }

  @Test
  void theRowOfARefundNeedsAFormatLine() {
    var itemise = new WorkspaceChange.Put(WorkspaceEdit.NONE.itemising(true), null);
    lines.add(new WorkLine("", "w", "k", Amounts.of("t", 700), 4_000, Op.REFUND));

    merge(
        withPlan(new PlanLimit("free", DAILY, 5)),
        List.of(
            new ChangeLine("first", put(1_000), 2_000, 1, null),
            new WorkspaceLine(
                "itemise",
                new WorkspaceChange("w", itemise, ChangeTerms.of(0)),
                2_500,
                2_500,
                1,
                0)));

    assertThat(lacking()).contains(Formats.LACKING);
  }

  @ParameterizedTest
  @CsvSource({"8, false, true", "8, true, false", "9, false, false"})
  void aReplacementThatChangesAUsersAlertsNeedsAFormatLineForFormat9(
      int format, boolean hasLine, boolean isNamed) {
    lines.clear();
    LimitSpec own = DAILY.withPer(Per.SUBJECT);
    Ledger image = new Ledger(Bounds.ALL, (_, _, _, _) -> {});
    image.beginEntry(format, 1_000);
    image.apply(
        new Command.Change(
            HOME,
            new Request.PutLimit("w", "t", own, 100, null, 0),
            new Period(0, 86_400_000),
            false));
    var soft = new Request.PutLimit("w", "t", own.withSoft(true).withAlertAt(80), 100, null, 0);
    List<LoggedChange> log =
        new ArrayList<>(List.of(new ChangeLine("", soft.replacing(), 4_000, 0, null)));
    if (hasLine) {
      log.add(new LoggedChange.OfFormat(9, 2_000));
    }
    merge(image, log);

    assertThat(lacking().contains(Formats.LACKING)).isEqualTo(isNamed);
  }

  @ParameterizedTest
  @CsvSource({"8, true, false", "9, true, true", "9, false, false"})
  void aUsersLimitIsNamedIfItsAlertsHaveMissedChanges(
      int changes, boolean alerts, boolean isNamed) {
    lines.clear();
    LimitSpec own = (alerts ? DAILY.withAlertAt(80) : DAILY).withPer(Per.SUBJECT);
    Ledger image = new Ledger(Bounds.ALL, (_, _, _, _) -> {});
    image.beginEntry(9, 1_000);
    for (int size : List.of(50, 100)) {
      var put = new Request.PutLimit("w", "t", own, size, null, 0);
      image.apply(new Command.Change(HOME, put, new Period(0, 86_400_000), false));
    }
    List<LoggedChange> log = new ArrayList<>();
    for (int i = 1; i <= changes; i++) {
      var put = new Request.PutLimit("w", "t", own, 100 + i, null, 0);
      log.add(new ChangeLine("", put, 2_000 + 100 * i, 2 + i, null));
    }
    merge(image, log);

    assertThat(lacking()).hasSize(isNamed ? 1 : 0);
  }

  private static Ledger withPlan(PlanLimit limit) {
    Ledger image = new Ledger(Bounds.ALL, (_, _, _, _) -> {});
    image.beginEntry(6, 1_000);
    image.apply(new PlanCommand.Asked(PlanChange.put(Plan.of("free", limit), true, 0)));
    return image;
  }

  private long limitAfter(long cutTo, List<LoggedChange> formats) {
    Ledger image = new Ledger(Bounds.ALL, (_, _, _, _) -> {});
    image.beginEntry(6, 1_000);
    image.apply(new Command.Change(HOME, put(1_000), new Period(0, 86_400_000), false));
    return merge(image, grantAndCut(cutTo, formats)).peek(0, 5_000).pool().cap();
  }

  private static List<LoggedChange> grantAndCut(long cutTo, List<LoggedChange> formats) {
    List<LoggedChange> log = new ArrayList<>(formats);
    log.add(new ChangeLine("grant", new Request.Grant("w", "t", "top-up", 500), 2_000, 0, 0L));
    log.add(new ChangeLine("cut", put(cutTo), 4_000, 3, null));
    return log;
  }

  private Account merge(Ledger image, List<LoggedChange> log) {
    List<byte[]> pieces = new ArrayList<>();
    image.freeze().encode(pieces::add);
    ImageMerger merger = mergerOf(log);
    merger.addPlans(Bounds.ALL, pieces);
    return accountIn(merger.add(Bounds.ALL, pieces, Bounds.ALL));
  }

  private ImageMerger mergerOf(List<LoggedChange> log) {
    var work = new WorkLog(lines, key -> "record of " + key);
    var merger =
        new ImageMerger(
            new MergeInput(
                work,
                log,
                List.of(),
                0,
                5_000,
                (_, _, _) -> new Period(0, 86_400_000),
                0,
                List.of(),
                0,
                Map.of()),
            Map.of());
    report = merger.report();
    return merger;
  }

  private static Account accountIn(List<RestoreItem> items) {
    var account =
        (RestoreItem.OfAccountPiece)
            items.stream()
                .filter(RestoreItem.OfAccountPiece.class::isInstance)
                .findFirst()
                .orElseThrow();
    ByteReader in = new ByteReader(account.bytes());
    return AccountCodec.read(() -> in, 5_000);
  }

  private static Request.PutLimit put(long size) {
    return new Request.PutLimit("w", "t", DAILY, size, null, 0);
  }
}
