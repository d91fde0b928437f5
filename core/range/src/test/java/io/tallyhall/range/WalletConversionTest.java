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
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Standing;
import io.tallyhall.ledger.budget.WalletConversion;
import io.tallyhall.ledger.limits.CounterKey;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.wallet.Balance;
import io.tallyhall.ledger.wallet.Grant;
import io.tallyhall.ledger.wallet.Reading;
import io.tallyhall.ledger.wallet.Usage;
import io.tallyhall.ledger.wallet.Wallet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
    return IntStream.range(0, Integer.getInteger("seeds", 100));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noBillBalanceOrRoomChanges(int seed) {
    var random = new SplittableRandom(seed);
    List<Object> story = new ArrayList<>();
    for (int step = 0; step < 60; step++) {
      if (random.nextInt(8) == 0) {
        rig.skipTo(rig.millis() + HOUR_MS / 2);
        story.add("half an hour");
      }
      Request request = randomCall(random, step);
      story.add("%n%s: %s".formatted(request, decided(rig, request).status()));
      try {
        assertConvertsUnchanged();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError(story.toString(), e);
      }
    }
  }

  @Test
  void anOldHoldStillCallsBackWhatItsPeriodLent() {
    decided(rig, new Request.Grant(SHOP, LIMIT, "paid", 500, Answer.NEVER));
    rig.reserve("held", 10, TTL_MS);
    CounterKey first = current();
    rig.skipTo(Rig.START_MS + HOUR_MS);
    decided(rig, new Request.Grant(SHOP, LIMIT, "later", 500, Answer.NEVER));

    Wallet wallet = assertConvertsUnchanged();
    wallet.count(first, 0, Usage.ofHoldsEnd(10, 1_000), 2);

    assertThat(wallet.reading(first)).isEqualTo(new Reading(900, 900, 0, 100, true));
    assertThat(left(wallet)).isEqualTo(Map.of("later", 500L));
  }

  @Test
  void anOldKeysRefundGivesItsCreditBack() {
    decided(rig, new Request.Grant(SHOP, LIMIT, "paid", 500, Answer.NEVER));
    rig.charge("job", 900);

    Wallet wallet = assertConvertsUnchanged();
    wallet.grant(new Grant("promo", 500, Rig.START_MS + HOUR_MS, Rig.START_MS), 2);
    wallet.count(current(), 2, Usage.ofWork(500), 3);
    wallet.refund(current(), 0, 500, 3);

    assertThat(left(wallet)).isEqualTo(Map.of("paid", 500L));
  }

  @Test
  void creditThatIsDueToEndMustEndFirst() {
    decided(rig, new Request.Grant(SHOP, LIMIT, "trial", 500, Rig.START_MS + HOUR_MS / 2));
    assertThat(convertedAt(Rig.START_MS + HOUR_MS / 2)).isEmpty();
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

  private Wallet assertConvertsUnchanged() {
    LimitUsage usage = rig.usage();
    var listed = (Answer.Balances) decided(rig, new Request.ListGrants(SHOP, LIMIT));
    Wallet wallet = convertedAt(rig.millis()).orElseThrow().copy();
    Map<String, Long> before =
        listed.grants().stream()
            .collect(Collectors.toMap(Answer.Balance::key, Answer.Balance::left));
    long calledBack = assertSameWork(wallet);
    assertThat(sum(left(wallet)) + calledBack).isEqualTo(sum(before));
    assertThat(wallet.reading(current()).limit() + calledBack).isEqualTo(usage.limit());
    if (calledBack == 0) {
      assertThat(left(wallet)).isEqualTo(before);
    }
    return wallet;
  }

  /** Returns the overage that lent credit has paid. Format 6 called it back only once. */
  private long assertSameWork(Wallet wallet) {
    long calledBack = 0;
    for (Limit limit : account().limitSet().limits()) {
      for (Allotment pool : account().periods(limit.id()).all()) {
        if (pool.period().endMs() > rig.millis() || pool.counters().openHolds() > 0) {
          Standing was =
              account().kind(limit.id()).read(pool.pool().cap(), pool.counters(), pool.repaid());
          Reading is = wallet.reading(new CounterKey(limit.id(), pool.period().endMs()));
          long paid = is.used() - was.used();
          assertThat(paid).isBetween(0L, pool.pool().credits().isLending() ? was.overage() : 0);
          assertThat(is)
              .extracting("held", "overage")
              .containsExactly(was.held(), was.overage() - paid);
          calledBack += paid;
        }
      }
    }
    return calledBack;
  }

  private static long sum(Map<String, Long> balances) {
    return balances.values().stream().mapToLong(Long::longValue).sum();
  }

  private Optional<Wallet> convertedAt(long nowMs) {
    Account home = account();
    return new WalletConversion(home, budget -> home.peek(budget).counters(), nowMs).of(live(), 1);
  }

  private static Map<String, Long> left(Wallet wallet) {
    return wallet.balances().stream()
        .collect(Collectors.toMap(it -> it.grant().key(), Balance::left));
  }

  private CounterKey current() {
    return new CounterKey(live().id(), account().peek(live().id(), rig.millis()).period().endMs());
  }

  private Limit live() {
    return requireNonNull(account().limitSet().live(LIMIT));
  }

  private Account account() {
    List<Account> accounts = new ArrayList<>();
    ((RangeMachine) rig.ranges.getFirst().machine)
        .ledger()
        .accounts()
        .scan(Position.MIN, accounts::add);
    return accounts.getFirst();
  }
}
