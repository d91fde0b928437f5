package io.tallyhall.storage.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.storage.StorageSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies to a store that has room for their result, and for little more. */
class TightCopyTest {
  private static final int KEYS = 4_000;
  private static final StorageSettings SETTINGS =
      new StorageSettings(2 << 10, 8 << 10, 256, 1 << 10, Long.MAX_VALUE, 16 << 10);

  private final TestStore source = new TestStore(1, SETTINGS);
  private final TestStore target = new TestStore(2, SETTINGS);
  private final long startMs = source.now();
  private final List<Position> keys = new ArrayList<>();
  private final TreeMap<Position, String> records = new TreeMap<>();

  TightCopyTest() throws IOException {
    for (int i = 0; i < KEYS; i++) {
      keys.add(source.anyPosition());
    }
    put(source, keys);
    // So the two stores have no file alike.
    Collections.shuffle(keys, new Random(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"disk", "index memory"})
  void onlyWhatIsLackingIsWritten(String resource) throws IOException {
    put(target, keys.subList(0, KEYS * 3 / 4));
    leaveRoomForOneCopy(resource);

    copy(Bounds.ALL);

    assertThat(target.store.stats().records()).isEqualTo(KEYS);
    target.restart();
    target.assertHolds(records);
  }

  @Test
  void soItIsOfClosedFiles() throws IOException {
    put(target, keys.subList(0, KEYS * 3 / 4));
    source.closeWindow(Bounds.ALL);
    target.closeWindow(Bounds.ALL);
    leaveRoomForOneCopy("disk");

    copy(Bounds.ALL);

    assertThat(target.store.stats().records()).isEqualTo(KEYS);
    target.restart();
    target.assertHolds(records);
  }

  @Test
  void recordsThatAreStillInMemoryAreNotWrittenAgain() throws IOException {
    leaveRoomForOneCopy("index memory");
    keys.subList(0, 100).forEach(key -> put(target, key));

    copy(Bounds.ALL);

    target.flush();
    assertThat(target.store.stats().records()).isEqualTo(KEYS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"disk", "index memory"})
  void whatTheSenderHasTwiceIsWrittenOnce(String resource) throws IOException {
    leaveRoomForOneCopy(resource);
    TestStore other = new TestStore(3, SETTINGS);
    put(other, keys);
    source.importAll(Bounds.ALL, other.export(Bounds.ALL));
    assertThat(source.store.stats().records()).isGreaterThan(KEYS * 3L / 2);

    RecordImport incoming = target.store.beginImport(Bounds.ALL);
    incoming.keepEachFile();
    for (byte[] chunk : chunks(RecordSpan.of(Bounds.ALL), List.of())) {
      incoming.add(chunk, () -> {}, _ -> {});
      target.machine.workers().runAll();
    }
    target.importAll(incoming, List.of());

    assertThat(target.store.stats().records()).isEqualTo(KEYS);
    target.assertHolds(records);
  }

  @Test
  void aStoreThatIsShortAlreadyTakesTheLittleThatItLacksOfADoubleCopy() throws IOException {
    put(target, keys.subList(0, KEYS - 10));
    source.importAll(Bounds.ALL, target.export(Bounds.ALL));
    target
        .machine
        .disk()
        .setCapacity(target.machine.disk().usedBytes() + SETTINGS.reserveBytes() / 2);
    target.machine.advanceMillis(1_000);
    assertThat(target.store.hasRoom()).isFalse();

    target.importAll(Bounds.ALL, chunks(RecordSpan.of(Bounds.ALL), List.of()));

    target.assertHolds(records);
  }

  @Test
  void aLostFileIsMendedInItsOwnRoom() throws IOException {
    put(target, keys);
    leaveRoomForOneCopy("index memory");
    String name = target.files().getLast().name();
    target.machine.disk().rot(name, target.machine.disk().size(name) - 10);
    target.restart();

    RecordSpan lost = target.store.losses().getFirst();
    RecordImport mend = target.store.beginMending(lost);
    target.importAll(mend, chunks(lost, mend.held()));

    assertThat(target.store.stats().records()).isEqualTo(KEYS);
    target.assertHolds(records);
  }

  @Test
  void aBlockThatWasFoundBadCountsAsLackingThoughItReadsWellNow() throws IOException {
    put(target, keys);
    leaveRoomForOneCopy("index memory");
    RecordFile file = target.files().getFirst();
    ((Catalog) target.store.check()).report(List.of(new BadBlock(file, 0, false)));

    copy(Bounds.ALL);

    target.machine.disk().rot(file.name(), 0);
    target.assertHolds(records);
  }

  @Test
  void aFileThatLacksSomeOfItsOriginDoesNotStandForIt() throws IOException {
    put(target, keys.subList(0, KEYS / 2));
    leaveRoomForOneCopy("index memory");

    copy(Bounds.ALL);

    assertThat(target.files()).allMatch(file -> file.summary.origin() == 0);
  }

  @Test
  void aCopyThatDoesNotFitLeavesTheStoreAsItWasAndNeverShort() throws IOException {
    put(target, keys.subList(0, KEYS / 4));
    target.settings = SETTINGS.withMemoryBytes(source.store.stats().memoryBytes() * 3 / 4);
    target.restart();
    List<String> before = target.machine.disk().list();

    RecordImport incoming = target.store.beginImport(Bounds.ALL);
    List<IOException> failures = new ArrayList<>();
    for (byte[] chunk : chunks(RecordSpan.of(Bounds.ALL), List.of())) {
      incoming.add(chunk, () -> {}, failures::add);
      target.machine.workers().runAll();
      assertThat(target.store.shortage()).isNull();
    }

    assertThat(failures).singleElement().isInstanceOf(RecordImport.NoRoomException.class);
    assertThat(target.machine.disk().list()).isEqualTo(before);
    assertThat(target.files()).allMatch(file -> file.users == 1);
    assertThat(target.store.losses()).isEmpty();
    assertThatThrownBy(() -> copy(Bounds.ALL)).isInstanceOf(RecordImport.NoRoomException.class);
  }

  @Test
  void aStartDoesNotFileAgainWhatItReplaysAndStillExportsIt() throws IOException {
    put(target, keys.subList(0, KEYS - 100));
    leaveRoomForOneCopy("index memory");

    target.store.beginReplay();
    long mark = target.store.mark();
    keys.forEach(key -> put(target, key));
    target.store.endReplay();
    target.flush();

    assertThat(target.store.stats().records()).isEqualTo(KEYS);
    assertThat(target.store.shortage()).isNull();
    target.assertHolds(records);
    TestStore other = new TestStore(3, SETTINGS);
    other.importAll(
        Bounds.ALL, target.drain(target.store.exportFiles(RecordSpan.ALL, mark, List.of())));
    other.assertHolds(records);
  }

  private void put(TestStore node, List<Position> some) {
    for (Position key : some) {
      put(node, key);
      node.machine.workers().runAll();
    }
    node.flush();
  }

  private void put(TestStore node, Position key) {
    long endedAtMs = startMs + Math.floorMod(key.keyLow(), 1_000);
    byte[] payload = {(byte) key.keyHigh()};
    node.store.put(key, endedAtMs, payload, 1);
    records.put(key, TestStore.describe(new RecordStore.Stored(endedAtMs, payload)));
  }

  private void leaveRoomForOneCopy(String resource) throws IOException {
    RecordStore.Stats one = source.store.stats();
    if (resource.equals("disk")) {
      target.machine.disk().setCapacity(SETTINGS.reserveBytes() + one.diskBytes() * 5 / 4);
    } else {
      target.settings = SETTINGS.withMemoryBytes(one.memoryBytes() * 5 / 4);
    }
    target.restart();
    target.machine.advanceMillis(1_000);
  }

  private void copy(Bounds bounds) throws IOException {
    RecordImport incoming = target.store.beginImport(bounds);
    target.importAll(incoming, chunks(RecordSpan.of(bounds), incoming.held()));
  }

  private List<byte[]> chunks(RecordSpan span, List<Long> held) throws IOException {
    return source.drain(source.store.exportFiles(span, 0, held));
  }
}
