package io.tallyhall.server.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * Keeps the threads that callers wait for off the core that serves a busy disk's interrupts. A disk
 * with one queue sends them all to one core. The scheduler does not count them, so a thread that
 * lands there falls behind, and then never sleeps, so no wake-up takes it away. See
 * journal/disk-core.md.
 */
public final class DiskCore {
  private static final Path SOFT_INTERRUPTS = Path.of("/proc/softirqs");

  /** A node's decision, I/O, log and reading threads, and the load generator's. */
  private static final Pattern AWAITED = Pattern.compile("decision|io-|log-|read-|lane-");

  /** They take about a tenth of the core. It is used again below half as many. */
  private static final long MANY_PER_LOOK = 2_500;

  private static final long LOOK_EVERY_MILLIS = 500;

  /** With fewer, a core is too much to give up. */
  static final int LEAST_CORES = 8;

  private static final int NONE = -1;

  private final BitSet allCores = OwnThread.first().cores();
  private BitSet awaitedCores = allCores;
  private NewThreads threads = new NewThreads();
  private long[] counts = {};
  private int busyCore = NONE;

  /** Systems other than Linux are left alone. */
  @SuppressWarnings("FutureReturnValueIgnored") // It runs for as long as the process does.
  public static void avoidFromNowOn() {
    if (Files.isReadable(SOFT_INTERRUPTS)
        && OwnThread.first().cores().cardinality() >= LEAST_CORES) {
      Executors.newSingleThreadScheduledExecutor(
              Thread.ofPlatform().name("cores").daemon().factory())
          .scheduleWithFixedDelay(
              new DiskCore()::look, 0, LOOK_EVERY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void look() {
    try {
      avoid(busyCoreBy(Files.readString(SOFT_INTERRUPTS)));
    } catch (IOException outOfFiles) {
      counts = new long[0];
    }
  }

  /** The core that has served many since the last look, and more than all the others; or -1. */
  int busyCoreBy(String softInterrupts) {
    long[] before = counts;
    counts =
        softInterrupts
            .lines()
            .map(String::strip)
            .filter(line -> line.startsWith("BLOCK:"))
            .flatMap(line -> Arrays.stream(line.split(" +")).skip(1))
            .mapToLong(Long::parseLong)
            .toArray();
    long all = 0;
    long most = 0;
    int busiest = NONE;
    for (int core = 0; core < Math.min(before.length, counts.length); core++) {
      // The kernel counts in 32 bits.
      long served = Integer.toUnsignedLong((int) (counts[core] - before[core]));
      all += served;
      if (served > most) {
        most = served;
        busiest = core;
      }
    }
    long many = busiest == busyCore ? MANY_PER_LOOK / 2 : MANY_PER_LOOK;
    busyCore = most >= many && 2 * most > all ? busiest : NONE;
    return busyCore;
  }

  /** A thread whose cores somebody else has chosen meanwhile keeps them. */
  void avoid(int core) {
    BitSet former = awaitedCores;
    awaitedCores = (BitSet) allCores.clone();
    if (core != NONE) {
      awaitedCores.clear(core);
    }
    if (!awaitedCores.equals(former)) {
      threads = new NewThreads();
    } else if (awaitedCores.equals(allCores)) {
      return;
    }
    for (OwnThread thread : threads.look()) {
      BitSet cores = thread.cores();
      if (cores.equals(former) || cores.equals(allCores)) {
        thread.keepTo(thread.isNamed(AWAITED) ? awaitedCores : allCores);
      }
    }
  }
}
