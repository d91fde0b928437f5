package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.START_MS;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.steps.Steps;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Other workspaces wait while an entry applies, so what one workspace holds must not lengthen it.
 */
class BoundedEntriesTest {
  private static final long DAY_MS = 86_400_000;
  private static final LimitSpec MONTHLY = LimitSpec.of("tokens", PeriodKind.MONTH);
  private static final LimitSpec LIFETIME = LimitSpec.of("tokens", PeriodKind.LIFETIME);

  /** For a leader and a follower together. */
  private static final long MOST_STEPS = 30_000_000;

  @ParameterizedTest
  @ValueSource(longs = {0, 1_000_000})
  void theEndOfReplacedPeriodsCostsAboutTheSameForEach(long size) {
    Steps.counting(
        () ->
            assertAboutLinear(
                40,
                anchors -> {
                  Rig rig = rigWithAnchors(anchors, size);
                  rig.skipTo(rig.millis() + 32 * DAY_MS);
                  long steps = Steps.of(() -> PlansTest.decided(rig, readUsage()));
                  assertThat(rows(rig, START_MS + DAY_MS))
                      .hasSize(anchors)
                      .allMatch(LimitUsage::closed);
                  rig.assertSound();
                  return steps;
                }));
  }

  @Test
  void aGrantBesideThemDoesToo() {
    Steps.counting(
        () ->
            assertAboutLinear(
                60,
                anchors -> {
                  Rig rig = rigWithAnchors(anchors, 0);
                  return Steps.of(() -> topUp(rig, "all", 1_000));
                }));
  }

  @Test
  void aSubjectsCallsVisitNoReplacedLimit() {
    Steps.counting(
        () -> assertThat(stepsOfSubjectsCalls(200)).isLessThan(3 * stepsOfSubjectsCalls(2) / 2));
  }

  private static long stepsOfSubjectsCalls(int anchors) {
    Rig rig = new Rig();
    rig.ask(put(MONTHLY.withPer(Per.SUBJECT), 1_000));
    IntStream.range(0, anchors).forEach(i -> anchor(rig, i));
    IntFunction<Request> call = i -> Decide.charge(SHOP, "k" + i, tokens(1)).by(Party.of("ann"));
    rig.ask(call.apply(-1));
    return longestStep(rig, 200, call, Status.ALLOWED);
  }

  @Test
  void aDeletionCostsAboutTheSameForEachTopUp() {
    Steps.counting(
        () ->
            assertAboutLinear(
                150,
                topUps -> {
                  Rig rig = new Rig();
                  rig.ask(put(LIFETIME, 0));
                  spendTopUps(rig, 0, topUps);
                  return Steps.of(() -> rig.ask(WorkspaceChange.delete(SHOP, false, 0)));
                }));
  }

  @Test
  void soDoesTheReleaseOfAHoldOnManyOfThem() {
    Steps.counting(
        () ->
            assertAboutLinear(
                60,
                topUps -> {
                  Rig rig = new Rig();
                  rig.ask(put(LIFETIME, 0));
                  IntStream.range(0, topUps).forEach(i -> topUp(rig, "held" + i, 100));
                  rig.reserve("hold", 100L * topUps, 3_600_000);
                  spendTopUps(rig, 0, topUps);
                  long steps = Steps.of(() -> rig.ask(Decide.release(SHOP, "hold")));
                  assertThat(rig.usage().remaining()).isEqualTo(100L * topUps);
                  return steps;
                }));
  }

  @Test
  void soDoesTheReleaseOfAHoldWhoseCreditWasTakenBackMeanwhile() {
    Steps.counting(
        () ->
            assertAboutLinear(
                60,
                topUps -> {
                  Rig rig = rigWithAHoldOnCredit(100L * topUps);
                  spendTopUps(rig, 0, topUps);
                  rig.ask(new Request.TakeBack(SHOP, "tokens", "first"));
                  spendTopUps(rig, topUps, topUps);
                  long steps = Steps.of(() -> rig.ask(Decide.release(SHOP, "hold")));
                  assertThat(rig.usage().remaining()).isEqualTo(100L * topUps);
                  return steps;
                }));
  }

  @Test
  void soDoesItIfLaterTopUpsHavePaidForEarlierOverage() {
    Steps.counting(
        () ->
            assertAboutLinear(
                100,
                spans -> {
                  Rig rig = rigWithAHoldOnCredit(1);
                  for (int i = 0; i < spans; i++) {
                    topUp(rig, "nothing" + i, 0);
                    rig.ask(Decide.record(SHOP, "k" + i, tokens(i == 0 ? 50 : 100)));
                    rig.ask(new Request.TakeBack(SHOP, "tokens", "first"));
                  }
                  IntStream.range(0, spans).forEach(i -> topUp(rig, "g" + i, 100));
                  return Steps.of(() -> rig.ask(Decide.release(SHOP, "hold")));
                }));
  }

