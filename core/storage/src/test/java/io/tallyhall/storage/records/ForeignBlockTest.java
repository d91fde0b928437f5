package io.tallyhall.storage.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.platform.Disk;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.StorageSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A block with a sound checksum lies where another, just as long, belongs. */
class ForeignBlockTest {
  private static final StorageSettings SETTINGS =
      new StorageSettings(2 << 10, 8 << 10, 256, 200, Long.MAX_VALUE, 16 << 10);

  private final TestStore node = new TestStore(1, SETTINGS);
  private final RecordFile victim = file(LongStream.range(0, 100).map(i -> 10 * i));

  ForeignBlockTest() throws IOException {}

  /** The other file has every key but one moved by {@code shift}, or only that one. */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "0, false", "0, true"})
  void itsKeysAreNeverTakenForAbsent(long shift, boolean restarts) throws IOException {
    RecordFile other = file(LongStream.range(0, 100).map(i -> 10 * i + (i == 3 ? 1 : shift)));
    misdirect(other, 0, 0);
    if (restarts) {
      node.restart();
    }

    assertThat(node.find(key(30))).isEqualTo(TestStore.UNAVAILABLE);
    assertThat(node.store.losses()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norAreTheyIfItIsOfTheSameFile(boolean restarts) throws IOException {
    misdirect(victim, 2, 1);
    if (restarts) {
      node.restart();
    }

    assertThat(node.find(victim.index.first(1))).isEqualTo(TestStore.UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itIsNotPassedOnAndTheScrubFindsIt(boolean exports) throws IOException {
    misdirect(victim, 2, 1);
    node.restart();

    if (exports) {
      RecordExport export = node.store.exportFiles(RecordSpan.ALL, 0, List.of());
      assertThatThrownBy(() -> node.drain(export)).isInstanceOf(DamagedException.class);
    } else {
      node.machine.advanceMillis(1_000);
    }

    assertThat(node.store.isDamaged(Bounds.ALL)).isTrue();
  }

  private RecordFile file(LongStream numbers) {
    numbers.forEach(number -> node.store.put(key(number), node.now(), new byte[1], 1));
    node.flush();
    return node.files().getLast();
  }

  private static Position key(long number) {
    return new Position(1, number, 0);
  }

  private void misdirect(RecordFile source, int from, int to) throws IOException {
    // Until the tables that were filed are no longer kept in memory.
    for (int i = 0; i < 12; i++) {
      node.machine.advanceMillis(10_000);
    }
    var block = ByteBuffer.allocate(lengthOf(source, from));
    assertThat(lengthOf(victim, to)).isEqualTo(block.capacity());
    source.file.read(source.index.offset(from), block);
    try (Disk.File file = node.machine.disk().open(victim.name())) {
      file.write(victim.index.offset(to), block.rewind());
      file.sync();
    }
  }

  private static int lengthOf(RecordFile file, int block) {
    return (int) (file.index.offset(block + 1) - file.index.offset(block));
  }
}
