package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.decided;
import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Field;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Omitted;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Alerts at a fixed balance, and for each subject and member. */
class BalancesAndPartiesAlertsTest {
  private static final LimitSpec MONTHLY = LimitSpec.of("tokens", PeriodKind.MONTH);
  private static final LimitSpec PREPAID = MONTHLY.withSoft(true).withAlertBelow(100);
  private static final LimitSpec EACH =
      MONTHLY.withSoft(true).withPer(Per.SUBJECT).withAlertAt(50, 100);
  private static final long CENSUS_MS = 9_500;

  /** A workspace, and its receiver. */
  private static final class Shop {
    final Rig rig = new Rig();
    final Map<Position, Alert> taken = new LinkedHashMap<>();
    boolean takes = true;
    int repeats;
    int told;

    Shop(int ways, LimitSpec spec, long size) {
      rig.receiver =
          (alert, done) -> {
            repeats += takes && taken.put(alert.id(), alert) != null ? 1 : 0;
            done.accept(takes);
          };
      ask(new Request.PutLimit(SHOP, "tokens", spec, size, null, 0));
      if (ways > 1) {
        rig.split(ways);
      }
    }

    Answer ask(Request request) {
      return decided(rig, request);
    }

    void grant(String key, long amount) {
      assertThat(ask(new Request.Grant(SHOP, "tokens", key, amount, Answer.NEVER)).status())
          .isEqualTo(Status.GRANTED);
    }

    void charge(String key, long amount, Party party) {
      assertThat(ask(Decide.charge(SHOP, key, tokens(amount)).by(party)).status())
          .isEqualTo(Status.ALLOWED);
    }

    /** Those since the last call, without final ones. */
    List<String> news() {
      rig.pass(CENSUS_MS);
      List<Alert> fresh = taken.values().stream().skip(told).toList();
      told = taken.size();
      return fresh.stream()
          .filter(it -> it.type() != Alert.Type.FINAL)
          .map(
              it ->
                  it.type() == Alert.Type.LOW_BALANCE
                      ? "balance " + it.balance()
                      : it.party() + " at " + it.percent())
          .toList();
    }

    void passAMonth() {
      rig.skipTo(rig.millis() + TimeUnit.DAYS.toMillis(31));
    }
  }

  /** What the manual says of one period, one call at a time. It knows nothing of the ledger. */
  private static final class Model {
    final Map<Party, Long> work = new HashMap<>();
    final Map<Party, Long> sizes = new HashMap<>();
    final List<String> due = new ArrayList<>();
    final Set<String> reached = new HashSet<>();
    long credit;
    boolean isTold;

    void bill(Party party, long amount) {
      work.merge(party, amount, Long::sum);
      look(party);
      grant(-amount);
    }

    void resize(Party party, long size) {
      sizes.put(party, size);
      look(party);
    }

    private void look(Party party) {
      for (int percent : List.of(50, 100)) {
        String threshold = party + " at " + percent;
        if (work.getOrDefault(party, 0L) * 100 < sizes.getOrDefault(party, 200L) * percent) {
          reached.remove(threshold);
        } else if (reached.add(threshold)) {
          due.add(threshold);
        }
      }
    }

    void grant(long amount) {
      credit += amount;
      isTold &= amount <= 0;
      if (credit < 100 && !isTold) {
        due.add("balance " + Math.max(0, credit));
        isTold = true;
      }
    }
  }

