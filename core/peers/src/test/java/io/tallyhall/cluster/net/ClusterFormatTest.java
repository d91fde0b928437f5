package io.tallyhall.cluster.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterFormatTest {
  private final ClusterFormat format = new ClusterFormat(ClusterFormat.NEWEST);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void aNodeBeforeRelease07IsRefusedAndThePathIsNamed(int reads) {
    assertThat(format.admits(reading(reads), reads)).isFalse();
    assertThat(format.admits(reading(reads).id(), reads)).isFalse();
    assertThat(format.objectionTo(reading(reads), reads))
        .contains("0.6.0 or older", "to 0.7.0 first", "stop them all");
  }

  /** It starts at format 5 until it hears of a later one, as when it joins with an empty disk. */
  @ParameterizedTest
  @ValueSource(ints = {5, 6, 7})
  void aNodeOfRelease07IsAdmittedUntilFormatEightIsInUse(int uses) {
    assertThat(format.admits(reading(7), uses)).isTrue();
    assertThat(format.admits(reading(7).id(), uses)).isTrue();
    format.raiseTo(8);
    assertThat(format.objectionTo(reading(7), uses)).contains("upgrade it");
  }

  @Test
  void aFrameOfALaterFormatIsRefused() {
    int later = ClusterFormat.NEWEST + 1;
    assertThat(format.objectionTo(reading(later), later)).contains("upgrade this node");
  }

  private static Member reading(int format) {
    return new Member(1, 1, "n1", "http", "binary", "peer", "zone", "host", format, 0, 1);
  }
}
