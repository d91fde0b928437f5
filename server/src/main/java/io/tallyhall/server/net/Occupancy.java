package io.tallyhall.server.net;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * How long one thread has run or has waited for a core. The rest of its time is its room. A packet
 * can cost a machine more outside the node than inside, and only the waits show that. Systems other
 * than Linux do not report them.
 */
public final class Occupancy {
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final byte[] line = new byte[64];
  private long threadId;
  private @Nullable RandomAccessFile schedule;
  private long waitedNanos;

  /** Once, from the thread. */
  public synchronized void watchThisThread() {
    threadId = Thread.currentThread().threadId();
    try {
      schedule = new RandomAccessFile("/proc/thread-self/schedstat", "r");
    } catch (IOException notLinux) {
      // Its CPU time is all that can be known.
    }
  }

  /** From any thread. */
  public synchronized long nanos() {
    if (schedule != null) {
      try {
        schedule.seek(0);
        String fields = new String(line, 0, schedule.read(line), StandardCharsets.US_ASCII);
        int start = fields.indexOf(' ') + 1;
        waitedNanos = Long.parseLong(fields, start, fields.indexOf(' ', start), 10);
      } catch (IOException | IndexOutOfBoundsException | NumberFormatException unreadable) {
        // The last reading stands.
      }
    }
    return threadId == 0 ? 0 : threads.getThreadCpuTime(threadId) + waitedNanos;
  }
}