  static IntStream seeds() {
    return IntStream.range(0, 12);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void splitsMergesAndNewLeadersChangeNoAlertAndNoId(int seed) {
    assertThat(idsOfAHistory(seed, true))
        .hasSizeGreaterThan(3)
        .isEqualTo(idsOfAHistory(seed, false));
  }

  private static Set<Position> idsOfAHistory(int seed, boolean isShaken) {
    Random random = new Random(seed);
    Shop shop = new Shop(1, PREPAID, 0);
    Model model = new Model();
    shop.ask(new Request.PutLimit(SHOP, "each", EACH, 200, null, 0));
    model.grant(0);
    for (int step = 0; step < 30; step++) {
      String key = "k" + step;
      long amount = 1 + random.nextInt(150);
      Party party = Party.of("user" + random.nextInt(3));
      shop.takes = false;
      switch (random.nextInt(7)) {
        case 0, 1 -> {
          shop.grant(key, 2 * amount);
          model.grant(2 * amount);
        }
        case 2 -> {
          shop.ask(new SetOverride(SHOP, party, "each", 5 * amount, 0));
          model.resize(party, 5 * amount);
        }
        case 3 -> {
          shop.ask(Decide.reserve(SHOP, key, tokens(5_000), 60_000).by(party));
          shop.rig.pass(CENSUS_MS);
          shop.ask(Decide.commit(SHOP, key, tokens(amount)));
          model.bill(party, amount);
        }
        default -> {
          shop.charge(key, amount, party);
          model.bill(party, amount);
        }
      }
      int shake = random.nextInt(4);
      if (isShaken) {
        shake(shop.rig, shake);
      }
      shop.takes = true;
      shop.rig.pass(CENSUS_MS);
      assertThat(shop.news()).as("step %d", step).containsExactlyInAnyOrderElementsOf(model.due);
      model.due.clear();
    }
    shop.rig.assertSound();
    assertThat(shop.repeats).isZero();
    return shop.taken.keySet();
  }

  private static void shake(Rig rig, int how) {
    rig.pass(200);
    if (how == 0) {
      rig.ranges.forEach(range -> range.changeLeader(true));
    } else if (rig.ranges.size() == 1) {
      rig.split(3);
    } else if (how == 1) {
      rig.merge();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aPrepaidBalanceIsNotToldAgainInLaterPeriods(int ways) {
    Shop shop = new Shop(ways, MONTHLY, 0);
    shop.grant("first", 1_000);
    shop.ask(new Request.PutLimit(SHOP, "tokens", MONTHLY.withAlertBelow(100), 0, null, 0));
    shop.charge("a", 950, Party.NONE);
    assertThat(shop.news()).containsExactly("balance 50");

    for (int month = 0; month < 3; month++) {
      shop.passAMonth();
      assertThat(shop.news()).isEmpty();
    }
    shop.ask(new Request.PutLimit(SHOP, "tokens", MONTHLY.withSoft(true), 0, null, 0).replacing());
    assertThat(shop.news()).isEmpty();
    shop.grant("small", 20);
    assertThat(shop.news()).containsExactly("balance 70");
    assertThat(shop.repeats).isZero();
    shop.rig.assertSound();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aSizeArmsItInEachPeriod(int ways) {
    Shop shop = new Shop(ways, MONTHLY.withAlertBelow(100), 500);
    for (int month = 0; month < 2; month++) {
      shop.charge("a" + month, 400, Party.NONE);
      assertThat(shop.news()).isEmpty();
      shop.charge("b" + month, 1, Party.NONE);
      assertThat(shop.news()).containsExactly("balance 99");
      shop.passAMonth();
    }
    shop.rig.pass(CENSUS_MS);
    assertThat(shop.taken.values()).filteredOn(it -> it.type() == Alert.Type.FINAL).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void creditThatWaitsForAHoldIsNotSpentButAnExpiryIs(int ways) {
    Shop shop = new Shop(ways, MONTHLY, 0);
    long endMs = shop.rig.usage().periodEndMs();
    shop.ask(new Request.Grant(SHOP, "tokens", "g", 1_000, endMs + 3_600_000));
    shop.ask(new Request.PutLimit(SHOP, "tokens", MONTHLY.withAlertBelow(100), 0, null, 0));
    shop.rig.skipTo(endMs - 30_000);
    shop.ask(Decide.reserve(SHOP, "held", tokens(990), 600_000));
    shop.rig.skipTo(endMs + 1_000);
    assertThat(shop.news()).isEmpty();
    shop.ask(Decide.release(SHOP, "held"));
    assertThat(shop.news()).isEmpty();

    shop.rig.skipTo(endMs + 3_600_000);
    assertThat(shop.news()).containsExactly("balance 0");
  }

  @Test
  void aPutKeepsItUnlessItGives0() {
    Shop shop = new Shop(1, MONTHLY.withAlertBelow(100), 500);

    assertThat(put(shop, MONTHLY.withAlertAt(80)).extras().lowBalance()).isEqualTo(100);
    assertThat(put(shop, MONTHLY.withAlertBelow(0)).extras().hasAlerts()).isFalse();
    assertThat(put(shop, MONTHLY).extras().hasAlerts()).isFalse();
  }

  private static LimitSpec put(Shop shop, LimitSpec spec) {
    return ((Answer.Limit) shop.ask(new Request.PutLimit(SHOP, "tokens", spec, 500, null, 0)))
        .spec();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aMembersThresholdLeavesRefundedWorkOut(int ways) {
    Shop shop = new Shop(ways, MONTHLY.withPer(Per.MEMBER).withAlertAt(80), 100);
    Party member = Party.of("ann", "key1");
    shop.charge("a", 70, member);
    shop.ask(Decide.refund(SHOP, "a", Amounts.NONE));
    shop.charge("b", 79, member);
    shop.charge("c", 79, Party.of("ann", "key2"));
    assertThat(shop.news()).isEmpty();

    shop.charge("d", 1, member);
    assertThat(shop.news()).containsExactly(member + " at 80");
    assertThat(shop.taken.values())
        .singleElement()
        .extracting(it -> it.usage().used())
        .isEqualTo(150L);
  }

  @Test
  void thresholdsDoNotPassBetweenAWorkspaceAndItsSubjects() {
    Shop shop = new Shop(1, MONTHLY.withAlertAt(80), 100);
    var put = new Request.PutLimit(SHOP, "tokens", MONTHLY.withPer(Per.SUBJECT), 5, null, 0);

    Answer replaced = shop.ask(put.replacing().omitting(Omitted.where(it -> it == Field.ALERT_AT)));

    assertThat(((Answer.Limit) replaced).spec().extras().hasAlerts()).isFalse();
  }

  @Test
  void unsentAlertsOfSubjectsAreBoundedAndTheRestArrive() {
    Shop shop =
        new Shop(1, EACH.withAlertAt(IntStream.rangeClosed(1, 16).asLongStream().toArray()), 100);
    shop.takes = false;
    for (int user = 0; user < 2_000; user++) {
      shop.charge("k" + user, 20, Party.of(("%0" + 250 + "d").formatted(user)));
    }
    shop.rig.pass(CENSUS_MS);
    shop.takes = true;
    shop.rig.pass(6 * CENSUS_MS);

    // With such a name, each of the 32,000 takes about 600 bytes.
    assertThat(shop.taken.size()).isBetween(12_000, 15_000);
    shop.rig.assertSound();
  }

  @Test
  void bothWaitForClusterFormat8() {
    Rig rig = Rig.withLimit(100, 1, 7);
    for (LimitSpec spec : List.of(PREPAID, EACH)) {
      Plan plan = Plan.of("plan", new PlanLimit("other", spec, 1));
      assertThat(rig.ask(PlanChange.put(plan, false, 0)).status()).isEqualTo(Status.BUSY);
      assertThat(rig.ask(new Request.PutLimit(SHOP, "other", spec, 1, null, 0)).status())
          .isEqualTo(Status.BUSY);
    }
  }
}
