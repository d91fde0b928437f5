package io.tallyhall.cluster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;

/**
 * One-way connections between nodes, made on first use and closed when idle, like the server's. A
 * node works through its handshakes in order, even those whose caller has given up.
 */
final class Connections {
  private static final long IDLE_NANOS = 60_000_000_000L;
  private static final long HANDSHAKE_TIMEOUT_NANOS = 10_000_000_000L;

  private record Ends(TestNode from, TestNode to) {}

  private static final class Connection {
    List<Runnable> unsent = new ArrayList<>();
    long usedNanos;
  }

  /** What a handshake costs each end. */
  long handshakeNanos;

  /** What a frame of some length costs each end. It waits behind all their earlier work. */
  IntToLongFunction frameNanos = _ -> 0;

  private final TestCluster world;
  private final Map<Ends, Connection> connections = new HashMap<>();
  private final Map<TestNode, Long> busyUntilNanos = new HashMap<>();

  Connections(TestCluster world) {
    this.world = world;
  }

  void carry(TestNode from, TestNode to, int bytes, Runnable receive) {
    long cost = frameNanos.applyAsLong(bytes);
    if (cost == 0) {
      carry(from, to, receive);
    } else {
      work(from, cost);
      carry(from, to, () -> world.at(work(to, cost), receive));
    }
  }

  private void carry(TestNode from, TestNode to, Runnable deliver) {
    Ends ends = new Ends(from, to);
    Connection connection = connections.get(ends);
    if (connection == null || !isOpen(connection)) {
      connection = dial(ends);
    }
    connection.usedNanos = world.nanos();
    if (connection.unsent == null) {
      deliver.run();
    } else {
      connection.unsent.add(deliver);
    }
  }

  /** Both those that it made and those that it accepted. */
  long sockets(TestNode node) {
    return connections.entrySet().stream()
        .filter(each -> each.getKey().from() == node || each.getKey().to() == node)
        .filter(each -> isOpen(each.getValue()))
        .count();
  }

  private boolean isOpen(Connection connection) {
    return world.nanos() - connection.usedNanos < IDLE_NANOS;
  }

  private Connection dial(Ends ends) {
    Connection connection = new Connection();
    connections.put(ends, connection);
    long doneNanos = Math.max(shakeHands(ends.from()), shakeHands(ends.to()));
    long timeoutNanos = world.nanos() + HANDSHAKE_TIMEOUT_NANOS;
    if (handshakeNanos == 0) {
      connection.unsent = null;
    } else if (doneNanos > timeoutNanos) {
      world.at(timeoutNanos, () -> connections.remove(ends));
    } else {
      world.at(
          doneNanos,
          () -> {
            connection.unsent.forEach(Runnable::run);
            connection.unsent = null;
          });
    }
    return connection;
  }

  private long shakeHands(TestNode node) {
    node.handshakes++;
    return work(node, handshakeNanos);
  }

  /** Returns when it is done. */
  long work(TestNode node, long nanos) {
    node.workNanos += nanos;
    long start = Math.max(world.nanos(), busyUntilNanos.getOrDefault(node, 0L));
    busyUntilNanos.put(node, start + nanos);
    return start + nanos;
  }
}
