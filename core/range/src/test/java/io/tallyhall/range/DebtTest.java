package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Freed room turns overage into usage, and cannot be spent a second time. */
@ParameterizedClass
@ValueSource(ints = {1, 4})
class DebtTest {
  private static final long HOUR = 3_600_000;

  private final int ways;
  private final List<String> streams = new ArrayList<>();
  private Rig rig;

  DebtTest(int ways) {
    this.ways = ways;
  }

  @AfterEach
  void replicasAgree() {
    rig.settle();
    rig.assertSound();
  }

  @Test
  void commitsBelowTheirHoldsRepayIt() {
    overrun(3);
    assertFigures(1_000, 9_000, 3_000, 0);
    commitStreams();
    assertFigures(4_900, 0, 0, 5_100);
    assertRoom(5_100);
  }

  @Test
  void whatAReleaseFreesGoesToTheDebtBeforeAnyCharge() {
    overrun(3);
    for (int i = 0; i < 3; i++) {
      // Long enough for a budget that is not in debt to be scattered.
      rig.pass(3_000);
      rig.ask(Decide.release(SHOP, streams.get(i)));
      assertThat(rig.charge(rig.keyIn(i % ways), 1).status()).isEqualTo(Status.DENIED);
    }
    assertFigures(4_000, 6_000, 0, 0);
    rig.ask(Decide.release(SHOP, streams.get(3)));
    assertRoom(1_000);
  }

  @Test
  void expiriesRepayItAndTheFinalPeriodHasOnlyTheWorkBeyondItsLimit() {
    overrun(3);
    long atMs = rig.millis();
    rig.ask(Decide.record(SHOP, rig.keyIn(ways - 1), tokens(6_500)));
    rig.skipTo(atMs + 31 * 24 * HOUR);
    rig.pass(1_000);
    LimitUsage row = usageAt(atMs);
    assertThat(row.closed()).isTrue();
    assertThat(List.of(row.used(), row.overage())).containsExactly(10_000L, 500L);
  }

  @Test
  void aRaiseAndAGrantRepayIt() {
    overrun(3);
    rig.put("tokens", 11_000);
    assertFigures(2_000, 9_000, 2_000, 0);
    rig.ask(new Request.Grant(SHOP, "tokens", "top-up", 2_500));
    assertFigures(4_000, 9_000, 0, 500);
    assertRoom(500);
  }

  @Test
  void aChargeThatRacesARaiseDoesNotTakeWhatIsOwed() {
    rig = Rig.withLimit(100, ways);
    rig.ask(Decide.record(SHOP, rig.keyIn(ways - 1), tokens(100)));
    rig.usage();
    rig.usage();
    rig.ask(Decide.record(SHOP, rig.keyIn(ways - 1), tokens(50)));
    rig.send(new Request.Grant(SHOP, "tokens", "top-up", 50));
    assertThat(rig.charge(rig.keyIn(0), 1).status()).isEqualTo(Status.DENIED);
    assertFigures(150, 0, 0, 0);
  }

  @Test
  void aCutStopsAtWhatWasRepaid() {
    overrun(3);
    commitStreams();
    rig.put("tokens", 10);
    assertThat(rig.usage().limit()).isEqualTo(4_900);
    assertFigures(4_900, 0, 0, 0);
  }

  @Test
  void theChildrenOfASplitSendWhatTheyFreeToTheDebt() {
    overrun(3);
    rig.split(8);
    rig.settle();
    rig.ranges.forEach(range -> range.changeLeader(true));
    rig.ask(Decide.release(SHOP, streams.getFirst()));
    assertFigures(2_000, 8_000, 2_000, 0);
    commitStreams();
    assertRoom(5_200);
  }

  @Test
  void aRangeSplitInDebtLetsNoChildSpendWhatItReleases() {
    rig = Rig.withLimit(100, 1);
    for (int i = 0; i < 20; i++) {
      rig.reserve("hold" + i, 5, HOUR);
    }
    rig.ask(Decide.record(SHOP, "work", tokens(100)));
    rig.split(1 + ways);
    rig.settle();
    for (int i = 0; i < 20; i++) {
      rig.ask(Decide.release(SHOP, "hold" + i));
    }
    assertRoom(0);
  }

  @Test
  void formatTwoKeepsItsRuleAndItsImages() {
    overrun(2);
    commitStreams();
    assertThat(rig.charge("again", 8_000).status()).isEqualTo(Status.ALLOWED);
    assertFigures(9_900, 0, 3_000, 0);
    assertThat(rig.ranges).allMatch(range -> Rig.imageOf(range.machine).getFirst()[0] == 2);

    upgrade();
    assertFigures(10_000, 0, 2_900, 0);
  }

  @Test
  void overageOfFormatTwoIsOwedThoughNobodyReadsIt() {
    overrun(2);
    commitStreams();
    spreadBudget();
    upgrade();
    assertRoom(5_100 - 40);
  }

