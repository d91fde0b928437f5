package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Op;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Far more holds expire together than one sweep takes, while no timer runs. */
class ExpiredHoldsTest {
  private static final int HOLDS = 100 * Rig.EXPIRING_AT_ONCE;
  private static final long TTL_MS = 600_000;
  private static final LimitSpec MONTHLY = LimitSpec.of("tokens", PeriodKind.MONTH);

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aChargeThatFitsIsNeverDenied(int ways) {
    Rig rig = afterMassExpiry(HOLDS, ways);
    assertThat(insist(rig, Request.Decide.charge(SHOP, "whole", tokens(HOLDS))).status())
        .isEqualTo(Status.ALLOWED);
    assertThat(rig.charge("more", 1).status()).isEqualTo(Status.DENIED);
    rig.assertSound();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void norIsACheck(int ways) {
    Rig rig = afterMassExpiry(HOLDS, ways);
    assertThat(insist(rig, Request.Decide.check(SHOP, tokens(HOLDS))).status())
        .isEqualTo(Status.ALLOWED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void anExcessThatFitsHasNoShortfall(int ways) {
    Rig rig = Rig.withLimit(HOLDS + 1, ways);
    rig.reserve("work", 1, 2 * TTL_MS);
    expireMany(rig);
    Request commit = new Request.Decide(Op.COMMIT, SHOP, "work", tokens(HOLDS + 1), 0, false, 0);
    assertThat(insist(rig, commit))
        .isEqualTo(new Answer.Committed(tokens(HOLDS + 1), Amounts.NONE, false));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void usageDoesNotCountThem(int ways) {
    Rig rig = afterMassExpiry(HOLDS, ways);
    Answer.Usage usage = (Answer.Usage) insist(rig, new Request.ReadUsage(SHOP, null));
    assertThat(usage.limits().getFirst().held()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aCutDoesNotStopAboveThem(int ways) {
    Rig rig = afterMassExpiry(HOLDS, ways);
    insist(rig, new Request.PutLimit(SHOP, "tokens", MONTHLY, 5, null, 0));
    assertThat(rig.usage().limit()).isEqualTo(5);
  }

  @Test
  void whatFitsBesideThemNeedNotWait() {
    Rig rig = afterMassExpiry(HOLDS + 5, 1);
    assertThat(rig.charge("small", 5).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void aNeighbourIsDeniedWithoutWaiting() {
    Rig rig = Rig.withLimit(HOLDS, 1);
    rig.ask(new Request.PutLimit("other", "tokens", MONTHLY, 5, null, 0));
    rig.ask(Request.Decide.reserve("other", "open", tokens(5), 2 * TTL_MS));
    expireMany(rig);
    assertThat(rig.ask(Request.Decide.charge("other", "k", tokens(1))).status())
        .isEqualTo(Status.DENIED);
  }

  @Test
  void aHoldThatExpiredInAStalledLogDoesNotCount() {
    Rig rig = Rig.withLimit(10, 1);
    rig.ranges.getFirst().frozen = true;
    rig.send(Request.Decide.reserve(SHOP, "brief", tokens(10), 1));
    rig.skipTo(rig.millis() + 5_000);
    List<Answer> charge = rig.send(Request.Decide.charge(SHOP, "whole", tokens(10)));
    rig.ranges.getFirst().frozen = false;
    assertThat(rig.await(charge).status()).isIn(Status.BUSY, Status.ALLOWED);
  }

  @Test
  void theSweepWaitsForNoTimer() {
    Rig rig = afterMassExpiry(HOLDS, 1);
    rig.charge("any", 0);
    assertThat(((RangeMachine) rig.ranges.getFirst().machine).openHolds()).isZero();
  }

  @Test
  void holdsExpireOnAClusterWhoseClocksWereSetBackBeforeItsFirstUse() {
    Rig rig = new Rig();
    rig.skipTo(Rig.START_MS + Duration.ofDays(365).toMillis());
    rig.pass(100);
    rig.skipTo(Rig.START_MS);
    rig.ask(new Request.PutLimit(SHOP, "tokens", MONTHLY, 10, null, 0));
    rig.reserve("abandoned", 10, 100);
    rig.pass(1_100);

    assertThat(rig.charge("whole", 10).status()).isEqualTo(Status.ALLOWED);
  }

  private static Rig afterMassExpiry(long limit, int ways) {
    Rig rig = Rig.withLimit(limit, ways);
    expireMany(rig);
    return rig;
  }

  private static void expireMany(Rig rig) {
    for (int i = 0; i < HOLDS; i++) {
      assertThat(rig.reserve("h" + i, 1, TTL_MS).status()).isEqualTo(Status.ALLOWED);
    }
    rig.skipTo(rig.millis() + TTL_MS + 1_000);
  }

  private static Answer insist(Rig rig, Request request) {
    Answer answer = rig.ask(request);
    return answer.status() == Status.BUSY ? rig.ask(request) : answer;
  }
}
