package io.tallyhall.replication.persistence;

import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.storage.log.SharedLog;
import java.util.ArrayDeque;
import java.util.Queue;

/** Writes {@link ReplicaLogRecord}s to the shared log, and says when they are durable. */
public final class ReplicaLog {
  private record Waiter(long ticket, Runnable action) {}

  private final SharedLog log;
  private final ByteWriter scratch = new ByteWriter();
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private final Queue<Runnable> afterNextSync = new ArrayDeque<>();
  private long bytesWritten;

  public ReplicaLog(SharedLog log) {
    this.log = log;
    log.onDurable(_ -> wakeWaiters());
  }

  /** Returns a ticket: the record is durable once {@link #durable} has reached it. */
  public long write(ReplicaLogRecord record) {
    scratch.clear();
    record.write(scratch);
    bytesWritten += scratch.size();
    return log.append(scratch.array(), 0, scratch.size()) + 1;
  }

  /** Runs the action once all that was written so far is durable, which may be at once. */
  public void whenDurable(Runnable action) {
    if (log.durableEnd() >= log.end()) {
      action.run();
    } else {
      waiters.add(new Waiter(log.end(), action));
    }
  }

  /** Runs the action after the next sync; only while something written is not yet durable. */
  public void onNextSync(Runnable action) {
    afterNextSync.add(action);
  }

  /** See {@code LogNote#lineage}. */
  public long lineage() {
    return log.note().lineage();
  }

  /** A start before that record is durable is not resumed. */
  public void withholdNoteUntil(long ticket) {
    log.note().withholdUntil(ticket);
  }

  public long durable() {
    return log.durableEnd();
  }

  /** Since this start, with the padding, which takes disk like the rest. */
  public long bytesWritten() {
    return bytesWritten + log.paddingBytes();
  }

  public boolean hasRoom() {
    return log.hasRoom();
  }

  private void wakeWaiters() {
    for (int left = afterNextSync.size(); left > 0; left--) {
      afterNextSync.remove().run();
    }
    while (!waiters.isEmpty() && waiters.element().ticket() <= log.durableEnd()) {
      waiters.remove().action().run();
    }
  }
}
