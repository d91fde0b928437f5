package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.EDIT;
import static io.tallyhall.range.PlansTest.HOUR_MS;
import static io.tallyhall.range.PlansTest.decided;
import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds that outlast their period or plan, and need credit that has moved on. */
class CallBackTest {
  private static final LimitSpec HARD = LimitSpec.of("tokens", PeriodKind.HOUR);
  private static final LimitSpec SOFT = HARD.withSoft(true);
  private static final long TTL_MS = 20 * HOUR_MS;

  /** In this time credit has moved. A call that races a move may come before it or after it. */
  private static final long MOVE_MS = 200;

  private static final List<Plan> PLANS =
      List.of(
          Plan.of("hard", new PlanLimit("tokens", HARD, 100)),
          Plan.of("soft", new PlanLimit("tokens", SOFT, 100)),
          Plan.of("saving", new PlanLimit("tokens", HARD.withRollover(700), 400)),
          Plan.of(
              "capped",
              new PlanLimit("tokens", SOFT.withRollover(700), 400),
              new PlanLimit("cap", HARD, 1_200)));

  @ParameterizedTest
  @CsvSource({"hard, 1", "hard, 4", "soft, 1", "soft, 4"})
  void anExcessGetsAllThatIsUnspentWhereverItLies(String plan, int ways) {
    Rig rig = with1000OfCredit(plan, ways);
    String held = holdAcrossThePeriodsEnd(rig);
    IntStream.range(0, 20).forEach(i -> rig.charge(rig.keyIn(i % ways), 10));

    assertThat(decided(rig, Decide.commit(SHOP, held, tokens(1_050))))
        .extracting("amounts")
        .isEqualTo(tokens(plan.equals("soft") ? 1_050 : 1_000));
    assertThat(firstPeriod(rig)).extracting("used", "overage").containsExactly(1_000L, 50L);
    assertThat(rig.usage()).extracting("limit", "used").containsExactly(200L, 200L);
    rig.assertSound();
  }

