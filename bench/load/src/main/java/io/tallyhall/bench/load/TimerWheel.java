package io.tallyhall.bench.load;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Timers to the millisecond. Every attempt sets one and nearly every answer cancels it, so both
 * must cost a few writes, which the event loop's heap of timers does not manage. Timers are not
 * linked to each other, since each neighbour would be a cache miss.
 */
final class TimerWheel {
  private static final int SLOTS = 1 << 14;
  private static final int MOST_PER_TURN = 2_048;
  private static final long SLOT_NANOS = 1_000_000;

  /** It is set at most once at a time. */
  abstract static class Timer {
    private @Nullable Slot slot;
    private int index;
    private long dueSlot;

    abstract void fire();

    final void cancel() {
      if (slot != null) {
        slot.timers[index] = null;
        slot = null;
      }
    }
  }

  /** Timers in the order that they were set. A cancelled one leaves a gap. */
  private static final class Slot {
    @Nullable Timer[] timers = new Timer[8];
    int size;
    int passed;

    void add(Timer timer) {
      if (size == timers.length) {
        timers = Arrays.copyOf(timers, 2 * size);
      }
      timer.slot = this;
      timer.index = size;
      timers[size++] = timer;
    }
  }

  private final @Nullable Slot[] slots = new Slot[SLOTS];
  private @Nullable Slot firing;
  private long nextSlot;

  void at(long nanos, Runnable task) {
    at(
        nanos,
        new Timer() {
          @Override
          void fire() {
            task.run();
          }
        });
  }

  void at(long nanos, Timer timer) {
    timer.dueSlot = Math.max(nextSlot, Math.ceilDiv(nanos, SLOT_NANOS));
    place(timer);
  }

  /** Fires a bounded number, so that a beat of retries does not keep the lane from reading. */
  void fireDue(long now) {
    for (int fired = 0; fired < MOST_PER_TURN; ) {
      if (firing != null && firing.passed < firing.size) {
        Timer timer = firing.timers[firing.passed++];
        if (timer != null && timer.dueSlot < nextSlot) {
          fired++;
          timer.cancel();
          timer.fire();
        } else if (timer != null) {
          place(timer);
        }
      } else if (nextSlot * SLOT_NANOS <= now) {
        int index = (int) (nextSlot++ % SLOTS);
        firing = slots[index];
        slots[index] = null;
      } else {
        return;
      }
    }
  }

  private void place(Timer timer) {
    int index = (int) (timer.dueSlot % SLOTS);
    Slot slot = slots[index];
    if (slot == null) {
      slot = new Slot();
      slots[index] = slot;
    }
    slot.add(timer);
  }
}
