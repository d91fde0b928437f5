package io.tallyhall.node.admission;

import static io.tallyhall.node.admission.VirtualTime.MS;

import java.util.ArrayDeque;
import java.util.Queue;

/** An I/O thread that works in order, and whose time all goes to packets. */
final class PacketThread {
  /** While this is 0, the thread is half busy and nothing waits for it. */
  long nanosPerPacket;

  long packets;

  private final VirtualTime time;
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private long spareNanos;
  private long busyNanos;

  PacketThread(VirtualTime time) {
    this.time = time;
  }

  boolean isCostly() {
    return nanosPerPacket > 0;
  }

  long busyNanos() {
    return isCostly() ? busyNanos : time.nanos() / 2;
  }

  void add(Runnable work) {
    waiting.add(work);
  }

  void payForAPacket() {
    packets++;
    spareNanos -= nanosPerPacket;
    busyNanos += nanosPerPacket;
  }

  void workForAMillisecond() {
    spareNanos = Math.min(spareNanos, 0) + MS;
    while (spareNanos > 0 && !waiting.isEmpty()) {
      waiting.remove().run();
    }
  }
}
