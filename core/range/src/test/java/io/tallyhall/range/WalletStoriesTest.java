package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.EDIT;
import static io.tallyhall.range.PlansTest.HOUR_MS;
import static io.tallyhall.range.PlansTest.decided;
import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.START_MS;
import static io.tallyhall.range.Rig.tokens;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PaidBy;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.ledger.budget.Credits;
import io.tallyhall.ledger.budget.PastChange;
import io.tallyhall.ledger.limits.Pauses;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which grant pays for which work, on an hourly limit whose keys lie in the last range. */
@ParameterizedClass
@ValueSource(ints = {1, 3})
class WalletStoriesTest {
  private static final String LIMIT = "tokens";
  private static final LimitSpec HOURLY = LimitSpec.of(LIMIT, PeriodKind.HOUR);
  private static final long SOON_MS = START_MS + HOUR_MS / 4;

  private final Rig rig = new Rig();
  private final int ways;

  WalletStoriesTest(int ways) {
    this.ways = ways;
  }

  @AfterEach
  void noBudgetWasMadeOrLost() {
    rig.assertSound();
  }

  @Test
  void aCutEatsNoCredit() {
    put(HOURLY, 1_000);
    charge(800);
    grant("paid", 500, Answer.NEVER);
    put(HOURLY, 100);
    assertLeft(Map.of("paid", 500L), 500);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void creditPaysForAHoldThatOutlastsIt(boolean soft) {
    put(HOURLY.withSoft(soft), 0);
    grant("paid", 500, Answer.NEVER);
    grant("promotion", 500, SOON_MS);
    String stream = reserve(500);
    waitUntil(SOON_MS);
    commit(stream, 500);
    grant("later", 300, Answer.NEVER);
    assertThat(rig.usage().overage()).isZero();
    assertLeft(Map.of("paid", 500L, "later", 300L), 800);
  }

  @Test
  void aSoftHoldKeepsItsExpiredCreditFromOtherWork() {
    put(HOURLY.withSoft(true), 0);
    grant("promotion", 500, SOON_MS);
    String stream = reserve(500);
    waitUntil(SOON_MS);
    charge(70);
    assertThat(rig.usage()).extracting("used", "overage").containsExactly(0L, 70L);
    commit(stream, 500);
    assertThat(rig.usage()).extracting("used", "overage").containsExactly(500L, 70L);
  }

  @Test
  void aNewGrantPaysForNoHoldThatHadFitted() {
    put(HOURLY, 0);
    grant("paid", 500, Answer.NEVER);
    String stream = reserve(500);
    grant("promotion", 500, SOON_MS);
    commit(stream, 500);
    assertLeft(Map.of("promotion", 500L), 500);
  }

  @Test
  void aLateOverrunWaitsForANewerHoldsCredit() {
    put(HOURLY.withRollover(5_000), 1_000);
    String old = reserve(10);
    waitUntil(START_MS + HOUR_MS);
    String newer = reserve(1_990);
    commit(old, 800);
    assertThat(firstRow()).extracting("overage", "closed").containsExactly(790L, false);
    decided(rig, Decide.release(SHOP, newer));
    assertThat(firstRow()).extracting("used", "overage", "closed").containsExactly(800L, 0L, true);
    assertLeft(Map.of("rollover", 200L), 1_200);
  }

  @Test
  void aDeletedLimitsHoldCallsCreditBack() {
    put(HOURLY, 0);
    grant("paid", 1_000, Answer.NEVER);
    String stream = reserve(10);
    waitUntil(START_MS + HOUR_MS);
    decided(rig, new Request.DeleteLimit(SHOP, LIMIT, null, 0));
    commit(stream, 500);
    put(HOURLY, 0);
    assertThat(firstRow()).extracting("used", "overage").containsExactly(500L, 0L);
    assertLeft(Map.of("paid", 500L), 500);
  }

  @Test
  void aHoldKeepsABalanceAboveALoweredRollover() {
    put(HOURLY.withRollover(5_000), 1_000);
    waitUntil(START_MS + HOUR_MS);
    put(HOURLY.withRollover(100), 1_000);
    String stream = reserve(1_500);
    waitUntil(START_MS + 2 * HOUR_MS);
    decided(rig, Decide.release(SHOP, stream));
    assertLeft(Map.of("rollover", 1_000L), 2_000);
  }

  @Test
  void aHoldAcrossAPeriodsEndLetsNoMoreRollOver() {
    put(HOURLY.withRollover(100), 120);
    String stream = reserve(40);
    waitUntil(START_MS + HOUR_MS);
    charge(200);
    decided(rig, Decide.release(SHOP, stream));
    assertLeft(Map.of("rollover", 20L), 20);
  }

  @Test
  void creditThatAnOldHoldFreesPaysItsOwnPeriodsOverageFirst() {
    put(HOURLY, 0);
    grant("first", 200, Answer.NEVER);
    String stream = reserve(200);
    decided(rig, Decide.record(SHOP, "work", tokens(200)));
    waitUntil(START_MS + HOUR_MS);
    grant("second", 200, Answer.NEVER);
    charge(200);
    commit(stream, 0);
    assertThat(firstRow()).extracting("used", "overage").containsExactly(200L, 0L);
  }

  @Test
  void whatAHoldCallsBackAndThenFreesRollsOverAgain() {
    put(HOURLY.withRollover(510), 670);
    String stream = reserve(10);
    waitUntil(START_MS + HOUR_MS);
    decided(rig, Decide.report(SHOP, stream, tokens(40), HOUR_MS).growingTo(tokens(670)));
    commit(stream, 170);
    assertLeft(Map.of("rollover", 500L), 1_170);
  }

  @Test
  void aRefundGivesBackTheCreditThatItsWorkSpent() {
    put(HOURLY, 0);
    grant("paid", 500, Answer.NEVER);
    String first = charge(500);
    grant("promotion", 500, SOON_MS);
    charge(300);
    refund(first);
    assertLeft(Map.of("paid", 500L, "promotion", 200L), 700);
    charge(200);
    assertLeft(Map.of("paid", 500L), 500);
  }

  @Test
  void refundedSizeRollsOverAfterAnExpiryAndARaise() {
    put(HOURLY.withRollover(9_000), 300);
    grant("trial", 500, SOON_MS);
    refund(charge(200));
    charge(800);
    waitUntil(SOON_MS);
    put(HOURLY.withRollover(9_000), 1_000);
    waitUntil(START_MS + HOUR_MS);
    assertLeft(Map.of("rollover", 700L), 1_700);
  }

  @Test
  void aRefundAfterACutCancelsItsOwnOverage() {
    put(HOURLY.withSoft(true), 500);
    charge(300);
    put(HOURLY.withSoft(true), 0);
    rig.pass(100);
    refund(charge(400));
    assertThat(rig.usage().overage()).isZero();
  }

  @Test
  void lateReportsAreRefundedInTheirOwnPeriodAndTheNewestFirst() {
    put(HOURLY, 0);
    grant("paid", 300, Answer.NEVER);
    String stream = reserve(100);
    decided(rig, Decide.finalReport(SHOP, stream, tokens(100)));
    waitUntil(START_MS + HOUR_MS);
    LongStream.rangeClosed(101, 300)
        .forEach(total -> decided(rig, Decide.finalReport(SHOP, stream, tokens(total))));
    grant("later", 50, Answer.NEVER);
    decided(rig, Decide.finalReport(SHOP, stream, tokens(350)));
    decided(rig, Decide.refund(SHOP, stream, tokens(260)));
    assertLeft(Map.of("paid", 200L, "later", 50L), 250);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1_000})
  void aHoldsEndAfterANewAnchorReachesTheSharedSize(long work) {
    put(HOURLY, 1_000);
    String stream = reserve(400);
    PlansTest.put(rig, EDIT.anchoredAt(new WorkspaceEdit.Anchor(START_MS - 60_000, "UTC")));
    commit(stream, work);
    assertLeft(Map.of(), 1_000 - work);
  }

