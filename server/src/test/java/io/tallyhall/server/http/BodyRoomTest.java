package io.tallyhall.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BodyRoomTest {
  private final BodyRoom room = new BodyRoom();

  @Test
  void oneWorkspaceLeavesRoomForTheOthers() {
    assertThat(room.tryTake("greedy", BodyRoom.MAX_WORKSPACE_BYTES)).isTrue();
    assertThat(room.tryTake("greedy", 1)).isFalse();
    assertThat(room.tryTake("other", 1)).isTrue();
    assertThat(room.tryTake(null, BodyRoom.MAX_BYTES - room.taken())).isTrue();
    assertThat(room.tryTake("other", 1)).isFalse();

    room.giveBack("greedy", 1);
    assertThat(room.tryTake("greedy", 1)).isTrue();
  }
}
