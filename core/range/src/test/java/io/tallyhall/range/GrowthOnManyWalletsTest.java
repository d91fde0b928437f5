package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.decided;
import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.ledger.limits.LimitSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A growth is tried alone and then as a claim. The first try must leave room for the second. */
class GrowthOnManyWalletsTest {
  private static final LimitSpec SPEC = LimitSpec.of("tokens", PeriodKind.MONTH).withAlertAt(90);

  @ParameterizedTest
  @CsvSource({"0, 900, true", "0, 2000, false", "1, 900, true", "1, 2000, false"})
  void aHoldFromBeforeTheirGrantsGetsItsAnswer(int range, long size, boolean fits) {
    Rig rig = new Rig();
    for (int i = 0; i < LimitSet.MAX_LIVE_LIMITS; i++) {
      rig.ask(new Request.PutLimit(SHOP, "l" + i, SPEC, 1_000, null, 0));
    }
    rig.split(2);
    rig.settle();
    String key = rig.keyIn(range);
    decided(rig, Decide.reserve(SHOP, key, tokens(10), 600_000));
    for (int i = 0; i < LimitSet.MAX_LIVE_LIMITS; i++) {
      decided(rig, new Request.Grant(SHOP, "l" + i, "g", 10, Answer.NEVER));
    }

    Answer answer =
        decided(rig, Decide.report(SHOP, key, tokens(5), 600_000).growingTo(tokens(size)));

    assertThat(answer)
        .isInstanceOfSatisfying(
            Answer.Reported.class, it -> assertThat(it.grown()).isEqualTo(fits));
    assertThat(rig.usage().held()).isEqualTo(fits ? size : 10);
    rig.assertSound();
  }
}