  @Test
  void spentCreditsLeaveRoomForMoreAndPayForNothingAgain() {
    put(LimitSpec.of(LIMIT, PeriodKind.LIFETIME), 0);
    for (int i = 0; i <= Credits.MAX_ENTRIES; i++) {
      grant("payment" + i, 10, Answer.NEVER);
      charge(10);
    }
    grant("promotion", 10, SOON_MS);
    assertLeft(Map.of("promotion", 10L), 10);
  }

  @Test
  void theLargestSoftLimitHasOverage() {
    put(HOURLY.withSoft(true), Rules.MAX_AMOUNT);
    charge(Rules.MAX_AMOUNT);
    charge(500);
    assertThat(rig.usage().overage()).isEqualTo(500);
  }

  @Test
  void overageBeyondTheGreatestAmountLeavesNothingFree() {
    put(HOURLY, 0);
    decided(rig, Decide.record(SHOP, rig.keyIn(ways - 1), tokens(Rules.MAX_AMOUNT)));
    grant("first", 1_000, Answer.NEVER);
    decided(rig, Decide.record(SHOP, rig.keyIn(ways - 1), tokens(100)));
    grant("second", 10, Answer.NEVER);
    assertThat(decided(rig, Decide.reserve(SHOP, "more", tokens(10), HOUR_MS)).status())
        .isEqualTo(Status.DENIED);
    assertThat(rig.usage().used()).isEqualTo(1_010);
  }

