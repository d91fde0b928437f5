package io.tallyhall.storage.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.storage.DamagedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LayoutTest {
  static final Bounds LOW = new Bounds(Position.MIN, new Position(0, -1, -1));
  static final Bounds HIGH = new Bounds(new Position(1, 0, 0), Position.MAX);
  private static final long DAY_MS = TimeUnit.DAYS.toMillis(1);

  private final TestStore node = new TestStore(1);

  LayoutTest() throws IOException {}

  @Test
  void aPastWindowBecomesSmallFilesThatEachLieInOneRange() throws IOException {
    Map<Position, String> records = node.putMany(3_000);

    node.closeWindow(LOW, HIGH);
    node.restart();

    assertThat(MergedRows.chains(node.files())).hasSize(1);
    assertThat(node.files())
        .allMatch(file -> file.summary.closed() && file.summary.records() <= 512)
        .allMatch(file -> LOW.covers(file.bounds()) || HIGH.covers(file.bounds()));
    node.assertHolds(records);
    Position middle = node.store.midpoint(HIGH).orElseThrow();
    assertThat(
            (double) node.store.bytesWithin(new Bounds(HIGH.first(), middle))
                / node.store.bytesWithin(HIGH))
        .isBetween(0.45, 0.55);
  }

  @Test
  void beforeFormat6NothingIsWrittenThatRelease05CannotRead() throws IOException {
    node.retentionMs = 35 * DAY_MS;
    node.putMany(1_000);
    node.flush();
    node.machine.advanceMillis(10 * DAY_MS);

    assertThat(node.files()).isNotEmpty().noneMatch(file -> file.summary.hasLayout());
    assertThat(Manifest.load(node.machine.disk()).encode()[0]).isEqualTo((byte) 2);
  }

  @Test
  void aKeyMeetsFewFiltersAt35DaysAndOutstaysThemByFiveAtMost() throws IOException {
    node.retentionMs = 35 * DAY_MS;
    TreeMap<Long, Map<Position, String>> byTime = new TreeMap<>();
    for (int window = 0; window < 45 * 8; window++) {
      byTime.put(node.now(), node.putMany(20));
      node.closeWindow(LOW, HIGH);
      assertThat(MergedRows.chains(node.files())).hasSizeLessThanOrEqualTo(23);
    }
    node.restart();

    byTime.tailMap(node.now() - node.retentionMs).values().forEach(node::assertHolds);
    assertThat(
            byTime.headMap(node.now() - 40 * DAY_MS).values().stream()
                .flatMap(old -> old.keySet().stream()))
        .isNotEmpty()
        .allMatch(key -> node.find(key).equals(TestStore.ABSENT));
  }

  @Test
  void joiningWindowsChangesNoRecordThatIsExportedOrTallied() throws IOException {
    node.retentionMs = 35 * DAY_MS;
    Map<Position, String> newest = new TreeMap<>();
    List<Position> reused = Stream.generate(node::anyPosition).limit(30).toList();
    for (int window = 0; window < 40; window++) {
      newest.putAll(node.putMany(50));
      reused.forEach(key -> newest.put(key, node.put(key, node.now())));
      node.flush();
      node.machine.advanceMillis(Row.WINDOW_MS);
    }
    List<String> records = describe(node.export(Bounds.ALL));
    List<RecordTally> tallies = scan().stream().flatMap(step -> step.tallies().stream()).toList();

    node.machine.advanceMillis(5 * DAY_MS);
    node.closeWindow(LOW, HIGH);

    assertThat(MergedRows.chains(node.files())).hasSizeLessThanOrEqualTo(3);
    node.assertHolds(newest);
    assertThat(records).hasSize(40 * 80);
    assertThat(describe(node.export(Bounds.ALL))).isEqualTo(records);
    assertThat(describe(scan().stream().map(RecordScan.Step::chunk).toList())).isEqualTo(records);
    assertThat(scan().stream().flatMap(step -> step.tallies().stream()))
        .hasSize(40)
        .isEqualTo(tallies);
  }

  @Test
  void aLateRecordDoesNotHaveItsWindowRewritten() {
    long thenMs = node.now();
    node.putMany(3_000);
    node.closeWindow(LOW, HIGH);
    List<RecordFile> before = node.files();

    node.put(node.anyPosition(), thenMs);
    node.closeWindow(LOW, HIGH);

    assertThat(node.files()).containsAll(before).hasSize(before.size() + 1);
  }

  @Test
  void aRangeThatLeavesIsFreedWithNoRewrite() {
    TreeMap<Position, String> records = node.putMany(3_000);
    node.closeWindow(LOW, HIGH);
    List<RecordFile> staying =
        node.files().stream().filter(file -> HIGH.covers(file.bounds())).toList();

    free(LOW);

    assertThat(node.files()).isEqualTo(staying);
    assertThat(node.machine.disk().list()).hasSize(staying.size() + 1);
    node.assertHolds(records.tailMap(HIGH.first()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRangeIsCutOutOfFilesThatItShares(boolean closed) {
    TreeMap<Position, String> records = node.putMany(3_000);
    node.flush();
    if (closed) {
      node.closeWindow(Bounds.ALL);
    }

    free(LOW);

    Map<Position, String> kept = records.tailMap(HIGH.first());
    assertThat(node.store.stats().records()).isLessThan(kept.size() * 11L / 10);
    node.assertHolds(kept);
  }

  @Test
  void whatWasFreedIsLostToAReplicaThatNeedsItUntilItIsCopiedAgain() throws IOException {
    Map<Position, String> records = node.putMany(1_000);
    List<byte[]> copy = node.export(LOW);
    free(LOW);
    node.restart();
    assertThat(node.store.isDamaged(Bounds.ALL)).isFalse();
    assertThatThrownBy(() -> node.export(LOW)).isInstanceOf(DamagedException.class);

    node.store.setRanges(List.of(LOW, HIGH));

    assertThat(node.store.isDamaged(LOW)).isTrue();
    assertThat(node.store.isDamaged(HIGH)).isFalse();
    assertThat(records.keySet()).noneMatch(key -> node.find(key).equals(TestStore.ABSENT));
    node.importAll(LOW, copy);
    node.store.setRanges(List.of(LOW, HIGH));
    node.assertHolds(records);
  }

  @Test
  void aRangeThatComesBackIsNoLongerFreed() throws IOException {
    Map<Position, String> records = node.putMany(1_000);
    List<byte[]> copy = node.export(LOW);
    free(LOW);

    node.importAll(LOW, copy);
    node.closeWindow(LOW, HIGH);

    node.assertHolds(records);
  }

  @Test
  void aCrashAtAnyStepOfClosingAndFreeingLosesNothingThatIsHeld() throws IOException {
    int crashes = 0;
    for (int step = 0; crashes == step; step++) {
      TestStore crashing = new TestStore(1);
      TreeMap<Position, String> records = crashing.putMany(700);
      crashing.flush();
      crashing.machine.disk().crashAfter(step);
      try {
        crashing.closeWindow(Bounds.ALL);
        crashing.store.free(PositionSet.of(List.of(LOW)));
        crashing.machine.workers().runAll();
        crashing.machine.disk().crashAfter(Integer.MAX_VALUE);
      } catch (MemoryDisk.Crash _) {
        crashes++;
      }
      crashing.restart();
      crashing.store.setRanges(List.of(Bounds.ALL));

      crashing.assertHolds(records.tailMap(HIGH.first()));
      assertThat(records.keySet()).noneMatch(key -> crashing.find(key).equals(TestStore.ABSENT));
    }
    assertThat(crashes).isGreaterThan(30);
  }

  private void free(Bounds bounds) {
    node.store.useFormat6();
    node.store.free(PositionSet.of(List.of(bounds)));
    node.machine.workers().runAll();
  }

  private List<RecordScan.Step> scan() {
    List<RecordScan.Step> steps = new ArrayList<>();
    RecordExport export = node.store.exportEnded(Bounds.ALL, 0, Long.MAX_VALUE);
    export.next(node.store.scan(0, 0, Long.MAX_VALUE), 100_000, steps::addAll, _ -> {});
    node.machine.workers().runAll();
    export.close();
    return steps;
  }

  private static List<String> describe(List<byte[]> chunks) {
    List<String> records = new ArrayList<>();
    for (byte[] chunk : chunks) {
      ExportedRecords.forEach(
          chunk, (key, record) -> records.add(key + TestStore.describe(record)));
    }
    Collections.sort(records);
    return records;
  }
}
