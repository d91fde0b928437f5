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
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The steps of one log entry: a format, a stamp, then the commands. */
public final class StepBatch {
  static final int MOST_STEPS = 1_024;

  private static final int FORMAT = 2;

  /** Commands are applied this many at a time, so that their cache misses can overlap. */
  private static final int GROUP = 64;

  private static final int MOST_BYTES = 128 << 10;
  private static final int LEAST_CAPACITY = 4;

  /** A format and a stamp. */
  private static final int MOST_HEAD_BYTES = 11;

  /** The commands, encoded. Another batch may use it once this one's entry is made. */
  private final ByteWriter encoded;

  /** Null for a step that only waits for its place in the log. */
  private @Nullable Command[] commands;

  private LogStep[] steps;
  private long[] queuedAtNanos;
  private int size;
  private long firstLateAfterNanos = Long.MAX_VALUE;
  private long shortestTtlMs = Long.MAX_VALUE;
  private long stampMs;

  /** The heap that {@link MemoryGuard} set aside for these commands. */
  long promisedBytes;

  long proposedNanos;

  StepBatch(int expectedSteps, ByteWriter buffer) {
    int capacity = Math.min(MOST_STEPS, LEAST_CAPACITY + expectedSteps + expectedSteps / 4);
    commands = new Command[capacity];
    steps = new LogStep[capacity];
    queuedAtNanos = new long[capacity];
    encoded = buffer;
    encoded.clear();
  }

  int size() {
    return size;
  }

  boolean isFull() {
    return size == MOST_STEPS || encoded.size() >= MOST_BYTES;
  }

  ByteWriter buffer() {
    return encoded;
  }

  @Nullable Command command(int index) {
    return commands[index];
  }

  LogStep step(int index) {
    return steps[index];
  }

  long queuedAtNanos(int index) {
    return queuedAtNanos[index];
  }

  void add(@Nullable Command command, LogStep step, long cameAtNanos) {
    if (size == steps.length) {
      commands = Arrays.copyOf(commands, 2 * size);
      steps = Arrays.copyOf(steps, 2 * size);
      queuedAtNanos = Arrays.copyOf(queuedAtNanos, 2 * size);
    }
    commands[size] = command;
    steps[size] = step;
    queuedAtNanos[size++] = cameAtNanos;
    firstLateAfterNanos = Math.min(firstLateAfterNanos, lateAfterNanos(step, cameAtNanos));
    if (command instanceof Command.Admit admit && admit.ttlMs() != 0) {
      shortestTtlMs = Math.min(shortestTtlMs, admit.ttlMs());
    }
    if (command != null) {
      CommandCodec.write(command, encoded);
    }
  }

  boolean hasLateStep(long nowNanos) {
    return nowNanos > firstLateAfterNanos;
  }

  boolean isLate(int index, long nowNanos) {
    return nowNanos > lateAfterNanos(steps[index], queuedAtNanos[index]);
  }

  /** Makes the entry. No step may be added afterwards. */
  byte[] stamp(long timeMs) {
    stampMs = timeMs;
    ByteWriter head = new ByteWriter(MOST_HEAD_BYTES).u8(FORMAT).varint(timeMs);
    byte[] entry = Arrays.copyOf(head.array(), head.size() + encoded.size());
    System.arraycopy(encoded.array(), 0, entry, head.size(), encoded.size());
    return entry;
  }

  /** When the first of the holds that this entry may open will expire. */
  long soonestExpiryMs() {
    return shortestTtlMs == Long.MAX_VALUE ? Long.MAX_VALUE : stampMs + shortestTtlMs;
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
      touched += steps[i] instanceof AttemptStep step ? step.touch() : 0;
    }
    Prefetch.keep(touched);
    ledger.prefetch(commands, from, to);
  }

  void abandon(boolean proposed) {
    for (int i = 0; i < size; i++) {
      steps[i].abandoned(proposed);
    }
  }

  private static long lateAfterNanos(LogStep step, long cameAtNanos) {
    long deadline = step.deadlineNanos();
    return deadline == Long.MAX_VALUE
        ? deadline
        : Math.min(deadline, cameAtNanos + ProposalPipeline.MAX_WAIT_NANOS);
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
