package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.HOUR_MS;
import static io.tallyhall.range.PlansTest.decided;
import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import java.time.OffsetDateTime;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A monthly limit of 100 whose unspent size rolls over, up to 250. */
@ParameterizedClass
@CsvSource({"1, false", "4, false", "1, true", "4, true"})
class RolloverTest {
  private final Rig rig;
  private final int ways;
  private final LimitSpec monthly;

  RolloverTest(int ways, boolean soft) {
    this.ways = ways;
    monthly = LimitSpec.of("tokens", PeriodKind.MONTH).withSoft(soft);
    rig = new Rig();
    put(100, 250);
    if (ways > 1) {
      rig.split(ways);
      rig.settle();
    }
  }

  @AfterEach
  void noBudgetWasMadeOrLost() {
    rig.assertSound();
  }

  @Test
  void theUnspentSizeBuildsUpToTheBalanceAndIsSpentAfterTheSize() {
    charge(30);
    begin(2);
    assertThat(left()).isEqualTo(Map.of("rollover", 70L));
    assertThat(usageAt(startOf(2) - 1).limit()).isEqualTo(30);
    begin(3);
    assertThat(limit()).isEqualTo(270);
    begin(4);
    charge(300);
    assertThat(left()).isEqualTo(Map.of("rollover", 50L));
    begin(5);
    assertThat(limit()).isEqualTo(150);
  }

  @Test
  void periodsThatNobodyOpenedRollOverOnceEvenIfTheyAreReadLater() {
    put(100, 1_000_000);
    charge(30);
    begin(61);
    assertThat(limit()).isEqualTo(6_070);
    usageAt(startOf(50));
    rig.ranges.getFirst().changeLeader(true);
    begin(62);
    assertThat(limit()).isEqualTo(6_170);
  }

  @Test
  void aHoldsPartRollsOverWhenItEndsButNotBeyondTheBalance() {
    begin(3);
    rig.skipTo(startOf(4) - 60_000);
    String held = rig.keyIn(ways - 1);
    decided(rig, Request.Decide.reserve(SHOP, held, tokens(180), HOUR_MS));
    begin(4);
    assertThat(limit()).isEqualTo(220);
    rig.pass(5_000);
    rig.ask(Request.Decide.commit(SHOP, held, tokens(10)));

    assertThat(limit()).isEqualTo(350);
  }

  @Test
  void aLateExcessCannotSpendWhatHasRolledOver() {
    rig.skipTo(startOf(2) - 60_000);
    String held = rig.keyIn(ways - 1);
    decided(rig, Request.Decide.reserve(SHOP, held, tokens(10), HOUR_MS));
    begin(2);
    charge(190);
    decided(rig, Request.Decide.commit(SHOP, held, tokens(25)));
    assertThat(usageAt(startOf(2) - 1)).extracting("used", "overage").containsExactly(10L, 15L);
  }

  @Test
  void aLateExcessCallsBackWhatHasRolledOverAndIsUnspent() {

    rig.skipTo(startOf(2) - 60_000);
    String held = rig.keyIn(ways - 1);
    decided(rig, Request.Decide.reserve(SHOP, held, tokens(10), HOUR_MS));
    begin(2);
    assertThat(limit()).isEqualTo(190);
    decided(rig, Request.Decide.commit(SHOP, held, tokens(25)));
    assertThat(usageAt(startOf(2) - 1)).extracting("used", "overage").containsExactly(25L, 0L);
    assertThat(limit()).isEqualTo(175);
  }

  @Test
  void aPeriodThatIsFundedAheadKeepsItsSizeUntilItHasEnded() {
    rig.skipTo(startOf(2) - 900);
    charge(30);
    decided(rig, new Request.Grant(SHOP, "tokens", "k", 5));
    decided(rig, new Request.TakeBack(SHOP, "tokens", "k"));
    assertThat(limit()).isEqualTo(100);
    begin(2);
    assertThat(limit()).isEqualTo(170);
  }

  @Test
  void aRefundRollsOverButAPlainGrantDoesNot() {
    decided(rig, new Request.Grant(SHOP, "tokens", "plain", 40));
    decided(rig, Request.Decide.refund(SHOP, charge(90), tokens(50)));
    begin(2);
    assertThat(limit()).isEqualTo(160);
  }

  @ParameterizedTest
  @CsvSource({
    "false, 600, 0, 100", "false, 500, 0, 100", "false, 30, 0, 30", "false, 600, 60, 40",
    "true, 600, 0, 100", "true, 500, 0, 0", "true, 530, 0, 30", "true, 600, 60, 40"
  })
  void creditThatEndedBeforeARefundDoesNotRollOver(
      boolean expires, long refunded, long chargedAgain, long rolled) {
    String key = spend500OfCreditThatThenEnds(expires);
    decided(rig, Request.Decide.refund(SHOP, key, tokens(refunded)));
    assertThat(limit()).isEqualTo(600 + (expires ? refunded : Math.min(refunded, 100)));
    charge(chargedAgain);
    begin(2);
    assertThat(limit()).isEqualTo(100 + rolled);
  }

