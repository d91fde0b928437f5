package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.EDIT;
import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.START_MS;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import io.tallyhall.api.UsageWindow;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Calls race with grants, expiries, periods' ends and changes of plan, while mail is lost, ranges
 * freeze and leaders change. Afterwards everything must be decided, and all work billed once.
 */
class WalletRacesTest {
  private static final String LIMIT = "tokens";
  private static final long MINUTE_MS = 60_000;
  private static final LimitSpec HARD = LimitSpec.of(LIMIT, PeriodKind.MINUTE);

  private final List<String> keys = new ArrayList<>(List.of("none"));
  private final List<Request.Grant> grants = new ArrayList<>();
  private Rig rig = new Rig();
  private SplittableRandom random = new SplittableRandom(0);

  /** If so, only credit that never expires pays, and every unit of it can be accounted for. */
  private boolean isPrepaid;

  /** If so, amounts reach the greatest, there are two meters, and the clock also steps back. */
  private boolean isExtreme;

  /** In 1012, home forgets a put-off commit. In 1565, the greatest overage converts. */
  static IntStream seeds() {
    return IntStream.concat(
            IntStream.range(Integer.getInteger("firstSeed", 0), Integer.getInteger("seeds", 150)),
            IntStream.of(1_012, 1_565))
        .distinct();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void allWorkIsBilledOnceAndAllCreditIsAccountedFor(int seed) {
    race(seed);
    assertAccountedFor();
    rig.assertSound();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noExtremeCallOrUnevenClockStopsAReplica(int seed) {
    isExtreme = true;
    race(seed);
    decided(new Request.ReadUsage(SHOP, null, true));
    rig.assertSound();
  }

  private void race(int seed) {
    random = new SplittableRandom(seed);
    isPrepaid = seed % 3 == 0;
    rig = new Rig(seed % 3 == 1 ? 6 : 7);
    List<LimitSpec> specs = List.of(HARD, HARD.withRollover(900), HARD.withSoft(true));
    for (int i = 0; i < 6; i++) {
      var limit = new PlanLimit(LIMIT, specs.get(i % 3), isPrepaid ? 0 : amount(0, 1_500));
      Plan plan =
          isExtreme
              ? Plan.of("plan" + i, limit, anyLimit("cap", LIMIT), anyLimit("images", "images"))
              : Plan.of("plan" + i, limit);
      decided(PlanChange.put(plan, false, 0));
    }
    decided(WorkspaceChange.put(SHOP, EDIT.onPlan("plan0"), 0));
    rig.delivers = _ -> random.nextInt(10) > 0;
    for (int step = 0; step < 250; step++) {
      rig.clusterFormat = step < 80 ? rig.clusterFormat : 7;
      rig.send(randomCall("key" + step));
      disturb();
    }
    rig.delivers = _ -> true;
    rig.ranges.forEach(range -> range.frozen = false);
    rig.passWithoutRest(5_000);
    rig.skipTo(rig.millis() + 3 * MINUTE_MS);
    rig.passWithoutRest(5_000);
  }

  private PlanLimit anyLimit(String name, String meter) {
    LimitSpec spec =
        random.nextInt(4) == 0
            ? LimitSpec.of(meter, PeriodKind.LIFETIME)
            : LimitSpec.of(meter, PeriodKind.MINUTE).withRollover(amount(0, 900));
    return new PlanLimit(name, spec.withSoft(random.nextBoolean()), amount(0, 1_500));
  }

  private long amount(long least, long usualBound) {
    return switch (isExtreme ? random.nextInt(10) : -1) {
      case 0 -> least;
      case 1 -> Rules.MAX_AMOUNT - random.nextInt(3);
      case 2, 3 -> Rules.MAX_AMOUNT / random.nextInt(2, 6);
      default -> random.nextLong(least, usualBound);
    };
  }

  private String someName() {
    return isExtreme ? List.of(LIMIT, "cap", "images").get(random.nextInt(3)) : LIMIT;
  }

  private Request randomCall(String key) {
    String earlier = keys.get(Math.max(0, keys.size() - 1 - random.nextInt(12)));
    Amounts amounts =
        isExtreme
            ? Amounts.of(Map.of(LIMIT, amount(0, 90), "images", amount(0, 90)))
            : tokens(amount(1, 90));
    long ttlMs = random.nextLong(1_000, 90_000);
    int kind = random.nextInt(24);
    if (kind < 11) {
      keys.add(key);
    }
    return switch (kind) {
      case 0, 1, 2 -> Decide.charge(SHOP, key, amounts);
      case 3 -> Decide.record(SHOP, key, amounts);
      case 4, 5, 6, 7, 8, 9, 10 -> Decide.reserve(SHOP, key, amounts, ttlMs);
      case 11, 12 ->
          grant(key, isPrepaid || ttlMs % 3 == 0 ? Answer.NEVER : rig.millis() + ttlMs / 9);
      case 13 -> isPrepaid ? grant(key, Answer.NEVER) : grant(key, null);
      case 14 ->
          grants.isEmpty()
              ? new Request.TakeBack(SHOP, LIMIT, key)
              : new Request.TakeBack(SHOP, grants.getLast().name(), grants.getLast().key());
      case 15 -> change(ttlMs);
      case 16 ->
          isPrepaid ? Decide.release(SHOP, earlier) : Decide.refund(SHOP, earlier, Amounts.NONE);
      case 17 -> Decide.release(SHOP, earlier);
      case 18, 19 ->
          Decide.report(SHOP, earlier, amounts, ttlMs).growingTo(isExtreme ? amounts : tokens(100));
      default -> Decide.commit(SHOP, earlier, amounts);
    };
  }

  private Request grant(String key, @Nullable Long expiresAtMs) {
    grants.add(new Request.Grant(SHOP, someName(), key, amount(1, 400), expiresAtMs));
    return grants.getLast();
  }

  private Request change(long someMs) {
    WorkspaceEdit plan = EDIT.onPlan("plan" + random.nextInt(6));
    return switch (random.nextInt(8)) {
      case 0 -> new Request.DeleteLimit(SHOP, someName(), null, 0);
      case 1 ->
          WorkspaceChange.put(
              SHOP,
              EDIT.anchoredAt(new WorkspaceEdit.Anchor(START_MS - someMs % 3 * 20_000, "UTC")),
              0);
      case 2, 3 ->
          new WorkspaceChange(
              SHOP, new WorkspaceChange.Put(plan, rig.millis() + someMs / 9), ChangeTerms.of(0));
      default -> WorkspaceChange.put(SHOP, plan, 0);
    };
  }

  private void disturb() {
    Rig.Range some = rig.ranges.get(random.nextInt(rig.ranges.size()));
    switch (random.nextInt(40)) {
      case 0, 1 -> {
        if (rig.ranges.size() < 4 && rig.ranges.getFirst().log.isEmpty()) {
          rig.ranges.getFirst().frozen = false;
          rig.split(2);
          rig.step();
        }
      }
      case 2 -> some.changeLeader(true);
      case 3 -> some.frozen = true;
      case 4, 5, 6, 7 -> rig.ranges.forEach(range -> range.frozen = false);
      case 8, 9 -> rig.skipTo(rig.millis() + random.nextLong(50_000));
      case 10, 11 -> rig.passWithoutRest(random.nextLong(1_500));
      case 12, 13, 14, 15 -> {
        if (isExtreme) {
          rig.skipTo(rig.millis() - random.nextLong(60));
        }
      }
      default -> {}
    }
    IntStream.range(0, random.nextInt(4)).forEach(_ -> rig.step());
    rig.passWithoutRest(random.nextInt(3) * random.nextLong(10));
  }

  private void assertAccountedFor() {
    decided(WorkspaceChange.put(SHOP, EDIT.onPlan("plan0"), 0));
    long work = 0;
    for (String key : keys) {
      if (decided(Decide.lookup(SHOP, key)) instanceof Answer.Found found) {
        work += found.billed().get(LIMIT);
      }
    }
    var ended = new UsageWindow(START_MS, rig.millis() - MINUTE_MS, "");
    List<LimitUsage> rows =
        ((Answer.Usage) decided(new Request.ReadUsage(SHOP, null, true, ended))).limits();
    long used = rows.stream().mapToLong(LimitUsage::used).sum();
    assertThat(rows).allMatch(LimitUsage::closed);
    assertThat(used + rows.stream().mapToLong(LimitUsage::overage).sum()).isEqualTo(work);
    if (isPrepaid) {
      long spent = 0;
      for (Request.Grant grant : grants) {
        if (decided(new Request.TakeBack(SHOP, LIMIT, grant.key()))
            instanceof Answer.TakenBack it) {
          spent += grant.amount() - it.amount();
        }
      }
      assertThat(spent).isEqualTo(used);
    }
  }

  private Answer decided(Request request) {
    Answer answer = PlansTest.decided(rig, request);
    assertThat(answer.status()).as("%s: %s", request, answer).isNotIn(Status.BUSY, Status.UNKNOWN);
    return answer;
  }
}
