package io.tallyhall.yardstick;

import static java.util.Objects.requireNonNull;

import io.tallyhall.bench.stats.Waits;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One run against a peer. Each connection sends all that is due as one batch, which is a peer's
 * fastest form. Waits run from intended start. Resends count as decisions, in the peer's favour.
 */
final class PeerDriver {
  private static final long IDLE_NANOS = 50_000;

  private final Peer peer;
  private final TrafficKind load;
  private final int connections;
  private final long rate;
  private final long warmupNanos;
  private final long endNanos;
  private final AtomicInteger sharedNext = new AtomicInteger();
  private final long origin = System.nanoTime() + TimeUnit.SECONDS.toNanos(1);

  /** A rate of 0 is a closed loop. */
  PeerDriver(Peer peer, TrafficKind load, int connections, long rate, int warmupS, int seconds) {
    this.peer = peer;
    this.load = load;
    this.connections = connections;
    this.rate = rate;
    warmupNanos = TimeUnit.SECONDS.toNanos(warmupS);
    endNanos = warmupNanos + TimeUnit.SECONDS.toNanos(seconds);
  }

  Trial run(String system) throws Exception {
    List<Caller> callers = IntStream.range(0, connections).mapToObj(Caller::new).toList();
    Waits waits = new Waits();
    BitSet charged = new BitSet();
    long decisions = 0;
    long cpuNanos;
    try (ExecutorService threads = Executors.newFixedThreadPool(connections)) {
      List<Future<Caller>> running = callers.stream().map(threads::submit).toList();
      TimeUnit.NANOSECONDS.sleep(warmupNanos - now());
      cpuNanos = -peer.cpuNanos();
      TimeUnit.NANOSECONDS.sleep(endNanos - now());
      cpuNanos += peer.cpuNanos();
      for (Future<Caller> future : running) {
        Caller caller = future.get();
        waits.add(caller.waits);
        charged.or(caller.charged);
        decisions += caller.decisions;
        requireNonNull(caller.session).close();
      }
    }
    verify(charged);
    return new Trial(
        system,
        load,
        connections,
        rate,
        decisions * 1_000_000_000 / (endNanos - warmupNanos),
        waits.percentileMs(50),
        waits.percentileMs(99),
        cpuNanos / 1e3 / decisions,
        0);
  }

  /** On every replica, each counter must be the sum of its distinct keys. */
  private void verify(BitSet charged) throws Exception {
    long[] expected = new long[load.limits];
    charged.stream().mapToObj(load::charge).forEach(it -> expected[it.limit()] += it.amount());
    for (int node = 0; node < Peer.NODES; node++) {
      try (Peer.Session session = peer.connect(node)) {
        Peer.await(
            "the counters and keys of node " + node + " to match the answers",
            () ->
                Arrays.equals(session.used(load.limits), expected)
                    && session.keys() == charged.cardinality());
      }
    }
  }

  private long now() {
    return System.nanoTime() - origin;
  }

  private final class Caller implements Callable<Caller> {
    final Waits waits = new Waits();
    final BitSet charged = new BitSet();
    long decisions;

    /** Stays open until the CPU time of its server process has been read. */
    Peer.@Nullable Session session;

    private final int index;
    private final AtomicInteger next = peer.needsRouting() ? new AtomicInteger() : sharedNext;
    private final List<TrafficKind.Charge> batch = new ArrayList<>();
    private final LongArrayList starts = new LongArrayList();

    Caller(int index) {
      this.index = index;
    }

    @Override
    public Caller call() throws Exception {
      session = peer.connect(0);
      while (now() < endNanos || next.get() < due(endNanos)) {
        gather(now());
        if (batch.isEmpty()) {
          LockSupport.parkNanos(IDLE_NANOS);
        } else if (session.charge(batch)) {
          settle(now());
        } else {
          throw new IOException("a batch was refused, or not synced on a majority");
        }
      }
      return this;
    }

    private long due(long time) {
      return (long) (Math.min(time, endNanos) / 1e9 * rate);
    }

    private void gather(long now) {
      long due = rate == 0 && now >= 0 ? Integer.MAX_VALUE : due(now);
      for (int number = next.get();
          number < due && batch.size() < Trial.LARGEST_BATCH;
          number = next.get()) {
        if (next.compareAndSet(number, number + 1)) {
          TrafficKind.Charge charge = load.charge(number);
          int route = load == TrafficKind.HOT ? charge.id() : charge.limit();
          if (!peer.needsRouting() || route % connections == index) {
            batch.add(charge);
            starts.add(rate == 0 ? now : number * 1_000_000_000L / rate);
          }
        }
      }
    }

    private void settle(long now) {
      for (int i = 0; i < batch.size(); i++) {
        charged.set(batch.get(i).id());
        if (starts.getLong(i) >= warmupNanos) {
          waits.record(now - starts.getLong(i));
        }
      }
      decisions += now >= warmupNanos && now < endNanos ? batch.size() : 0;
      batch.clear();
      starts.clear();
    }
  }
}
