package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import org.junit.jupiter.api.Test;

class ManyMetersTest {
  private final Rig rig = Rig.withLimit(1_000, 1, 6);

  @Test
  void theMeterAfterTheFirst2048BillsOnlyItself() {
    for (int i = 1; i < 2_048; i++) {
      rig.put("job" + i, 1);
      rig.ask(new Request.DeleteLimit(SHOP, "job" + i, null, i));
    }
    rig.put("last", 10);
    assertThat(charge("large", 500)).isEqualTo(Status.BUSY);

    rig.clusterFormat = 7;
    assertThat(charge("large", 500)).isEqualTo(Status.DENIED);
    assertThat(charge("small", 10)).isEqualTo(Status.ALLOWED);
    assertThat(((Answer.Found) rig.ask(Request.Decide.lookup(SHOP, "small"))).amounts())
        .isEqualTo(Amounts.of("last", 10));
    assertThat(rig.usage().used()).isZero();
    rig.assertSound();
  }

  private Status charge(String key, long amount) {
    return rig.ask(Request.Decide.charge(SHOP, key, Amounts.of("last", amount))).status();
  }
}
