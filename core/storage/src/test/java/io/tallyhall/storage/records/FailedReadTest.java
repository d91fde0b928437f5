package io.tallyhall.storage.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.platform.fake.FailingReads.Plan;
import io.tallyhall.storage.DamagedException;
import java.io.IOException;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class FailedReadTest {
  private static final String FIRST_FILE = RecordFile.NAMES.of(1);
  private static final Plan EVERY_RECORD_FILE = (name, _, _) -> name.startsWith("records-");

  private final TestStore node = new TestStore(1);
  private final TreeMap<Position, String> records = node.putMany(20);
  private final Position key = records.firstKey();

  FailedReadTest() throws IOException {
    node.flush();
    node.restart();
  }

  @Test
  void oneFailedReadIsTriedAgain() {
    int[] left = {1};
    node.machine.failReads((_, _, _) -> left[0]-- > 0);

    node.assertHolds(records);
    assertThat(left[0]).isNegative();
  }

  @Test
  void aLossLastsAsLongAsTheError() {
    node.machine.failReads(EVERY_RECORD_FILE);
    assertThat(node.find(key)).isEqualTo(TestStore.UNAVAILABLE);
    assertThatThrownBy(() -> node.export(Bounds.ALL)).isInstanceOf(DamagedException.class);
    node.machine.advanceMillis(Rereader.INTERVAL_MS);
    assertThat(node.store.isDamaged(Bounds.ALL)).isTrue();

    node.machine.failReads(Plan.NONE);
    node.machine.advanceMillis(Rereader.INTERVAL_MS);
    assertThat(node.store.isDamaged(Bounds.ALL)).isFalse();
    node.assertHolds(records);
  }

  @Test
  void aBlockThatIsReadAtLastMayStillBeDamaged() {
    node.machine.failReads(EVERY_RECORD_FILE);
    node.find(key);
    node.machine.disk().rot(FIRST_FILE, 0);

    node.machine.failReads(Plan.NONE);
    node.machine.advanceMillis(Rereader.INTERVAL_MS);
    assertThat(node.store.isDamaged(new Bounds(key, key))).isTrue();
  }

  @Test
  void aMergeKeepsAFileThatItCouldNotRead() throws IOException {
    node.machine.failReads(Plan.badByte(FIRST_FILE, 0));
    records.putAll(node.putMany(1_000));
    node.flush();
    assertThat(node.store.isDamaged(new Bounds(key, key))).isTrue();
    assertThat(node.machine.disk().list()).contains(FIRST_FILE);

    node.restart();
    assertThat(node.find(key)).isEqualTo(TestStore.UNAVAILABLE);
    node.machine.failReads(Plan.NONE);
    node.restart();
    node.assertHolds(records);
  }

  @Test
  void aBadSectorIsMergedAwayOnceAnImportHasReplacedIt() throws IOException {
    List<byte[]> copy = node.export(Bounds.ALL);
    node.machine.failReads(Plan.badByte(FIRST_FILE, 0));
    assertThat(node.find(key)).isEqualTo(TestStore.UNAVAILABLE);

    node.importAll(Bounds.ALL, copy);
    node.assertHolds(records);
    records.putAll(node.putMany(1_000));

    assertThat(node.machine.disk().list()).doesNotContain(FIRST_FILE);
    assertThat(node.store.isDamaged(Bounds.ALL)).isFalse();
    node.assertHolds(records);
  }

  @Test
  void aStartReplacesNothingWhileAnotherFileIsUnreadableToo() {
    node.machine.failReads(
        (name, offset, length) ->
            EVERY_RECORD_FILE.fails(name, offset, length)
                || Plan.badByte(Manifest.NAME, 0).fails(name, offset, length));

    assertThatThrownBy(node::restart).hasMessageContaining("cannot read " + Manifest.NAME);
    assertThat(node.machine.disk().list()).contains(FIRST_FILE);
  }

  @Test
  void aStartTakesABadSectorForDamageButNotADiskThatFailsAllOver() throws IOException {
    node.machine.failReads(EVERY_RECORD_FILE);
    assertThatThrownBy(node::restart).hasMessageContaining("cannot read " + FIRST_FILE);
    node.machine.failReads(Plan.NONE);
    node.restart();
    node.assertHolds(records);

    node.machine.failReads(Plan.badByte(FIRST_FILE, node.machine.disk().size(FIRST_FILE) - 10));
    node.restart();
    assertThat(node.store.check().unusableFiles()).containsExactly(FIRST_FILE);
  }
}
