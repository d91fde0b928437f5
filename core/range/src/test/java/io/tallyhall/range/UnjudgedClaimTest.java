package io.tallyhall.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Status;
import org.junit.jupiter.api.Test;

class UnjudgedClaimTest {
  @Test
  void aClaimWithNoVerdictIsUnknownBecauseHomeMayYetGrantIt() {
    Rig rig = Rig.withLimit(100, 2);
    rig.reserve(rig.keyIn(0), 95, 100);
    rig.pass(500);
    rig.delivers = _ -> false;
    assertThat(rig.reserve(rig.keyIn(1), 90, 60_000).status()).isEqualTo(Status.UNKNOWN);

    rig.delivers = _ -> true;
    rig.pass(1_000);

    assertThat(rig.usage().held()).isEqualTo(90);
  }
}
