package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.EDIT;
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
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.ledger.budget.Account;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Accounts that cluster format 6 has made become wallets with the same bills and balances. */
class WalletConversionTest {
  private static final String LIMIT = "tokens";
  private static final LimitSpec HARD = LimitSpec.of(LIMIT, PeriodKind.HOUR);
  private static final long TTL_MS = 20 * HOUR_MS;
  private static final List<Plan> PLANS =
      List.of(
          Plan.of("saving", new PlanLimit(LIMIT, HARD.withRollover(700), 400)),
          Plan.of("hard", new PlanLimit(LIMIT, HARD, 100)),
          Plan.of("soft", new PlanLimit(LIMIT, HARD.withSoft(true).withRollover(300), 200)),
          Plan.of("prepaid", new PlanLimit(LIMIT, LimitSpec.of(LIMIT, PeriodKind.LIFETIME), 0)));

  private final Rig rig = new Rig(6);

  WalletConversionTest() {
    PLANS.forEach(plan -> rig.ask(PlanChange.put(plan, false, 0)));
    PlansTest.put(rig, EDIT.onPlan("saving"));
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 400));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noBillBalanceOrRoomChanges(int seed) {
    var random = new SplittableRandom(seed);
    if (seed % 2 == 1) {
      rig.split(3);
      rig.settle();
    }
    List<Object> story = new ArrayList<>();
    int steps = random.nextInt(5, 60);
    for (int step = 0; step < steps; step++) {
      takeStep(random, step, story);
    }
    try {
      assertConvertsUnchanged();
      // The keys from before it must still settle.
      IntStream.range(steps, steps + 20).forEach(step -> takeStep(random, step, story));
      rig.assertSound();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(story.toString(), e);
    }
  }

  @Test
  void anOldHoldStillCallsBackWhatItsPeriodLent() {
    decided(rig, new Request.Grant(SHOP, LIMIT, "paid", 500, Answer.NEVER));
    rig.reserve("held", 10, TTL_MS);
    rig.skipTo(Rig.START_MS + HOUR_MS);
    decided(rig, new Request.Grant(SHOP, LIMIT, "later", 500, Answer.NEVER));
    assertConvertsUnchanged();
    decided(rig, Decide.commit(SHOP, "held", tokens(1_000)));
    assertThat(rows().getFirst())
        .extracting("limit", "used", "overage", "closed")
        .containsExactly(900L, 900L, 100L, true);
    assertThat(left()).isEqualTo(Map.of("later", 500L));
  }

  @Test
  void anOldKeysRefundGivesItsCreditBack() {
    decided(rig, new Request.Grant(SHOP, LIMIT, "paid", 500, Answer.NEVER));
    rig.charge("job", 900);
    assertConvertsUnchanged();
    decided(rig, new Request.Grant(SHOP, LIMIT, "promo", 500, Rig.START_MS + HOUR_MS));
    rig.charge("other", 500);
    decided(rig, Decide.refund(SHOP, "job", tokens(500)));
    assertThat(left()).isEqualTo(Map.of("paid", 500L));
  }

  @Test
  void eventsThatAreDueAtTheUpgradeKeepTheirOrder() {
    decided(rig, new Request.Grant(SHOP, LIMIT, "trial", 500, Rig.START_MS + HOUR_MS / 2));
    rig.reserve("stream", 10, HOUR_MS / 4);
    rig.charge("job", 390);
    rig.clusterFormat = 7;
    rig.skipTo(Rig.START_MS + 2 * HOUR_MS);
    assertThat(left()).isEqualTo(Map.of("rollover", 410L));
  }

  @Test
  void aPlainGrantNamedRolloverTakesNothingFromTheBalance() {
    PlansTest.put(rig, EDIT.onPlan("hard"));
    assertThat(decided(rig, new Request.Grant(SHOP, LIMIT, "rollover", 7)).status())
        .isEqualTo(Status.GRANTED);
    rig.skipTo(Rig.START_MS + HOUR_MS);
    PlansTest.put(rig, EDIT.onPlan("saving"));
    rig.skipTo(Rig.START_MS + 2 * HOUR_MS);
    assertConvertsUnchanged();
    assertThat(left()).isEqualTo(Map.of("rollover", 400L));
  }

  @Test
  void aPlainGrantNamedRolloverAddsNothingToTheBalanceBesideIt() {
    var daily = new PlanLimit(LIMIT, LimitSpec.of(LIMIT, PeriodKind.DAY), 100);
    rig.ask(PlanChange.put(Plan.of("daily", daily), false, 0));
    PlansTest.put(rig, EDIT.onPlan("hard"));
    PlansTest.put(rig, EDIT.onPlan("daily"));
    assertThat(decided(rig, new Request.Grant(SHOP, LIMIT, "rollover", 7)).status())
        .isEqualTo(Status.GRANTED);
    PlansTest.put(rig, EDIT.onPlan("saving"));
    rig.skipTo(Rig.START_MS + HOUR_MS);
    assertThat(left()).isEqualTo(Map.of("rollover", 400L));
    PlansTest.put(rig, EDIT.onPlan("daily"));
    rig.pass(100);
    long limit = rig.usage().limit();

    rig.clusterFormat = 7;
    decided(rig, new Request.TakeBack(SHOP, LIMIT, "unknown"));

    assertThat(rig.usage().limit()).isEqualTo(limit);
    rig.skipTo(Rig.START_MS + 25 * HOUR_MS);
    assertThat(left()).isEqualTo(Map.of("rollover", 400L));
  }

  @Test
  void aChangeThatIsUndoneAfterTheUpgradeCountsEarlierWorkOnce() {
    PlansTest.put(rig, EDIT.onPlan("saving"));
    rig.charge("before", 300);
    PlansTest.put(rig, EDIT.onPlan("soft"));

    assertConvertsUnchanged();
    PlansTest.put(rig, EDIT.onPlan("saving"));

    assertThat(rig.usage().remaining()).isEqualTo(100);
  }

  @ParameterizedTest
  @CsvSource({
    "1, false, 0, 1000", "1, false, 1000, 0", "1, true, 100, 900", "1, true, 700, 300",
    "3, false, 0, 1000", "3, false, 1000, 0", "3, true, 100, 900", "3, true, 700, 300"
  })
  void aHoldFromBeforeTwoOldChangesCountsAsItEndsThoughNoCallOpensAWallet(
      int ranges, boolean wasSoft, long work, long remaining) {
    for (boolean soft : List.of(wasSoft, !wasSoft)) {
      var limit = new PlanLimit("plain", HARD.withSoft(soft), 1_000);
      rig.ask(PlanChange.put(Plan.of("soft-" + soft, limit), false, 0));
    }
    PlansTest.put(rig, EDIT.onPlan("hard"));
    PlansTest.put(rig, EDIT.onPlan("soft-" + wasSoft));
    if (ranges > 1) {
      rig.split(ranges);
      rig.settle();
    }
    rig.reserve("held", 400, TTL_MS);
    PlansTest.put(rig, EDIT.onPlan("soft-" + !wasSoft));
    rig.pass(10);
    PlansTest.put(rig, EDIT.anchoredAt(new WorkspaceEdit.Anchor(rig.millis(), "UTC")));
    rig.clusterFormat = 7;
    rig.pass(100);

    decided(rig, Decide.commit(SHOP, "held", tokens(work)));

    assertThat(rig.usage().remaining()).isEqualTo(remaining);
    rig.assertSound();
  }

  @Test
  void aHoldOfALimitReplacedBeforeTheUpgradeFreesItsSuccessorsRoom() {
    rig.reserve("held", 150, TTL_MS);
    PlansTest.put(rig, EDIT.onPlan("soft"));
    assertConvertsUnchanged();

    decided(rig, Decide.release(SHOP, "held"));

    assertThat(rig.usage().remaining()).isEqualTo(200);
  }

  @Test
  void aSplitHomeAnnouncesAnOldWaitingChangeBeforeItIsDue() {
    PlansTest.put(rig, EDIT.onPlan("hard"));
    rig.split(3);
    rig.settle();
    var put = new WorkspaceChange.Put(EDIT.onPlan("prepaid"), rig.millis() + HOUR_MS / 2);
    decided(rig, new WorkspaceChange(SHOP, put, ChangeTerms.of(0)));

    rig.clusterFormat = 7;
    rig.pass(100);

    assertThat(account().order().isAnnounced()).isTrue();
  }

  private void takeStep(SplittableRandom random, int step, List<Object> story) {
    if (random.nextInt(8) == 0) {
      rig.pass(50);
      rig.skipTo(rig.millis() + HOUR_MS / 2);
      story.add("half an hour");
    }
    Request request = randomCall(random, step);
    story.add("%n%s: %s".formatted(request, decided(rig, request).status()));
  }

  private Request randomCall(SplittableRandom random, int step) {
    String key = "call" + step;
    String earlier = "call" + Math.max(0, step - 1 - random.nextInt(10));
    long amount = 10L * random.nextInt(30) + 10;
    return switch (random.nextInt(16)) {
      case 0 -> Decide.charge(SHOP, key, tokens(amount));
      case 1 -> Decide.record(SHOP, key, tokens(amount));
      case 2, 3, 4, 5 -> Decide.reserve(SHOP, key, tokens(amount / 2), TTL_MS);
      case 6 ->
          new Request.Grant(SHOP, LIMIT, key, amount, random.nextBoolean() ? null : Answer.NEVER);
      case 7 ->
          new Request.Grant(
              SHOP, LIMIT, key, amount, rig.millis() + random.nextLong(1, 6) * HOUR_MS / 3);
      case 8 ->
          WorkspaceChange.put(SHOP, EDIT.onPlan(PLANS.get(random.nextInt(PLANS.size())).name()), 0);
      case 9, 10 -> Decide.refund(SHOP, earlier, tokens(amount / 2));
      case 11 -> new Request.TakeBack(SHOP, LIMIT, earlier);
      case 12 -> Decide.release(SHOP, earlier);
      default -> Decide.commit(SHOP, earlier, tokens(amount));
    };
  }

  private void assertConvertsUnchanged() {
    rig.pass(100);
    List<List<Object>> bills = rows().stream().map(WalletConversionTest::figures).toList();
    Map<String, Long> balances = left();
    rig.clusterFormat = 7;
    decided(rig, new Request.TakeBack(SHOP, LIMIT, "unknown"));
    rig.pass(100);
    assertThat(account().credits().withGrants(LIMIT)).isEmpty();
    assertThat(left()).isEqualTo(balances);
    assertThat(rows()).map(WalletConversionTest::figures).isEqualTo(bills);
  }

  private static List<Object> figures(LimitUsage row) {
    return List.of(
        row.limit(), row.used(), row.held(), row.overage(), row.refunded(), row.closed());
  }

  private List<LimitUsage> rows() {
    List<LimitUsage> rows = new ArrayList<>();
    for (long atMs = Rig.START_MS; atMs <= rig.millis(); atMs += HOUR_MS) {
      rows.addAll(((Answer.Usage) decided(rig, new Request.ReadUsage(SHOP, atMs, true))).limits());
    }
    return rows;
  }

  private Map<String, Long> left() {
    return ((Answer.Balances) decided(rig, new Request.ListGrants(SHOP, LIMIT)))
        .grants().stream().collect(Collectors.toMap(Answer.Balance::key, Answer.Balance::left));
  }

  private Account account() {
    List<Account> accounts = new ArrayList<>();
    ((RangeMachine) rig.ranges.getFirst().machine)
        .ledger()
        .state()
        .accounts()
        .scan(Position.MIN, accounts::add);
    return accounts.getFirst();
  }
}
