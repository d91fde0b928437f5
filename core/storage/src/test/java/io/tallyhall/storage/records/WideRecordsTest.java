package io.tallyhall.storage.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.storage.KeyRecords;
import io.tallyhall.storage.StorageSettings;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Records of many meters fill a table with few, so the heap must be bounded by their bytes. */
class WideRecordsTest {
  private static final int WIDE_BYTES = 600;

  /** Eight tables of 4,096 typical records hold about this many wide ones. */
  private static final int ROOM = 660;

  private final TestStore node = new TestStore(1, StorageSettings.DEFAULT.within(16 << 20));
  private final Map<Position, String> records = new TreeMap<>();

  WideRecordsTest() throws IOException {}

  @Test
  void aStoreWhoseFlushesLagHasNoRoomOnceEightTablesAreFull() {
    putWide(ROOM / 2);
    assertThat(node.store.hasRoom()).isTrue();
    assertThat(node.store.flushArrears()).isOne();
    putWide(ROOM);
    assertThat(node.store.hasRoom()).isFalse();

    node.machine.workers().runAll();
    assertThat(node.store.hasRoom()).isTrue();
    node.assertHolds(records);
  }

  @Test
  void aReplayWritesWhatTheHeapHasNoRoomFor() throws IOException {
    node.store.beginReplay();
    putWide(10 * ROOM);
    node.store.endReplay();

    assertThat(node.store.stats().records()).isGreaterThan(8 * ROOM);
    node.assertHolds(records);
    node.flush();
    node.restart();
    node.assertHolds(records);
  }

  @Test
  void aReplayOnAFullDiskKeepsEveryRecord() {
    node.machine.disk().setCapacity(100_000);
    node.store.beginReplay();
    putWide(3 * ROOM);
    node.store.endReplay();

    assertThat(node.store.hasRoom()).isFalse();
    node.assertHolds(records);
  }

  private void putWide(int count) {
    for (int i = 0; i < count; i++) {
      Position position = node.anyPosition();
      byte[] payload = new byte[WIDE_BYTES];
      node.random.nextBytes(payload);
      node.store.put(position, node.now(), payload, payload.length);
      records.put(position, TestStore.describe(new KeyRecords.Stored(node.now(), payload)));
    }
  }
}
