package io.tallyhall.storage.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.storage.DamagedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordDamageTest {
  @Test
  void noFlippedBitMakesARecordAbsentAndAnImportRepairsIt() throws IOException {
    for (int seed = 0; seed < 120; seed++) {
      TestStore node = new TestStore(seed);
      Map<Position, String> records = node.putMany(300);
      List<byte[]> copy = node.export(Bounds.ALL);
      node.machine.disk().rot("records").orElseThrow();
      if (seed % 2 == 0) {
        node.restart();
      }
      if (seed % 3 == 0) {
        node.putMany(1_000);
      }
      for (int start = 0; start < 2; start++) {
        records.forEach(
            (key, record) -> {
              String answer = node.find(key);
              assertThat(answer)
                  .isEqualTo(
                      node.store.isDamaged(new Bounds(key, key)) ? TestStore.UNAVAILABLE : record);
            });
        node.flush();
        node.restart();
      }
      node.importAll(Bounds.ALL, copy);
      node.restart();
      node.assertHolds(records);
      assertThat(node.store.isDamaged(Bounds.ALL)).isFalse();
    }
  }

  @Test
  void aBadBlockDamagesOnlyItsOwnBoundsAndIsNeverShipped() throws IOException {
    TestStore node = new TestStore(1);
    TreeMap<Position, String> records = node.putMany(20);
    node.flush();
    List<String> events = new ArrayList<>();
    node.store.onDamage(() -> events.add("damage"));
    node.machine.disk().rot(RecordFile.NAMES.of(1), 0);

    assertThatThrownBy(() -> node.export(Bounds.ALL)).isInstanceOf(DamagedException.class);
    assertThatThrownBy(() -> node.export(Bounds.ALL)).isInstanceOf(DamagedException.class);
    node.machine.advanceMillis(1);
    assertThat(events).containsExactly("damage");
    assertThat(node.find(records.firstKey())).isEqualTo(TestStore.UNAVAILABLE);
    assertThat(node.export(new Bounds(records.lastKey(), Position.MAX))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLossEndsOnceTheRightFileIsBack(boolean foundByAMerge) throws IOException {
    TestStore node = new TestStore(1);
    TreeMap<Position, String> records = node.putMany(20);
    node.flush();
    invertFirstByte(node);
    if (!foundByAMerge) {
      assertThatThrownBy(() -> node.export(Bounds.ALL)).isInstanceOf(DamagedException.class);
    }
    node.putMany(1_000);
    node.flush();
    node.restart();
    assertThat(node.find(records.firstKey())).isEqualTo(TestStore.UNAVAILABLE);

    invertFirstByte(node);
    node.restart();

    node.assertHolds(records);
    assertThat(node.store.isDamaged(Bounds.ALL)).isFalse();
  }

  private static void invertFirstByte(TestStore node) throws IOException {
    try (var file = node.machine.disk().open(RecordFile.NAMES.of(1))) {
      ByteBuffer first = ByteBuffer.allocate(1);
      file.read(0, first);
      file.write(0, ByteBuffer.wrap(new byte[] {(byte) ~first.get(0)}));
      file.sync();
    }
  }

  @Test
  void anImportDoesNotEndALossThatCameAfterItsBeginning() throws IOException {
    TestStore node = new TestStore(1);
    RecordImport older = node.store.beginImport(Bounds.ALL);
    Position key = node.putMany(20).firstKey();
    node.flush();
    node.machine.disk().rot(RecordFile.NAMES.of(1), 0);
    assertThatThrownBy(() -> node.export(Bounds.ALL)).isInstanceOf(DamagedException.class);

    older.finish(() -> {}, _ -> {});
    node.machine.workers().runAll();

    assertThat(node.find(key)).isEqualTo(TestStore.UNAVAILABLE);
  }

  @Test
  void aMissingFileIsDamageUntilItsRecordsWouldHaveExpired() throws IOException {
    TestStore node = new TestStore(1);
    Position key = node.putMany(20).firstKey();
    node.flush();
    node.machine.disk().delete(RecordFile.NAMES.of(1));
    node.machine.kill();
    node.open();
    node.machine.advanceMillis(TestStore.RETENTION_MS);
    assertThat(node.find(key)).isEqualTo(TestStore.UNAVAILABLE);
    node.machine.advanceMillis(2 * RecordStore.MARGIN_MS);
    assertThat(node.find(key)).isEqualTo(TestStore.ABSENT);
  }

  @Test
  void aMissingManifestDamagesAllButWhatIsImportedAgain() throws IOException {
    TestStore node = new TestStore(1);
    node.putMany(100);
    node.machine.disk().delete("records");
    node.machine.kill();
    node.open();
    Bounds repaired = Bounds.ofWorkspace(new Position(5, 0, 0));
    node.importAll(repaired, List.of());
    node.store.beginImport(Bounds.ALL, false).finish(() -> {}, failure -> {});
    node.flush();
    node.restart();
    assertThat(node.store.isDamaged(repaired)).isFalse();
    assertThat(node.find(repaired.first().previous())).isEqualTo(TestStore.UNAVAILABLE);
    assertThat(node.find(repaired.last().next())).isEqualTo(TestStore.UNAVAILABLE);

    node.machine.advanceMillis(60_000);
    node.machine.advanceMillis(TestStore.RETENTION_MS);
    assertThat(node.store.isDamaged(Bounds.ALL)).isTrue();
    node.machine.advanceMillis(2 * RecordStore.MARGIN_MS);
    assertThat(node.store.isDamaged(Bounds.ALL)).isFalse();
  }
}
