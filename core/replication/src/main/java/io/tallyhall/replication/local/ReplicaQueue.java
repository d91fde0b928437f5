package io.tallyhall.replication.local;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Replicas in order, each at most once. A replica is added several times in a turn, so it carries a
 * bit for each queue, which spares the cache misses of a hash set.
 */
final class ReplicaQueue {
  /** A node has one queue of each. */
  enum Purpose {
    STEP,
    FINISH,
    RECOUNT,
    NOTE_COMMIT
  }

  private final Queue<LocalReplica> replicas = new ArrayDeque<>();
  private final int bit;

  ReplicaQueue(Purpose purpose) {
    bit = 1 << purpose.ordinal();
  }

  boolean isEmpty() {
    return replicas.isEmpty();
  }

  /** One that is here already keeps its place. */
  void add(LocalReplica replica) {
    if ((replica.queues & bit) == 0) {
      replica.queues |= bit;
      replicas.add(replica);
    }
  }

  void moveToEnd(LocalReplica replica) {
    replicas.remove(replica);
    replica.queues &= ~bit;
    add(replica);
  }

  void drain(Consumer<LocalReplica> action) {
    for (LocalReplica next; (next = poll()) != null; ) {
      action.accept(next);
    }
  }

  @Nullable LocalReplica poll() {
    LocalReplica first = replicas.poll();
    if (first != null) {
      first.queues &= ~bit;
    }
    return first;
  }
}
