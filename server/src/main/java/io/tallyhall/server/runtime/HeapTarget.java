package io.tallyhall.server.runtime;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the heap in proportion to the load. Left alone, a concurrent collector fills all that it
 * may have, so a busy node would take a quarter of the machine. A fixed size would be too much for
 * an idle node or too little for a busy one. The target is soft: the heap passes it rather than
 * stall.
 */
public final class HeapTarget {
  private static final long MIN_HEADROOM_BYTES = 48 << 20;

  /** Room for this much of the recent peak of allocation, which sets how often it collects. */
  private static final int HEADROOM_SECONDS = 2;

  private static final double PEAK_DECAY_PER_SECOND = 0.98;

  private final HotSpotDiagnosticMXBean options =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private final List<MemoryPoolMXBean> pools =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP)
          .toList();
  private final long initialBytes =
      ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getInit();
  private long allocatedBytes = threads.getTotalThreadAllocatedBytes();
  private double peakBytesPerSecond;

  private HeapTarget() {}

  @SuppressWarnings("FutureReturnValueIgnored") // It runs for as long as the process does.
  public static void start() {
    Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().name("heap").daemon().factory())
        .scheduleAtFixedRate(new HeapTarget()::adjust, 0, 1, TimeUnit.SECONDS);
  }

  private void adjust() {
    long allocated = threads.getTotalThreadAllocatedBytes();
    peakBytesPerSecond =
        Math.max(peakBytesPerSecond * PEAK_DECAY_PER_SECOND, (double) (allocated - allocatedBytes));
    allocatedBytes = allocated;
    long survivingBytes =
        pools.stream().mapToLong(pool -> pool.getCollectionUsage().getUsed()).sum();
    long headroomBytes =
        Math.max(MIN_HEADROOM_BYTES, (long) (HEADROOM_SECONDS * peakBytesPerSecond));
    long wantedBytes = Math.max(initialBytes, survivingBytes * 3 / 2 + headroomBytes);
    long target = Math.min(wantedBytes, Runtime.getRuntime().maxMemory() * 9 / 10);
    options.setVMOption("SoftMaxHeapSize", Long.toString(target));
  }
}
