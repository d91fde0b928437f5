package io.tallyhall.storage.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.storage.StorageSettings;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class RecordRoomTest {
  private static final Position FLOODER = new Position(5, 0, 0);
  private static final Position NEIGHBOUR = new Position(6, 0, 0);

  @Test
  void theWorkspaceThatFillsTheDiskIsRefusedBeforeItsNeighbours() throws IOException {
    TestStore node = new TestStore(1);
    node.machine.disk().setCapacity(400 << 10);
    flood(node);
    assertThat(node.store.stats().diskBytes()).isGreaterThan(250 << 10);
  }

  @Test
  void soIsTheOneThatFillsTheIndexMemory() throws IOException {
    TestStore node = new TestStore(1, StorageSettings.TINY.withMemoryBytes(200 << 10));
    flood(node);
    assertThat(node.store.stats().memoryBytes()).isGreaterThan(180 << 10);
  }

  private static void flood(TestStore node) {
    while (node.store.hasRoomFor(FLOODER)) {
      for (int i = 0; i < 32; i++) {
        Position key = new Position(FLOODER.workspace(), node.random.nextLong(), i);
        node.store.put(key, node.now(), new byte[4], 4);
      }
      node.machine.workers().runAll();
      node.machine.advanceMillis(1_000);
    }
    assertThat(node.store.hasRoomFor(NEIGHBOUR)).isTrue();
  }
}
