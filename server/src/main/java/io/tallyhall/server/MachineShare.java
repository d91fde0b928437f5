package io.tallyhall.server;

import io.tallyhall.cluster.net.LaneAddress;

/** The cores of a machine that runs that many nodes, and the heap of one of them. */
public record MachineShare(int cores, int nodes, long heapBytes) {
  public static final int MOST_IO_THREADS = 256;

  /** Each has its own part of the heap for requests, which must still hold a large batch. */
  private static final long HEAP_BYTES_PER_IO_THREAD = 64 << 20;

  /** With the kernel's work for its packets, and the deciding of its calls. */
  private static final int CORES_PER_FULL_IO_THREAD = 4;

  /** Its decision thread, and its part of the I/O, the files and the collector. */
  private static final int CORES_PER_LANE = 3;

  /**
   * Each lane adds turns and syncs. On eight cores, single HTTP calls were slower with two; give
   * `--lanes` there if large batches fill the decision thread. See journal/lanes.md.
   */
  private static final int LEAST_CORES_FOR_LANES = 9;

  private static final long HEAP_BYTES_PER_LANE = 512 << 20;

  private static final int IO_THREADS_IF_FAVOURED = 4;

  public static MachineShare ofThisProcess(int nodes) {
    Runtime runtime = Runtime.getRuntime();
    return new MachineShare(runtime.availableProcessors(), nodes, runtime.maxMemory());
  }

  public int lanes() {
    if (cores / nodes < LEAST_CORES_FOR_LANES) {
      return 1;
    }
    long wanted = Math.min(cores / nodes / CORES_PER_LANE, heapBytes / HEAP_BYTES_PER_LANE);
    return Math.clamp(wanted, 1, LaneAddress.MOST_LANES);
  }

  /** How many of those I/O threads the machine's cores could keep at full work. */
  public double carried(int ioThreads) {
    return Math.min(ioThreads, Math.max(1, (double) cores / CORES_PER_FULL_IO_THREAD));
  }

  /** Half of its share, since more make smaller batches. Callers may favour a node, though. */
  public int ioThreads() {
    int byCores =
        Math.max(cores / nodes / 2, Math.min(cores / Math.max(2, nodes), IO_THREADS_IF_FAVOURED));
    long wanted = Math.min(byCores, heapBytes / HEAP_BYTES_PER_IO_THREAD);
    return Math.clamp(wanted, 1, MOST_IO_THREADS);
  }
}
