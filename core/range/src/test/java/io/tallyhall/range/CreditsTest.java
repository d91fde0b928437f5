package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.EDIT;
import static io.tallyhall.range.PlansTest.HOUR_MS;
import static io.tallyhall.range.PlansTest.decided;
import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.ledger.budget.PastChange;
import java.time.Instant;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Grants that outlast their period, on a monthly limit of 100. */
@ParameterizedClass
@ValueSource(ints = {1, 4})
class CreditsTest {
  private static final long FEBRUARY_MS = Instant.parse("2027-02-01T00:00:00Z").toEpochMilli();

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
  void aGrantOfEitherKindIsTakenBackOnceAndItsKeyStaysKnown() {
    grant("plain", 30, null);
    grant("credit", 500, Answer.NEVER);
    charge(110);

    assertThat(takeBack("credit")).isEqualTo(new Answer.TakenBack(500, false));
    assertThat(takeBack("plain")).isEqualTo(new Answer.TakenBack(20, false));
    assertThat(takeBack("typo").status()).isEqualTo(Status.NOT_FOUND);
    assertRoom(0);

    // The ranges of a split workspace forget old periods apart, and their sums then no longer add
    // up.
    for (int month = 0; month < (ways == 1 ? 50 : 30); month++) {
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

    assertThat(takeBack("k")).isEqualTo(new Answer.TakenBack(500, false));
    rig.ask(Request.Decide.release(SHOP, held));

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
