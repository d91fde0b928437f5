package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Work that was done is counted on every limit, whether the workspace has one range or four. */
@ParameterizedClass
@ValueSource(ints = {1, 4})
class BillingTest {
  private static final LimitSpec PER_MINUTE = LimitSpec.of("tokens", PeriodKind.MINUTE);
  private static final LimitSpec PER_YEAR = LimitSpec.of("tokens", PeriodKind.YEAR);

  private final int ways;
  private final Rig rig;

  BillingTest(int ways) {
    this.ways = ways;
    rig = Rig.withLimit(10_000, ways);
    rig.ask(new Request.PutLimit(SHOP, "rate", PER_MINUTE, 1_000, null, 0));
  }

  @AfterEach
  void replicasAgree() {
    rig.settle();
    rig.assertSound();
  }

  @Test
  void aFullRateLimitKeepsNothingOffTheMonthsBill() {
    String key = rig.keyIn(ways - 1);
    rig.reserve(key, 500, 10_000);
    assertThat(rig.ask(Decide.commit(SHOP, key, tokens(4_000))))
        .isEqualTo(new Answer.Committed(tokens(1_000), tokens(3_000), false));
    assertThat(work(null))
        .containsExactly(tuple("rate", 1_000L, 3_000L), tuple("tokens", 4_000L, 0L));

    Answer.Found found = (Answer.Found) rig.ask(Decide.lookup(SHOP, key));
    assertThat(List.of(found.amounts(), found.committed(), found.shortfall()))
        .containsExactly(tokens(500), tokens(1_000), tokens(3_000));
    assertThat(found.limit()).isEqualTo("rate");
  }

  @Test
  void aLookUpNamesThePassedLimitThatHadLeastRoom() {
    assertThat(limitPassedBy(rig, "fits", 400)).isNull();
    assertThat(limitPassedBy(rig, rig.keyIn(ways - 1), 2_500)).isEqualTo("rate");
    assertThat(limitPassedBy(rig, rig.keyIn(0), 20_000)).isEqualTo("rate");
    rig.pass(61_000);
    assertThat(limitPassedBy(rig, rig.keyIn(ways - 1), 5_000)).isEqualTo("tokens");
  }

  @Test
  void aLimitWithOnePeriodHasNoEmptyRowFromBeforeItWasPut() {
    rig.pass(5_000);
    rig.ask(new Request.PutLimit(SHOP, "window", PER_MINUTE.withSliding(true), 10, null, 0));
    var lifetime = LimitSpec.of("tokens", PeriodKind.LIFETIME);
    rig.ask(new Request.PutLimit(SHOP, "trial", lifetime, 10, null, 0));
    rig.pass(10_000);

    assertThat(rows(Rig.START_MS + 4_000))
        .extracting(LimitUsage::name)
        .containsExactly("rate", "tokens");
    assertThat(rows(Rig.START_MS + 14_000))
        .extracting(LimitUsage::name)
        .containsExactly("rate", "tokens", "trial", "window");
  }

  @Test
  void noRecordNamesALimitInALogOfFormat2() {
    Rig old = new Rig(2);
    old.put("tokens", 10);
    if (ways > 1) {
      old.split(ways);
      old.settle();
    }
    assertThat(limitPassedBy(old, old.keyIn(ways - 1), 20)).isNull();
    old.clusterFormat = 3;
    old.pass(1_000);
    assertThat(limitPassedBy(old, old.keyIn(ways - 1), 20)).isEqualTo("tokens");
  }

  private static String limitPassedBy(Rig rig, String key, long amount) {
    assertThat(rig.ask(Decide.record(SHOP, key, tokens(amount))).status())
        .isEqualTo(Status.COMMITTED);
    return ((Answer.Found) rig.ask(Decide.lookup(SHOP, key))).limit();
  }

