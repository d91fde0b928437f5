package io.tallyhall.storage.records;

import static io.tallyhall.storage.records.LayoutTest.HIGH;
import static io.tallyhall.storage.records.LayoutTest.LOW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.storage.DamagedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class FileCopyTest {
  private final TestStore source = new TestStore(1);
  private final TestStore target = new TestStore(2);
  private final TreeMap<Position, String> records = source.putMany(3_000);

  FileCopyTest() throws IOException {
    source.closeWindow(LOW, HIGH);
  }

  @Test
  void aRangesFilesArriveAsTheyAre() throws IOException {
    copy(source, HIGH);
    target.restart();

    assertThat(checksums(target, Bounds.ALL))
        .hasSizeGreaterThan(3)
        .isEqualTo(checksums(source, HIGH));
    target.assertHolds(records.tailMap(HIGH.first()));
  }

  @Test
  void theChildOfASplitGetsItsOwnRecordsAndNoOthers() throws IOException {
    Bounds child = new Bounds(new Position(0, 1L << 62, 0), new Position(1, -1L << 62, -1));
    records.putAll(source.putMany(500));

    copy(source, child);
    target.restart();

    records.replaceAll((key, record) -> child.contains(key) ? record : TestStore.ABSENT);
    target.assertHolds(records);
  }

  @Test
  void aCopyGoesOnAfterARestartAndFromAnotherReplica() throws IOException {
    TestStore other = new TestStore(1);
    other.putMany(3_000);
    other.closeWindow(LOW, HIGH);
    List<byte[]> all = chunks(source, RecordSpan.of(HIGH), List.of());
    RecordImport interrupted = target.store.beginImport(HIGH);
    interrupted.keepEachFile();
    all.subList(0, all.size() * 3 / 4).forEach(chunk -> interrupted.add(chunk, () -> {}, _ -> {}));
    target.machine.workers().runAll();
    target.restart();

    assertThat(copy(other, HIGH)).isLessThan(all.size() * 2 / 3);

    target.assertHolds(records.tailMap(HIGH.first()));
    assertThat(checksums(target, HIGH)).isEqualTo(checksums(source, HIGH));
  }

  @Test
  void aPartOfAFileDoesNotStandForTheRest() throws IOException {
    copy(source, new Bounds(HIGH.first(), new Position(1, 1L << 60, 0)));

    copy(source, HIGH);

    target.assertHolds(records.tailMap(HIGH.first()));
  }

  @Test
  void aFileThatIsBeingTrimmedDoesNotCountAsHeld() throws IOException {
    Bounds child = new Bounds(HIGH.first(), new Position(1, 1L << 60, 0));
    copy(source, HIGH);
    target.store.useFormat6();
    target.store.free(PositionSet.of(List.of(child)));

    copy(source, child);

    target.assertHolds(records.tailMap(HIGH.first()));
  }

  @Test
  void aMissingOrDamagedChunkFailsTheImportAndLeavesNothing() throws IOException {
    List<byte[]> chunks = chunks(source, RecordSpan.of(LOW), List.of());
    for (int i = 0; i < chunks.size(); i++) {
      List<byte[]> wrong = new ArrayList<>(chunks);
      byte[] damaged = wrong.remove(i).clone();
      assertThatThrownBy(() -> target.importAll(LOW, wrong)).isInstanceOf(DamagedException.class);
      damaged[source.random.nextInt(damaged.length)] ^= 1;
      wrong.add(i, damaged);
      assertThatThrownBy(() -> target.importAll(LOW, wrong)).isInstanceOf(DamagedException.class);
    }

    assertThat(target.machine.disk().list()).containsExactly("records");
    assertThat(target.machine.disk().openFiles()).isZero();
  }

  @Test
  void theScrubFindsARottenBlockAndOnlyItsRecordsAreFetched() throws IOException {
    copy(source, Bounds.ALL);
    target.machine.disk().rot(target.files().get(2).name(), 500);

    scrub();
    assertThat(target.store.losses()).hasSize(1);
    RecordSpan lost = target.store.losses().getFirst();
    RecordImport mend = target.store.beginMending(lost);
    target.importAll(mend, chunks(source, lost, mend.held()));

    assertThat(target.store.stats().records()).isBetween(3_001L, 3_010L);
    target.assertHolds(records);
    target.closeWindow(LOW, HIGH);
    assertThat(checksums(target, Bounds.ALL)).isEqualTo(checksums(source, Bounds.ALL));
    assertThat(target.files()).allMatch(file -> file.badBlocks.isEmpty());
  }

  @Test
  void theScrubRewritesAFileWhoseFilterHasRotted() throws IOException {
    copy(source, Bounds.ALL);
    String name = target.files().get(2).name();
    target.machine.disk().rot(name, target.machine.disk().size(name) - 200);

    scrub();
    target.restart();

    target.assertHolds(records);
  }

  private void scrub() {
    for (int second = 0; second < 60; second++) {
      target.machine.advanceMillis(1_000);
    }
  }

  /** Returns how many chunks it took. */
  private int copy(TestStore from, Bounds bounds) throws IOException {
    RecordImport incoming = target.store.beginImport(bounds);
    List<byte[]> chunks = chunks(from, RecordSpan.of(bounds), incoming.held());
    target.importAll(incoming, chunks);
    return chunks.size();
  }

  private static List<byte[]> chunks(TestStore from, RecordSpan span, List<Long> held)
      throws IOException {
    return from.drain(from.store.exportFiles(span, 0, held));
  }

  private static List<Integer> checksums(TestStore node, Bounds bounds) {
    return node.files().stream()
        .filter(file -> bounds.covers(file.bounds()))
        .map(file -> file.summary.checksum())
        .toList();
  }
}
