package io.tallyhall.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** How much of a machine the key records' filters may take, unless the operator says. */
public final class IndexMemory {
  /** For the JVM itself and its buffers. An eighth of the machine is left for the system too. */
  private static final long OTHER_BYTES = 512 << 20;

  private IndexMemory() {}

  public static long defaultBytes() {
    return defaultBytes(
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
        Runtime.getRuntime().maxMemory());
  }

  static long defaultBytes(long machineBytes, long heapBytes) {
    long left = machineBytes - machineBytes / 8 - heapBytes - OTHER_BYTES;
    return Math.clamp(left, machineBytes / 4, machineBytes / 2);
  }
}
