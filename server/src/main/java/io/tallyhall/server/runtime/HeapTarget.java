package io.tallyhall.server.runtime;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Keeps the heap in proportion to the load. Left alone, a concurrent collector fills all that it
 * may have, so a busy node would take a quarter of the machine. A fixed size would be too much for
 * an idle node or too little for a busy one. The target is soft: the heap passes it rather than
 * stall.
 *
 * <p>A thread that grows the heap can wait tens of milliseconds for the kernel, so this one grows
 * it ahead of the others, by enough for the load that a split may bring.
 */
public final class HeapTarget {
  private static final long ADJUST_EVERY_MS = 250;
  private static final long MIN_HEADROOM_BYTES = 48 << 20;

  /**
   * Enough to keep a replay or the rehearsal to a few collections a second. An idle node keeps it.
   */
  private static final long START_HEADROOM_BYTES = 96 << 20;

  /** Room for this much allocation is needed, or the collector would never rest. */
  private static final double NEEDED_SECONDS = 0.7;

  /**
   * After each collection a thread pays for every compiled method that it enters, so few is best.
   */
  private static final double AHEAD_SECONDS = 120;

  /**
   * While the heap grows it has no free page, so every thread touches fresh memory. A node with a
   * backlog therefore grows only by this much, and by the rest later. See journal/cold-load.md.
   */
  private static final double PRESSED_AHEAD_SECONDS = 3;

  /** Roughly a thousand requests a second. Below it, a small heap matters more. */
  private static final double BUSY_BYTES_PER_SECOND = 6 << 20;

  /** Founding a cluster or a first scrape allocates as fast, but does not keep the log busy. */
  private static final long BUSY_SYNCS_PER_ADJUSTMENT = 5;

  private static final long BUSY_FOR_MS = 1_500;

  /** Enough for all that one decision thread can do, while it sends and takes snapshots. */
  private static final long BUSY_HEAP_BYTES = 2L << 30;

  /** The collector passes its target while it runs, and must find the rest touched too. */
  private static final double TARGET_SHARE = 0.75;

  /** Each growth disturbs the other threads, so a small one is not worth making. */
  private static final double LEAST_GROWTH = 1.25;

  private static final double SMOOTHING = 0.1;
  private static final int BALLAST_BYTES = 128 << 10;

  private final HotSpotDiagnosticMXBean options =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private final List<MemoryPoolMXBean> pools =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP)
          .toList();
  private final double maxBytes = (double) Runtime.getRuntime().maxMemory();
  private final LongSupplier rehearsalBytes;
  private volatile boolean serving;
  private volatile LongSupplier syncs = () -> 0;
  private volatile BooleanSupplier isPressed = () -> false;
  private long syncsBefore;
  private long allocatedBytes = threads.getTotalThreadAllocatedBytes();
  private long adjustedNanos = System.nanoTime();
  private double servingBytesPerSecond;
  private long rehearsedBytes;
  private long busyMs;
  private double grownBytes;

  /** Never read: storing it keeps the compiler from removing the allocation. */
  @SuppressWarnings("UnusedVariable")
  private byte[] ballast = {};

  private HeapTarget(LongSupplier rehearsalBytes) {
    this.rehearsalBytes = rehearsalBytes;
  }

  /** {@code rehearsalBytes} is the part of all allocation that says nothing about the load. */
  @SuppressWarnings("FutureReturnValueIgnored") // It runs for as long as the process does.
  public static HeapTarget start(LongSupplier rehearsalBytes) {
    HeapTarget target = new HeapTarget(rehearsalBytes);
    Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().name("heap").daemon().factory())
        .scheduleWithFixedDelay(target::adjust, 0, ADJUST_EVERY_MS, TimeUnit.MILLISECONDS);
    return target;
  }

  /** What starting up allocates says nothing about the load to come. */
  public void startedServing(LongSupplier syncsPerLane, BooleanSupplier nodeIsPressed) {
    isPressed = nodeIsPressed;
    syncs = syncsPerLane;
    serving = true;
  }

  private void adjust() {
    long rehearsed = rehearsalBytes.getAsLong();
    double leastHeadroom =
        !serving || rehearsed > rehearsedBytes ? START_HEADROOM_BYTES : MIN_HEADROOM_BYTES;
    rehearsedBytes = rehearsed;
    long allocated =
        threads.getTotalThreadAllocatedBytes()
            - threads.getCurrentThreadAllocatedBytes()
            - rehearsed;
    long now = System.nanoTime();
    double bytesPerSecond = (allocated - allocatedBytes) * 1e9 / (now - adjustedNanos);
    adjustedNanos = now;
    allocatedBytes = allocated;
    servingBytesPerSecond += serving ? SMOOTHING * (bytesPerSecond - servingBytesPerSecond) : 0;
    long synced = syncs.getAsLong();
    boolean logIsBusy = synced - syncsBefore >= BUSY_SYNCS_PER_ADJUSTMENT;
    syncsBefore = synced;
    busyMs = logIsBusy && bytesPerSecond > BUSY_BYTES_PER_SECOND ? busyMs + ADJUST_EVERY_MS : 0;
    long survivingBytes =
        pools.stream().mapToLong(pool -> pool.getCollectionUsage().getUsed()).sum();
    double needed = 1.5 * survivingBytes + Math.max(leastHeadroom, NEEDED_SECONDS * bytesPerSecond);
    double wanted = wantedBytes(needed);
    // Not by the heap's size alone, or a collector that does not grow would be asked for ever.
    if (busyMs >= BUSY_FOR_MS && wanted > LEAST_GROWTH * Math.max(grownBytes, heapBytes())) {
      grow(needed);
    }
    aimAt(Math.max(needed, TARGET_SHARE * heapBytes()));
  }

  private double wantedBytes(double needed) {
    double seconds = isPressed.getAsBoolean() ? PRESSED_AHEAD_SECONDS : AHEAD_SECONDS;
    double most = Math.min(BUSY_HEAP_BYTES, maxBytes / 2);
    return Math.min(needed + seconds * servingBytesPerSecond, most);
  }

  /** Garbage is the only way to ask a running JVM for more heap. */
  private void grow(double needed) {
    double bytes = wantedBytes(needed);
    aimAt(LEAST_GROWTH * bytes);
    for (long made = 0; made < bytes && heapBytes() < bytes; made += BALLAST_BYTES) {
      ballast = new byte[BALLAST_BYTES];
      bytes = Math.min(bytes, wantedBytes(needed));
    }
    grownBytes = Math.max(grownBytes, bytes);
  }

  private static double heapBytes() {
    return (double) Runtime.getRuntime().totalMemory();
  }

  private void aimAt(double bytes) {
    long target = (long) Math.min(bytes, 0.9 * maxBytes);
    options.setVMOption("SoftMaxHeapSize", Long.toString(target));
  }
}
