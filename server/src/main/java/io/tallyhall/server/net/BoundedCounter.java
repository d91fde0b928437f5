package io.tallyhall.server.net;

import java.util.concurrent.atomic.AtomicLong;

/** A bound on something that several threads take and give back, such as connections or bytes. */
public final class BoundedCounter {
  private final long max;
  private final AtomicLong taken = new AtomicLong();

  public BoundedCounter(long max) {
    this.max = max;
  }

  public boolean tryTake(long amount) {
    if (taken.addAndGet(amount) <= max) {
      return true;
    }
    giveBack(amount);
    return false;
  }

  public void giveBack(long amount) {
    taken.addAndGet(-amount);
  }

  public long taken() {
    return taken.get();
  }
}
