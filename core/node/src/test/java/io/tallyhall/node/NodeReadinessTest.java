package io.tallyhall.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.Service;
import io.tallyhall.node.NodeReadiness.OfLane;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class NodeReadinessTest {
  private static final OfLane STARTING = new OfLane(true, false, true, true, Service.CATCHES_UP);
  private static final OfLane READY = new OfLane(true, true, false, true, Service.SERVES);
  private static final OfLane TOLD_OF_A_RANGE = new OfLane(true, true, true, true, Service.SERVES);
  private static final OfLane WITHOUT_LEADERS = new OfLane(true, false, true, true, Service.IDLE);

  @Test
  void aLaneWithoutLeadersKeepsNoCallerAwayButOneThatCatchesUpDoes() {
    var node = new NodeReadiness(() -> true, new AtomicBoolean());
    assertThat(node.serves(List.of(STARTING, READY))).isFalse();
    assertThat(node.serves(List.of(WITHOUT_LEADERS, WITHOUT_LEADERS))).isFalse();
    assertThat(node.serves(List.of(WITHOUT_LEADERS, READY))).isTrue();
    assertThat(node.judge(List.of(WITHOUT_LEADERS, READY))).isFalse();
  }

  @Test
  void onlyTheFirstReadinessNeedsEveryLaneCaughtUpAtOnce() {
    var node = new NodeReadiness(() -> true, new AtomicBoolean());
    assertThat(node.judge(List.of(STARTING, READY))).isFalse();
    assertThat(node.judge(List.of(READY, TOLD_OF_A_RANGE))).isFalse();
    assertThat(node.judge(List.of(READY, READY))).isTrue();
    assertThat(node.judge(List.of(READY, TOLD_OF_A_RANGE))).isTrue();
  }
}