  @ParameterizedTest
  @CsvSource({"hard, 1", "hard, 4", "soft, 1", "soft, 4"})
  void aHoldThatGrowsCallsItBackToo(String plan, int ways) {
    Rig rig = with1000OfCredit(plan, ways);
    String held = holdAcrossThePeriodsEnd(rig);
    assertThat(((Answer.Reported) rig.ask(growth(held, 600))).grown()).isTrue();
    assertThat(rig.usage().limit()).isEqualTo(600);
    decided(rig, Decide.commit(SHOP, held, tokens(600)));
    assertThat(firstPeriod(rig)).extracting("used", "overage").containsExactly(600L, 0L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void soDoesAHoldOfNothing(int ways) {
    Rig rig = with1000OfCredit("hard", ways);
    rig.reserve("held", 0, TTL_MS);
    rig.skipTo(Rig.START_MS + HOUR_MS);
    assertThat(rig.usage().limit()).isEqualTo(1_100);
    decided(rig, Decide.commit(SHOP, "held", tokens(600)));
    assertThat(firstPeriod(rig)).extracting("used", "overage").containsExactly(600L, 0L);
  }

  @Test
  void aSilentRangeDelaysTheExcessButNoOtherWorkOnASoftLimit() {
    Rig rig = with1000OfCredit("soft", 4);
    String held = holdAcrossThePeriodsEnd(rig);
    rig.ranges.get(1).frozen = true;
    assertThat(rig.ask(Decide.commit(SHOP, held, tokens(600))).status()).isEqualTo(Status.UNKNOWN);
    assertThat(rig.charge(rig.keyIn(2), 10).status()).isEqualTo(Status.ALLOWED);
    rig.ranges.get(1).frozen = false;
    rig.pass(1_000);
    assertThat(firstPeriod(rig)).extracting("used", "overage").containsExactly(600L, 0L);
  }

  @Test
  void afterwardsHoldersOfASoftLimitDecideWithoutHomeAgain() {
    Rig rig = with1000OfCredit("soft", 4);
    decided(rig, Decide.commit(SHOP, holdAcrossThePeriodsEnd(rig), tokens(600)));
    rig.pass(3_000);
    rig.delivers = _ -> false;
    assertThat(rig.charge(rig.keyIn(2), 5_000).status()).isEqualTo(Status.ALLOWED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void creditThatASilentRangeKeptBackSkipsNoPeriod(boolean expires) {
    Rig rig = with1000OfCredit("soft", 4);
    decided(
        rig,
        new Request.Grant(
            SHOP, "tokens", "more", 500, expires ? Rig.START_MS + HOUR_MS * 3 / 2 : Answer.NEVER));
    rig.ranges.get(1).frozen = true;
    rig.skipTo(Rig.START_MS + HOUR_MS);
    assertThat(rig.charge(rig.keyIn(2), 400).status()).isEqualTo(Status.ALLOWED);
    assertThat(rig.ask(WorkspaceChange.put(SHOP, EDIT.onPlan("capped"), 0)).status())
        .isEqualTo(Status.BUSY);
    rig.skipTo(Rig.START_MS + 2 * HOUR_MS);
    rig.ranges.get(1).frozen = false;
    assertThat(usageAt(rig, Rig.START_MS + HOUR_MS).getFirst())
        .extracting("used", "overage")
        .containsExactly(400L, 0L);
    assertThat(rig.usage().limit()).isEqualTo(expires ? 1_100 : 1_300);
  }

  @Test
  void creditReachesAPeriodThatOnlyACutOffHolderBegan() {
    Rig rig = with1000OfCredit("soft", 4);
    rig.skipTo(Rig.START_MS + HOUR_MS - 1_000);
    rig.charge(rig.keyIn(2), 100);
    rig.pass(500);
    rig.delivers = _ -> false;
    rig.send(new Request.PutLimit(SHOP, "tokens", HARD, 100, null, 0).replacing());
    rig.pass(600);
    assertThat(rig.charge(rig.keyIn(2), 400).status()).isEqualTo(Status.ALLOWED);
    rig.delivers = _ -> true;
    rig.pass(1_000);
    PlansTest.decided(rig, new Request.PutLimit(SHOP, "tokens", HARD, 100, null, 0).replacing());

    assertThat(usageAt(rig, rig.millis()))
        .extracting("soft", "limit", "used", "overage")
        .containsExactly(tuple(true, 400L, 400L, 0L), tuple(false, 800L, 0L, 0L));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void holdsAndCreditThatExpireInOneOutageDoNotWaitForEachOther(int seed) {
    letHoldsAndCreditExpire(new Rig(6), seed);
    letHoldsAndCreditExpire(new Rig(), seed);
  }

  private static void letHoldsAndCreditExpire(Rig rig, int seed) {
    Random random = new Random(seed);
    with1000OfCredit(rig, PLANS.get(seed % PLANS.size()).name(), 4);
    int periods = 2 + random.nextInt(3);
    long outageMs = Rig.START_MS + (periods - 1) * HOUR_MS + 600_000;
    long work = 0;
    for (int period = 0; period < periods; period++) {
      rig.skipTo(Rig.START_MS + period * HOUR_MS + 10_000);
      rig.pass(MOVE_MS);
      if (random.nextBoolean()) {
        long endsAtMs = outageMs + random.nextInt(60_000);
        decided(rig, new Request.Grant(SHOP, "tokens", "brief" + period, 300, endsAtMs));
      }
      String key = rig.keyIn(random.nextInt(4));
      long ttlMs = outageMs + random.nextInt(60_000) - rig.millis();
      long total = 1 + random.nextInt(1_200);
      decided(rig, Decide.reserve(SHOP, key, tokens(random.nextInt(250)), ttlMs));
      decided(rig, Decide.report(SHOP, key, tokens(total), ttlMs));
      work += total;
    }
    rig.skipTo(outageMs + 120_000 + random.nextInt(3) * HOUR_MS);
    List.copyOf(rig.ranges).forEach(range -> range.changeLeader(true));
    rig.passWithoutRest(5_000);

    assertThat(rig.ask(new Request.ReadUsage(SHOP, null))).isInstanceOf(Answer.Usage.class);
    assertThat(
            IntStream.range(0, periods)
                .mapToObj(period -> usageAt(rig, Rig.START_MS + period * HOUR_MS))
                .flatMap(List::stream)
                .filter(row -> row.name().equals("tokens"))
                .mapToLong(row -> row.used() + row.overage())
                .sum())
        .isEqualTo(work);
    rig.assertSound();
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSplitWorkspaceIsBilledAsAnUnsplitOneIs(int seed) {
    List<String> unsplit = answersToRandomCalls(1, seed);
    List<String> split = answersToRandomCalls(4, seed);
    for (int i = 0; i < unsplit.size(); i++) {
      assertThat(split.get(i))
          .as("seed %d after %s", seed, unsplit.subList(0, i))
          .isEqualTo(unsplit.get(i));
    }
  }

  private static List<String> answersToRandomCalls(int ways, int seed) {
    Random random = new Random(seed);
    Random faults = new Random(~seed);
    Rig rig = with1000OfCredit(PLANS.get(seed % PLANS.size()).name(), ways);
    List<String> open = new ArrayList<>();
    List<String> answers = new ArrayList<>();
    long periodMs = Rig.START_MS;
    for (int step = 0; step < 60; step++) {
      if (random.nextInt(12) == 0) {
        periodMs += HOUR_MS;
        rig.skipTo(periodMs);
        rig.pass(MOVE_MS);
        answers.add("%nnext period".formatted());
      }
      Request request = randomCall(random, step, open, periodMs);
      answers.add("%n%s: %s".formatted(describe(request), gist(decided(rig, request))));
      rig.pass(MOVE_MS);
      if (random.nextInt(3) == 0) {
        answers.add(bills(rig, periodMs));
      }
      if (ways > 1) {
        reshape(rig, faults);
      }
    }
    open.forEach(key -> decided(rig, Decide.release(SHOP, key)));
    answers.add(bills(rig, periodMs));
    answers.add("" + gist(decided(rig, new Request.ListGrants(SHOP, "tokens"))));
    rig.assertSound();
    return answers;
  }

  private static Request randomCall(Random random, int step, List<String> open, long periodMs) {
    String key = "call" + step;
    String earlier = "call" + random.nextInt(step + 1);
    long amount = 10L * random.nextInt(30) + 10;
    return switch (random.nextInt(open.isEmpty() ? 10 : 14)) {
      case 0, 1 -> Decide.charge(SHOP, key, tokens(amount));
      case 2, 3, 4, 5 -> {
        open.add(key);
        yield Decide.reserve(SHOP, key, tokens(amount / 2), TTL_MS);
      }
      case 6 ->
          new Request.Grant(
              SHOP,
              "tokens",
              key,
              3 * amount,
              random.nextBoolean() ? Answer.NEVER : periodMs + 2 * HOUR_MS);
      case 7 ->
          WorkspaceChange.put(SHOP, EDIT.onPlan(PLANS.get(random.nextInt(PLANS.size())).name()), 0);
      case 8 -> Decide.refund(SHOP, earlier, tokens(10));
      case 9 -> new Request.TakeBack(SHOP, "tokens", earlier);
      case 10 -> Decide.release(SHOP, open.removeFirst());
      case 11 -> growth(open.getFirst(), amount);
      default -> Decide.commit(SHOP, open.removeFirst(), tokens(2 * amount));
    };
  }

  private static void reshape(Rig rig, Random random) {
    int kind = random.nextInt(15);
    if (kind == 0) {
      rig.ranges.get(random.nextInt(rig.ranges.size())).changeLeader(true);
    } else if (kind == 1
        && rig.ranges.size() > 1
        && rig.ranges.getFirst().machine.mayAbsorb(rig.ranges.get(1).machine)) {
      rig.merge();
    } else if (kind == 2) {
      rig.split(2);
    }
    rig.settle();
    rig.ranges.sort(Comparator.comparing(range -> range.bounds.first()));
  }

  private static Object describe(Request request) {
    return request instanceof Decide call
        ? List.of(call.op(), call.key(), call.amounts(), call.growTo())
        : request;
  }

  private static Object gist(Answer answer) {
    return switch (answer) {
      case Answer.Committed committed -> committed.shortfall();
      case Answer.Reported reported -> "grown " + reported.grown();
      case Answer.TakenBack back -> back.amount();
      case Answer.Balances balances ->
          balances.grants().stream().map(grant -> List.of(grant.key(), grant.left())).toList();
      default -> answer.status();
    };
  }

  private static String bills(Rig rig, long lastPeriodMs) {
    List<Object> bills = new ArrayList<>();
    for (long atMs = lastPeriodMs; atMs >= Rig.START_MS; atMs -= HOUR_MS) {
      for (LimitUsage row : usageAt(rig, atMs)) {
        // What an ended period keeps unused can depend on which idle ones a census has opened.
        long limit = atMs == lastPeriodMs ? row.limit() : 0;
        if (row.used() + row.held() + row.overage() > 0
            || (atMs == lastPeriodMs && !row.deleted())) {
          bills.add(
              List.of(
                  (atMs - Rig.START_MS) / HOUR_MS,
                  row.name(),
                  limit,
                  row.used(),
                  row.held(),
                  row.overage()));
        }
      }
    }
    return "%n%s".formatted(bills);
  }

  private static Decide growth(String key, long size) {
    return Decide.report(SHOP, key, tokens(1), TTL_MS).growingTo(tokens(size));
  }

  private static String holdAcrossThePeriodsEnd(Rig rig) {
    String held = rig.keyIn(rig.ranges.size() - 1);
    rig.reserve(held, 10, TTL_MS);
    rig.skipTo(Rig.START_MS + HOUR_MS);
    assertThat(rig.usage().limit()).isEqualTo(1_100);
    return held;
  }

  private static Rig with1000OfCredit(String plan, int ways) {
    return with1000OfCredit(new Rig(), plan, ways);
  }

  private static Rig with1000OfCredit(Rig rig, String plan, int ways) {
    PLANS.forEach(each -> rig.ask(PlanChange.put(each, false, 0)));
    PlansTest.put(rig, EDIT.onPlan(plan));
    rig.ask(new Request.Grant(SHOP, "tokens", "paid", 1_000, Answer.NEVER));
    if (ways > 1) {
      rig.split(ways);
      rig.settle();
    }
    return rig;
  }

  private static LimitUsage firstPeriod(Rig rig) {
    return usageAt(rig, Rig.START_MS).getFirst();
  }

  private static List<LimitUsage> usageAt(Rig rig, long atMs) {
    return ((Answer.Usage) decided(rig, new Request.ReadUsage(SHOP, atMs, true))).limits();
  }
}
