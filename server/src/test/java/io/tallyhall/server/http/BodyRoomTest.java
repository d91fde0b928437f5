package io.tallyhall.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BodyRoomTest {
  private static final long ROOM = 16 << 20;

  private final BodyRoom room = new BodyRoom(8 * ROOM);

  @Test
  void oneWorkspaceLeavesRoomForTheOthers() {
    assertThat(room.tryTake("greedy", ROOM / 4)).isTrue();
    assertThat(room.tryTake("greedy", 1)).isFalse();
    assertThat(room.tryTake("other", 1)).isTrue();

    room.giveBack("greedy", 1);
    assertThat(room.tryTake("greedy", 1)).isTrue();
  }

  @Test
  void aBodyLeavesRoomForSmallerOnesUntilTheRoomIsFull() {
    assertThat(room.tryTake(null, ROOM / 2)).isTrue();
    for (long bytes = ROOM / 4; bytes > 0; bytes /= 2) {
      assertThat(room.tryTake(null, bytes + 1)).isFalse();
      assertThat(room.tryTake(null, bytes)).isTrue();
    }
    assertThat(room.tryTake("other", 1)).isFalse();
    assertThat(room.taken()).isEqualTo(ROOM - 1);
  }

  @Test
  void oneOfTheLargestBodiesAtATimeFitsBesideSmallOnesOfItsOwnWorkspace() {
    long largest = ROOM * 15 / 32;
    assertThat(room.tryTake("w", ROOM / 16)).isTrue();
    assertThat(room.tryTake("other", ROOM / 16)).isTrue();

    assertThat(room.tryTake("w", largest)).isTrue();
    assertThat(room.tryTake("other", ROOM / 4)).isFalse();
    assertThat(room.tryTake("other", ROOM / 16)).isTrue();

    room.giveBack("w", largest);
    assertThat(room.tryTake("other", largest)).isTrue();
  }

  @Test
  void aBodyThatIsAloneFitsTheSmallestHeap() {
    assertThat(room.tryTake("w", ROOM)).isTrue();
    assertThat(room.tryTake("other", 1)).isFalse();
  }
}
