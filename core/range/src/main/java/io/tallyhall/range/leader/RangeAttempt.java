package io.tallyhall.range.leader;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.bytes.Prefetch;
import io.tallyhall.storage.KeyRecords;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a request. It is answered exactly once. The thread that decodes the request makes
 * it, and has it back with its answer.
 */
public abstract class RangeAttempt {
  private final Request request;
  private final Position position;
  private final long deadlineNanos;
  private long filesRuledOut = KeyRecords.NOTHING_RULED_OUT;
  private long filesRuledOutOnward = KeyRecords.NOTHING_RULED_OUT;

  // For OpenCalls. An object of its own would be one more cache miss at each step.
  @Nullable OpenCalls openIn;

  /** Negative once it is answered. */
  int slot;

  protected RangeAttempt(Request request, Position position, long deadlineNanos) {
    this.request = request;
    this.position = position;
    this.deadlineNanos = deadlineNanos;
  }

  public static RangeAttempt of(
      Request request, Position position, long deadlineNanos, Consumer<Answer> caller) {
    return new RangeAttempt(request, position, deadlineNanos) {
      @Override
      protected void deliver(Answer answer) {
        caller.accept(answer);
      }
    };
  }

  public final void reply(Answer given) {
    if (openIn == null) {
      deliver(given);
    } else {
      openIn.reply(this, given);
    }
  }

  /** Takes the one answer to its caller. */
  protected abstract void deliver(Answer answer);

  /**
   * Its key's record, if it has passed the time gate for that. The record may have expired since.
   */
  public KeyRecords.@Nullable Stored knownRecord() {
    return null;
  }

  /**
   * It now waits for the disk, another range or another attempt. How long that takes says nothing
   * of this node's speed, so it gives up its place among the calls that the node is working on.
   */
  public final void stepAside() {
    if (slot >= 0) {
      steppedAside();
    }
  }

  protected void steppedAside() {}

  /** It has waited that long for the thread or the log, and now starts. */
  public void queued(long nanos) {}

  /** If so, it gets no second chance to pass as a replay. */
  boolean hasBeenAtTheGate() {
    return false;
  }

  final RangeAttempt knowing(KeyRecords.Stored record) {
    return with(deadlineNanos, record);
  }

  /** Over a link slower than the caller's patience, every attempt would be shed as late. */
  public final RangeAttempt postponed(long nanos) {
    return with(Math.min(deadlineNanos, Long.MAX_VALUE - nanos) + nanos, knownRecord());
  }

  private RangeAttempt with(long newDeadlineNanos, KeyRecords.@Nullable Stored record) {
    return new RangeAttempt(request, position, newDeadlineNanos) {
      @Override
      boolean hasBeenAtTheGate() {
        return true;
      }

      @Override
      public RangeAttempt anew() {
        return record == null ? this : RangeAttempt.this.with(newDeadlineNanos, null);
      }

      @Override
      protected void steppedAside() {
        RangeAttempt.this.stepAside();
      }

      @Override
      protected void deliver(Answer answer) {
        RangeAttempt.this.reply(answer);
      }

      @Override
      public KeyRecords.@Nullable Stored knownRecord() {
        return record;
      }
    };
  }

  /**
   * Whether it went on from its key's binding within this range, perhaps before that is applied.
   */
  public boolean isBesideBinding() {
    return false;
  }

  /** The attempt to make if this one must start over. */
  public RangeAttempt anew() {
    return this;
  }

  /** A random number that stands for the connection that it came by. */
  public int caller() {
    return 0;
  }

  public final Request request() {
    return request;
  }

  public final Position position() {
    return position;
  }

  public final long deadlineNanos() {
    return deadlineNanos;
  }

  /** For {@link KeyRecords#find}. */
  public final long filesRuledOut() {
    return filesRuledOut;
  }

  /** The same for the position to which a binding to the request's own subject leads. */
  public final long filesRuledOutOnward() {
    return filesRuledOutOnward;
  }

  /** Takes the result of any earlier probe of this position in the same store. */
  public final void setFilesRuledOut(long probeResult) {
    filesRuledOut = probeResult;
  }

  /**
   * Probes the record files' filters for those calls that probably bring a new key. Any thread may,
   * before it hands the calls over to that store's node.
   */
  public static void probeFiles(RangeAttempt[] attempts, KeyRecords records) {
    int keys = 0;
    for (RangeAttempt attempt : attempts) {
      keys += (attempt.takesBudget() ? 1 : 0) + (attempt.offsetToSubject() == 0 ? 0 : 1);
    }
    Position[] positions = new Position[keys];
    keys = 0;
    for (RangeAttempt attempt : attempts) {
      if (attempt.takesBudget()) {
        positions[keys++] = attempt.position;
        long offset = attempt.offsetToSubject();
        if (offset != 0) {
          positions[keys++] = attempt.position.movedBy(offset);
        }
      }
    }
    long[] results = new long[keys];
    records.probeFiles(positions, keys, results);
    keys = 0;
    for (RangeAttempt attempt : attempts) {
      if (attempt.takesBudget()) {
        attempt.setFilesRuledOut(results[keys++]);
        if (attempt.offsetToSubject() != 0) {
          attempt.filesRuledOutOnward = results[keys++];
        }
      }
    }
  }

  /** 0 unless a new key would be bound to its subject, and decided that far from here. */
  public final long offsetToSubject() {
    return takesBudget() ? ((Request.Decide) request).party().offsetFrom(position) : 0;
  }

  /** Loads what sending these new calls to their ranges will need, with the misses overlapping. */
  public static void prefetch(RangeAttempt[] attempts) {
    for (RangeAttempt attempt : attempts) {
      // Only a write takes a line from the other core, and opening the call would wait for that.
      attempt.slot = 0;
      attempt.openIn = null;
    }
    long touched = 0;
    for (RangeAttempt attempt : attempts) {
      touched += attempt.touch();
    }
    for (RangeAttempt attempt : attempts) {
      touched += attempt.position.workspace() + attempt.position.keyLow();
    }
    Prefetch.keep(touched);
  }

  /** Loads the attempt itself, which lies on up to three cache lines. */
  final long touch() {
    return deadlineNanos + slot + (openIn == null ? 0 : 1) + caller();
  }

  /** Loads the rest, which starting it will read. It may have waited in a backlog since. */
  long touchRequest() {
    return request instanceof Request.Decide decide
        ? (decide.ttlMs() == 0 ? 0 : touchKey(decide.keyBytes()))
            + decide.amounts().size()
            + decide.owner().length()
            + decide.offset()
            + decide.workspace().length()
        : 0;
  }

  private static int touchKey(byte[] key) {
    return key[key.length - 1];
  }

  /** Whether it is a charge, a reserve or a record. */
  public final boolean takesBudget() {
    return request instanceof Request.Decide decide && decide.op().takesBudget();
  }
}
