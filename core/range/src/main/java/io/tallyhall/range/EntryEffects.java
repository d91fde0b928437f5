package io.tallyhall.range;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.command.RecordSink;
import io.tallyhall.storage.KeyRecords;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;

/**
 * Keeps back the records and messages of the entry that is being applied until it has ended, since
 * neither the node's store nor another range can take anything back.
 */
final class EntryEffects implements RecordSink {
  private static final int FIRST_CAPACITY = 64;

  private final RecordSink store;
  private final ByteWriter payloads = new ByteWriter();
  private final byte[] payload = new byte[KeyRecords.MAX_PAYLOAD_BYTES];
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private Position[] positions = new Position[FIRST_CAPACITY];
  private long[] endsMs = new long[FIRST_CAPACITY];
  private int[] lengths = new int[FIRST_CAPACITY];
  private int count;
  private boolean inEntry;

  EntryEffects(RecordSink store) {
    this.store = store;
  }

  void beginEntry() {
    inEntry = true;
  }

  @Override
  public void put(Position position, long endedAtMs, byte[] bytes, int length) {
    if (!inEntry) {
      // An image of version 1 has records.
      store.put(position, endedAtMs, bytes, length);
      return;
    }
    Objects.checkIndex(length, KeyRecords.MAX_PAYLOAD_BYTES + 1);
    if (count == positions.length) {
      positions = Arrays.copyOf(positions, 2 * count);
      endsMs = Arrays.copyOf(endsMs, 2 * count);
      lengths = Arrays.copyOf(lengths, 2 * count);
    }
    payloads.raw(bytes, 0, length);
    positions[count] = position;
    endsMs[count] = endedAtMs;
    lengths[count++] = length;
  }

  /** Whether the store has every record that has been put. */
  boolean areStored() {
    return count == 0;
  }

  /** For a read of the store, which must see what the commands before it have put. */
  void onceStored(Runnable read) {
    if (areStored()) {
      read.run();
    } else {
      waiting.add(read);
    }
  }

  void afterEntry(Runnable action) {
    if (inEntry) {
      waiting.add(action);
    } else {
      action.run();
    }
  }

  void endEntry() {
    int from = 0;
    for (int i = 0; i < count; i++) {
      System.arraycopy(payloads.array(), from, payload, 0, lengths[i]);
      store.put(positions[i], endsMs[i], payload, lengths[i]);
      from += lengths[i];
    }
    forgetRecords();
    while (!waiting.isEmpty()) {
      waiting.remove().run();
    }
  }

  /** The entry has thrown. */
  void dropEntry() {
    forgetRecords();
    waiting.clear();
  }

  private void forgetRecords() {
    inEntry = false;
    count = 0;
    payloads.clear();
  }
}
