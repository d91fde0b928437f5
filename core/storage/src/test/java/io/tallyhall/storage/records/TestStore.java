package io.tallyhall.storage.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.platform.AgreedClock;
import io.tallyhall.platform.Workers;
import io.tallyhall.platform.fake.FakeMachine;
import io.tallyhall.storage.KeyRecords;
import io.tallyhall.storage.StorageSettings;
import io.tallyhall.storage.log.LogPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A record store on a fake machine, with calls that wait for its workers. */
final class TestStore {
  static final long RETENTION_MS = TimeUnit.HOURS.toMillis(24);
  static final String ABSENT = "absent";
  static final String UNAVAILABLE = "unavailable";

  final FakeMachine machine;
  final SplittableRandom random;
  RecordStore store;
  boolean clockKnown = true;
  boolean clockWitnessed = true;
  long retentionMs = RETENTION_MS;
  long skewMs;

  /** For the next start. */
  StorageSettings settings;

  TestStore(long seed) throws IOException {
    this(seed, StorageSettings.TINY);
  }

  TestStore(long seed, StorageSettings settings) throws IOException {
    this.settings = settings;
    machine = new FakeMachine(seed);
    random = new SplittableRandom(seed);
    open();
  }

  void open() throws IOException {
    AgreedClock clock =
        new AgreedClock() {
          @Override
          public boolean isKnown() {
            return clockKnown;
          }

          @Override
          public boolean isWitnessed() {
            return clockWitnessed;
          }

          @Override
          public long millis() {
            return now();
          }
        };
    store = RecordStore.open(machine.environment(), settings, clock, () -> retentionMs);
    store.check().keep(StoreVersion.UNNUMBERED, () -> LogPosition.UNKNOWN);
  }

  void restart() throws IOException {
    machine.powerCut();
    open();
  }

  long now() {
    return machine.clock().millis() + skewMs;
  }

  /** Mostly random, but often sharing a workspace or most of a key with others. */
  Position anyPosition() {
    return new Position(
        random.nextInt(4) == 0 ? random.nextLong() : random.nextInt(3) - 1,
        random.nextInt(4) == 0 ? random.nextInt(3) - 1 : random.nextLong(),
        random.nextLong());
  }

  /** Returns the record as {@link #find} would. */
  String put(Position position, long endedAtMs) {
    byte[] payload =
        new byte
            [random.nextInt(200) == 0
                ? KeyRecords.MAX_PAYLOAD_BYTES
                : random.nextInt(random.nextInt(10) == 0 ? 40 : 8)];
    random.nextBytes(payload);
    store.put(position, endedAtMs, payload, payload.length);
    return describe(new KeyRecords.Stored(endedAtMs, payload));
  }

  TreeMap<Position, String> putMany(int count) {
    TreeMap<Position, String> records = new TreeMap<>();
    for (int i = 0; i < count; i++) {
      Position position = anyPosition();
      records.put(position, put(position, now() + i));
      machine.workers().runAll();
    }
    return records;
  }

  /** Lets the current window pass, and closes it at the ends of those ranges. */
  void closeWindow(Bounds... ranges) {
    flush();
    store.useFormat6();
    store.setRanges(List.of(ranges));
    machine.advanceMillis(Row.WINDOW_MS + Layout.PAST_AFTER_MS + 10_000);
  }

  List<RecordFile> files() {
    return ((Catalog) store.check()).files();
  }

  void flush() {
    List<String> events = new ArrayList<>();
    store.flush(() -> events.add("flushed"));
    assertThat(events).isEmpty();
    machine.workers().runAll();
    assertThat(events).containsExactly("flushed");
  }

  void find(Position position, Consumer<String> answer) {
    find(position, KeyRecords.NOTHING_RULED_OUT, answer);
  }

  private void find(Position position, long ruledOut, Consumer<String> answer) {
    store.find(
        position,
        ruledOut,
        new KeyRecords.Lookup() {
          @Override
          public void found(KeyRecords.Stored record) {
            answer.accept(describe(record));
          }

          @Override
          public void absent() {
            answer.accept(ABSENT);
          }

          @Override
          public void unavailable() {
            answer.accept(UNAVAILABLE);
          }
        });
  }

  String find(Position position) {
    return find(position, KeyRecords.NOTHING_RULED_OUT);
  }

  String find(Position position, long ruledOut) {
    List<String> answers = new ArrayList<>();
    find(position, ruledOut, answers::add);
    while (answers.isEmpty()) {
      assertThat(machine.workers().runOne(Workers.Lane.READ)).isTrue();
    }
    assertThat(answers).hasSize(1);
    return answers.getFirst();
  }

  void assertHolds(Map<Position, String> records) {
    records.forEach(
        (position, record) -> {
          long[] ruledOut = new long[1];
          store.probeFiles(new Position[] {position}, 1, ruledOut);
          assertThat(find(position)).isEqualTo(record);
          if (ruledOut[0] != KeyRecords.NOTHING_RULED_OUT) {
            assertThat(find(position, ruledOut[0])).isEqualTo(record);
          }
        });
  }

  List<byte[]> export(Bounds bounds) throws IOException {
    return drain(store.export(bounds, 0));
  }

  List<byte[]> drain(RecordExport export) throws IOException {
    List<byte[]> chunks = new ArrayList<>();
    List<IOException> failures = new ArrayList<>();
    for (int asked = 0; chunks.size() == asked; asked++) {
      export.next(chunk -> chunk.ifPresent(chunks::add), failures::add);
      machine.workers().runAll();
    }
    export.close();
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
    return chunks;
  }

  void importAll(Bounds bounds, List<byte[]> chunks) throws IOException {
    importAll(store.beginImport(bounds), chunks);
  }

  void importAll(RecordImport incoming, List<byte[]> chunks) throws IOException {
    List<Optional<IOException>> endings = new ArrayList<>();
    Consumer<IOException> failed = failure -> endings.add(Optional.of(failure));
    chunks.forEach(chunk -> incoming.add(chunk, () -> {}, failed));
    incoming.finish(() -> endings.add(Optional.empty()), failed);
    machine.workers().runAll();
    assertThat(endings).hasSize(1);
    if (endings.getFirst().isPresent()) {
      throw endings.getFirst().get();
    }
  }

  static String describe(KeyRecords.Stored record) {
    return record.endedAtMs() + ":" + HexFormat.of().formatHex(record.payload());
  }
}
