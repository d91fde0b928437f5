package io.tallyhall.server.runtime;

import io.tallyhall.cluster.load.CoreTimes;
import io.tallyhall.server.net.Occupancy;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** This machine's {@link CoreTimes}, for one decision thread. Only Linux reports stolen time. */
final class MachineTimes implements CoreTimes {
  static final Path STAT = Path.of("/proc/stat");

  private static final int STOLEN_COLUMN = 8;
  private static final long NANOS_PER_TICK = 10_000_000;

  /** The JDK's figure for this clock moves in steps of 10 ms. */
  private static final int PROCESS_CLOCK = System.getProperty("os.name").equals("Linux") ? 2 : 12;

  private final Libc readClock = Libc.CLOCK_GETTIME;
  private final MemorySegment timespec = Arena.ofAuto().allocate(ValueLayout.JAVA_LONG, 2);
  private final Occupancy occupancy = new Occupancy();
  private final LongSupplier threadNanos;
  private final byte[] firstLine = new byte[256];
  private @Nullable RandomAccessFile stat;
  private long machineCores;
  private long stolenNanos;

  MachineTimes(LongSupplier threadNanos, Path statFile) {
    this.threadNanos = threadNanos;
    try {
      machineCores =
          Files.readAllLines(statFile).stream().filter(line -> line.matches("cpu\\d.*")).count();
      stat = new RandomAccessFile(statFile.toFile(), "r");
    } catch (IOException notLinux) {
      // Late timers are all that can be known.
    }
  }

  /** Once, from the decision thread. */
  void watchThisThread() {
    occupancy.watchThisThread();
  }

  @Override
  public long ofThreadWithWaits() {
    return occupancy.nanos();
  }

  @Override
  public long ofThread() {
    return threadNanos.getAsLong();
  }

  @Override
  public long ofProcess() {
    readClock.call(PROCESS_CLOCK, timespec);
    long seconds = timespec.getAtIndex(ValueLayout.JAVA_LONG, 0);
    return seconds * 1_000_000_000 + timespec.getAtIndex(ValueLayout.JAVA_LONG, 1);
  }

  @Override
  public long stolen() {
    if (stat != null) {
      try {
        stat.seek(0);
        String totals = new String(firstLine, 0, stat.read(firstLine), StandardCharsets.US_ASCII);
        long ticks = Long.parseLong(totals.split("\\s+", -1)[STOLEN_COLUMN]);
        stolenNanos = ticks * NANOS_PER_TICK / Math.max(1, machineCores);
      } catch (IOException | IndexOutOfBoundsException | NumberFormatException unreadable) {
        // The last reading stands.
      }
    }
    return stolenNanos;
  }
}
