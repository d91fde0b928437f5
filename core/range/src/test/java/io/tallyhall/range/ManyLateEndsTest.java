package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Request;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A slice has more expired holds than it may claim at once, and home ends them in order. */
class ManyLateEndsTest {
  private static final int HOLDS = 8;

  /** The slice gives up on its first claims while home is away, and later ends take their room. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void laterEndsDoNotKeepOutTheOnesThatTheyWaitFor(int expiringAtOnce) {
    var rig = new Rig(9, expiringAtOnce);
    rig.put("tokens", 0);
    rig.split(2);
    rig.settle();
    rig.ask(new Request.Grant(SHOP, "tokens", "credit", 1_000, rig.millis() + 1_200));
    for (int i = 0; i < HOLDS; i++) {
      rig.reserve(rig.keyIn(1), 10, 1_000 + 300L * i);
    }
    assertThat(rig.usage().held()).isEqualTo(10 * HOLDS);

    rig.ranges.getFirst().frozen = true;
    rig.passWithoutRest(5_000);
    rig.ranges.getFirst().frozen = false;
    rig.passWithoutRest(5_000);

    assertThat(((RangeMachine) rig.ranges.getLast().machine).openHolds()).isZero();
    assertThat(rig.usage().held()).isZero();
    rig.assertSound();
  }
}
