package io.tallyhall.storage.records;

import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.fuzz.Decoder;
import io.tallyhall.platform.fake.FakeMachine;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.PieceFile;
import io.tallyhall.storage.StorageSettings;
import io.tallyhall.storage.log.LogPosition;
import io.tallyhall.storage.log.LogRecovery;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** The decoders that read files, and the one behind a block's checksum. */
public final class DiskDecoders {
  private interface Opening {
    Object open(FakeMachine machine) throws IOException;
  }

  private DiskDecoders() {}

  public static List<Decoder> all() {
    return List.of(
        new Decoder(
            "storage.records.Blocks", DiskDecoders::readBlock, rows -> writeBlock((Row[]) rows)),
        ofFile(
            "storage.PieceFile.read", "state", machine -> PieceFile.read(machine.disk(), "state")),
        ofFile(
            "storage.log.LogRecovery.read",
            "log-0000000000000001",
            machine -> LogRecovery.read(machine.disk(), 1, LogPosition.start(1), (_, _) -> {})),
        ofFile(
            "storage.records.RecordStore.open",
            "records",
            machine ->
                RecordStore.open(
                    machine.environment(), StorageSettings.TINY, machine.clock(), () -> 1)));
  }

  private static Decoder ofFile(String name, String file, Opening opening) {
    return new Decoder(
        name,
        bytes -> {
          FakeMachine machine = new FakeMachine(1);
          try {
            machine.disk().open(file).write(0, ByteBuffer.wrap(bytes));
            return opening.open(machine);
          } catch (IOException e) {
            if (e instanceof DamagedException || e.getMessage().contains("has format version")) {
              throw new MalformedException(e.getMessage());
            }
            throw new UncheckedIOException(e);
          }
        });
  }

  /** Gives the records a right checksum, which no fuzzer would guess. */
  private static Row[] readBlock(byte[] records) {
    CRC32C checksum = new CRC32C();
    checksum.update(records);
    byte[] block =
        ByteBuffer.allocate(records.length + Blocks.CHECKSUM_BYTES)
            .put(records)
            .putInt((int) checksum.getValue())
            .array();
    Blocks.Reader reader = new Blocks.Reader(0);
    reader.start(block, 0, block.length);
    List<Row> rows = new ArrayList<>();
    while (reader.nextInBlock()) {
      Row row = new Row();
      row.workspace = reader.workspace;
      row.keyHigh = reader.keyHigh;
      row.keyLow = reader.keyLow;
      row.endedAtMs = reader.endedAtMs;
      row.payload = reader.stored().payload();
      row.payloadLength = row.payload.length;
      rows.add(row);
    }
    return rows.toArray(Row[]::new);
  }

  private static byte[] writeBlock(Row[] rows) {
    Blocks.Writer writer = new Blocks.Writer(0);
    Stream.of(rows).forEach(writer::add);
    return Arrays.copyOf(writer.written().array(), writer.size());
  }
}
