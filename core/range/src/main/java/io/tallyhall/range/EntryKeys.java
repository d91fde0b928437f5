package io.tallyhall.range;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.CommandRow;
import io.tallyhall.ledger.command.Tag;
import io.tallyhall.range.leader.StepBatch;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;

/**
 * What one entry may do to holds. Keys are found by their last 64 bits. Where two share those, one
 * may seem to be changed or not to be reserved, which only sends its poll to the leader.
 */
final class EntryKeys {
  /** In an entry of the usual mix, for each reserve and for each settlement. */
  private static final int BYTES_PER_KEY = 128;

  private final LongOpenHashSet changed;
  private final Long2ObjectOpenHashMap<Position> reserved;
  private final long stampMs;
  private boolean hasARecount;

  EntryKeys(byte[] entry) {
    stampMs = StepBatch.stampOf(entry);
    changed =
        new LongOpenHashSet(entry.length / BYTES_PER_KEY, LongOpenHashSet.VERY_FAST_LOAD_FACTOR);
    reserved = new Long2ObjectOpenHashMap<>(entry.length / BYTES_PER_KEY);
    CommandRow row = new CommandRow();
    for (ByteReader commands = StepBatch.afterHead(entry); commands.remaining() > 0; ) {
      row.read(commands);
      if (row.other != null) {
        hasARecount |= row.other instanceof Command.OfRecounts;
      } else if (row.isReserve()) {
        reserved.put(row.position.keyLow(), row.position);
      } else if (row.tag != Tag.CHARGE) {
        changed.add(row.position.keyLow());
      }
    }
  }

  boolean mayEndOrExtend(Position key, long expiresAtMs) {
    return changed.contains(key.keyLow()) || hasARecount || stampMs >= expiresAtMs;
  }

  boolean reserves(Position key) {
    return key.equals(reserved.get(key.keyLow()));
  }
}
