package io.tallyhall.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.wire.ClusterName;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterPinTest {
  private static final ClusterName LIVE = new ClusterName(1, true);
  private static final ClusterName TRIAL = new ClusterName(2, true);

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
  void aNodeThatNamesNoClusterIsCalledOnlyUntilTheUpgradeIsOver() {
    pin.hear("a:1", new ClusterName(LIVE.id(), false));
    assertThat(pin.objectionTo(null)).isNull();
    pin.hear("learned:1", LIVE);
    assertThat(pin.objectionTo(null)).contains("another cluster");
  }

  @Test
  void allTheSeedsTogetherLeadToAClusterThatHasNoName() {
    pin.hear("a:1", LIVE);
    assertThat(pin.hear("learned:1", null)).isFalse();
    assertThat(pin.hear("a:1", null)).isFalse();
    assertThat(pin.objectionTo(null)).contains("another cluster");
    assertThat(pin.hear("b:1", null)).isTrue();
    assertThat(pin.objectionTo(null)).isNull();
    assertThat(pin.objectionTo(LIVE)).contains("another cluster");

    assertThat(pin.hear("a:1", TRIAL)).isTrue();
    assertThat(pin.objectionTo(TRIAL)).isNull();
    assertThat(pin.hear("a:1", null)).isFalse();
  }

  @Test
  void aSeedThatNamedNoClusterDuringTheUpgradeHasNoSayAfterIt() {
    pin.hear("a:1", new ClusterName(LIVE.id(), false));
    pin.hear("b:1", null);
    pin.hear("learned:1", LIVE);
    assertThat(pin.hear("a:1", null)).isFalse();
    assertThat(pin.objectionTo(null)).contains("another cluster");
  }

  @Test
  void anEmptyNodeIsNotCalledSinceItMayJoinAnyCluster() {
    assertThat(pin.hear("a:1", ClusterName.NONE)).isFalse();
    assertThat(pin.objectionTo(ClusterName.NONE)).contains("not joined");
  }
}
