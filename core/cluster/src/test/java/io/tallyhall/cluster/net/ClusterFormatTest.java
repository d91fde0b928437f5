package io.tallyhall.cluster.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterFormatTest {
  private final ClusterFormat format = new ClusterFormat(ClusterFormat.NEWEST);

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aNodeBeforeRelease03IsRefusedAndThePathIsNamed(int reads) {
    assertThat(format.admits(reading(reads), reads)).isFalse();
    assertThat(format.objectionTo(reading(reads), reads))
        .contains("0.2.0 or older", "Stop every node", "0.3.0");
  }

  /** It starts at format 2 until it hears of a later one, as when it joins with an empty disk. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aNodeOfRelease03IsAdmittedUntilFormatFourIsInUse(int uses) {
    assertThat(format.admits(reading(3), uses)).isTrue();
    format.raiseTo(4);
    assertThat(format.objectionTo(reading(3), uses)).contains("upgrade it");
  }

  @Test
  void aFrameOfALaterFormatIsRefused() {
    int later = ClusterFormat.NEWEST + 1;
    assertThat(format.objectionTo(reading(later), later)).contains("upgrade this node");
  }

  private static Member reading(int format) {
    return new Member(1, 1, "n1", "http", "binary", "peer", "zone", "host", format, 0);
  }
}
