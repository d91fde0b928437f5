package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.EDIT;
import static io.tallyhall.range.PlansTest.HOUR_MS;
import static io.tallyhall.range.PlansTest.decided;
import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.ledger.budget.PastChange;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Grants that outlast their period, on a monthly limit of 100. */
@ParameterizedClass
@ValueSource(ints = {1, 4})
class CreditsTest {
  private static final long FEBRUARY_MS = Instant.parse("2027-02-01T00:00:00Z").toEpochMilli();

  private static final WorkspaceEdit NEW_ANCHOR =
      EDIT.anchoredAt(new WorkspaceEdit.Anchor(Rig.START_MS - HOUR_MS, "UTC"));

  /** The kind of an escrow message. */
  private static final int CLAIMS = 2;

  private final Rig rig;
  private final int ways;

  CreditsTest(int ways) {
    this.ways = ways;
    rig = PlansTest.onFree(ways);
  }

  @AfterEach
  void noBudgetWasMadeOrLost() {
    rig.assertSound();
  }

  @Test
  void onlyUsageBeyondTheSizeSpendsCreditAndTheRestMovesOn() {
    grant("later", 500, Answer.NEVER);
    grant("sooner", 50, FEBRUARY_MS + 24 * HOUR_MS);
    assertThat(charge(130)).isEqualTo(Status.ALLOWED);
    assertThat(left()).isEqualTo(Map.of("sooner", 20L, "later", 500L));

    rig.skipTo(FEBRUARY_MS);

    assertThat(decided(rig, Request.Decide.check(SHOP, tokens(620))).status())
        .isEqualTo(Status.ALLOWED);
    assertRoom(620);
    assertThat(
            ((Answer.Usage) rig.ask(new Request.ReadUsage(SHOP, FEBRUARY_MS - 1)))
                .limits()
                .getFirst()
                .limit())
        .isEqualTo(130);
  }

  @Test
  void whatAnEndedPeriodsHoldNeedsMovesWhenItEnds() {
    grant("k", 500, Answer.NEVER);
    rig.skipTo(FEBRUARY_MS - 60_000);
    String held = rig.keyIn(ways - 1);
    rig.reserve(held, 400, HOUR_MS);
    rig.skipTo(FEBRUARY_MS);
    assertThat(charge(301)).isEqualTo(Status.DENIED);
    rig.pass(5_000);

    rig.ask(Request.Decide.commit(SHOP, held, tokens(150)));

    assertRoom(550);
  }

