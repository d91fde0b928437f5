package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LateExtensionTest {
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "4, true"})
  void aLateAttemptOfOneCallExtendsNoFurtherButAnotherCallDoes(int ways, boolean newLeader) {
    Rig rig = Rig.withLimit(100, ways);
    rig.reserve("k", 1, 3_000);
    Request.Decide extend = call(rig, "k");
    var first = (Answer.Extended) rig.ask(extend);
    if (newLeader) {
      rig.ranges.forEach(range -> range.changeLeader(true));
    }
    rig.pass(2_000);

    assertThat(rig.ask(extend)).isEqualTo(first);
    assertThat(rig.ask(call(rig, "k"))).isEqualTo(new Answer.Extended(rig.millis() + 8_000));
    rig.assertSound();
  }

  @Test
  void norDoesOneThatManyOtherExtensionsHaveOvertaken() {
    Rig rig = Rig.withLimit(100, 1);
    rig.reserve("k", 1, 3_000);
    rig.reserve("other", 1, 3_000);
    Request.Decide extend = call(rig, "k");
    Answer first = rig.ask(extend);
    for (int others = 0; others < 49_000; others++) {
      rig.ask(call(rig, "other"));
    }
    rig.pass(2_000);

    assertThat(rig.ask(extend))
        .isEqualTo(first)
        .isEqualTo(new Answer.Extended(rig.millis() + 6_000));
  }

  @Test
  void anExtensionNeverCountsFromTheFuture() {
    Rig rig = Rig.withLimit(100, 1);
    rig.reserve("k", 1, 3_000);
    assertThat(rig.ask(Request.Decide.extend(SHOP, "k", 8_000).countingFrom(Long.MAX_VALUE)))
        .isEqualTo(new Answer.Extended(rig.millis() + 8_000));
  }

  private static Request.Decide call(Rig rig, String key) {
    Request.Decide extend = Request.Decide.extend(SHOP, key, 8_000);
    return extend.countingFrom(((Answer.Time) rig.ask(extend.askingTime())).timeMs());
  }
}
