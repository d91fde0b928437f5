package io.tallyhall.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.node.NodeReadiness.OfLane;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class NodeReadinessTest {
  private static final OfLane STARTING = new OfLane(true, false, true, true);
  private static final OfLane READY = new OfLane(true, true, false, true);
  private static final OfLane TOLD_OF_A_RANGE = new OfLane(true, true, true, true);

  @Test
  void onlyTheFirstReadinessNeedsEveryLaneCaughtUpAtOnce() {
    var node = new NodeReadiness(() -> true, new AtomicBoolean());
    assertThat(node.judge(List.of(STARTING, READY))).isFalse();
    assertThat(node.judge(List.of(READY, TOLD_OF_A_RANGE))).isFalse();
    assertThat(node.judge(List.of(READY, READY))).isTrue();
    assertThat(node.judge(List.of(READY, TOLD_OF_A_RANGE))).isTrue();
  }
}
