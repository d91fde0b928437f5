package io.tallyhall.bench.load;

import java.util.Arrays;

/**
 * Timers to the millisecond. Every attempt sets one and nearly every answer cancels it, so both
 * must cost a few pointer writes, which the event loop's heap of timers does not manage.
 */
final class TimerWheel {
  private static final int SLOTS = 1 << 14;
  private static final int MOST_PER_TURN = 2_048;
  private static final long SLOT_NANOS = 1_000_000;

  /** A link in its slot's ring. */
  abstract static class Timer {
    private Timer previous = this;
    private Timer next = this;
    private long dueSlot;

    abstract void fire();

    final void cancel() {
      previous.next = next;
      next.previous = previous;
      previous = this;
      next = this;
    }
  }

  private final Timer[] rings = new Timer[SLOTS];
  private Timer firing = timer(() -> {});
  private long nextSlot;

  TimerWheel() {
    Arrays.setAll(rings, _ -> timer(() -> {}));
  }

  void at(long nanos, Runnable task) {
    at(nanos, timer(task));
  }

  void at(long nanos, Timer timer) {
    timer.dueSlot = Math.max(nextSlot, Math.ceilDiv(nanos, SLOT_NANOS));
    link(timer, rings[(int) (timer.dueSlot % SLOTS)]);
  }

  /** Fires a bounded number, so that a beat of retries does not keep the lane from reading. */
  @SuppressWarnings("ReferenceEquality")
  void fireDue(long now) {
    for (int fired = 0; fired < MOST_PER_TURN; ) {
      if (firing.next != firing) {
        Timer timer = firing.next;
        timer.cancel();
        if (timer.dueSlot < nextSlot) {
          fired++;
          timer.fire();
        } else {
          link(timer, rings[(int) (timer.dueSlot % SLOTS)]);
        }
      } else if (nextSlot * SLOT_NANOS <= now) {
        int slot = (int) (nextSlot++ % SLOTS);
        Timer empty = firing;
        firing = rings[slot];
        rings[slot] = empty;
      } else {
        return;
      }
    }
  }

  private static void link(Timer timer, Timer ring) {
    timer.previous = ring.previous;
    timer.next = ring;
    ring.previous.next = timer;
    ring.previous = timer;
  }

  private static Timer timer(Runnable task) {
    return new Timer() {
      @Override
      void fire() {
        task.run();
      }
    };
  }
}
