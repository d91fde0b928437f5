package io.tallyhall.server.net;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;

/** How many cores a node's I/O threads occupy. Whichever lane asks first measures for all. */
final class IoShares {
  private final List<ThreadShare> threads = new CopyOnWriteArrayList<>();
  private final ReentrantLock measuring = new ReentrantLock();
  private volatile double cores;
  private long measuredNanos;

  void watch(LongSupplier occupiedNanos) {
    threads.add(new ThreadShare(occupiedNanos));
  }

  double cores(long nowNanos, long windowNanos) {
    if (measuring.tryLock()) {
      try {
        long elapsedNanos = nowNanos - measuredNanos;
        if (elapsedNanos >= windowNanos) {
          cores = threads.stream().mapToDouble(thread -> thread.measure(elapsedNanos)).sum();
          measuredNanos = nowNanos;
        }
      } finally {
        measuring.unlock();
      }
    }
    return cores;
  }
}
