package io.tallyhall.range.leader;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.api.bytes.Prefetch;
import io.tallyhall.ledger.Command;
import io.tallyhall.ledger.CommandCodec;
import io.tallyhall.ledger.Ledger;
import io.tallyhall.ledger.Outcome;
import io.tallyhall.ledger.Version1;
import org.jspecify.annotations.Nullable;

/** The steps of one log entry: a format, a stamp, then the commands. */
public final class StepBatch {
  private static final int FORMAT = 2;

  /** Commands are applied this many at a time, so that their cache misses can overlap. */
  private static final int GROUP = 64;

  private final long stampMs;

  /** Null for a step that only waits for its place in the log. */
  private final @Nullable Command[] commands;

  private final LogStep[] steps;
  private int size;

  /** The heap that {@link MemoryGuard} set aside for these commands. */
  long promisedBytes;

  /** When the first of the holds that this entry may open will expire. */
  long soonestExpiryMs = Long.MAX_VALUE;

  StepBatch(long stampMs, int capacity, ByteWriter out) {
    this.stampMs = stampMs;
    commands = new Command[capacity];
    steps = new LogStep[capacity];
    out.clear();
    out.u8(FORMAT).varint(stampMs);
  }

  int size() {
    return size;
  }

  void add(@Nullable Command command, LogStep step, ByteWriter out) {
    commands[size] = command;
    steps[size++] = step;
    if (command instanceof Command.Admit admit && admit.ttlMs() != 0) {
      soonestExpiryMs = Math.min(soonestExpiryMs, stampMs + admit.ttlMs());
    }
    if (command != null) {
      CommandCodec.write(command, out);
    }
  }

  /** On the proposer, which still has the commands and somebody waiting for each. */
  void applyTo(Ledger ledger) {
    ledger.advanceTo(stampMs);
    for (int i = 0; i < size; i++) {
      if (i % GROUP == 0) {
        prefetch(ledger, i, Math.min(i + GROUP, size));
      }
      Command command = commands[i];
      steps[i].applied(command == null ? Outcome.Plain.DONE : ledger.apply(command));
    }
  }

  /** The steps and their calls have left the cache while the entry was being replicated. */
  private void prefetch(Ledger ledger, int from, int to) {
    long touched = 0;
    for (int i = from; i < to; i++) {
      touched += steps[i] instanceof AttemptStep step ? step.attempt.position().keyLow() : 0;
    }
    Prefetch.keep(touched);
    ledger.prefetch(commands, from, to);
  }

  void abandon() {
    for (int i = 0; i < size; i++) {
      steps[i].abandoned(true);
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
    Command[] group = new Command[GROUP];
    while (in.remaining() > 0) {
      int count = 0;
      while (count < GROUP && in.remaining() > 0) {
        group[count++] = CommandCodec.read(in);
      }
      ledger.prefetch(group, 0, count);
      for (int i = 0; i < count; i++) {
        if (format == Version1.FORMAT) {
          version1.apply(ledger, group[i]);
        } else {
          ledger.apply(group[i]);
        }
      }
    }
  }
}
