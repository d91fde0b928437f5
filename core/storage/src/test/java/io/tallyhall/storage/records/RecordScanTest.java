package io.tallyhall.storage.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.KeyRecords;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Stores with the same records give the same tallies, and any difference shows. */
class RecordScanTest {
  private static final Bounds RANGE = new Bounds(new Position(0, 5, 0), new Position(-1, 0, 0));

  private final TestStore one = new TestStore(1);
  private final TestStore other = new TestStore(2);
  private final TreeMap<Position, KeyRecords.Stored> records = new TreeMap<>();
  private final List<byte[]> sent = new ArrayList<>();
  private final List<IOException> failures = new ArrayList<>();
  private final long now = one.now();

  RecordScanTest() throws IOException {
    for (int i = 0; i < 3_000; i++) {
      Position position = one.anyPosition();
      long endedAtMs = now - one.random.nextLong(3 * Row.WINDOW_MS);
      records.put(position, new KeyRecords.Stored(endedAtMs, new byte[] {(byte) i, 7}));
      put(one, position, records.get(position));
    }
  }

  @Test
  void talliesDoNotDependOnOrderFilesOrRepeats() {
    records.descendingMap().forEach((position, record) -> put(other, position, record));
    records.forEach((position, record) -> put(other, position, record));
    List<RecordTally> tallies = scan(other, 0);
    assertThat(positionsSent())
        .containsExactlyInAnyOrderElementsOf(
            records.keySet().stream().filter(RANGE::contains).toList());
    assertThat(RecordSpan.ALL.tally(sent)).map(RecordSpan.Tallied::tally).isEqualTo(tallies);
    assertThat(scan(one, 0)).hasSizeGreaterThan(2).isEqualTo(tallies);
  }

  @Test
  void olderRecordsAreCountedButNotSent() {
    List<RecordTally> all = scan(one, 0);
    long sinceMs = records.ceilingEntry(RANGE.first()).getValue().endedAtMs();
    assertThat(scan(one, sinceMs)).isEqualTo(all);
    assertThat(positionsSent())
        .containsExactlyInAnyOrderElementsOf(
            records.keySet().stream()
                .filter(key -> RANGE.contains(key) && records.get(key).endedAtMs() >= sinceMs)
                .toList());
  }

  @Test
  void aWindowIsReadAgainOnlyOnceItsFilesChange() {
    one.flush();
    List<RecordTally> first = scan(one, Long.MAX_VALUE);
    assertThat(sent).hasSizeGreaterThan(1);
    assertThat(scan(one, Long.MAX_VALUE)).isEqualTo(first);
    assertThat(sent).as("the steps").hasSize(1);
    RecordTally oldest = first.getFirst();
    one.put(RANGE.first(), oldest.windowMs());
    assertThat(scan(one, Long.MAX_VALUE).getFirst().count()).isEqualTo(oldest.count() + 1);
  }

  @Test
  void anotherKeyTimeOrOutcomeChangesTheDigest() {
    Position key = new Position(1, 2, 3);
    List<byte[]> chunks =
        List.of(
            ExportedRecords.chunkOf(key, new KeyRecords.Stored(5, new byte[] {1, 2})),
            ExportedRecords.chunkOf(key.next(), new KeyRecords.Stored(5, new byte[] {1, 2})),
            ExportedRecords.chunkOf(key, new KeyRecords.Stored(6, new byte[] {1, 2})),
            ExportedRecords.chunkOf(key, new KeyRecords.Stored(5, new byte[] {2, 1})),
            ExportedRecords.chunkOf(key, new KeyRecords.Stored(5, new byte[] {1, 2, 0})));
    assertThat(chunks)
        .map(chunk -> RecordSpan.ALL.tally(List.of(chunk)).getFirst().tally().digest())
        .doesNotHaveDuplicates();
  }

  @Test
  void aDamagedBlockFailsTheScanEvenIfNothingOfItIsSent() {
    one.flush();
    for (String name : one.machine.disk().list()) {
      if (!name.equals(Manifest.NAME)) {
        one.machine.disk().rot(name, one.machine.disk().size(name) / 3);
      }
    }
    scan(one, Long.MAX_VALUE);
    assertThat(failures).singleElement().isInstanceOf(DamagedException.class);
  }

  private static void put(TestStore store, Position position, KeyRecords.Stored record) {
    store.store.put(position, record.endedAtMs(), record.payload(), record.payload().length);
    store.machine.workers().runAll();
  }

  private List<RecordTally> scan(TestStore store, long sendFromMs) {
    RecordExport export = store.store.exportEnded(RANGE, 0, now);
    RecordScan scan = store.store.scan(0, sendFromMs, now);
    List<RecordScan.Step> steps = new ArrayList<>();
    while (failures.isEmpty() && (steps.isEmpty() || !steps.getLast().last())) {
      export.next(scan, 3, steps::addAll, failures::add);
      store.machine.workers().runAll();
    }
    export.close();
    sent.clear();
    steps.forEach(step -> sent.add(step.chunk()));
    return steps.stream().flatMap(step -> step.tallies().stream()).toList();
  }

  private List<Position> positionsSent() {
    List<Position> positions = new ArrayList<>();
    sent.forEach(chunk -> ExportedRecords.forEach(chunk, (at, _) -> positions.add(at)));
    return positions;
  }
}