  @Test
  void aClaimThatReachesHomeAfterTheCreditHasMovedIsNotDenied() {
    grant("k", 500, Answer.NEVER);
    rig.skipTo(FEBRUARY_MS - 100);
    assertThat(charge(601)).isEqualTo(Status.DENIED);
    Request late = Request.Decide.charge(SHOP, rig.keyIn(ways - 1), tokens(600));
    rig.delivers = sent -> sent.message()[1] != CLAIMS;
    rig.send(late);
    rig.pass(400);
    rig.delivers = _ -> true;

    assertThat(decided(rig, late).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void expiryTakesWhatIsUnspent() {
    grant("k", 500, rig.millis() + HOUR_MS);
    grant("lasting", 7, Answer.NEVER);
    charge(150);

    rig.skipTo(rig.millis() + HOUR_MS);
    rig.pass(1_000);

    assertThat(left()).isEqualTo(Map.of("lasting", 7L));
    assertRoom(7);
    assertThat(grant("past", 1, rig.millis() - 1).status()).isEqualTo(Status.INVALID);
  }

  @Test
  void nothingIsDecidedAgainstCreditFromItsExpiryOnEvenIfHomeIsCutOff() {
    long expiresAtMs = rig.millis() + 5_000;
    grant("k", 1_000_000, expiresAtMs);
    spendUntilFunded();
    rig.ranges.getLast().changeLeader(true);
    rig.delivers = _ -> false;
    rig.skipTo(expiresAtMs - 1);
    assertThat(rig.charge(rig.keyIn(ways - 1), 1).status()).isEqualTo(Status.ALLOWED);
    rig.skipTo(expiresAtMs);
    assertThat(rig.charge(rig.keyIn(ways - 1), 1).status()).isNotEqualTo(Status.ALLOWED);
    assertThat(rig.charge(rig.keyIn(0), 1).status()).isNotEqualTo(Status.ALLOWED);
    assertThat(rig.ask(Request.Decide.check(SHOP, tokens(1))).status())
        .isNotEqualTo(Status.ALLOWED);
    rig.delivers = _ -> true;
    assertRoom(0);
    assertThat(rig.balance(0).minted()).isEqualTo(1_001);
  }

  @Test
  void usageAfterAnExpirySpendsOnlyTheCreditThatLasts() {
    long expiresAtMs = rig.millis() + 5_000;
    grant("k", 1_000_000, expiresAtMs);
    grant("lasting", 1_000_000, Answer.NEVER);
    spendUntilFunded();
    rig.skipTo(expiresAtMs);
    assertThat(charge(7)).isEqualTo(Status.ALLOWED);
    assertThat(left()).isEqualTo(Map.of("lasting", 999_993L));
  }

  @Test
  void theSizeCanBeSpentWhileAnExpiryWaitsForASilentRange() {
    long expiresAtMs = rig.millis() + 5_000;
    grant("k", 500, expiresAtMs);
    rig.delivers = _ -> false;
    rig.skipTo(expiresAtMs);
    assertThat(rig.charge(rig.keyIn(0), 10).status()).isEqualTo(Status.ALLOWED);
  }

  @ParameterizedTest
  @MethodSource("delays")
  void aHoldThatRacesATakeBackSpendsNothing(int steps) {
    grant("k", 500, Answer.NEVER);
    String held = rig.keyIn(steps % 2 * (ways - 1));
    List<Answer> taken = rig.send(new Request.TakeBack(SHOP, "tokens", "k"));
    IntStream.range(0, steps / 2).forEach(_ -> rig.step());
    Answer reserved = decided(rig, Request.Decide.reserve(SHOP, held, tokens(400), HOUR_MS));
    assertThat(rig.await(taken))
        .isEqualTo(new Answer.TakenBack(reserved.status() == Status.ALLOWED ? 200 : 500, false));
    rig.ask(Request.Decide.release(SHOP, held));
    assertThat(takeBack("k")).isEqualTo(new Answer.TakenBack(500, true));
    assertRoom(100);
  }

  @ParameterizedTest
  @MethodSource("delays")
  void aChargeThatRacesATakeBackInAReleasedHoldsPlaceIsNotGivenBack(int steps) {
    grant("k", 500, Answer.NEVER);
    String held = rig.keyIn(0);
    decided(rig, Request.Decide.reserve(SHOP, held, tokens(400), HOUR_MS));
    List<Answer> taken = rig.send(new Request.TakeBack(SHOP, "tokens", "k"));
    IntStream.range(0, steps).forEach(_ -> rig.step());
    rig.send(Request.Decide.release(SHOP, held));
    Answer charged = decided(rig, Request.Decide.charge(SHOP, rig.keyIn(0), tokens(400)));
    long unspent = charged.status() == Status.ALLOWED ? 200 : 500;
    assertThat(rig.await(taken))
        .isIn(new Answer.TakenBack(200, false), new Answer.TakenBack(unspent, false));
    assertThat(takeBack("k")).isEqualTo(new Answer.TakenBack(unspent, true));
  }

  static IntStream delays() {
    return IntStream.range(0, 24);
  }

  @Test
  void aTakeBackThatMeetsASilentRangeIsRefusedAndChangesNothing() {
    grant("plain", 500, null);
    charge(150);
    rig.delivers = _ -> false;
    List<Answer> first = rig.send(new Request.TakeBack(SHOP, "tokens", "plain"));
    rig.pass(5_000);
    assertThat(first.getFirst().status()).isEqualTo(ways == 1 ? Status.TAKEN_BACK : Status.BUSY);
    rig.ranges.getFirst().changeLeader(true);
    rig.delivers = _ -> true;
    rig.pass(1_000);
    assertThat(takeBack("plain")).isEqualTo(new Answer.TakenBack(450, ways == 1));
    assertRoom(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRefundOfWhatEndedCreditPaidGivesRoomOnlyInItsPeriod(boolean expires) {
    grant("k", 2_000, expires ? rig.millis() + HOUR_MS : Answer.NEVER);
    String key = rig.keyIn(ways - 1);
    decided(rig, Request.Decide.charge(SHOP, key, tokens(600)));
    if (expires) {
      rig.skipTo(rig.millis() + HOUR_MS);
    } else {
      assertThat(takeBack("k")).isEqualTo(new Answer.TakenBack(1_500, false));
    }
    assertRoom(0);

    decided(rig, Request.Decide.refund(SHOP, key, Amounts.NONE));

    assertThat(((Answer.Usage) rig.ask(new Request.ReadUsage(SHOP, null))).limits().getFirst())
        .extracting("limit", "used")
        .containsExactly(expires ? 1_200L : 700L, 600L);
    assertThat(left()).isEmpty();
    assertThat(charge(expires ? 200 : 100)).isEqualTo(Status.ALLOWED);
    rig.skipTo(FEBRUARY_MS);
    assertRoom(100);
  }

  @Test
  void aTakeBackAfterARefundTakesAllTheCredit() {
    grant("k", 2_000, Answer.NEVER);
    String key = rig.keyIn(ways - 1);
    decided(rig, Request.Decide.charge(SHOP, key, tokens(600)));
    decided(rig, Request.Decide.refund(SHOP, key, Amounts.NONE));

    assertThat(takeBack("k")).isEqualTo(new Answer.TakenBack(2_000, false));
    assertRoom(100);
  }

  @Test
  void aRefundAfterANewAnchorGivesTheCreditBack() {
    grant("k", 500, Answer.NEVER);
    String key = rig.keyIn(ways - 1);
    decided(rig, Request.Decide.charge(SHOP, key, tokens(400)));
    rig.pass(10);
    PlansTest.put(rig, NEW_ANCHOR);
    rig.pass(5_000);
    Request lookup = Request.Decide.lookup(SHOP, key);
    assertThat(((Answer.Found) rig.ask(lookup)).refund()).isNull();
    Answer refunded = decided(rig, Request.Decide.refund(SHOP, key, Amounts.NONE));
    assertThat(((Answer.Found) rig.ask(lookup)).refund()).isEqualTo(refunded);
    assertThat(left()).isEqualTo(Map.of("k", 500L));
    assertRoom(600);
  }

  @Test
  void aNewAnchorDoesNotTakeWhatCreditHasPaidOffTheSizeToo() {
    grant("k", 500, Answer.NEVER);
    charge(400);
    PlansTest.put(rig, NEW_ANCHOR);
    rig.ask(
        PlanChange.put(
            Plan.of(
                "large", new PlanLimit("tokens", LimitSpec.of("tokens", PeriodKind.MONTH), 1_000)),
            false,
            0));
    PlansTest.put(rig, EDIT.onPlan("large"));
    assertRoom(1_100);
  }

  @Test
  void aNewGrantPaysForNoEarlierWorkWhichARefundStillGivesBack() {
    grant("z", 50, null);
    grant("paid", 1_000, Answer.NEVER);
    String key = rig.keyIn(ways - 1);
    decided(rig, Request.Decide.charge(SHOP, key, tokens(1_050)));
    grant("a", 30, null);
    grant("promotion", 500, rig.millis() + HOUR_MS);
    assertThat(left()).isEqualTo(Map.of("a", 30L, "promotion", 500L, "paid", 100L));
    assertThat(takeBack("a")).isEqualTo(new Answer.TakenBack(30, false));
    charge(20);
    rig.ranges.getFirst().changeLeader(true);
    rig.skipTo(rig.millis() + HOUR_MS);
    assertThat(charge(101)).isEqualTo(Status.DENIED);

    decided(rig, Request.Decide.refund(SHOP, key, tokens(400)));
    assertThat(left()).isEqualTo(Map.of("paid", 500L));
  }

  @Test
  void workBeyondAHoldCallsBackOnlyTheCreditThatItsPeriodHad() {
    grant("k", 500, Answer.NEVER);
    rig.skipTo(FEBRUARY_MS - 60_000);
    List<String> held = List.of(rig.keyIn(ways - 1), rig.keyIn(0));
    held.forEach(key -> decided(rig, Request.Decide.reserve(SHOP, key, tokens(10), HOUR_MS)));
    rig.skipTo(FEBRUARY_MS);
    rig.usage();
    grant("new", 9_000, Answer.NEVER);

    assertThat(decided(rig, Request.Decide.commit(SHOP, held.get(0), tokens(290))))
        .extracting("shortfall")
        .isEqualTo(Amounts.NONE);
    assertThat(left()).isEqualTo(Map.of("k", 310L, "new", 9_000L));
    assertThat(decided(rig, Request.Decide.commit(SHOP, held.get(1), tokens(317))))
        .extracting("shortfall")
        .isEqualTo(tokens(7));
    assertRoom(9_100);
  }

  @Test
  void aGrantOfEitherKindIsTakenBackOnceAndItsKeyStaysKnown() {
    grant("plain", 30, null);
    grant("credit", 500, Answer.NEVER);
    charge(110);

    assertThat(takeBack("credit")).isEqualTo(new Answer.TakenBack(500, false));
    assertThat(takeBack("plain")).isEqualTo(new Answer.TakenBack(20, false));
    assertThat(takeBack("typo").status()).isEqualTo(Status.NOT_FOUND);
    assertRoom(0);

    for (int month = 0; month < 50; month++) {
      rig.skipTo(rig.millis() + 31 * 24 * HOUR_MS);
      charge(0);
    }
    rig.forget(
        requireNonNull(PastChange.positionOf(new Request.Grant(SHOP, "tokens", "credit", 500))));
    assertThat(takeBack("credit")).isEqualTo(new Answer.TakenBack(500, true));
    assertThat(((Answer.Granted) grant("credit", 500, Answer.NEVER)).replayed()).isTrue();
    assertRoom(100);
  }

  @Test
  void creditThatIsTakenBackUnderAHoldFallsAwayAsTheHoldEnds() {
    grant("k", 500, Answer.NEVER);
    String held = rig.keyIn(ways - 1);
    rig.reserve(held, 400, HOUR_MS);

    assertThat(takeBack("k")).isEqualTo(new Answer.TakenBack(200, false));
    rig.ask(Request.Decide.release(SHOP, held));
    assertThat(takeBack("k")).isEqualTo(new Answer.TakenBack(500, true));
    assertRoom(100);
  }

  @Test
  void creditOutlastsAChangeOfPlanButNotItsWorkspace() {
    rig.ask(
        PlanChange.put(
            Plan.of(
                "yearly", new PlanLimit("tokens", LimitSpec.of("tokens", PeriodKind.YEAR), 1_000)),
            false,
            0));
    grant("k", 500, Answer.NEVER);
    charge(120);

    PlansTest.put(rig, EDIT.onPlan("yearly"));
    assertThat(charge(1_481)).isEqualTo(Status.DENIED);
    assertThat(charge(1_400)).isEqualTo(Status.ALLOWED);

    rig.ask(WorkspaceChange.delete(SHOP, false, 0));
    PlansTest.put(rig, EDIT.onPlan("yearly"));
    assertRoom(0);
  }

  /** Spends 1,000, after which the last range has budget of its own. */
  private void spendUntilFunded() {
    // A grant has gathered the budget.
    rig.pass(1_500);
    for (int i = 0; i < 10; i++) {
      assertThat(charge(100)).isEqualTo(Status.ALLOWED);
      rig.pass(10);
    }
    assertThat(rig.balance(ways - 1).free()).isGreaterThan(10);
  }

  @Test
  void creditThatExpiredUnspentIsListedApartTheLatestFirst() {
    long firstMs = Rig.START_MS + HOUR_MS;
    grant("spent", 20, firstMs);
    grant("half spent", 60, firstMs + HOUR_MS);
    grant("untouched", 7, firstMs + 2 * HOUR_MS);
    grant("taken back", 9, firstMs + 2 * HOUR_MS);
    grant("lasting", 5, Answer.NEVER);
    assertThat(charge(150)).isEqualTo(Status.ALLOWED);
    takeBack("taken back");

    rig.skipTo(firstMs + 3 * HOUR_MS);

    assertThat(decided(rig, new Request.ListGrants(SHOP, "tokens")))
        .isEqualTo(
            new Answer.Balances(
                List.of(new Answer.Balance("lasting", 5, Answer.NEVER, 5)),
                List.of(
                    new Answer.Balance("untouched", 7, firstMs + 2 * HOUR_MS, 7),
                    new Answer.Balance("half spent", 60, firstMs + HOUR_MS, 30))));
  }

  private void assertRoom(long room) {
    assertThat(charge(room + 1)).isEqualTo(Status.DENIED);
    assertThat(charge(room)).isEqualTo(Status.ALLOWED);
  }

  private Status charge(long amount) {
    return decided(rig, Request.Decide.charge(SHOP, rig.keyIn(ways - 1), tokens(amount))).status();
  }

  private Answer grant(String key, long amount, @Nullable Long expiresAtMs) {
    return decided(rig, new Request.Grant(SHOP, "tokens", key, amount, expiresAtMs));
  }

  private Answer takeBack(String key) {
    return decided(rig, new Request.TakeBack(SHOP, "tokens", key));
  }

  private Map<String, Long> left() {
    return ((Answer.Balances) rig.ask(new Request.ListGrants(SHOP, "tokens")))
        .grants().stream().collect(Collectors.toMap(Answer.Balance::key, Answer.Balance::left));
  }
}
