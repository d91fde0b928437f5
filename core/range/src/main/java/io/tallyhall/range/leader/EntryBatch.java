package io.tallyhall.range.leader;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.Command;
import io.tallyhall.ledger.CommandCodec;
import io.tallyhall.ledger.Ledger;
import io.tallyhall.ledger.Outcome;
import io.tallyhall.ledger.Version1;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The steps of one log entry: a format, a stamp, then the commands. */
public final class EntryBatch {
  private static final int FORMAT = 2;

  /** Commands are applied this many at a time, so that their cache misses can overlap. */
  private static final int GROUP = 32;

  /** A step without a command only waits for its place in the log. */
  record Item(@Nullable Command command, LogStep step, long queuedAtNanos) {}

  final List<Item> items = new ArrayList<>();
  private final long stampMs;

  /** The heap that {@link MemoryGuard} set aside for these commands. */
  long promisedBytes;

  /** When the first of the holds that this entry may open will expire. */
  long soonestExpiryMs = Long.MAX_VALUE;

  EntryBatch(long stampMs, ByteWriter out) {
    this.stampMs = stampMs;
    out.clear();
    out.u8(FORMAT).varint(stampMs);
  }

  void add(Item item, ByteWriter out) {
    items.add(item);
    if (item.command() instanceof Command.Admit admit && admit.ttlMs() != 0) {
      soonestExpiryMs = Math.min(soonestExpiryMs, stampMs + admit.ttlMs());
    }
    if (item.command() != null) {
      CommandCodec.write(item.command(), out);
    }
  }

  /** On the proposer, which still has the commands and somebody waiting for each. */
  void applyTo(Ledger ledger) {
    ledger.advanceTo(stampMs);
    for (int i = 0; i < items.size(); i++) {
      if (i % GROUP == 0) {
        ledger.warm(i, Math.min(i + GROUP, items.size()), at -> items.get(at).command());
      }
      Item item = items.get(i);
      item.step()
          .applied(item.command() == null ? Outcome.Plain.DONE : ledger.apply(item.command()));
    }
  }

  public static long stampOf(byte[] entry) {
    ByteReader in = new ByteReader(entry);
    in.u8();
    return in.varint();
  }

  /** On every other replica. */
  public static void applyEncoded(byte[] entry, Ledger ledger, Version1 version1) {
    ByteReader in = new ByteReader(entry);
    int format = in.u8();
    if (format != FORMAT && format != Version1.FORMAT) {
      throw new MalformedException("entry format " + format + " is unknown to this release");
    }
    ledger.advanceTo(in.varint());
    List<Command> group = new ArrayList<>();
    while (in.remaining() > 0) {
      group.clear();
      while (group.size() < GROUP && in.remaining() > 0) {
        group.add(CommandCodec.read(in));
      }
      ledger.warm(0, group.size(), group::get);
      group.forEach(format == Version1.FORMAT ? old -> version1.apply(ledger, old) : ledger::apply);
    }
  }
}