  @Test
  void aGrantsKeyWithAnotherExpiryIsAMismatch() {
    put(HOURLY, 0);
    grant("paid", 500, SOON_MS);
    var other = new Request.Grant(SHOP, LIMIT, "paid", 500, Answer.NEVER);
    assertThat(decided(rig, other).status()).isEqualTo(Status.MISMATCH);
    grant("paid", 500, SOON_MS);
    rig.forget(requireNonNull(PastChange.positionOf(other)));
    assertThat(decided(rig, other).status()).isEqualTo(Status.MISMATCH);
    grant("paid", 500, SOON_MS);
    assertLeft(Map.of("paid", 500L), 500);
  }

  @Test
  void aRefundIsMadeAfterAnotherLimitHasComeAndGoneEightTimes() {
    put(HOURLY, 1_000);
    List<String> jobs = new ArrayList<>();
    for (int turn = 0; turn < Pauses.MAX_SPANS; turn++) {
      decided(rig, new Request.PutLimit(SHOP, "brake", HOURLY, 500, null, 0));
      rig.pass(10);
      decided(rig, new Request.DeleteLimit(SHOP, "brake", null, 0));
      rig.pass(10);
      jobs.add(charge(100));
      rig.pass(10);
    }
    refund(jobs.getFirst());
    assertLeft(Map.of(), 300);
  }

  @Test
  void aRecordThatAReplacementOvertakesNeedsItsSubject() {
    put(HOURLY, 1_000);
    rig.send(
        new Request.PutLimit(SHOP, LIMIT, HOURLY.withPer(Per.SUBJECT), 9, null, 0).replacing());
    assertThat(rig.ask(Decide.record(SHOP, rig.keyIn(0), tokens(5))).status())
        .isEqualTo(Status.INVALID);
  }

  @Test
  void aHoldThatGrowsThroughItsWalletStaysWithinItsSubjectsLimit() {
    put(HOURLY, 1_000);
    decided(rig, new Request.PutLimit(SHOP, "users", HOURLY.withPer(Per.SUBJECT), 50, null, 0));
    Party ann = Party.of("ann");
    allowed(Decide.reserve(SHOP, "stream", tokens(10), HOUR_MS).by(ann));
    grant("paid", 500, Answer.NEVER);
    rig.pass(2_000);
    rig.usage();
    Decide report = Decide.report(SHOP, "stream", tokens(5), HOUR_MS).growingTo(tokens(51));
    assertThat(decided(rig, report)).extracting("grown").isEqualTo(false);
  }

  @Test
  void aPlainChargeInTheOpenSpanNeedsNoOtherRange() {
    put(HOURLY, 0);
    grant("paid", 1_000_000, Answer.NEVER);
    rig.pass(2_000);
    for (int i = 0; i < 10; i++) {
      charge(100);
      rig.pass(10);
    }
    rig.delivers = _ -> false;
    commit(reserve(2), 1);
    charge(1);
    rig.delivers = _ -> true;
    assertLeft(Map.of("paid", 998_998L), 998_998);
  }

