package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader with nothing to do gets no ticks, and loses nothing by that. */
class IdleRangeTest {
  private static final long REST_MS = 20_000;

  @Test
  void aCallWakesOnlyTheRangesThatItNeeds() {
    Rig rig = rested(Rig.withLimit(1_000_000, 16));

    assertThat(rig.charge(rig.keyIn(5), 1).status()).isEqualTo(Status.ALLOWED);

    assertThat(rig.service.awake())
        .contains(rig.ranges.get(5).id)
        .isSubsetOf(rig.ranges.getFirst().id, rig.ranges.get(5).id);
    rested(rig).assertSound();
  }

  @Test
  void anExhaustedBudgetIsNotPolled() {
    Rig rig = Rig.withLimit(10, 4);
    rig.charge(rig.keyIn(1), 10);
    assertThat(rig.charge(rig.keyIn(2), 1).status()).isEqualTo(Status.DENIED);

    assertThat(rested(rig).charge(rig.keyIn(3), 1).status()).isEqualTo(Status.DENIED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aHoldExpiresOnTimeWithNoCall(int ways) {
    Rig rig = Rig.withLimit(100, ways);
    long expiresAtMs = rig.millis() + 3 * REST_MS;
    rig.reserve(rig.keyIn(ways - 1), 100, 3 * REST_MS);

    rested(rig).pass(expiresAtMs - rig.millis() + 500);

    assertThat(openHolds(rig)).isZero();
    rested(rig).assertSound();
  }

  @Test
  void alsoIfTheTimeJumpsPastIt() {
    Rig rig = Rig.withLimit(100, 1);
    rig.reserve("long", 100, 3_600_000);

    rested(rig).skipTo(rig.millis() + 3_600_000);
    rig.pass(500);

    assertThat(openHolds(rig)).isZero();
  }

  @Test
  void alsoIfTheTimeWasSetBackBeforeTheRangeWasFirstUsed() {
    Rig rig = new Rig();
    rig.skipTo(Rig.START_MS + 1_000 * REST_MS);
    rested(rig).skipTo(Rig.START_MS);
    rig.put("tokens", 100);
    rig.reserve("brief", 100, 1_000);

    rig.pass(1_500);

    assertThat(openHolds(rig)).isZero();
  }

  @Test
  void aCallThatOutsleptItsRangeOnASlowDiskIsStillAnswered() {
    Rig rig = rested(Rig.withLimit(100, 4));
    rig.slowDisk = true;
    List<Answer> answers = rig.send(Request.Decide.charge(SHOP, rig.keyIn(2), tokens(100)));
    rested(rig).delivers = _ -> false;

    rig.slowDisk = false;
    List.copyOf(rig.diskReads).forEach(Runnable::run);

    assertThat(rig.await(answers)).isInstanceOf(Answer.Retry.class);
  }

  private static Rig rested(Rig rig) {
    rig.pass(REST_MS);
    assertThat(rig.service.awake()).isEmpty();
    return rig;
  }

  private static int openHolds(Rig rig) {
    return rig.ranges.stream().mapToInt(range -> ((RangeMachine) range.machine).openHolds()).sum();
  }
}
