package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cut stops at what is used and held of the size, and falls as holds end. It takes no grant. */
class CutTest {
  private static final long HOUR_MS = 3_600_000;

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void itFallsAsHoldsAreReleasedCommittedAndExpire(int ways) {
    Rig rig = Rig.withLimit(1_000, ways);
    String released = hold(rig, ways - 1, 300, HOUR_MS);
    String committed = hold(rig, 0, 300, HOUR_MS);
    hold(rig, ways / 2, 300, 5_000);
    rig.put("tokens", 100);
    assertFigures(rig, 900, 0, 900, 0);

    rig.ask(Request.Decide.release(SHOP, released));
    assertFigures(rig, 600, 0, 600, 0);
    rig.ask(Request.Decide.commit(SHOP, committed, tokens(40)));
    assertFigures(rig, 340, 40, 300, 0);
    assertThat(rig.charge(rig.keyIn(ways - 1), 1).status()).isEqualTo(Status.DENIED);

    rig.pass(6_000);
    assertFigures(rig, 100, 40, 0, 0);
    assertThat(rig.charge(rig.keyIn(ways - 1), 61).status()).isEqualTo(Status.DENIED);
    assertThat(rig.charge(rig.keyIn(ways - 1), 60).status()).isEqualTo(Status.ALLOWED);
  }

  @ParameterizedTest
  @CsvSource({"1, 6", "4, 6", "1, 7", "4, 7"})
  void whatFallsAwayPaysNoOverage(int ways, int format) {
    Rig rig = Rig.withLimit(1_000, ways, format);
    String held = hold(rig, ways - 1, 800, HOUR_MS);
    rig.ask(Request.Decide.record(SHOP, rig.keyIn(0), tokens(500)));
    rig.put("tokens", 250);
    assertFigures(rig, 1_000, 200, 800, 300);

    rig.ask(Request.Decide.release(SHOP, held));
    assertFigures(rig, 250, 250, 0, 250);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aGrantGivesRoomAtOnceButARaiseLiftsOnlyWhereTheCutWillLand(int ways) {
    Rig rig = Rig.withLimit(1_000, ways);
    String held = hold(rig, ways - 1, 500, HOUR_MS);
    rig.put("tokens", 100);
    rig.ask(new Request.Grant(SHOP, "tokens", "paid", 200));
    rig.put("tokens", 150);
    assertFigures(rig, 700, 0, 500, 0);
    assertThat(rig.usage().remaining()).isEqualTo(200);
    assertThat(rig.charge(rig.keyIn(ways - 1), 200).status()).isEqualTo(Status.ALLOWED);
    assertThat(rig.usage().falling()).isEqualTo(350);
    assertThat(rig.charge(rig.keyIn(ways - 1), 1).status()).isEqualTo(Status.DENIED);

    rig.ask(Request.Decide.release(SHOP, held));
    assertFigures(rig, 350, 200, 0, 0);
  }

  @Test
  void itMakesNoOverageWhileAHolderMayStillAdmitWork() {
    Rig rig = Rig.withLimit(1_000, 4);
    rig.charge(rig.keyIn(1), 1);
    rig.usage();
    rig.ranges.get(1).frozen = true;
    var monthly = LimitSpec.of("tokens", PeriodKind.MONTH);
    rig.send(new Request.PutLimit(SHOP, "tokens", monthly, 0, null, 1));
    rig.pass(20);

    List<Answer> recorded = rig.send(Request.Decide.record(SHOP, rig.keyIn(0), tokens(5)));
    rig.pass(100);
    assertThat(recorded).isEmpty();

    rig.ranges.get(1).frozen = false;
    assertThat(((Answer.Committed) rig.await(recorded)).shortfall()).isEqualTo(tokens(5));
  }

  @Test
  void itBindsTheChildrenOfALaterSplitAndTheirNextLeaders() {
    Rig rig = Rig.withLimit(1_000, 1);
    List<String> held = List.of("a", "b", "c", "d", "e", "f", "g", "h");
    held.forEach(key -> rig.reserve(key, 100, HOUR_MS));
    rig.put("tokens", 10);
    rig.split(4);
    rig.settle();
    rig.ranges.forEach(range -> range.changeLeader(true));
    rig.pass(5_000);

    held.forEach(key -> rig.ask(Request.Decide.release(SHOP, key)));
    for (int range = 0; range < 4; range++) {
      assertThat(rig.charge(rig.keyIn(range), 11).status()).isEqualTo(Status.DENIED);
    }
    assertFigures(rig, 10, 0, 0, 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void itGoesOnAfterItsPeriodHasEnded(int ways) {
    Rig rig = Rig.withLimit(1_000, ways);
    long endMs = rig.usage().periodEndMs();
    rig.skipTo(endMs - 60_000);
    String held = hold(rig, ways - 1, 800, HOUR_MS);
    rig.put("tokens", 100);
    rig.skipTo(endMs + 60_000);
    rig.usage();
    rig.ranges.forEach(range -> range.changeLeader(true));
    rig.pass(5_000);

    rig.ask(Request.Decide.commit(SHOP, held, tokens(150)));
    var ended = (Answer.Usage) rig.ask(new Request.ReadUsage(SHOP, endMs - 1));
    assertThat(ended.limits().getFirst().limit()).isEqualTo(150);
    rig.assertSound();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void oneFromBeforeFormat6StaysUntilItIsPutAgain(int ways) {
    Rig rig = Rig.withLimit(1_000, ways, 5);
    String first = hold(rig, ways - 1, 300, HOUR_MS);
    String second = hold(rig, ways - 1, 200, HOUR_MS);
    rig.put("tokens", 100);
    rig.clusterFormat = 6;
    rig.ask(Request.Decide.release(SHOP, first));
    rig.put("tokens", 110);
    assertFigures(rig, 500, 0, 200, 0);

    Answer again = rig.put("tokens", 110);
    assertFigures(rig, 200, 0, 200, 0);
    assertThat(rig.put("tokens", 110)).as("a further repeat").isEqualTo(again);
    rig.ask(Request.Decide.release(SHOP, second));
    assertFigures(rig, 110, 0, 0, 0);
  }

  private static String hold(Rig rig, int range, long amount, long ttlMs) {
    String key = rig.keyIn(range);
    assertThat(rig.reserve(key, amount, ttlMs).status()).isEqualTo(Status.ALLOWED);
    return key;
  }

  private static void assertFigures(Rig rig, long limit, long used, long held, long overage) {
    LimitUsage row = rig.usage();
    assertThat(List.of(row.limit(), row.used(), row.held(), row.overage()))
        .as("limit, used, held and overage")
        .containsExactly(limit, used, held, overage);
    rig.assertSound();
  }
}
