package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Position;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Pauses;
import io.tallyhall.ledger.limits.Peak;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** However often limits change, a call is decided exactly or is refused. */
class ManyChangesTest {
  private static final LimitSpec MONTHLY = LimitSpec.of("tokens", PeriodKind.MONTH);
  private static final LimitSpec SOFT_FOR_EACH = MONTHLY.withPer(Per.SUBJECT).withSoft(true);
  private static final Party ANN = Party.of("ann");

  private Rig rig = new Rig();

  @Test
  void overageThatARaiseRepaidStaysRepaidUntilCutsAreRefused() {
    raiseAndCut(Peak.MOST);
    assertThat(tryPut("each", SOFT_FOR_EACH, 1).status()).isEqualTo(Status.INVALID);
    assertThat(annsUsage().used()).isEqualTo(1_000);
    assertThat(annsUsage().nextLimit()).isEqualTo(500 - Peak.MOST);

    rig.skipTo(Rig.START_MS + 60 * 86_400_000L);
    put("each", SOFT_FOR_EACH, 1);
    rig.assertSound();
  }

  @Test
  void format6StillForgetsTheOldestOfNineCuts() {
    rig = new Rig(6);
    raiseAndCut(9);
    assertThat(annsUsage().used()).isEqualTo(499);
  }

  @ParameterizedTest
  @CsvSource({"7, 8, REFUNDED, 400", "7, 256, TOO_OLD, 0", "6, 8, TOO_OLD, 0"})
  void aRefundAfterManyDeletionsIsCountedOrRefused(
      int format, int deletions, Status answer, long refunded) {
    rig = new Rig(format);
    put("rate", LimitSpec.of("tokens", PeriodKind.MINUTE).withSliding(true), 1_000);
    put("tokens", MONTHLY, 1_000);
    deleteAndPutAgain("tokens", 1);
    rig.charge("job", 400);
    deleteAndPutAgain("tokens", deletions);

    assertThat(refund("job")).isEqualTo(answer);
    assertThat(rig.usage().refunded()).isEqualTo(refunded);
    rig.assertSound();
  }

  @ParameterizedTest
  @CsvSource({"10, REFUNDED", "130, TOO_OLD"})
  void aRefundNeverReachesALimitThatItsHolderHadNotHeardOf(int deletions, Status answer) {
    rig = Rig.withLimit(1_000, 2);
    rig.pass(5_000);
    String early = rig.keyIn(1);
    rig.charge(early, 1);
    rig.pass(5_000);
    rig.delivers = _ -> false;
    rig.send(new Request.PutLimit(SHOP, "unheard", MONTHLY, 50, null, 77));
    rig.pass(100);
    String key = rig.keyIn(1);
    assertThat(rig.charge(key, 10).status()).isEqualTo(Status.ALLOWED);
    rig.delivers = _ -> true;
    rig.pass(1_000);
    rig.put("other", 1);
    deleteAndPutAgain("other", deletions);
    rig.ranges.getLast().changeLeader(true);
    rig.pass(1_000);

    assertThat(refund(key)).isEqualTo(answer);
    assertThat(rig.usage().limit()).isEqualTo(50);
    assertThat(refund(early)).isEqualTo(Status.REFUNDED);
    rig.assertSound();
  }

  @Test
  void aFullLimitSetTakesNoNewPlan() {
    beginWithDeletedLimits(2_300, Pauses.MOST_KEPT);
    assertThat(onPlan(MONTHLY, 1)).isEqualTo(Status.INVALID);
  }

  @Test
  void aHoldFollowsItsCounterUntilReplacementsAreRefused() {
    LimitSpec hard = LimitSpec.of("tokens", PeriodKind.MINUTE).withPer(Per.SUBJECT);
    onPlan(hard, 100);
    rig.ask(Request.Decide.reserve(SHOP, "job", Rig.tokens(1), 86_400_000).by(ANN));
    List<Status> answers = new ArrayList<>();
    for (int minute = 1; minute <= 45; minute++) {
      answers.add(onPlan(hard.withSoft(true), 100));
      rig.skipTo(Rig.START_MS + minute * 60_000L);
      answers.add(onPlan(hard, 100));
    }
    var grow = Request.Decide.report(SHOP, "job", Rig.tokens(0), 60_000).growingTo(Rig.tokens(2));
    rig.ask(grow);

    var page = (Answer.Holds) rig.ask(new Request.ListHolds(SHOP, Position.home(SHOP), 1));
    assertThat(page.holds().getFirst().amounts()).isEqualTo(Rig.tokens(2));
    assertThat(answers.subList(0, 70)).containsOnly(Status.OK);
    assertThat(answers).contains(Status.INVALID);
  }

