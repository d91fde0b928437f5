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
    Rig rig = Rig.withLimit(100, ways, 5);
    rig.reserve("k", 1, 3_000);
    Request.Decide extend = Request.Decide.extend(SHOP, "k", 8_000);
    var first = (Answer.Extended) rig.ask(extend.withCallId(1));
    if (newLeader) {
      rig.ranges.forEach(range -> range.changeLeader(true));
    }
    rig.pass(2_000);

    assertThat(rig.ask(extend.withCallId(1))).isEqualTo(first);
    assertThat(rig.ask(extend.withCallId(2))).isEqualTo(new Answer.Extended(rig.millis() + 8_000));
    rig.assertSound();
  }

  /** A known issue: once the expiry stays, this fails, and should demand that. */
  @Test
  void expectedToFailNorDoesOneThatManyOtherExtensionsHaveOvertaken() {
    Rig rig = Rig.withLimit(100, 1, 5);
    rig.reserve("k", 1, 3_000);
    rig.reserve("other", 1, 3_000);
    Request.Decide extend = Request.Decide.extend(SHOP, "k", 8_000).withCallId(1);
    assertThat(rig.ask(extend)).isEqualTo(new Answer.Extended(rig.millis() + 8_000));
    for (int call = 1; call <= 49_000; call++) {
      rig.ask(Request.Decide.extend(SHOP, "other", 8_000).withCallId(call));
    }
    rig.pass(2_000);

    assertThat(rig.ask(extend)).isEqualTo(new Answer.Extended(rig.millis() + 8_000));
  }
}