  @Test
  void aRecordLeavesOpenHoldsTheirBudgetAndIsCountedOnce() {
    rig.reserve("other", 300, 10_000);
    Request record = Decide.record(SHOP, rig.keyIn(ways - 1), tokens(12_000));
    Answer.Committed first = (Answer.Committed) rig.ask(record);
    assertThat(first.amounts()).isEqualTo(tokens(700));
    assertThat(first.shortfall()).isEqualTo(tokens(11_300));

    rig.split(3);
    rig.settle();
    assertThat(rig.ask(record))
        .isEqualTo(
            new Answer.Committed(first.amounts(), first.shortfall(), true, first.decidedAtMs()));
    assertThat(work(null))
        .containsExactly(tuple("rate", 700L, 11_300L), tuple("tokens", 9_700L, 2_300L));
  }

  @Test
  void recordsThatArriveTogetherShareTheLastOfTheBudget() {
    List<List<Answer>> answers = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      answers.add(rig.send(Decide.record(SHOP, rig.keyIn(i % ways), tokens(70))));
    }
    assertThat(
            answers.stream()
                .mapToLong(each -> ((Answer.Committed) rig.await(each)).amounts().get("tokens"))
                .sum())
        .isEqualTo(1_000);
    assertThat(work(null))
        .containsExactly(tuple("rate", 1_000L, 1_800L), tuple("tokens", 2_800L, 0L));
  }

  @Test
  void anExpiredHoldCausesNoOverage() {
    rig.reserve(rig.keyIn(0), 1_000, 1_000);
    rig.skipTo(rig.millis() + 5_000);
    rig.ask(Decide.record(SHOP, rig.keyIn(ways - 1), tokens(1_000)));
    assertThat(work(null)).contains(tuple("rate", 1_000L, 0L));
  }

  @Test
  void overageStopsAtTheLargestAmount() {
    for (int i = 0; i < 8; i++) {
      rig.ask(Decide.record(SHOP, rig.keyIn(i % ways), tokens(Rules.MAX_AMOUNT)));
    }
    assertThat(work(null))
        .containsExactly(
            tuple("rate", 1_000L, Rules.MAX_AMOUNT), tuple("tokens", 10_000L, Rules.MAX_AMOUNT));
  }

  @Test
  void anExcessIsOverageInThePeriodThatAdmittedItsHold() {
    long admittedAtMs = rig.millis();
    String key = rig.keyIn(ways - 1);
    rig.reserve(key, 10, 600_000);
    rig.skipTo(admittedAtMs + 120_000);
    rig.ask(Decide.commit(SHOP, key, tokens(1_500)));

    assertThat(work(admittedAtMs)).contains(tuple("rate", 1_000L, 500L));
    assertThat(work(null)).contains(tuple("rate", 0L, 0L));
  }

  @Test
  void aRecordsKeyServesNoOtherCallAndAClosedKeyRecordsNothing() {
    rig.ask(Decide.record(SHOP, "done", tokens(5)));
    rig.charge("charged", 5);
    for (Request other :
        List.of(
            Decide.record(SHOP, "done", tokens(6)),
            Decide.charge(SHOP, "done", tokens(5)),
            Decide.commit(SHOP, "done", Amounts.NONE),
            Decide.release(SHOP, "done"),
            Decide.record(SHOP, "charged", tokens(5)))) {
      assertThat(rig.ask(other).status()).as("%s", other).isEqualTo(Status.MISMATCH);
    }
    rig.ask(Decide.release(SHOP, "closed"));
    assertThat(rig.ask(Decide.record(SHOP, "closed", tokens(5))).status()).isEqualTo(Status.VOIDED);
    assertThat(rig.ask(Decide.record(SHOP, "typo", Amounts.of("tokns", 5))).status())
        .isEqualTo(Status.NO_LIMIT);
    assertThat(work(null)).contains(tuple("tokens", 10L, 0L));
  }

  @Test
  void anOpenHoldIsReplayedOnlyToItsOwner() {
    Decide reserve = Decide.reserve(SHOP, "job", tokens(5), 60_000);
    rig.ask(reserve.ownedBy("a"));
    rig.split(3);
    rig.settle();
    rig.ranges.forEach(range -> range.changeLeader(true));

    for (Request rival :
        List.of(reserve.ownedBy("b"), reserve.ownedBy("b").asFinishOnly(), reserve)) {
      assertThat(((Answer.Conflict) rig.ask(rival)).hold()).isEqualTo(HoldState.OPEN);
    }
    assertThat(rig.ask(reserve.ownedBy("a")).status()).isEqualTo(Status.ALLOWED);
    rig.ask(Decide.commit(SHOP, "job", Amounts.NONE));
    assertThat(((Answer.Allowed) rig.ask(reserve.ownedBy("b"))).hold().state())
        .isEqualTo(HoldState.COMMITTED);
  }

  @Test
  void everyChargeDuringAReplacementLandsOnOneOfTheTwoLimits() {
    Request.PutLimit yearly = new Request.PutLimit(SHOP, "tokens", PER_YEAR, 10_000, null, 0);
    assertThat(rig.ask(yearly).status()).isEqualTo(Status.CONFLICT);
    rig.reserve("before", 7, 60_000);
    List<List<Answer>> answers = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      answers.add(
          rig.send(
              i == 5 ? yearly.replacing() : Decide.charge(SHOP, rig.keyIn(i % ways), tokens(1))));
      rig.step();
    }
    answers.forEach(each -> assertThat(rig.await(each).status()).isIn(Status.ALLOWED, Status.OK));
    rig.ask(Decide.commit(SHOP, "before", tokens(9)));

    List<LimitUsage> rows = rows(null).stream().filter(row -> row.name().equals("tokens")).toList();
    assertThat(rows).extracting(LimitUsage::deleted).containsExactly(true, false);
    assertThat(rows.get(0).used()).isGreaterThanOrEqualTo(9);
    assertThat(rows.get(1).used()).isPositive().isEqualTo(19 + 9 - rows.get(0).used());
  }

  @Test
  void aDeletedLimitWithOnlyOverageIsStillShown() {
    rig.ask(new Request.PutLimit(SHOP, "rate", PER_MINUTE, 0, null, 0));
    rig.ask(Decide.record(SHOP, "k", tokens(5)));
    rig.ask(new Request.DeleteLimit(SHOP, "rate", null, 0));
    assertThat(work(null)).contains(tuple("rate", 0L, 5L));
  }

  @Test
  void aLookUpNamesTheLimitThatDeniedOrWhatIsUnknown() {
    rig.charge("big", 2_000);
    Answer.Found found = (Answer.Found) rig.ask(Decide.lookup(SHOP, "big"));
    assertThat(found.amounts()).isEqualTo(tokens(2_000));
    assertThat(found.limit()).isEqualTo("rate");
    assertThat(rig.ask(Decide.lookup(SHOP, "big ")).toString())
        .contains("NOT_FOUND", "under this key");
    assertThat(rig.ask(Decide.lookup("shpo", "big")).toString())
        .contains("NOT_FOUND", "never had a limit");
  }

  @Test
  void aGrantIsFoundByItsKey() {
    Answer.Granted granted =
        (Answer.Granted) rig.ask(new Request.Grant(SHOP, "tokens", "refund", 5));
    assertThat(rig.ask(new Request.FindGrants(SHOP, "refund")))
        .isEqualTo(
            new Answer.Grants(
                List.of(new Answer.Grant("tokens", "refund", 5, granted.periodStartMs()))));
    assertThat(rig.ask(new Request.FindGrants(SHOP, "other")))
        .isEqualTo(new Answer.Grants(List.of()));
    assertThat(rig.ask(new Request.FindGrants("shpo", "refund")).status())
        .isEqualTo(Status.NOT_FOUND);
  }

  private List<Tuple> work(Long atMs) {
    return rows(atMs).stream().map(row -> tuple(row.name(), row.used(), row.overage())).toList();
  }

  private List<LimitUsage> rows(Long atMs) {
    return ((Answer.Usage) rig.ask(new Request.ReadUsage(SHOP, atMs, true))).limits();
  }
}