  @Test
  void aFullLimitSetTakesOnlyResizesAndDeletions() {
    beginWithDeletedLimits(2_300, Pauses.MOST_KEPT);
    assertThat(rig.put("new", 1).status()).isEqualTo(Status.INVALID);
    put("tokens", MONTHLY, 5);
    assertThat(rig.ask(new Request.DeleteLimit(SHOP, "tokens", null, 0)).status())
        .isEqualTo(Status.OK);
    assertThat(rig.put("tokens", 5).status()).isEqualTo(Status.INVALID);
  }

  @Test
  void aHolderAdoptsThousandsOfDeletedLimitsWithLongNames() {
    beginWithDeletedLimits(7_000, 1);
    rig.split(2);
    rig.settle();
    assertThat(rig.put("tokens", 10).status()).isEqualTo(Status.OK);
    assertThat(rig.charge(rig.keyIn(1), 1).status()).isEqualTo(Status.ALLOWED);
  }

  private void raiseAndCut(int cuts) {
    put("each", SOFT_FOR_EACH, 100);
    rig.ask(Request.Decide.charge(SHOP, "work", Rig.tokens(1_000)).by(ANN));
    put("each", SOFT_FOR_EACH, 1_000);
    IntStream.rangeClosed(1, cuts).forEach(cut -> put("each", SOFT_FOR_EACH, 500L - cut));
  }

  private LimitUsage annsUsage() {
    return ((Answer.Usage) rig.ask(new ReadSubject(SHOP, ANN, null))).limits().getFirst();
  }

  private Status onPlan(LimitSpec spec, long size) {
    String plan = "p" + rig.entriesLogged;
    rig.ask(
        PlanChange.put(
            new Plan(plan, List.of(new PlanLimit("each", spec, size)), false, 0), false, 0));
    return rig.ask(WorkspaceChange.put(SHOP, WorkspaceEdit.NONE.onPlan(plan), 0)).status();
  }

  private Status refund(String key) {
    return rig.ask(Request.Decide.refund(SHOP, key, Amounts.NONE)).status();
  }

  private void deleteAndPutAgain(String name, int times) {
    for (int i = 0; i < times; i++) {
      rig.pass(10);
      rig.ask(new Request.DeleteLimit(SHOP, name, null, 0));
      rig.pass(10);
      rig.put(name, 1_000);
      rig.pass(10);
    }
  }

  /** And a live one of tokens. Putting them one by one would take a minute. */
  private void beginWithDeletedLimits(int count, int deletionsOfEach) {
    List<Limit> limits = new ArrayList<>();
    for (int id = 0; id < count; id++) {
      LimitSpec spec = LimitSpec.of("m".repeat(64), PeriodKind.MONTH);
      Limit limit = Limit.first(id, "n%063d".formatted(id), 0, spec, Rig.START_MS, 100, 1);
      for (int i = 1; i < 2 * deletionsOfEach; i++) {
        limit = limit.changed(100, !limit.live()).switchedAt(Rig.START_MS);
      }
      limits.add(limit);
    }
    limits.add(Limit.first(count, "tokens", 1, MONTHLY, Rig.START_MS, 100, 1));
    ByteWriter out = new ByteWriter().varint(count);
    out.list(limits, Limit::write);
    var adopt =
        new Command.Adopt(Position.home(SHOP), SHOP, LimitSet.read(new ByteReader(out.toArray())));
    ((RangeMachine) rig.ranges.getFirst().machine).ledger().apply(adopt);
    ((RangeMachine) rig.ranges.getFirst().follower).ledger().apply(adopt);
  }

  private void put(String name, LimitSpec spec, long size) {
    assertThat(tryPut(name, spec, size).status()).isEqualTo(Status.OK);
  }

  private Answer tryPut(String name, LimitSpec spec, long size) {
    return rig.ask(new Request.PutLimit(SHOP, name, spec, size, null, 0).replacing());
  }
}
