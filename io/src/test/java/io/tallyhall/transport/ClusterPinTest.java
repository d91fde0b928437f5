package io.tallyhall.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.wire.ClusterName;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterPinTest {
  private static final ClusterName LIVE = new ClusterName(1, 0);
  private static final ClusterName TRIAL = new ClusterName(2, 0);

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
  void notEvenAllTheSeedsLeadBackToAnEarlierEpoch() {
    var restored = new ClusterName(3, 0);
    pin.hear("a:1", restored);
    pin.hear("learned:1", new ClusterName(restored.id(), 7));

    assertThat(pin.hear("a:1", LIVE) || pin.hear("b:1", LIVE)).isFalse();
    assertThat(pin.objectionTo(LIVE)).contains("earlier epoch");
    assertThat(pin.objectionTo(restored)).isNull();
    var adopted = new ClusterName(4, 8);
    assertThat(pin.hear("a:1", adopted) || pin.hear("b:1", adopted)).isTrue();
  }

  @Test
  void aNodeThatNamesNoClusterIsNeverCalled() {
    assertThat(pin.hear("a:1", null)).isFalse();
    assertThat(pin.objectionTo(null)).contains("not joined");
  }

  @Test
  void anEmptyNodeIsNotCalledSinceItMayJoinAnyCluster() {
    assertThat(pin.hear("a:1", ClusterName.NONE)).isFalse();
    assertThat(pin.objectionTo(ClusterName.NONE)).contains("not joined");
  }
}
