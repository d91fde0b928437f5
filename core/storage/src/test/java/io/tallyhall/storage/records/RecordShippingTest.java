package io.tallyhall.storage.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.platform.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RecordShippingTest {
  private static final Bounds RANGE =
      new Bounds(new Position(0, 1L << 62, 0), new Position(1, -1L << 62, -1));

  private final TestStore source = new TestStore(1);
  private final TestStore target = new TestStore(2);

  RecordShippingTest() throws IOException {}

  @Test
  void aSnapshotCarriesUnsealedRecordsAndIsSyncedBeforeItEnds() throws IOException {
    TreeMap<Position, String> records = source.putMany(2_000);
    records.put(RANGE.first(), source.put(RANGE.first(), source.now() - 2 * Row.WINDOW_MS));
    records.put(RANGE.last(), source.put(RANGE.last(), source.now()));
    target.importAll(RANGE, source.export(RANGE));
    target.restart();
    records.replaceAll((key, record) -> RANGE.contains(key) ? record : TestStore.ABSENT);
    target.assertHolds(records);
  }

  @Test
  void anExportByTimeHasBothEndsAndNothingThatWasPutAfterItBegan() throws IOException {
    long now = source.now();
    List<Position> wanted = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      Position position = source.anyPosition();
      source.put(position, now + i % 4);
      if (i % 4 == 1 || i % 4 == 2) {
        wanted.add(position);
      }
    }
    RecordExport export = source.store.exportEnded(Bounds.ALL, now + 1, now + 2);
    for (int i = 0; i < 400; i++) {
      source.put(source.anyPosition(), now + 2);
    }
    List<Position> found = new ArrayList<>();
    source.drain(export).forEach(chunk -> ExportedRecords.forEach(chunk, (at, _) -> found.add(at)));
    assertThat(found).containsExactlyInAnyOrderElementsOf(wanted);
  }

  @Test
  void anExportThatSkipsMostOfAFileStillReadsItInSmallSteps() throws IOException {
    source.putMany(2_000);
    source.flush();
    List<byte[]> chunks = source.drain(source.store.exportEnded(Bounds.ALL, 0, 1));
    assertThat(chunks).hasSizeGreaterThan(10).allMatch(ExportedRecords::isEmpty);
  }

  @Test
  void anExportOutlivesTheMergingAndExpiryOfItsFiles() throws IOException {
    Map<Position, String> records = source.putMany(500);
    RecordExport export = source.store.export(Bounds.ALL, 0);
    source.putMany(2_000);
    source.flush();
    source.machine.advanceMillis(2 * TestStore.RETENTION_MS);
    target.importAll(Bounds.ALL, source.drain(export));
    target.assertHolds(records);
    source.machine.workers().runAll();
    assertThat(source.machine.disk().list()).containsExactly("records");
  }

  @Test
  void anExportSinceAMarkHasAllLaterRecordsAndLeavesOutOldFiles() throws IOException {
    source.putMany(3_000);
    long mark = source.store.mark();
    Map<Position, String> later = source.putMany(300);
    target.importAll(Bounds.ALL, source.drain(source.store.export(Bounds.ALL, mark)));
    target.assertHolds(later);
    assertThat(target.store.stats().records()).isLessThan(2_000);
  }

  @Test
  void anEmptyRangeShipsNothing() throws IOException {
    assertThat(source.export(RANGE)).isEmpty();
    target.importAll(RANGE, List.of());
    assertThat(target.store.stats().files()).isZero();
  }

  @Test
  void aSkippedDamagedOrStrayChunkFailsTheImportAndLeavesNothing() throws IOException {
    source.putMany(2_000);
    List<byte[]> chunks = source.export(Bounds.ALL);
    List<byte[]> skipped = new ArrayList<>(chunks);
    skipped.remove(1);
    List<byte[]> damaged = new ArrayList<>(chunks);
    damaged.set(2, chunks.get(2).clone());
    damaged.get(2)[40] ^= 1;

    assertThatThrownBy(() -> target.importAll(Bounds.ALL, skipped))
        .hasMessageContaining("out of order");
    assertThatThrownBy(() -> target.importAll(Bounds.ALL, damaged))
        .hasMessageContaining("checksum");
    assertThatThrownBy(() -> target.importAll(RANGE, chunks)).hasMessageContaining("out of place");
    assertThat(target.machine.disk().list()).containsExactly("records");
    assertThat(target.machine.disk().openFiles()).isZero();
  }

  @Test
  void anImportOntoAFullDiskFailsAndGivesTheRoomBack() throws IOException {
    source.putMany(2_000);
    target.machine.disk().setCapacity(10_000);
    assertThatThrownBy(() -> target.importAll(Bounds.ALL, source.export(Bounds.ALL)))
        .isInstanceOf(Disk.FullException.class);
    assertThat(target.machine.disk().list()).containsExactly("records");
  }
}