  @Test
  void overageOfFormatTwoTakesBackWhatHoldersHadFree() {
    overrun(2);
    rig.ask(Decide.record(SHOP, rig.keyIn(ways - 1), tokens(6_000)));
    commitStreams();
    spreadBudget();
    upgrade();
    assertRoom(0);
    assertFigures(10_000, 0, 940, 0);
  }

  @Test
  void aFinalPeriodOfFormatTwoIsCorrected() {
    overrun(2);
    long atMs = rig.millis();
    commitStreams();
    rig.skipTo(atMs + 31 * 24 * HOUR);
    rig.charge("next month", 1);
    assertThat(usageAt(atMs).overage()).isEqualTo(3_000);

    upgrade();
    LimitUsage row = usageAt(atMs);
    assertThat(row.closed()).isTrue();
    assertThat(List.of(row.used(), row.overage())).containsExactly(4_900L, 0L);
  }

  @Test
  void anyStateOfFormatTwoIsOwedExactly() {
    for (int seed = 0; seed < 40; seed++) {
      Random random = new Random(seed);
      rig = Rig.withLimit(1_000, ways, 2);
      streams.clear();
      useAtRandom(random, 40);
      LimitUsage before = rig.usage();
      upgrade();
      assertRepaid(before.limit(), before.used() + before.overage(), before.held());

      useAtRandom(random, 10);
      LimitUsage after = rig.usage();
      assertRepaid(after.limit(), after.used() + after.overage(), after.held());
      assertRoom(after.remaining());
      replicasAgree();
    }
  }

  private void useAtRandom(Random random, int steps) {
    for (int step = 0; step < steps; step++) {
      String key = rig.keyIn(random.nextInt(ways));
      switch (streams.isEmpty() ? 0 : random.nextInt(8)) {
        case 0, 1, 2 -> {
          streams.add(key);
          rig.reserve(key, 50 + random.nextInt(200), HOUR);
        }
        case 3 -> rig.ask(Decide.record(SHOP, key, tokens(random.nextInt(200))));
        case 4 -> rig.ask(Decide.commit(SHOP, streams.removeFirst(), tokens(random.nextInt(200))));
        case 5 -> rig.ask(Decide.release(SHOP, streams.removeFirst()));
        case 6 -> rig.ask(new Request.Grant(SHOP, "tokens", key, 1 + random.nextInt(100)));
        default -> rig.pass(1_200);
      }
    }
  }

  private void assertRepaid(long limit, long work, long held) {
    long used = Math.min(work, limit - held);
    assertFigures(used, held, work - used, limit - held - used);
  }

  /** Ten holds fill the limit, and one of them runs over by 3,000. */
  private void overrun(int clusterFormat) {
    rig = Rig.withLimit(10_000, ways, clusterFormat);
    for (int i = 0; i < 9; i++) {
      streams.add(rig.keyIn(i % ways));
      rig.reserve(streams.getLast(), 1_000, HOUR);
    }
    String key = rig.keyIn(ways - 1);
    rig.reserve(key, 1_000, HOUR);
    assertThat(rig.ask(Decide.commit(SHOP, key, tokens(4_000))))
        .isEqualTo(new Answer.Committed(tokens(1_000), tokens(3_000), false));
  }

  private void commitStreams() {
    streams.forEach(key -> rig.ask(Decide.commit(SHOP, key, tokens(100))));
  }

  /** Charges 40, slowly, so that every holder is given an allotment. */
  private void spreadBudget() {
    for (int i = 0; i < 40; i++) {
      rig.pass(100);
      rig.charge(rig.keyIn(i % ways), 1);
      rig.usage();
    }
    assertThat(rig.balance(ways - 1).free()).isPositive();
  }

  private void upgrade() {
    rig.ranges.forEach(range -> range.restore(Rig.imageOf(range.machine)));
    rig.clusterFormat = 3;
    rig.pass(1_000);
  }

  private LimitUsage usageAt(long atMs) {
    return ((Answer.Usage) rig.ask(new Request.ReadUsage(SHOP, atMs))).limits().getFirst();
  }

  private void assertFigures(long used, long held, long overage, long remaining) {
    LimitUsage row = rig.usage();
    assertThat(List.of(row.used(), row.held(), row.overage(), row.remaining()))
        .containsExactly(used, held, overage, remaining);
  }

  /** Spends it. */
  private void assertRoom(long room) {
    for (int range = 0; range < rig.ranges.size(); range++) {
      assertThat(rig.charge(rig.keyIn(range), room + 1).status()).isEqualTo(Status.DENIED);
    }
    assertThat(rig.ask(Decide.check(SHOP, tokens(room + 1))).status()).isEqualTo(Status.DENIED);
    assertThat(rig.charge(rig.keyIn(ways - 1), room).status()).isEqualTo(Status.ALLOWED);
  }
}
