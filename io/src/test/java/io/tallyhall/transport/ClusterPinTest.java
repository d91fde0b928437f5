package io.tallyhall.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.wire.ClusterName;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterPinTest {
  private static final ClusterName LIVE = new ClusterName(1);
  private static final ClusterName TRIAL = new ClusterName(2);

  private final ClusterPin pin = new ClusterPin(List.of("a:1", "b:1"));

  @Test
  void onlyAllTheSeedsTogetherChangeTheCluster() {
    assertThat(pin.hear("learned:1", TRIAL)).isFalse();
    assertThat(pin.hear("a:1", LIVE)).isTrue();
    assertThat(pin.hear("b:1", TRIAL)).isFalse();
    assertThat(pin.objectionTo(LIVE)).isNull();
    assertThat(pin.objectionTo(TRIAL)).contains("another cluster");
    assertThat(pin.hear("a:1", TRIAL)).isTrue();
    assertThat(pin.objectionTo(LIVE)).contains("another cluster");
    assertThat(pin.objectionTo(TRIAL)).isNull();
  }

  @Test
  void aNodeThatNamesNoClusterIsNeverCalled() {
    assertThat(pin.hear("a:1", null)).isFalse();
    assertThat(pin.objectionTo(null)).contains("before 0.5.0");
  }

  @Test
  void anEmptyNodeIsNotCalledSinceItMayJoinAnyCluster() {
    assertThat(pin.hear("a:1", ClusterName.NONE)).isFalse();
    assertThat(pin.objectionTo(ClusterName.NONE)).contains("not joined");
  }
}
