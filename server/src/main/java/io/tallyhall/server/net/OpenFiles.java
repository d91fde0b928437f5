package io.tallyhall.server.net;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Shares out among a node's ports the files that the process may open, so that no crowd of callers
 * leaves the disk, or another port, without any.
 */
public final class OpenFiles {
  /** For the files and connections that the node itself opens after its ports have filled. */
  private static final int LEAST_SPARE = 128;

  private static final int LEAST_ROOM = 64;
  private static final long RECOUNT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final long limit;
  private final LongSupplier countOpen;
  private final LongSupplier nanos;
  private final List<Port> ports = new ArrayList<>();
  private long ownFiles;
  private long accepted;
  private long countedNanos;

  OpenFiles(long limit, LongSupplier countOpen, LongSupplier nanos) throws IOException {
    this.limit = limit;
    this.countOpen = countOpen;
    this.nanos = nanos;
    count();
    if (room() < LEAST_ROOM) {
      throw new IOException(
          ("this process may open %d files and needs %d for itself, which leaves too few for"
                  + " connections; raise `ulimit -n`, or systemd's LimitNOFILE, to 65536")
              .formatted(limit, limit - room()));
    }
  }

  /** Call once the node's data is open. */
  public static OpenFiles ofThisProcess(LongSupplier nanos) throws IOException {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            && unix.getMaxFileDescriptorCount() > 0
        ? new OpenFiles(unix.getMaxFileDescriptorCount(), unix::getOpenFileDescriptorCount, nanos)
        : new OpenFiles(Integer.MAX_VALUE, () -> 0, nanos);
  }

  /** How many connections all ports together may accept. */
  public synchronized long room() {
    return Math.max(0, limit - ownFiles - Math.max(LEAST_SPARE, limit / 8));
  }

  synchronized Port newPort() {
    Port port = new Port();
    ports.add(port);
    return port;
  }

  private void count() {
    countedNanos = nanos.getAsLong();
    try {
      ownFiles = Math.max(0, countOpen.getAsLong() - accepted);
    } catch (InternalError countingTakesAFileToo) {
      ownFiles = limit - accepted;
    }
  }

  /** Counting takes time for each open file, so it is left out while most of them are free. */
  private void recountIfDue() {
    if (2 * (ownFiles + accepted) >= limit && nanos.getAsLong() - countedNanos >= RECOUNT_NANOS) {
      count();
    }
  }

  /** One port's part. An eighth of the room is kept for each, and the rest goes to any. */
  final class Port {
    private long taken;

    /** With {@code leaveSome}, a few stay free for telling later callers why they are refused. */
    boolean tryTake(boolean leaveSome) {
      synchronized (OpenFiles.this) {
        recountIfDue();
        long room = room();
        long free = room - accepted;
        for (Port other : ports) {
          free -= other == this ? 0 : Math.max(0, room / 8 - other.taken);
        }
        if (free <= (leaveSome ? Math.min(ConnectionLimit.MAX_BEING_REFUSED, room / 16) : 0)) {
          return false;
        }
        taken++;
        accepted++;
        return true;
      }
    }

    void giveBack() {
      synchronized (OpenFiles.this) {
        taken--;
        accepted--;
      }
    }
  }
}
