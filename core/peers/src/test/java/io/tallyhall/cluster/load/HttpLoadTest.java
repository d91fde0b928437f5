package io.tallyhall.cluster.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.load.HttpLoad.Standing;
import java.util.List;
import org.junit.jupiter.api.Test;

class HttpLoadTest {
  private static final Load USUAL = node(0.02, 0.6);

  @Test
  void aRobbedNodeIsLeftOnlyIfMostOthersAreSteadier() {
    Load robbed = node(0.4, 0.1);

    assertThat(Standing.of(robbed, List.of(USUAL, USUAL, robbed))).isEqualTo(Standing.LESS_STEADY);
    assertThat(Standing.of(robbed, List.of(USUAL, robbed))).isEqualTo(Standing.AS_WELL);
    assertThat(Standing.of(robbed, List.of())).isEqualTo(Standing.AS_WELL);
  }

  @Test
  void aFullNodeKeepsItsCallersWhileTheOthersAreAsFull() {
    Load full = node(0.02, 0.95);

    assertThat(Standing.of(full, List.of(USUAL, USUAL))).isEqualTo(Standing.FULLER);
    assertThat(Standing.of(full, List.of(node(0.02, 0.9), full))).isEqualTo(Standing.AS_WELL);
  }

  @Test
  void aNodeWithRoomKeepsItsCallersHoweverIdleTheOthersAre() {
    assertThat(Standing.of(node(0.02, 0.4), List.of(node(0, 0)))).isEqualTo(Standing.AS_WELL);
  }

  @Test
  void nodesThatStartOrStopAreNoBetter() {
    assertThat(Standing.of(node(0.4, 0.9), List.of(Load.NONE))).isEqualTo(Standing.AS_WELL);
  }

  private static Load node(double lostShare, double ioShare) {
    return new Load(0, 0, 0, 0, 0, 0, true, 1, false, null, 0, 0, false, false, lostShare, ioShare);
  }
}
