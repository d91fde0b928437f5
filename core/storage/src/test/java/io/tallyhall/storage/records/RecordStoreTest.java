package io.tallyhall.storage.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.platform.Workers;
import io.tallyhall.storage.StorageSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RecordStoreTest {
  private static final long HOUR_MS = TimeUnit.HOURS.toMillis(1);

  private final TestStore node = new TestStore(1);

  RecordStoreTest() throws IOException {}

  @Test
  void recordsAreFoundInTablesInFilesAndAfterAPowerCut() throws IOException {
    Map<Position, String> records = node.putMany(3_000);
    node.assertHolds(records);
    node.flush();
    node.restart();
    node.assertHolds(records);
    assertThat(node.find(node.anyPosition())).isEqualTo(TestStore.ABSENT);
    assertThat(node.store.stats().files()).isLessThan(20);
  }

  @Test
  void theNewestRecordWinsWhereverEachLies() {
    Position key = node.anyPosition();
    node.put(key, node.now() - 48 * HOUR_MS);
    String newest = node.put(key, node.now());
    assertThat(node.find(key)).isEqualTo(newest);
    node.flush();
    node.put(key, node.now() - 24 * HOUR_MS);
    assertThat(node.find(key)).isEqualTo(newest);
    node.flush();
    assertThat(node.find(key)).isEqualTo(newest);
    node.putMany(1_000);
    assertThat(node.find(key)).isEqualTo(newest);
  }

  @Test
  void recordsOutliveTheirRetentionByAMarginAndThenLeaveTheDisk() {
    Map<Position, String> records = node.putMany(500);
    node.flush();
    node.machine.advanceMillis(TestStore.RETENTION_MS + RecordStore.MARGIN_MS);
    node.assertHolds(records);
    node.machine.advanceMillis(HOUR_MS);
    assertThat(node.machine.disk().list()).containsExactly("records");
    assertThat(node.machine.disk().openFiles()).isZero();
    assertThat(node.store.stats().memoryBytes()).isZero();
  }

  @Test
  void nothingExpiresWithoutAnAgreedTime() {
    Map<Position, String> records = node.putMany(500);
    node.clockKnown = false;
    node.machine.advanceMillis(48 * HOUR_MS);
    node.assertHolds(records);
  }

  @Test
  void aPromptResendNeedsNoDiskRead() {
    Map<Position, String> records = node.putMany(100);
    node.flush();
    node.machine.advanceMillis(20_000);
    node.assertHolds(records);
    assertThat(node.store.stats().reads()).isZero();
    node.machine.advanceMillis(20_000);
    node.assertHolds(records);
    assertThat(node.store.stats().reads()).isEqualTo(100);
  }

  @Test
  void aReadUnderWayOutlivesTheMergeOfItsFile() throws IOException {
    TreeMap<Position, String> records = node.putMany(10);
    node.flush();
    node.restart();
    List<String> answers = new ArrayList<>();
    node.find(records.firstKey(), answers::add);
    for (int i = 0; i < 500; i++) {
      node.put(node.anyPosition(), node.now());
      node.machine.workers().runOne(Workers.Lane.FLUSH);
      node.machine.workers().runOne(Workers.Lane.MERGE);
    }
    assertThat(answers).isEmpty();
    node.machine.workers().runAll();
    assertThat(answers).containsExactly(records.firstEntry().getValue());
  }

  @Test
  void flushesAreInArrearsOnlyOnceTablesQueue() {
    int table = StorageSettings.TINY.tableRecords();
    putWithoutWorkers(table);
    assertThat(node.store.flushArrears()).isZero();
    putWithoutWorkers(3 * table);
    assertThat(node.store.flushArrears()).isOne();
    node.machine.workers().runAll();
    assertThat(node.store.flushArrears()).isZero();
  }

  @Test
  void aMergeIsInArrearsOnceNewRecordsOvertakeIt() {
    while (node.store.stats().merges() == 0) {
      putWithoutWorkers(1);
      node.machine.workers().runOne(Workers.Lane.FLUSH);
    }
    assertThat(node.store.mergeArrears()).isZero();
    for (int i = 0; i < 8 * StorageSettings.TINY.tableRecords(); i++) {
      putWithoutWorkers(1);
      node.machine.workers().runOne(Workers.Lane.FLUSH);
    }
    assertThat(node.store.mergeArrears()).isOne();
    node.machine.workers().runAll();
    assertThat(node.store.mergeArrears()).isZero();
  }

  private void putWithoutWorkers(int records) {
    for (int i = 0; i < records; i++) {
      node.put(node.anyPosition(), node.now());
    }
  }

  @Test
  void aFullDiskRefusesNewWorkButEvictsNothingAndThenRecovers() throws IOException {
    node.machine.disk().setCapacity(3_000);
    Map<Position, String> records = node.putMany(1_000);
    List<String> events = new ArrayList<>();
    node.store.flush(() -> events.add("flushed"));
    node.machine.advanceMillis(1_000);
    assertThat(node.store.hasRoom()).isFalse();
    assertThat(events).isEmpty();
    node.assertHolds(records);

    node.machine.disk().setCapacity(1 << 20);
    node.machine.advanceMillis(1_000);
    assertThat(node.store.hasRoom()).isTrue();
    assertThat(events).containsExactly("flushed");
    node.restart();
    node.assertHolds(records);
  }

  @Test
  void filtersBeyondTheirMemoryRefuseNewWorkUntilTheyExpire() throws IOException {
    TestStore small = new TestStore(1, StorageSettings.TINY.withMemoryBytes(1_000));
    small.assertHolds(small.putMany(500));
    assertThat(small.store.hasRoom()).isFalse();
    small.machine.advanceMillis(26 * HOUR_MS);
    assertThat(small.store.hasRoom()).isTrue();
  }

  @Test
  void aFailedSyncStopsTheNode() {
    node.machine.disk().failNextSync();
    assertThatThrownBy(() -> node.putMany(100)).isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void theMidpointHalvesTheBytesOfItsBounds() {
    node.putMany(5_000);
    for (Bounds bounds : List.of(Bounds.ALL, Bounds.ofWorkspace(new Position(1, 0, 0)))) {
      Position cut = node.store.midpoint(bounds).orElseThrow();
      long all = node.store.bytesWithin(bounds);
      long upper = node.store.bytesWithin(new Bounds(cut, bounds.last()));
      assertThat(cut.keyLow()).isZero();
      assertThat((double) upper / all).isBetween(0.3, 0.7);
      assertThat(upper + node.store.bytesWithin(new Bounds(bounds.first(), cut.previous())))
          .isEqualTo(all);
    }
    assertThat(node.store.midpoint(Bounds.ofWorkspace(new Position(7, 0, 0)))).isEmpty();
  }

  @Test
  void aTypicalRecordTakesUnder28BytesOfDiskAndFewMissesReadIt() throws IOException {
    TestStore full = new TestStore(1, StorageSettings.DEFAULT);
    for (int i = 0; i < 400_000; i++) {
      full.store.put(
          new Position(i % 1_000, full.random.nextLong(), full.random.nextLong()),
          full.now(),
          new byte[5],
          5);
      if (i % 1_000 == 0) {
        full.machine.workers().runAll();
      }
    }
    full.flush();
    for (int i = 0; i < 100_000; i++) {
      assertThat(full.find(new Position(5, full.random.nextLong(), 0))).isEqualTo(TestStore.ABSENT);
    }
    RecordStore.Stats stats = full.store.stats();
    assertThat(stats.records()).isEqualTo(400_000);
    assertThat(stats.diskBytes()).isLessThan(28 * stats.records());
    assertThat(stats.reads()).isLessThan(100);
  }
}
