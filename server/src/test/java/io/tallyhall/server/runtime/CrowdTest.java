package io.tallyhall.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Request;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CrowdTest {
  private final Crowd crowd = new Crowd(2);

  @Test
  void aFloodIsBoundedAndLeavesRoomForOtherWorkspaces() {
    assertThat(flood("hot")).isEqualTo(32_768);
    assertThat(enter("quiet")).isTrue();
    assertThat(crowd.floods(counter("hot"))).isTrue();
    assertThat(crowd.floods(counter("quiet"))).isFalse();
    assertThat(enter("hot")).isFalse();
    leave("hot", 2);
    assertThat(enter("hot")).isTrue();
  }

  @Test
  void manyWorkspacesTogetherAreBoundedToo() {
    long admitted = IntStream.range(0, 200_000).filter(i -> enter("w" + i)).count();
    assertThat(admitted).isBetween(32_768L, 65_536L);
  }

  @Test
  void aLastingOverloadKeepsAShortQueueUntilTheNodeRests() {
    leave("hot", flood("hot") - 20_000);
    crowd.adapt(true);
    assertThat(flood("hot")).as("callers that only keep the node busy").isEqualTo(12_768);

    crowd.adapt(true);
    assertThat(enter("quiet")).isTrue();
    leave("quiet", 1);
    leave("hot", 32_768);
    assertThat(flood("hot")).isEqualTo(4_096);

    crowd.adapt(false);
    assertThat(flood("hot")).isEqualTo(32_768 - 4_096);
  }

  private long flood(String workspace) {
    return IntStream.range(0, 100_000).filter(_ -> enter(workspace)).count();
  }

  private boolean enter(String workspace) {
    boolean admitted = crowd.admits(counter(workspace));
    if (admitted) {
      crowd.enter(counter(workspace));
    }
    return admitted;
  }

  private void leave(String workspace, long attempts) {
    for (long left = attempts; left > 0; left--) {
      crowd.leave(counter(workspace));
    }
  }

  private static int counter(String workspace) {
    return Crowd.counterOf(new Request.ListLimits(workspace));
  }
}
