package io.tallyhall.yardstick;

import io.tallyhall.bench.stats.Waits;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * One run against any system. Each connection sends all that is due as one batch, which is a peer's
 * fastest form. Waits run from intended start. Resends do not count as decisions.
 */
final class Driver {
  private static final long IDLE_NANOS = 50_000;

  private final Servers servers;
  private final TrafficKind load;
  private final int connections;
  private final long rate;
  private final long warmupNanos;
  private final long endNanos;

  /** Connections stay open until then, since each may have a server process. */
  private final CountDownLatch cpuIsRead = new CountDownLatch(1);

  private final AtomicInteger sharedNext = new AtomicInteger();
  private final long origin = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(500);

  /** A rate of 0 is a closed loop. */
  Driver(Servers servers, TrafficKind load, int connections, long rate, int warmupS, int seconds) {
    this.servers = servers;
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
      cpuNanos = -servers.cpuNanos();
      TimeUnit.NANOSECONDS.sleep(endNanos - now());
      cpuNanos += servers.cpuNanos();
      cpuIsRead.countDown();
      for (Future<Caller> future : running) {
        Caller caller = future.get();
        waits.add(caller.waits);
        charged.or(caller.charged);
        decisions += caller.decisions;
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
        cpuNanos / 1e3 / decisions);
  }

  /** On every replica, each counter must be the sum of its distinct keys. */
  private void verify(BitSet charged) throws Exception {
    long[] expected = new long[load.limits];
    charged.stream().mapToObj(load::charge).forEach(it -> expected[it.limit()] += it.amount());
    for (int node = 0; node < servers.readableNodes(); node++) {
      try (Servers.Session session = servers.connect(node)) {
        Servers.await(
            "the counters and keys of node " + node + " to match the answers",
            () ->
                Arrays.equals(session.used(load.limits), expected)
                    && session.hasKeys(charged.cardinality()));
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

    private final int index;
    private final AtomicInteger next = servers.needsRouting() ? new AtomicInteger() : sharedNext;
    private final List<TrafficKind.Charge> batch = new ArrayList<>();
    private final LongArrayList starts = new LongArrayList();

    private int newKeys;

    Caller(int index) {
      this.index = index;
    }

    @Override
    public Caller call() throws Exception {
      try (Servers.Session session = servers.connect(0)) {
        chargeUntilTheEnd(session);
        var _ = cpuIsRead.await(1, TimeUnit.MINUTES);
      }
      return this;
    }

    private void chargeUntilTheEnd(Servers.Session session) throws Exception {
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
    }

    private long due(long time) {
      return (long) (Math.min(time, endNanos) / 1e9 * rate);
    }

    private void gather(long now) {
      long due = rate == 0 && now >= 0 ? Integer.MAX_VALUE : due(now);
      for (int from; (from = next.get()) < due && batch.size() < Trial.LARGEST_BATCH; ) {
        int to = (int) Math.min(due, from + Trial.LARGEST_BATCH - batch.size());
        if (next.compareAndSet(from, to)) {
          for (int number = from; number < to; number++) {
            add(number, now);
          }
        }
      }
    }

    private void add(int number, long now) {
      TrafficKind.Charge charge = load.charge(number);
      int route = load == TrafficKind.HOT ? charge.id() : charge.limit();
      if (!servers.needsRouting() || route % connections == index) {
        batch.add(charge);
        starts.add(rate == 0 ? now : number * 1_000_000_000L / rate);
        newKeys += charge.id() == number ? 1 : 0;
      }
    }

    private void settle(long now) {
      for (int i = 0; i < batch.size(); i++) {
        charged.set(batch.get(i).id());
        if (starts.getLong(i) >= warmupNanos) {
          waits.record(now - starts.getLong(i));
        }
      }
      decisions += now >= warmupNanos && now < endNanos ? newKeys : 0;
      newKeys = 0;
      batch.clear();
      starts.clear();
    }
  }
}
