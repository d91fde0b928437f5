package io.tallyhall.bench.run;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.stream.LongStream;

/**
 * Gives the generator a heap that is already touched, and keeps it there. Left alone, the collector
 * spreads over fresh memory for the whole run, and on a virtual machine each first touch stalls a
 * lane, which the report would count as waiting.
 */
final class HeapRoom {
  private static final long BASE_BYTES = 128 << 20;

  /** Seconds of garbage, and a storm's calls under way. */
  private static final long BYTES_PER_REQUEST_A_SECOND = 20_000;

  private static final long MOST_FOR_RATE_BYTES = 6L << 30;

  /** What the audit keeps to the end. */
  private static final long BYTES_PER_REQUEST = 100;

  private static final int PIECE_BYTES = 128 << 10;

  private HeapRoom() {}

  static void prepare(double requestsPerSecond, double seconds) {
    double wanted =
        BASE_BYTES
            + Math.min(MOST_FOR_RATE_BYTES, requestsPerSecond * BYTES_PER_REQUEST_A_SECOND)
            + requestsPerSecond * seconds * BYTES_PER_REQUEST;
    long bytes = (long) Math.min(wanted, Runtime.getRuntime().maxMemory() * 0.7);
    // With some to spare, because the collector passes its target while it runs.
    var _ =
        LongStream.range(0, bytes * 9 / 8 / PIECE_BYTES)
            .parallel()
            .mapToObj(_ -> new byte[PIECE_BYTES])
            .toList()
            .size();
    System.gc();
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .setVMOption("SoftMaxHeapSize", Long.toString(bytes));
  }
}
