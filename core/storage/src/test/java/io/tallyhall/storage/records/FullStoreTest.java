package io.tallyhall.storage.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.platform.Workers;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.storage.Shortage;
import io.tallyhall.storage.Shortage.Level;
import io.tallyhall.storage.Shortage.Resource;
import io.tallyhall.storage.StorageSettings;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullStoreTest {
  private static final long HOUR_MS = TimeUnit.HOURS.toMillis(1);

  @Test
  void aShortDiskStillJoinsTheSmallFilesThatExportsLeave() throws IOException {
    TestStore shortOfDisk = new TestStore(1);
    shortOfDisk.machine.disk().setCapacity(StorageSettings.TINY.reserveBytes() / 2);
    shortOfDisk.machine.advanceMillis(1_000);

    for (int round = 0; round < 40; round++) {
      shortOfDisk.store.put(shortOfDisk.anyPosition(), shortOfDisk.now(), new byte[1], 1);
      shortOfDisk.export(Bounds.ALL);
    }

    assertThat(shortOfDisk.store.hasRoom()).isFalse();
    assertThat(shortOfDisk.store.stats().files()).isLessThan(16);
  }

  @Test
  void expiryFreesADiskWithNoRoomForTheManifest() throws IOException {
    TestStore node = new TestStore(1);
    node.putMany(5_000);
    node.flush();
    node.machine.disk().setCapacity(node.machine.disk().usedBytes());
    // These fill the disk with merges and tables that are never saved.
    node.putMany(300);

    node.machine.advanceMillis(30 * HOUR_MS);
    for (int i = 0; i < 3; i++) {
      node.machine.advanceMillis(10_000);
    }

    assertThat(node.machine.disk().list()).containsExactly("records");
    assertThat(node.store.shortage()).isNull();
  }

  @Test
  void expiryFreesTheInputsOfAMergeThatCouldNotBeSaved() throws IOException {
    TestStore node = new TestStore(1);
    while (node.store.stats().merges() == 0) {
      node.put(node.anyPosition(), node.now());
      while (node.machine.workers().runOne(Workers.Lane.FLUSH)) {}
    }
    while (node.machine.workers().runOne(Workers.Lane.MERGE)) {}
    node.machine.disk().setCapacity(0);

    node.machine.advanceMillis(30 * HOUR_MS);
    node.machine.advanceMillis(10_000);

    assertThat(RecordFile.NAMES.list(node.machine.disk())).isEmpty();
  }

  @Test
  void noMergeKeepsItsFilesOnceOneHasFoundTheDiskFull() throws IOException {
    TestStore node = new TestStore(1);
    for (int i = 0; node.store.stats().merges() < 8; i++) {
      node.put(node.anyPosition(), node.now() - (i % 10) * HOUR_MS);
      while (node.machine.workers().runOne(Workers.Lane.FLUSH)) {}
    }
    node.machine.disk().setCapacity(0);

    while (node.machine.workers().runOne(Workers.Lane.MERGE)) {}

    assertThat(node.store.stats().merges()).isZero();
  }

  @Test
  void aCrashAtAnyStepOfFreeingAFullDiskLosesNothingAndRemembersWhatItForgot() throws IOException {
    for (int step = 0; step < 60; step++) {
      TestStore node = new TestStore(step);
      long oldMs = node.now();
      Map<Position, String> old = node.putMany(300);
      node.flush();
      node.machine.advanceMillis(20 * HOUR_MS);
      Map<Position, String> recent = node.putMany(300);
      node.flush();
      // Somebody else takes whatever is freed.
      node.machine.disk().setCapacity(0);
      node.machine.disk().crashAfter(step);
      try {
        node.machine.advanceMillis(10 * HOUR_MS);
      } catch (MemoryDisk.Crash _) {
        // Each step is a different point.
      }
      node.retentionMs = 100 * HOUR_MS;
      node.restart();

      assertThat(node.store.check().unusableFiles()).isEmpty();
      assertThat(node.store.isDamaged(Bounds.ALL)).isFalse();
      node.assertHolds(recent);
      if (node.store.remembersSinceMs(node.now()) <= oldMs) {
        node.assertHolds(old);
      }
      node.machine.disk().setCapacity(1 << 30);
      node.machine.advanceMillis(1_000);
      assertThat(node.machine.disk().list()).noneMatch(name -> name.startsWith("expired-"));
    }
  }

  @Test
  void aTombstoneStandsOnlyForItsOwnFile() throws IOException {
    TestStore other = new TestStore(1);
    other.putMany(10);
    other.flush();
    other.machine.disk().setCapacity(0);
    other.machine.advanceMillis(30 * HOUR_MS);
    List<String> strays =
        other.machine.disk().list().stream().filter(n -> !n.equals("records")).toList();
    assertThat(strays).singleElement().asString().startsWith("expired-");

    TestStore node = new TestStore(2);
    node.putMany(10);
    node.flush();
    node.machine.kill();
    node.machine.disk().takeFrom(other.machine.disk(), RecordFile.NAMES.of(1));
    node.machine.disk().takeFrom(other.machine.disk(), strays.getFirst());
    node.open();
    assertThat(node.store.check().unusableFiles()).containsExactly(RecordFile.NAMES.of(1));
  }

  @Test
  void aStoreIsShortBeforeItIsFullAndFullBeforeItsBound() throws IOException {
    TestStore node = new TestStore(1, withIndex(100_000));
    while (node.store.shortage() == null) {
      node.putMany(1);
    }
    assertThat(node.store.shortage()).isEqualTo(new Shortage(Resource.INDEX_MEMORY, Level.SHORT));
    while (!new Shortage(Resource.INDEX_MEMORY, Level.FULL).equals(node.store.shortage())) {
      node.putMany(1);
    }
    node.flush();
    assertThat(node.store.stats().memoryBytes()).isBetween(95_000L, 100_000L);
  }

  @Test
  void recordsThatCannotBeRefusedGetSmallerFilters() throws IOException {
    TestStore node = new TestStore(1, withIndex(50_000));
    Map<Position, String> records = node.putMany(20_000);
    node.flush();
    // Only the files' block indexes cannot shrink.
    assertThat(node.store.stats().memoryBytes()).isLessThan(55_000);
    node.assertHolds(records);
  }

  @ParameterizedTest
  @ValueSource(ints = {95, 60, 20})
  void aRestartWithLessMemoryKeepsToItAndFindsEveryRecord(int percent) throws IOException {
    TestStore node = new TestStore(1, withIndex(Long.MAX_VALUE));
    Map<Position, String> records = node.putMany(20_000);
    node.flush();
    long bound = node.store.stats().memoryBytes() * percent / 100;
    node.settings = withIndex(bound);
    node.restart();

    assertThat(node.store.stats().memoryBytes()).isBetween(bound / 2, bound);
    assertThat(node.store.shortage()).isEqualTo(new Shortage(Resource.INDEX_MEMORY, Level.FULL));
    records.forEach(
        (position, record) -> {
          long[] probe = new long[1];
          node.store.probeFiles(new Position[] {position}, 1, probe);
          assertThat(node.find(position, probe[0])).isEqualTo(record);
        });
  }

  @Test
  void anImportThatWouldPassTheIndexMemoryFailsAndGivesItBack() throws IOException {
    TestStore source = new TestStore(1, withIndex(Long.MAX_VALUE));
    source.putMany(20_000);
    List<byte[]> chunks = source.export(Bounds.ALL);
    TestStore target = new TestStore(2, withIndex(source.store.stats().memoryBytes() * 3 / 2));
    target.importAll(Bounds.ALL, chunks);
    RecordStore.Stats before = target.store.stats();

    assertThatThrownBy(() -> target.importAll(Bounds.ALL, chunks))
        .isInstanceOf(RecordImport.NoRoomException.class)
        .hasMessageContaining("index_memory");
    assertThat(target.store.stats()).isEqualTo(before);
    assertThat(target.store.shortage()).isNull();
  }

  private static StorageSettings withIndex(long bytes) {
    return new StorageSettings(2 << 10, 8 << 10, 256, 8 << 10, bytes, 64 << 10);
  }
}
