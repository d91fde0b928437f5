package io.tallyhall.server.metrics;

import io.tallyhall.api.Op;
import io.tallyhall.api.Status;
import io.tallyhall.server.runtime.DecisionBridge;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The attempts that one I/O thread has answered. Only it counts here, so nothing is locked. */
final class AttemptCounts implements DecisionBridge.Observer {
  static final int WAIT_SAMPLING = 256;

  private static final int STATUSES = Status.values().length;

  /** By call and status. The first row is for the calls that are not decisions. */
  private final AtomicLongArray counts = new AtomicLongArray((1 + Op.values().length) * STATUSES);

  private final LongConsumer sampledWaitNanos;

  AttemptCounts(LongConsumer sampledWaitNanos) {
    this.sampledWaitNanos = sampledWaitNanos;
  }

  @Override
  public void answered(@Nullable Op op, Status status, long waitedNanos) {
    count(op, status);
    if (ThreadLocalRandom.current().nextInt(WAIT_SAMPLING) == 0) {
      sampledWaitNanos.accept(waitedNanos);
    }
  }

  @Override
  public void refusedUnread(Op op) {
    count(op, Status.BUSY);
  }

  /** From any thread. */
  long get(@Nullable Op op, Status status) {
    return counts.getOpaque(indexOf(op, status));
  }

  private void count(@Nullable Op op, Status status) {
    int index = indexOf(op, status);
    counts.setOpaque(index, counts.getPlain(index) + 1);
  }

  private static int indexOf(@Nullable Op op, Status status) {
    return (op == null ? 0 : 1 + op.ordinal()) * STATUSES + status.ordinal();
  }
}
