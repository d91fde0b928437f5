package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.CallNumber;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.command.EndedHold;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReportTest {
  private Rig rig;
  private String key;

  private void reserve(long limit, int ways, long amount, long ttlMs) {
    rig = Rig.withLimit(limit, ways);
    key = rig.keyIn(ways - 1);
    assertThat(rig.reserve(key, amount, ttlMs).status()).isEqualTo(Status.ALLOWED);
  }

  private Decide report(long total) {
    return Decide.report(SHOP, key, tokens(total), 1_000);
  }

  private Answer.Found lookUp() {
    return (Answer.Found) rig.ask(Decide.lookup(SHOP, key));
  }

  private void assertUsage(long used, long held, long overage) {
    LimitUsage usage = rig.usage();
    assertThat(List.of(usage.used(), usage.held(), usage.overage()))
        .isEqualTo(List.of(used, held, overage));
    rig.assertSound();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void anExpiryCommitsTheHighestTotalsUnderANewLeader(int ways) {
    reserve(1_000, ways, 100, 1_000);
    rig.ask(report(60));
    assertThat(((Answer.Reported) rig.ask(report(20))).amounts()).isEqualTo(tokens(60));
    assertUsage(0, 100, 0);

    rig.ranges.getLast().changeLeader(true);
    rig.pass(1_500);
    assertUsage(60, 0, 0);
    assertThat(lookUp().hold().state()).isEqualTo(HoldState.COMMITTED);
    assertThat(lookUp().billed()).isEqualTo(tokens(60));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void anExpiryBillsTotalsBeyondTheLimitAsOverage(int ways) {
    reserve(150, ways, 100, 1_000);
    rig.ask(report(400));
    rig.pass(2_500);
    assertUsage(150, 0, 250);
    assertThat(lookUp().shortfall()).isEqualTo(tokens(250));
  }

  @Test
  void noDenialCountsAnExpiredHoldWhoseTotalsWait() {
    rig = Rig.withLimit(100, 1);
    rig.put("images", 10);
    rig.ask(Decide.reserve(SHOP, "k", both(10, 100), 1_000));
    rig.ask(Decide.report(SHOP, "k", both(0, 200), 1));
    rig.skipTo(rig.millis() + 2_000);
    Decide charge = Decide.charge(SHOP, "next", Amounts.of("images", 10));
    assertThat(rig.ask(charge).status()).isIn(Status.BUSY, Status.ALLOWED);
    rig.pass(100);
    assertThat(rig.ask(charge).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void anExpiryWaitsForASilentHome() {
    reserve(100, 4, 100, 1_000);
    rig.ask(report(130));
    rig.ranges.getFirst().frozen = true;
    rig.pass(3_000);
    rig.ranges.getLast().changeLeader(true);
    rig.pass(1_000);
    rig.ranges.getFirst().frozen = false;
    rig.pass(2_000);
    assertUsage(100, 0, 30);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void eachLateReportBillsOnlyItsExcess(int ways) {
    reserve(1_000, ways, 10, 100);
    rig.pass(500);
    assertThat(rig.ask(Decide.commit(SHOP, key, tokens(5))).status()).isEqualTo(Status.EXPIRED);
    for (int total = 1; total <= 40; total++) {
      rig.ask(report(total));
      assertThat(((Answer.Reported) rig.ask(report(total / 2))).amounts()).isEqualTo(tokens(total));
    }
    assertUsage(40, 0, 0);
    assertThat(rig.ask(Decide.commit(SHOP, key, tokens(45))))
        .isEqualTo(new Answer.Committed(tokens(45), Amounts.NONE, false, rig.millis()));
    assertUsage(45, 0, 0);
    assertThat(lookUp().billed()).isEqualTo(tokens(45));
  }

  @Test
  void copiesOfALateReportWaitForItsDiskReads() {
    reserve(1_000, 1, 10, 100);
    rig.ask(report(7).asFinal());
    rig.slowDisk = true;
    List<Answer> first = rig.send(report(9));
    List<Answer> second = rig.send(report(9));
    while (!rig.diskReads.isEmpty()) {
      rig.diskReads.removeFirst().run();
      rig.settle();
    }
    assertThat(first).hasSize(1).isEqualTo(second);
    assertUsage(9, 0, 0);
  }

  @Test
  void aDeposedLeaderDoesNotSayWhatIsBilled() {
    reserve(1_000, 1, 10, 100);
    rig.ask(report(7).asFinal());
    rig.ranges.getFirst().frozen = true;
    List<Answer> found = rig.send(Decide.lookup(SHOP, key));
    rig.settle();
    assertThat(found).isEmpty();
  }

  /** Whatever a later leader has billed since, the resend learns no less than its original did. */
  @Test
  void aDeposedLeaderRepeatsOnlyTheFirstAnswerOfAPlainCommit() {
    reserve(1_000, 1, 10, 1_000);
    var first = (Answer.Committed) rig.ask(Decide.commit(SHOP, key, tokens(7)));
    rig.ranges.getFirst().frozen = true;
    assertThat(rig.ask(Decide.commit(SHOP, key, tokens(7))))
        .isEqualTo(new Answer.Committed(first.amounts(), first.shortfall(), true));

    List<Answer> higher = rig.send(Decide.commit(SHOP, key, tokens(9)));
    rig.settle();
    assertThat(higher).isEmpty();
  }

  @Test
  void aKeyThatIsUsedAgainDoesNotInheritLateWork() {
    reserve(1_000, 1, 10, 100);
    rig.pass(500);
    rig.ask(report(7));
    rig.forget(key);
    rig.reserve(key, 10, 100);
    rig.pass(500);
    rig.ask(report(3));
    assertUsage(10, 0, 0);
  }

  @Test
  void lateWorkThatMayBeForgottenIsNotBilledAgain() {
    reserve(1_000, 1, 10, 100);
    rig.pass(500);
    rig.ask(report(7));
    rig.skipTo(rig.millis() + Rules.MAX_TTL_MS + 3_600_000);
    rig.forget(EndedHold.positionOf(Position.of(SHOP, key), lookUp().decidedAtMs(), 1));
    assertThat(rig.ask(report(7)).status()).isEqualTo(Status.TOO_OLD);
    assertUsage(7, 0, 0);

    rig.forgottenThroughMs = rig.storedAtMs(key);
    assertThat(rig.ask(Decide.lookup(SHOP, key)).status()).isEqualTo(Status.NOT_FOUND);
    assertThat(rig.ask(Decide.commit(SHOP, key, tokens(7))).status()).isEqualTo(Status.NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aKeyWithARecentBillIsNotTakenForUnusedOnceItsHoldIsForgotten(int ways) {
    reserve(1_000, ways, 10, 100);
    rig.skipTo(rig.millis() + 20 * 3_600_000);
    rig.pass(1_000);
    rig.ask(report(7));
    rig.skipTo(rig.millis() + 10 * 3_600_000);
    rig.forget(key);

    assertThat(rig.ask(report(9)).status()).isEqualTo(Status.TOO_OLD);
    assertThat(rig.ask(Decide.commit(SHOP, key, tokens(9))).status()).isEqualTo(Status.TOO_OLD);
    assertThat(rig.ask(Decide.commit(SHOP, "unused", tokens(9))).status())
        .isEqualTo(Status.NOT_FOUND);
    assertUsage(7, 0, 0);
  }

  @Test
  void aReleaseBillsNothingAndRefusesLaterReports() {
    reserve(1_000, 1, 100, 1_000);
    rig.ask(report(60));
    rig.ask(Decide.release(SHOP, key));
    assertThat(((Answer.Conflict) rig.ask(report(70))).hold()).isEqualTo(HoldState.RELEASED);
    assertUsage(0, 0, 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aHoldGrowsToTheLastOfABudget(int ways) {
    reserve(1_000, ways, 100, 60_000);
    assertThat(grow(1_001)).isFalse();
    assertUsage(0, 100, 0);
    assertThat(grow(1_000)).isTrue();
    assertThat(grow(500)).isTrue();
    assertUsage(0, 1_000, 0);
    assertThat(rig.reserve(key, 100, 60_000).status()).isEqualTo(Status.ALLOWED);

    rig.ask(Decide.commit(SHOP, key, Amounts.NONE));
    assertUsage(1_000, 0, 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aHoldDoesNotGrowPastALimitThatWasPutSince(int ways) {
    reserve(1_000, ways, 10, 60_000);
    var daily = LimitSpec.of("tokens", PeriodKind.DAY);
    rig.ask(new Request.PutLimit(SHOP, "daily", daily, 20, null, 0));
    assertThat(grow(900)).isFalse();

    rig.ask(new Request.DeleteLimit(SHOP, "daily", null, 1));
    assertThat(grow(900)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1, WORKSPACE", "4, WORKSPACE", "4, SUBJECT"})
  void butASoftOneStopsNothing(int ways, Per level) {
    reserve(1_000, ways, 10, 60_000);
    var soft = LimitSpec.of("tokens", PeriodKind.DAY).withSoft(true).withPer(level);
    PlansTest.decided(rig, new Request.PutLimit(SHOP, "daily", soft, 20, null, 0));

    assertThat(List.of(1_001L, 900L)).map(this::grow).containsExactly(false, true);
    rig.assertSound();
  }

  @Test
  void aReportIsNotRefusedOnceItsTotalsAreStored() {
    reserve(1_000, 4, 100, 60_000);
    // Home puts the claim off for as long as it cannot gather another holder's budget.
    rig.charge(rig.keyIn(1), 1);
    rig.ranges.get(1).frozen = true;
    assertThat(rig.ask(report(30).growingTo(tokens(1_001))).status()).isEqualTo(Status.UNKNOWN);
    assertThat(((Answer.Reported) rig.ask(report(1))).amounts()).isEqualTo(tokens(30));

    rig.ranges.get(1).frozen = false;
    assertThat(grow(1_001)).isFalse();
  }

  @Test
  void growthThatFitsIsNotRefusedForASilentHolder() {
    reserve(1_000, 4, 100, 60_000);
    rig.charge(rig.keyIn(1), 1);
    rig.ranges.get(1).frozen = true;
    assertThat(rig.ask(report(30).growingTo(tokens(999))).status()).isEqualTo(Status.UNKNOWN);
    rig.ranges.get(1).frozen = false;
    assertThat(grow(999)).isTrue();
  }

  @Test
  void growthThatFitsIsNotRefusedInASplit() {
    rig = Rig.withLimit(1_000, 1);
    key = Rig.withLimit(1_000, 4).keyIn(3);
    rig.reserve(key, 100, 60_000);
    List<Answer> answers = rig.send(report(30).growingTo(tokens(200)));
    rig.split(4);
    assertThat(rig.await(answers).status()).isEqualTo(Status.UNKNOWN);
    assertThat(grow(200)).isTrue();
    assertUsage(0, 200, 0);
  }

  @Test
  void growthIsNotRefusedForHoldsThatHaveExpired() {
    reserve(1_000, 1, 100, 60_000);
    for (int i = 0; i < 10 * Rig.EXPIRING_AT_ONCE; i++) {
      rig.reserve("dead" + i, 4, 1_000);
    }
    rig.skipTo(rig.millis() + 10_000);
    assertThat(rig.ask(report(30).growingTo(tokens(1_000))).status()).isEqualTo(Status.UNKNOWN);
    rig.pass(1_000);
    assertThat(grow(1_000)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aKeyThatALateReportHasBilledCannotBeReleased(int ways) {
    reserve(1_000, ways, 100, 1_000);
    rig.pass(2_000);
    rig.ask(report(50));
    assertThat(rig.ask(Decide.release(SHOP, key)).status()).isEqualTo(Status.CONFLICT);
    assertUsage(50, 0, 0);
  }

  @ParameterizedTest
  @CsvSource({"1,true", "4,true", "1,false", "4,false"})
  void aReportAfterTheReleaseOfAnExpiredHoldBillsNothing(int ways, boolean swept) {
    reserve(1_000, ways, 100, 1_000);
    // These keep the sweeper from reaching the key first.
    for (int i = 0; i < 10 * Rig.EXPIRING_AT_ONCE; i++) {
      key = rig.keyIn(ways - 1);
      rig.reserve(key, 1, 1_000);
    }
    rig.pass(swept ? 2_000 : 0);
    rig.skipTo(rig.millis() + 1_000);
    assertThat(rig.ask(Decide.release(SHOP, key)).status()).isEqualTo(Status.RELEASED);
    rig.ranges.getLast().changeLeader(true);
    assertThat(((Answer.Conflict) rig.ask(report(50))).hold()).isEqualTo(HoldState.EXPIRED);
    assertThat(rig.ask(Decide.release(SHOP, key)).status()).isEqualTo(Status.RELEASED);
    assertThat(lookUp().hold().state()).isEqualTo(HoldState.EXPIRED);
    assertUsage(0, 0, 0);
  }

  @ParameterizedTest
  @CsvSource({"1, 7, true", "4, 7, true", "1, 6, false"})
  void aHoldGrowsOnOneMeterAfterItsOtherHasLostItsLimit(int ways, int format, boolean grows) {
    rig = Rig.withLimit(1_000, ways, format);
    rig.put("images", 10);
    key = rig.keyIn(ways - 1);
    rig.ask(Decide.reserve(SHOP, key, both(1, 10), 60_000));
    rig.ask(new Request.DeleteLimit(SHOP, "images", null, 0));
    Decide report = Decide.report(SHOP, key, both(1, 10), 60_000);
    assertThat(List.of(both(2, 500), tokens(1_001), tokens(500)))
        .map(size -> ((Answer.Reported) rig.ask(report.growingTo(size))).grown())
        .containsExactly(false, false, grows);
    assertUsage(0, grows ? 500 : 10, 0);
  }

  @Test
  void aDeletedLimitBindsTheHoldsThatItAdmittedAndNoOthers() {
    rig = Rig.withLimit(1_000, 1);
    key = "stream";
    LimitSpec daily = LimitSpec.of("tokens", PeriodKind.DAY);
    rig.ask(new Request.PutLimit(SHOP, "daily", daily, 100, null, 0));
    rig.reserve(key, 10, 60_000);
    rig.ask(new Request.DeleteLimit(SHOP, "daily", null, 0));
    assertThat(List.of(101L, 100L)).map(this::grow).containsExactly(false, true);

    rig.ask(Decide.commit(SHOP, key, tokens(100)));
    assertThat(
            ((Answer.Usage) rig.ask(new Request.ReadUsage(SHOP, null, true, null, false))).limits())
        .extracting(LimitUsage::name, LimitUsage::used)
        .containsExactly(tuple("daily", 100L), tuple("tokens", 100L));
    assertThat(rig.reserve("next", 500, 60_000).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  @ExpectedToFail("A hold has one size on all its limits, and a deleted one's cap cannot rise")
  void aHoldGrowsBeyondADeletedLimitIfTheLiveOnesHaveRoom() {
    rig = Rig.withLimit(1_000, 1);
    rig.ask(
        new Request.PutLimit(SHOP, "cap", LimitSpec.of("tokens", PeriodKind.DAY), 100, null, 0));
    key = "stream";
    rig.reserve(key, 10, 60_000);
    rig.ask(new Request.DeleteLimit(SHOP, "cap", null, 0));
    assertThat(grow(101)).isTrue();
  }

  @Test
  @ExpectedToFail("A hold counts only on the limits that admitted it")
  void aHoldGrowsOnAMeterThatGotAnotherLimitWithRoom() {
    reserve(1_000, 1, 10, 60_000);
    rig.ask(
        new Request.PutLimit(SHOP, "cap", LimitSpec.of("tokens", PeriodKind.DAY), 100, null, 0));
    assertThat(grow(20)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1, 9", "3, 9", "1, 8", "3, 8"})
  void aHoldGrowsIntoWhatIsLeftOnceItsSoftLimitHasTurnedHard(int ways, int formatOfTheChange) {
    rig = Rig.withLimit(1_000, ways, formatOfTheChange);
    key = rig.keyIn(ways - 1);
    LimitSpec hard = LimitSpec.of("tokens", PeriodKind.DAY);
    rig.ask(new Request.PutLimit(SHOP, "cap", hard.withSoft(true), 100, null, 0));
    rig.reserve(key, 10, 60_000);
    rig.ask(new Request.DeleteLimit(SHOP, "cap", null, 0));
    PlansTest.decided(rig, new Request.PutLimit(SHOP, "cap", hard, 300, null, 0));
    PlansTest.decided(rig, Decide.charge(SHOP, "other", tokens(50)));
    rig.clusterFormat = 9;
    rig.pass(100);

    assertThat(List.of(20L, 251L, 240L)).map(this::grow).containsExactly(true, false, true);
    assertThat(List.of(11L, 10L))
        .map(it -> PlansTest.decided(rig, Decide.charge(SHOP, "k" + it, tokens(it))).status())
        .containsExactly(Status.DENIED, Status.ALLOWED);
    rig.assertSound();
  }

  @ParameterizedTest
  @CsvSource({
    "1, WORKSPACE, 0",
    "3, WORKSPACE, 0",
    "3, WORKSPACE, 5",
    "1, SUBJECT, 0",
    "3, MEMBER, 0"
  })
  void aHoldDoesNotGrowPastALimitThatBeganFromZero(int ways, Per level, long credit) {
    rig = Rig.withLimit(1_000_000, ways);
    key = rig.keyIn(ways - 1);
    LimitSpec hard = LimitSpec.of("tokens", PeriodKind.DAY).withPer(level);
    PlansTest.decided(rig, new Request.PutLimit(SHOP, "cap", hard, 10_000, null, 0));
    if (credit > 0) {
      PlansTest.decided(rig, new Request.Grant(SHOP, "cap", "paid", credit, Answer.NEVER));
    }
    PlansTest.decided(rig, Decide.reserve(SHOP, key, tokens(10), 60_000).by(Party.of("ann", "a")));
    LimitSpec anchored = hard.withCalendar(hard.timeZone(), rig.millis() - 1_000);
    PlansTest.decided(rig, new Request.PutLimit(SHOP, "cap", anchored, 100, null, 0).replacing());

    assertThat(grow(5_000)).isFalse();
    rig.assertSound();
  }

  @ParameterizedTest
  @CsvSource({"1, WORKSPACE", "3, WORKSPACE", "3, SUBJECT"})
  void aLateCopyOfARefusedGrowthIsRefusedTooButANewCallGrows(int ways, Per level) {
    rig = Rig.withLimit(1_000, ways);
    LimitSpec cap = LimitSpec.of("tokens", PeriodKind.DAY).withPer(level);
    PlansTest.decided(rig, new Request.PutLimit(SHOP, "cap", cap, 100, null, 0));
    key = rig.keyIn(ways - 1);
    Party ann = level == Per.SUBJECT ? Party.of("ann") : Party.NONE;
    PlansTest.decided(rig, Decide.reserve(SHOP, key, tokens(10), 60_000).by(ann));
    PlansTest.decided(rig, Decide.reserve(SHOP, "other", tokens(90), 60_000).by(ann));
    assertThat(growInCall(1)).isFalse();

    PlansTest.decided(rig, Decide.release(SHOP, "other"));
    rig.ranges.forEach(range -> range.changeLeader(true));

    assertThat(List.of(1, 2)).map(this::growInCall).containsExactly(false, true);
    rig.assertSound();
  }

  @Test
  void aListedHoldKeepsNoRoomThatItHasReportedOnAConcurrentLimit() {
    rig = Rig.withLimit(1_000, 1);
    LimitSpec atOnce = LimitSpec.of("images", PeriodKind.CONCURRENT);
    rig.ask(new Request.PutLimit(SHOP, "images", atOnce, 2, null, 0));
    rig.ask(Decide.reserve(SHOP, "k", both(1, 1), 60_000));
    rig.ask(Decide.report(SHOP, "k", both(1, 1), 60_000));

    var page = rig.ask(new Request.ListHolds(SHOP, Position.home(SHOP), 10, true, true));
    assertThat(((Answer.Holds) page).holds().getFirst().reported())
        .extracting(it -> it.get("tokens"), it -> it.get("images"))
        .containsExactly(1L, 0L);
  }

  private Boolean growInCall(int count) {
    Decide call = report(1).growingTo(tokens(100)).numbered(CallNumber.of(77, count));
    return ((Answer.Reported) PlansTest.decided(rig, call)).grown();
  }

  private Boolean grow(long size) {
    return ((Answer.Reported) rig.ask(report(1).growingTo(tokens(size)))).grown();
  }

  @Test
  void lateWorkOnADeletedLimitNamesItsMeterAndSparesTheOthers() {
    rig = Rig.withLimit(1_000, 1);
    rig.put("images", 10);
    rig.ask(Decide.reserve(SHOP, "k", both(1, 1), 100));
    rig.pass(500);
    rig.ask(new Request.DeleteLimit(SHOP, "images", null, 0));
    assertThat(((Answer.Refused) rig.ask(Decide.finalReport(SHOP, "k", both(2, 9)))).meter())
        .isEqualTo("images");
    assertThat(((Answer.Committed) rig.ask(Decide.finalReport(SHOP, "k", both(0, 9)))).billed())
        .isEqualTo(both(0, 9));
  }

  @Test
  void aReportAndALookupNameTheSameEndOfALapsedHold() {
    reserve(1_000, 1, 100, 1_000);
    rig.pass(2_000);
    rig.ask(Decide.release(SHOP, key));
    assertThat(((Answer.Conflict) rig.ask(report(50))).hold()).isEqualTo(lookUp().hold().state());
  }

  private static Amounts both(long images, long tokens) {
    return Amounts.of(Map.of("images", images, "tokens", tokens));
  }

  @Test
  void aReportWaitsForTheUpgrade() {
    rig = Rig.withLimit(1_000, 1, 5);
    key = "k";
    rig.reserve(key, 10, 1_000);
    assertThat(((Answer.Retry) rig.ask(report(1))).message()).contains("busy", "0.6.0");
    rig.clusterFormat = 6;
    assertThat(rig.ask(report(1)).status()).isEqualTo(Status.REPORTED);
  }
}
