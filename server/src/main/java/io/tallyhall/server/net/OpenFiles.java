package io.tallyhall.server.net;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** What the limit on a process's open files leaves for the connections that it accepts. */
final class OpenFiles {
  /** For the files and connections that the node itself opens after its ports have filled. */
  private static final int LEAST_SPARE = 128;

  private static final int LEAST_ROOM = 64;
  private static final long RECOUNT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final long limit;
  private final LongSupplier countOpen;
  private final LongSupplier nanos;
  private long ownFiles;
  private long countedNanos;

  OpenFiles(long limit, LongSupplier countOpen, LongSupplier nanos) throws IOException {
    this.limit = limit;
    this.countOpen = countOpen;
    this.nanos = nanos;
    count(0);
    if (room() < LEAST_ROOM) {
      throw new IOException(
          ("this process may open %d files and needs %d for itself, which leaves too few for"
                  + " connections; raise `ulimit -n`, or systemd's LimitNOFILE, to 65536")
              .formatted(limit, limit - room()));
    }
  }

  static OpenFiles ofThisProcess(LongSupplier nanos) throws IOException {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            && unix.getMaxFileDescriptorCount() > 0
        ? new OpenFiles(unix.getMaxFileDescriptorCount(), unix::getOpenFileDescriptorCount, nanos)
        : new OpenFiles(Integer.MAX_VALUE, () -> 0, nanos);
  }

  /** Counting takes time for each open file, so it is left out while most of them are free. */
  long roomBeside(long accepted) {
    if (2 * (ownFiles + accepted) >= limit && nanos.getAsLong() - countedNanos >= RECOUNT_NANOS) {
      count(accepted);
    }
    return room();
  }

  private long room() {
    return Math.max(0, limit - ownFiles - Math.max(LEAST_SPARE, limit / 8));
  }

  private void count(long accepted) {
    countedNanos = nanos.getAsLong();
    try {
      ownFiles = Math.max(0, countOpen.getAsLong() - accepted);
    } catch (InternalError countingTakesAFileToo) {
      ownFiles = limit - accepted;
    }
  }
}
