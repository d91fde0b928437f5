package io.tallyhall.server.net;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;

/** How many cores a node's I/O threads occupy. Whichever lane asks first measures for all. */
final class IoShares {
  private final List<ThreadShare> threads = new CopyOnWriteArrayList<>();
  private final ReentrantLock measuring = new ReentrantLock();
  private final LongAdder calls = new LongAdder();
  private final LongAdder httpRequests = new LongAdder();
  private volatile double cores;
  private volatile double singleShare;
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
          double single = Math.min(1, httpRequests.sumThenReset() / (calls.sumThenReset() + 1.0));
          double before = singleShare;
          singleShare = before + ThreadShare.SMOOTHING * (single - before);
          measuredNanos = nowNanos;
        }
      } finally {
        measuring.unlock();
      }
    }
    return cores;
  }

  void countCalls(long count) {
    calls.add(count);
  }

  void countHttpRequest() {
    httpRequests.increment();
  }

  /** The share of the node's calls that have an HTTP request to themselves. */
  double singleShare() {
    return singleShare;
  }
}