  private static Rig rigWithAHoldOnCredit(long amount) {
    Rig rig = new Rig();
    rig.ask(put(LIFETIME, 0));
    topUp(rig, "first", amount);
    rig.reserve("hold", amount, 3_600_000);
    return rig;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void callsThatEachVisitEveryGrantAreSpreadOverEntries(int ways) {
    Steps.counting(
        () -> {
          int grants = 800;
          Rig rig = rigWithAHoldOnEachGrant(grants, ways);
          IntFunction<Request> end =
              i -> i % 2 == 0 ? Decide.commit(SHOP, "k" + i, tokens(60)) : release(i);

          assertThat(Steps.of(() -> rig.ask(Request.ReadUsage.lookingAhead(SHOP))))
              .isLessThan(MOST_STEPS);
          assertThat(longestStep(rig, grants, end, Status.COMMITTED, Status.RELEASED))
              .isLessThan(MOST_STEPS);

          LimitUsage row = rig.usage();
          assertThat(List.of(row.used(), row.held(), row.limit()))
              .containsExactly(30L * grants, 0L, 100L * grants);
          rig.assertSound();
        });
  }

  @Test
  void theirSumGrowsAsTheGrantsDo() {
    Steps.counting(
        () ->
            assertAboutLinear(
                50,
                grants -> {
                  Rig rig = rigWithAHoldOnEachGrant(grants, 1);
                  return Steps.of(
                      () -> IntStream.range(0, grants).forEach(i -> rig.ask(release(i))));
                }));
  }

  @Test
  void expiriesBesideManyGrantsTakeAboutAsFewEntriesAsBesideOne() {
    assertThat(turnsToEndExpiredHolds(4_000)).isLessThan(2 * turnsToEndExpiredHolds(1));
  }

  private static int turnsToEndExpiredHolds(int grants) {
    Rig rig = new Rig(9, 1_024);
    rig.ask(put(MONTHLY, 1_000_000));
    IntStream.range(0, grants).forEach(i -> rig.ask(new Request.Grant(SHOP, "tokens", "g" + i, 1)));
    rig.tick(1);
    IntStream.range(0, 3_000).forEach(i -> rig.reserve("k" + i, 1, 60_000));
    topUp(rig, "last", 1);
    rig.skipTo(rig.millis() + 3_600_000);
    var holds = ((RangeMachine) rig.ranges.getFirst().machine).ledger().state().holds();
    int turns = 0;
    for (; holds.size() > 0; turns++) {
      rig.tick(1);
      rig.step();
    }
    return turns;
  }

  @Test
  void grantsAreSpreadOverEntriesToo() {
    Steps.counting(
        () -> {
          Rig rig = rigWithAHoldOnEachGrant(500, 1);
          IntFunction<Request> grant = i -> new Request.Grant(SHOP, "tokens", "more" + i, 1);
          assertThat(longestStep(rig, 300, grant, Status.GRANTED)).isLessThan(MOST_STEPS);
          assertThat(rig.usage().remaining()).isEqualTo(300);
          rig.assertSound();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void soAreTheExpiriesOfCreditAfterAnOutage(int ways) {
    Steps.counting(
        () -> {
          Rig rig = Rig.withLimit(7, ways);
          for (int i = 0; i < 900; i++) {
            PlansTest.decided(
                rig, new Request.Grant(SHOP, "tokens", "g" + i, 5, START_MS + DAY_MS + i));
          }
          rig.skipTo(START_MS + 2 * DAY_MS);
          assertThat(longestStep(rig, 1, _ -> readUsage(), Status.OK)).isLessThan(MOST_STEPS);
          assertThat(rig.usage().limit()).isEqualTo(7);
          rig.assertSound();
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1_000_000})
  void soAreTheIdlePeriodsOfManyLimits(long alertBelow) {
    Steps.counting(
        () -> {
          Rig rig = new Rig();
          LimitSpec saving =
              LimitSpec.of("tokens", PeriodKind.MINUTE)
                  .withRollover(1_000_000)
                  .withAlertAt(50)
                  .withAlertBelow(alertBelow);
          for (int i = 0; i < 24; i++) {
            rig.ask(new Request.PutLimit(SHOP, "l" + i, saving, 100, null, 0));
          }
          rig.skipTo(START_MS + 3_600_000);
          assertThat(longestStep(rig, 1, _ -> readUsage(), Status.OK)).isLessThan(MOST_STEPS);
          assertThat(rows(rig, rig.millis())).extracting(LimitUsage::limit).containsOnly(6_100L);
          rig.assertSound();
        });
  }

  @Test
  void aLifetimeLimitNeverTakesAPlainGrantTwice() {
    Rig rig = new Rig();
    rig.ask(put(LIFETIME, 0));
    for (int i = 0; i < 2_000; i++) {
      rig.ask(new Request.Grant(SHOP, "tokens", "g" + i, 100, null));
      assertThat(rig.charge("k" + i, 100).status()).isEqualTo(Status.ALLOWED);
      if (i % 100 == 0) {
        rig.skipTo(rig.millis() + DAY_MS);
      }
    }
    rig.ask(new Request.Grant(SHOP, "tokens", "g0", 100, null));
    assertThat(rig.usage().remaining()).isZero();
    rig.assertSound();
  }

  @Test
  void aLifetimeLimitIsToppedUpForEverAndARaiseStillGivesAllBack() {
    Rig rig = new Rig();
    rig.ask(put(LIFETIME, 0));
    int topUps = 12_000;
    long most = 0;
    for (int i = 0; i < topUps; i++) {
      Request grant = new Request.Grant(SHOP, "tokens", "g" + i, 100, Answer.NEVER);
      assertThat(rig.ask(grant).status()).isEqualTo(Status.GRANTED);
      assertThat(rig.charge("k" + i, 100).status()).isEqualTo(Status.ALLOWED);
      most = Math.max(most, home(rig).footprint().grants());
      if (i % 100 == 0) {
        rig.skipTo(rig.millis() + DAY_MS);
      }
    }
    assertThat(most).isLessThan(1_500);
    assertThat(home(rig).wallets().having("tokens", "g" + (topUps - 1_000))).isPresent();

    rig.ask(put(LIFETIME, 100L * topUps));
    var listed = (Answer.Balances) rig.ask(new Request.ListGrants(SHOP, "tokens"));
    assertThat(listed.grants().stream().mapToLong(Answer.Balance::left).sum())
        .isEqualTo(100L * topUps)
        .isEqualTo(rig.usage().remaining());
    rig.assertSound();
  }

  @Test
  @ExpectedToFail(
      value = "a raise must give each one back with its own expiry",
      withExceptions = AssertionError.class)
  void spentCreditsAreSummedUpEvenIfAllTheirExpiriesDiffer() {
    Rig rig = new Rig();
    rig.ask(put(LIFETIME, 0));
    for (int i = 0; i < 2_500; i++) {
      rig.ask(new Request.Grant(SHOP, "tokens", "g" + i, 100, rig.millis() + 365 * DAY_MS + i));
      rig.charge("k" + i, 100);
      if (i % 100 == 0) {
        rig.skipTo(rig.millis() + DAY_MS);
      }
    }
    assertThat(home(rig).footprint().grants()).isLessThan(1_500);
  }

  @Test
  void aGrantThatFindsNoMemoryHasTheSpentOnesSummedUp() {
    Rig rig = new Rig();
    rig.ask(put(LIFETIME, 0));
    spendTopUps(rig, 0, 6_000);
    rig.skipTo(rig.millis() + 3 * DAY_MS);
    rig.budgetBytes = rig.usedBytes();
    Request grant = new Request.Grant(SHOP, "tokens", "new", 100, Answer.NEVER);
    assertThat(rig.ask(grant).status()).isEqualTo(Status.BUSY);
    assertThat(rig.usage().remaining()).isZero();
    rig.pass(100);
    assertThat(rig.ask(grant).status()).isEqualTo(Status.GRANTED);
    assertThat(rig.usage().remaining()).isEqualTo(100);
    rig.assertSound();
  }

  @Test
  void aPrepaidCustomersCallsCostAboutTheSameAtTenTimesTheTopUps() {
    Steps.counting(
        () -> assertThat(stepsOfCallsAfter(2_000)).isLessThan(5 * stepsOfCallsAfter(200) / 4));
  }

  /** Enough of them to include the folds. */
  private static long stepsOfCallsAfter(int topUps) {
    Rig rig = new Rig();
    rig.ask(put(LIFETIME, 0));
    spendTopUps(rig, 0, topUps);
    return Steps.of(
        () -> {
          for (int i = 0; i < 100; i++) {
            rig.ask(new Request.Grant(SHOP, "tokens", "promo" + i, 10, START_MS + DAY_MS));
            rig.reserve("h" + i, 10, 60_000);
            topUp(rig, "more" + i, 100);
            rig.charge("c" + i, 50);
            rig.ask(new Request.ListGrants(SHOP, "tokens"));
            rig.ask(Decide.commit(SHOP, "h" + i, tokens(5)));
            rig.ask(Decide.refund(SHOP, "c" + i, Amounts.NONE));
            rig.ask(Decide.record(SHOP, "r" + i, tokens(105)));
            rig.ask(new Request.TakeBack(SHOP, "tokens", "promo" + i));
            rig.ask(Request.ReadUsage.lookingAhead(SHOP));
          }
          assertThat(rig.usage().used()).isEqualTo(100L * topUps + 100 * 160);
        });
  }

  /** Four times as many may cost a little over four times as much. */
  private static void assertAboutLinear(int few, IntToLongFunction steps) {
    assertThat(steps.applyAsLong(4 * few)).isLessThan(5 * steps.applyAsLong(few));
  }

  /** Sends the calls at once, resends those that are undecided, and checks their answers. */
  private static long longestStep(
      Rig rig, int calls, IntFunction<Request> call, Status... expected) {
    List<List<Answer>> answers = new ArrayList<>();
    IntStream.range(0, calls).forEach(i -> answers.add(rig.send(call.apply(i))));
    long longest = 0;
    for (int ms = 0; ms < 10_000 && answers.stream().anyMatch(List::isEmpty); ms++) {
      rig.tick(1);
      longest = Math.max(longest, Steps.of(rig::step));
      for (int i = 0; i < calls; i++) {
        if (answers.get(i).stream().anyMatch(BoundedEntriesTest::isUndecided)) {
          answers.set(i, rig.send(call.apply(i)));
        }
      }
    }
    assertThat(answers).extracting(it -> it.getFirst().status()).containsOnly(expected);
    return longest;
  }

  private static boolean isUndecided(Answer answer) {
    return answer.status() == Status.BUSY || answer.status() == Status.UNKNOWN;
  }

  private static Rig rigWithAnchors(int anchors, long size) {
    Rig rig = new Rig();
    rig.ask(put(MONTHLY.withAlertAt(50), size));
    for (int i = 0; i < anchors; i++) {
      anchor(rig, i);
      rig.ask(Decide.record(SHOP, "k" + i, tokens(1)));
    }
    return rig;
  }

  private static void anchor(Rig rig, int number) {
    var anchor = new WorkspaceEdit.Anchor(START_MS - 1_000L * (number + 1), "UTC");
    PlansTest.put(rig, PlansTest.EDIT.anchoredAt(anchor));
    rig.tick(1);
  }

  private static Rig rigWithAHoldOnEachGrant(int grants, int ways) {
    Rig rig = Rig.withLimit(0, 1);
    for (int i = 0; i < grants; i++) {
      rig.ask(new Request.Grant(SHOP, "tokens", "g" + i, 100));
      rig.reserve("k" + i, 100, 3_600_000);
    }
    if (ways > 1) {
      rig.split(ways);
      rig.settle();
    }
    return rig;
  }

  private static void spendTopUps(Rig rig, int first, int count) {
    for (int i = first; i < first + count; i++) {
      topUp(rig, "g" + i, 100);
      assertThat(rig.charge("k" + i, 100).status()).isEqualTo(Status.ALLOWED);
    }
  }

  private static void topUp(Rig rig, String key, long amount) {
    assertThat(rig.ask(new Request.Grant(SHOP, "tokens", key, amount, Answer.NEVER)).status())
        .isEqualTo(Status.GRANTED);
  }

  private static Request put(LimitSpec spec, long size) {
    return new Request.PutLimit(SHOP, "tokens", spec, size, null, 0);
  }

  private static Request release(int number) {
    return Decide.release(SHOP, "k" + number);
  }

  private static Request readUsage() {
    return new Request.ReadUsage(SHOP, null);
  }

  private static List<LimitUsage> rows(Rig rig, long atMs) {
    var read = new Request.ReadUsage(SHOP, atMs, true, null, false);
    return ((Answer.Usage) PlansTest.decided(rig, read)).limits();
  }

  private static Account home(Rig rig) {
    var ledger = ((RangeMachine) rig.ranges.getFirst().machine).ledger();
    return ledger.state().accounts().find(Position.home(SHOP), SHOP);
  }
}
