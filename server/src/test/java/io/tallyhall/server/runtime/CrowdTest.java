package io.tallyhall.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CrowdTest {
  private final Crowd crowd = new Crowd();

  @Test
  void aFloodIsBoundedAndLeavesRoomForOtherWorkspaces() {
    Position hot = Position.home("hot");
    long admitted = IntStream.range(0, 1_000_000).filter(_ -> crowd.enter(hot)).count();

    assertThat(admitted).isEqualTo(32_768);
    assertThat(crowd.enter(Position.home("quiet"))).isTrue();
    assertThat(crowd.enter(hot)).isFalse();
    crowd.leave(hot);
    crowd.leave(hot);
    assertThat(crowd.enter(hot)).isTrue();
  }

  @Test
  void manyWorkspacesTogetherAreBoundedToo() {
    long admitted =
        IntStream.range(0, 200_000).filter(i -> crowd.enter(Position.home("w" + i))).count();
    assertThat(admitted).isBetween(32_768L, 65_536L);
  }
}