  @Test
  void aRefundOfManyLateReportsGivesEachGrantWhatItPaid() {
    put(HOURLY, 0);
    grant("paid", 10, Answer.NEVER);
    String key = reserve(0);
    commit(key, 0);
    for (int total = 1; total <= 80; total++) {
      decided(rig, Decide.finalReport(SHOP, key, tokens(total)));
      if (total == 10) {
        grant("promo", 100, START_MS + HOUR_MS);
        charge(30);
      }
    }
    refund(key);
    assertLeft(Map.of("paid", 10L, "promo", 70L), 80);
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR_MS / 4, HOUR_MS})
  void expiredCreditStaysListedWhenNoOtherIsLeft(long lifeMs) {
    long expiresAtMs = START_MS + lifeMs;
    put(HOURLY, 0);
    grant("promo", 1_000, expiresAtMs);
    charge(200);
    waitUntil(START_MS + 3 * HOUR_MS);

    assertThat(decided(rig, new Request.ListGrants(SHOP, LIMIT)))
        .isEqualTo(
            new Answer.Balances(
                List.of(), List.of(new Answer.Balance("promo", 1_000, expiresAtMs, 800))));
  }

  @ParameterizedTest
  @ValueSource(strings = {"deleted", "replaced", "gone with its workspace"})
  void anEndedLifetimeLimitSaysWhatCreditPaid(String end) {
    put(LimitSpec.of(LIMIT, PeriodKind.LIFETIME).withSoft(true), 50);
    grant("paid", 1_000, Answer.NEVER);
    charge(400);
    String key = reserve(900);
    decided(
        rig,
        switch (end) {
          case "deleted" -> new Request.DeleteLimit(SHOP, LIMIT, null, 0);
          case "replaced" -> new Request.PutLimit(SHOP, LIMIT, HOURLY, 7, null, 0, true, "");
          default -> WorkspaceChange.delete(SHOP, false, 0);
        });
    assertThat(endedRow().paidBy()).isEqualTo(new PaidBy(50, 0, 350, 0, 0));

    commit(key, 800);
    waitUntil(START_MS + 50 * HOUR_MS);
    assertThat(endedRow())
        .extracting("used", "overage", "paidBy")
        .containsExactly(1_050L, 150L, new PaidBy(50, 0, 1_000, 0, 0));
  }

  private LimitUsage endedRow() {
    var read = (Answer.Usage) decided(rig, new Request.ReadUsage(SHOP, null, true));
    return read.limits().stream().filter(LimitUsage::deleted).findAny().orElseThrow();
  }

  @Test
  void aHoldGrowsAfterANewAnchorIntoWhatTheNewLimitHasLeft() {
    put(HOURLY, 1_000);
    String key = reserve(100);
    PlansTest.put(rig, EDIT.anchoredAt(new WorkspaceEdit.Anchor(START_MS - 60_000, "UTC")));
    charge(600);
    Decide report = Decide.report(SHOP, key, tokens(1), HOUR_MS);
    assertThat(List.of(401L, 400L))
        .map(size -> ((Answer.Reported) decided(rig, report.growingTo(tokens(size)))).grown())
        .containsExactly(false, true);
    assertLeft(Map.of(), 0);
  }

  @Test
  void creditThatIsTakenBackAfterItsExpiryStillCountsAsExpired() {
    put(HOURLY, 0);
    grant("promotion", 100, SOON_MS);
    charge(30);
    String key = reserve(20);
    waitUntil(SOON_MS);
    var takeBack = new Request.TakeBack(SHOP, LIMIT, "promotion");
    decided(rig, takeBack);
    decided(rig, Decide.release(SHOP, key));
    assertThat(((Answer.TakenBack) decided(rig, takeBack)).amount()).isZero();
    waitUntil(START_MS + HOUR_MS);
    assertThat(firstRow().paidBy()).isEqualTo(new PaidBy(0, 0, 30, 70, 0));
  }

  @Test
  void aHoldGrowsAfterAnUpgradeBeyondWhatTheOldLimitHad() {
    put(HOURLY, 100);
    String key = reserve(100);
    PlansTest.put(rig, EDIT.anchoredAt(new WorkspaceEdit.Anchor(START_MS - 60_000, "UTC")));
    put(HOURLY.withCalendar("UTC", START_MS - 60_000), 1_000);
    grant("paid", 50, Answer.NEVER);
    Decide report = Decide.report(SHOP, key, tokens(1), HOUR_MS);
    assertThat(List.of(1_051L, 1_020L))
        .map(size -> ((Answer.Reported) decided(rig, report.growingTo(tokens(size)))).grown())
        .containsExactly(false, true);
    commit(key, 1_020);
    assertLeft(Map.of("paid", 30L), 30);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void expiredCreditPaysForNoLaterGrowthOrExcess(boolean soft, boolean grows) {
    put(HOURLY.withSoft(soft), 0);
    grant("promotion", 200, SOON_MS);
    grant("paid", 1_000, Answer.NEVER);
    String first = reserve(100);
    String second = reserve(100);
    waitUntil(SOON_MS);
    if (grows) {
      decided(rig, Decide.report(SHOP, first, tokens(100), HOUR_MS).growingTo(tokens(200)));
      decided(rig, Decide.release(SHOP, second));
      commit(first, 200);
    } else {
      commit(first, 200);
      decided(rig, Decide.release(SHOP, second));
    }
    assertLeft(Map.of("paid", 900L), 900);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRefundOfAFoldedKeyRevivesNoCredit(boolean takenBackFirst) {
    put(LimitSpec.of(LIMIT, PeriodKind.LIFETIME), 0);
    grant("bounced", 600, Answer.NEVER);
    String old = charge(600);
    grant("second", 100, Answer.NEVER);
    charge(100);
    grant("third", 5, Answer.NEVER);
    var takeBack = new Request.TakeBack(SHOP, LIMIT, "bounced");
    if (takenBackFirst) {
      decided(rig, takeBack);
    }
    waitUntil(START_MS + 72 * HOUR_MS);
    grant("fourth", 5, Answer.NEVER);
    String recent = charge(10);
    decided(rig, takeBack);
    rig.retentionMs = 168 * HOUR_MS;

    assertThat(decided(rig, Decide.refund(SHOP, old, Amounts.NONE)).status())
        .isEqualTo(Status.TOO_OLD);
    refund(recent);
    assertLeft(Map.of("third", 5L, "fourth", 5L), 10);
  }

  private void put(LimitSpec spec, long size) {
    assertThat(decided(rig, new Request.PutLimit(SHOP, LIMIT, spec, size, null, 0)).status())
        .isEqualTo(Status.OK);
    if (rig.ranges.size() < ways) {
      rig.split(ways);
      rig.settle();
    }
  }

  private void grant(String key, long amount, long expiresAtMs) {
    assertThat(decided(rig, new Request.Grant(SHOP, LIMIT, key, amount, expiresAtMs)).status())
        .isEqualTo(Status.GRANTED);
  }

  private String charge(long amount) {
    return allowed(Decide.charge(SHOP, rig.keyIn(ways - 1), tokens(amount)));
  }

  private String reserve(long amount) {
    return allowed(Decide.reserve(SHOP, rig.keyIn(ways - 1), tokens(amount), 9 * HOUR_MS));
  }

  private String allowed(Decide request) {
    assertThat(decided(rig, request).status()).isEqualTo(Status.ALLOWED);
    return request.key();
  }

  private void commit(String key, long work) {
    assertThat(decided(rig, Decide.commit(SHOP, key, tokens(work))).status())
        .isEqualTo(Status.COMMITTED);
  }

  private void refund(String key) {
    assertThat(decided(rig, Decide.refund(SHOP, key, Amounts.NONE)).status())
        .isEqualTo(Status.REFUNDED);
  }

  private void waitUntil(long timeMs) {
    rig.skipTo(timeMs);
    rig.pass(1_000);
  }

  private LimitUsage firstRow() {
    return ((Answer.Usage) decided(rig, new Request.ReadUsage(SHOP, START_MS))).limits().getFirst();
  }

  private void assertLeft(Map<String, Long> grants, long room) {
    var listed = (Answer.Balances) decided(rig, new Request.ListGrants(SHOP, LIMIT));
    assertThat(
            listed.grants().stream()
                .collect(Collectors.toMap(Answer.Balance::key, Answer.Balance::left)))
        .isEqualTo(grants);
    assertThat(decided(rig, Decide.check(SHOP, tokens(room))).status()).isEqualTo(Status.ALLOWED);
    assertThat(rig.usage().remaining()).isEqualTo(room);
  }
}
