package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Position;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SoftLimitTest {
  static final LimitSpec SOFT = LimitSpec.of("tokens", PeriodKind.MONTH).withSoft(true);
  private static final long HOUR_MS = 3_600_000;

  static IntStream seeds() {
    return IntStream.range(0, 40);
  }

  /** Beside a hard limit that is often short, through cuts, grants, splits and new leaders. */
  @ParameterizedTest
  @MethodSource("seeds")
  void itMatchesAPlainCounter(int seed) {
    Random random = new Random(seed);
    Rig rig = new Rig();
    long size = 50;
    boolean grants = seed % 4 < 2;
    long granted = 0;
    long cap = size;
    long work = 0;
    long hard = 100;
    put(rig, "tokens", SOFT, size);
    put(rig, "hard", SOFT.withSoft(false), hard);
    List<String> open = new ArrayList<>();
    for (int step = 0; step < 200; step++) {
      String key = "k" + step;
      long amount = 1 + random.nextInt(20);
      long room = hard - work - 10L * open.size();
      switch (random.nextInt(12)) {
        case 0 -> {
          // A counter cannot tell what a cut below the usage leaves of a grant.
          size = Math.max(random.nextLong(work + 100), grants ? Math.min(size, work) : 0);
          put(rig, "tokens", SOFT, size);
        }
        case 1 -> {
          if (grants) {
            granted += amount;
            rig.ask(new Request.Grant(SHOP, "tokens", key, amount));
          }
        }
        case 2 -> {
          hard += seed % 2 == 0 ? 80 : 100_000;
          put(rig, "hard", SOFT.withSoft(false), hard);
        }
        case 3, 4, 5 -> {
          assertThat(rig.charge(key, amount).status())
              .isEqualTo(amount <= room ? Status.ALLOWED : Status.DENIED);
          work += amount <= room ? amount : 0;
        }
        case 6, 7 -> {
          assertThat(rig.reserve(key, 10, HOUR_MS).status())
              .isEqualTo(10 <= room ? Status.ALLOWED : Status.DENIED);
          if (10 <= room) {
            open.add(key);
          }
        }
        case 8, 9 -> {
          rig.ask(
              open.isEmpty()
                  ? Decide.record(SHOP, key, tokens(amount))
                  : Decide.commit(SHOP, open.removeFirst(), tokens(amount)));
          work += amount;
        }
        case 10 -> rig.ranges.get(random.nextInt(rig.ranges.size())).changeLeader(true);
        default -> {
          if (rig.ranges.size() < 6 && seed > 3) {
            rig.split(2);
          }
        }
      }
      rig.settle();
      cap = Math.max(size + granted, Math.min(cap, work));
      if (random.nextInt(4) == 0) {
        assertRow(
            rig.usage(), cap, Math.min(cap, work), 10L * open.size(), Math.max(0, work - cap));
      }
    }
    rig.assertSound();
  }

  @Test
  void holdersDecideWithoutHomeAndReportNoShortfall() {
    Rig rig = withSoftLimit(4);
    rig.delivers = _ -> false;
    String held = rig.keyIn(2);

    assertThat(rig.charge(rig.keyIn(1), 500).status()).isEqualTo(Status.ALLOWED);
    assertThat(rig.reserve(held, 500, HOUR_MS).status()).isEqualTo(Status.ALLOWED);
    assertThat(((Answer.Committed) rig.ask(Decide.commit(SHOP, held, tokens(700)))).shortfall())
        .isEqualTo(Amounts.NONE);
    assertThat(rig.ask(Decide.check(SHOP, tokens(9_000))).status()).isEqualTo(Status.ALLOWED);

    rig.delivers = _ -> true;
    assertRow(rig.usage(), 100, 100, 0, 1_100);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aPlanThatTurnsItHardOrSoftTakesOverWhatTheSizeHasPaid(int ways) {
    Rig rig = withSoftLimit(ways);
    rig.charge(rig.keyIn(ways - 1), 130);
    rig.reserve(rig.keyIn(ways - 1), 20, HOUR_MS);

    moveTo(rig, "hard", SOFT.withSoft(false), 500);
    assertRow(rig.usage(), 400, 0, 0, 0);
    assertThat(rig.charge("over", 401).status()).isEqualTo(Status.DENIED);
    assertThat(rig.charge("fits", 400).status()).isEqualTo(Status.ALLOWED);

    moveTo(rig, "soft", SOFT, 1_000);
    assertRow(rig.usage(), 600, 130, 20, 0);
    rig.assertSound();
  }

  @Test
  void aHardSuccessorIsNotPutUntilEveryHolderIsCounted() {
    Rig rig = withSoftLimit(4);
    rig.charge(rig.keyIn(3), 90);
    rig.ask(
        PlanChange.put(
            Plan.of("hard", new PlanLimit("tokens", SOFT.withSoft(false), 100)), false, 0));
    rig.ranges.get(2).frozen = true;
    var change = WorkspaceChange.put(SHOP, WorkspaceEdit.NONE.onPlan("hard"), 0);
    assertThat(PlansTest.decided(rig, change).status()).isEqualTo(Status.BUSY);
    rig.ranges.getFirst().changeLeader(true);
    rig.ranges.get(2).frozen = false;
    assertRow(rig.usage(), 100, 90, 0, 0);
    assertThat(PlansTest.decided(rig, change).status()).isEqualTo(Status.OK);
    assertThat(rig.charge(rig.keyIn(0), 11).status()).isEqualTo(Status.DENIED);
    assertThat(rig.charge(rig.keyIn(0), 10).status()).isEqualTo(Status.ALLOWED);
    assertRow(rig.usage(), 10, 10, 0, 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void creditIsSpentBeforeOverageAndWhatHoldsDidNotNeedMovesOn(int ways) {
    Rig rig = withSoftLimit(ways);
    rig.ask(new Request.Grant(SHOP, "tokens", "g", 500, Answer.NEVER));
    long endMs = rig.usage().periodEndMs();
    rig.skipTo(endMs - 60_000);
    String held = rig.keyIn(ways - 1);
    rig.charge(rig.keyIn(ways - 1), 150);
    rig.reserve(held, 300, HOUR_MS);

    rig.skipTo(endMs);
    assertRow(rig.usage(), 250, 0, 0, 0);
    rig.ask(Decide.commit(SHOP, held, tokens(100)));
    rig.pass(2_000);
    rig.charge("late", 460);
    assertRow(rig.usage(), 450, 450, 0, 10);
    rig.assertSound();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void workAfterCreditHasExpiredIsOverage(int ways) {
    Rig rig = withSoftLimit(ways);
    rig.ask(new Request.Grant(SHOP, "tokens", "g", 500, rig.millis() + HOUR_MS));
    rig.charge(rig.keyIn(ways - 1), 150);
    rig.skipTo(rig.millis() + HOUR_MS);

    assertThat(rig.charge(rig.keyIn(ways - 1), 40).status()).isEqualTo(Status.ALLOWED);
    assertRow(rig.usage(), 150, 150, 0, 40);
  }

  @Test
  void eachSubjectMayPassItsOwn() {
    Rig rig = new Rig();
    put(rig, "tokens", SOFT.withPer(Per.SUBJECT), 100);
    Party ann = Party.of("ann");
    rig.ask(Decide.reserve(SHOP, "held", tokens(500), HOUR_MS).by(ann));
    assertThat(rig.ask(Decide.charge(SHOP, "k", tokens(130)).by(ann)).status())
        .isEqualTo(Status.ALLOWED);

    assertRow(
        ((Answer.Usage) rig.ask(new ReadSubject(SHOP, ann, null))).limits().getFirst(),
        100,
        100,
        500,
        30);
  }

  /** They are more than one sweep ends, and beside a sliding limit each ends by a claim. */
  @ParameterizedTest
  @CsvSource({
    "1, WORKSPACE, false",
    "4, WORKSPACE, false",
    "4, WORKSPACE, true",
    "1, SUBJECT, false",
    "4, SUBJECT, false",
    "4, SUBJECT, true"
  })
  void aCutDoesNotOvertakeTheWorkOfOverdueHolds(int ways, Per per, boolean claimed) {
    Rig rig = new Rig();
    put(rig, "tokens", SOFT.withPer(per), 1_000);
    if (claimed) {
      put(rig, "rate", LimitSpec.of("tokens", PeriodKind.DAY).withSliding(true), 9_000);
    }
    if (ways > 1) {
      rig.split(ways);
      rig.settle();
    }
    Party party =
        IntStream.range(0, 100)
            .mapToObj(i -> Party.of("user" + i))
            .filter(
                it ->
                    rig.ranges
                        .getLast()
                        .bounds
                        .contains(it.rowAt(Position.home(SHOP).workspace(), 0, Per.SUBJECT)))
            .findFirst()
            .orElseThrow();
    for (int i = 0; i < 5 * Rig.EXPIRING_AT_ONCE; i++) {
      rig.ask(Decide.reserve(SHOP, "held" + i, tokens(10), HOUR_MS).by(party));
      rig.ask(Decide.report(SHOP, "held" + i, tokens(8), HOUR_MS));
    }
    rig.skipTo(rig.millis() + 2 * HOUR_MS);
    PlansTest.decided(rig, new Request.PutLimit(SHOP, "tokens", SOFT.withPer(per), 100, null, 0));
    rig.pass(1_000);
    Request read =
        per == Per.SUBJECT ? new ReadSubject(SHOP, party, null) : new Request.ReadUsage(SHOP, null);
    assertRow(((Answer.Usage) rig.ask(read)).limits().getLast(), 800, 800, 0, 0);
  }

  static Rig withSoftLimit(int ways) {
    Rig rig = new Rig();
    put(rig, "tokens", SOFT, 100);
    if (ways > 1) {
      rig.split(ways);
      rig.settle();
    }
    return rig;
  }

  private static void moveTo(Rig rig, String plan, LimitSpec spec, long size) {
    rig.ask(PlanChange.put(Plan.of(plan, new PlanLimit("tokens", spec, size)), false, 0));
    PlansTest.put(rig, WorkspaceEdit.NONE.onPlan(plan));
  }

  private static void put(Rig rig, String name, LimitSpec spec, long size) {
    assertThat(rig.ask(new Request.PutLimit(SHOP, name, spec, size, null, 0)).status())
        .isEqualTo(Status.OK);
  }

  private static void assertRow(LimitUsage row, long limit, long used, long held, long overage) {
    assertThat(List.of(row.limit(), row.used(), row.held(), row.overage()))
        .containsExactly(limit, used, held, overage);
  }
}
