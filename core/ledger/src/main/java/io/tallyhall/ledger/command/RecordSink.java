package io.tallyhall.ledger.command;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Receives each record in the same step that applies its decision, and copies its payload. */
public interface RecordSink {
  void put(Position position, long endedAtMs, byte[] payload, int payloadLength);

  default void put(Position position, long endedAtMs, KeyRecord record) {
    put(position, endedAtMs, record, null);
  }

  default void put(Position position, long endedAtMs, KeyRecord record, @Nullable Details details) {
    ByteWriter payload = new ByteWriter();
    record.write(endedAtMs, details, payload);
    put(position, endedAtMs, payload.array(), payload.size());
  }
}