  @Test
  void whatEndedCreditPaidDoesNotComeOffALargerSize() {
    spend500OfCreditThatThenEnds(true);
    put(180, 250);
    begin(2);
    assertThat(left()).isEqualTo(Map.of("rollover", 80L));
  }

  @Test
  void overageBeginsBeyondTheBalanceAndIsNoDebtOfTheNextPeriod() {
    charge(30);
    begin(2);
    charge(170);
    assertThat(decided(rig, Request.Decide.charge(SHOP, rig.keyIn(ways - 1), tokens(40))).status())
        .isEqualTo(monthly.soft() ? Status.ALLOWED : Status.DENIED);
    begin(3);
    assertThat(limit()).isEqualTo(100);
    assertThat(usageAt(startOf(3) - 1))
        .extracting("limit", "used", "overage")
        .containsExactly(170L, 170L, monthly.soft() ? 40L : 0L);
    begin(4);
    assertThat(limit()).isEqualTo(200);
  }

  @Test
  void itIsSpentBeforeOtherCreditThatNeverExpires() {
    decided(rig, new Request.Grant(SHOP, "tokens", "bought", 500, Answer.NEVER));
    begin(2);
    charge(160);
    assertThat(left()).isEqualTo(Map.of("rollover", 40L, "bought", 500L));
  }

  @Test
  void aLowerRolloverKeepsTheBalanceAndAddsNothing() {
    begin(3);
    put(100, 50);
    begin(4);
    assertThat(limit()).isEqualTo(300);
    put(100, 0);
    begin(6);
    assertThat(limit()).isEqualTo(300);
    put(100, 1_000);
    begin(7);
    assertThat(limit()).isEqualTo(400);
  }

  @Test
  void aPeriodRollsOverByItsOwnTermsIfAPlanBeginsAtItsEnd() {
    var yearly = new PlanLimit("tokens", LimitSpec.of("tokens", PeriodKind.YEAR), 1_000);
    rig.ask(PlanChange.put(Plan.of("yearly", yearly), false, 0));
    var change = new WorkspaceChange.Put(PlansTest.EDIT.onPlan("yearly"), startOf(2));
    decided(rig, new WorkspaceChange(SHOP, change, ChangeTerms.of(0)));
    charge(30);
    begin(2);
    rig.pass(1_000);
    assertThat(limit()).isEqualTo(1_070);
  }

  @Test
  void nothingRollsOverWhileTheLimitIsDeleted() {
    begin(2);
    decided(rig, new Request.DeleteLimit(SHOP, "tokens", null, 0));
    begin(5);
    put(100, 250);
    assertThat(limit()).isEqualTo(200);
  }

  @Test
  void aDeletedWorkspaceLosesItsBalanceAndCanBuildAnother() {
    begin(2);
    decided(rig, WorkspaceChange.delete(SHOP, false, 0));
    put(100, 250);
    assertThat(limit()).isEqualTo(100);
    begin(3);
    assertThat(left()).isEqualTo(Map.of("rollover", 100L));
  }

  @Test
  void itsKeyIsNoGrantsKey() {
    assertThat(rig.ask(new Request.Grant(SHOP, "tokens", "rollover", 1)).status())
        .isEqualTo(Status.INVALID);
    begin(2);
    left();
    assertThat(rig.ask(new Request.TakeBack(SHOP, "tokens", "rollover")).status())
        .isEqualTo(Status.INVALID);
  }

  /** Gives the key of the charge. */
  private String spend500OfCreditThatThenEnds(boolean expires) {
    long expiresAtMs = expires ? rig.millis() + HOUR_MS : Answer.NEVER;
    decided(rig, new Request.Grant(SHOP, "tokens", "bought", 2_000, expiresAtMs));
    String key = charge(600);
    if (expires) {
      rig.skipTo(expiresAtMs);
      rig.pass(1_000);
    } else {
      decided(rig, new Request.TakeBack(SHOP, "tokens", "bought"));
    }
    assertThat(limit()).isEqualTo(600);
    return key;
  }

  /** The rig starts in month 1. */
  private static long startOf(int month) {
    return OffsetDateTime.parse("2026-12-01T00:00:00Z")
        .plusMonths(month)
        .toInstant()
        .toEpochMilli();
  }

  private void begin(int month) {
    rig.skipTo(startOf(month));
  }

  private void put(long size, long rollover) {
    var put = new Request.PutLimit(SHOP, "tokens", monthly.withRollover(rollover), size, null, 0);
    assertThat(decided(rig, put).status()).isEqualTo(Status.OK);
  }

  private String charge(long amount) {
    String key = rig.keyIn(ways - 1);
    assertThat(decided(rig, Request.Decide.charge(SHOP, key, tokens(amount))).status())
        .isEqualTo(Status.ALLOWED);
    return key;
  }

  private long limit() {
    return usageAt(null).limit();
  }

  private LimitUsage usageAt(@Nullable Long atMs) {
    return ((Answer.Usage) decided(rig, new Request.ReadUsage(SHOP, atMs))).limits().getFirst();
  }

  private Map<String, Long> left() {
    return ((Answer.Balances) rig.ask(new Request.ListGrants(SHOP, "tokens")))
        .grants().stream().collect(Collectors.toMap(Answer.Balance::key, Answer.Balance::left));
  }
}
