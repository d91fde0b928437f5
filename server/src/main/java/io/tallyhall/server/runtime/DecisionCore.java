package io.tallyhall.server.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * Gives a small machine's one decision thread a {@link QuietCore} to itself while there is one.
 * Every call waits for that thread three times, and it falls behind on a core that serves
 * interrupts. A larger machine has {@link DiskCore} instead. See journal/call-trace.md.
 */
public final class DecisionCore {
  private static final Path INTERRUPTS = Path.of("/proc/interrupts");
  private static final Path OWN_STAT = Path.of("/proc/self/stat");
  private static final Pattern DECISION = Pattern.compile("decision$");
  private static final long LOOK_EVERY_SECONDS = 1;

  /** With fewer, the other threads would have too little choice. */
  private static final int LEAST_CORES = 4;

  /** The decision thread's last core, which the threads that it started there have inherited. */
  private static volatile int lastTaken = QuietCore.NONE;

  private final BitSet allCores = OwnThread.first().cores();
  private final QuietCore quiet = new QuietCore(allCores);
  private NewThreads threads = new NewThreads();
  private BitSet lastGiven = allCores;
  private int taken = QuietCore.NONE;

  /** Systems other than Linux are left alone. */
  @SuppressWarnings("FutureReturnValueIgnored") // It runs for as long as the process does.
  public static void keepFromNowOn() {
    int cores = Files.isReadable(INTERRUPTS) ? OwnThread.first().cores().cardinality() : 0;
    if (cores >= LEAST_CORES && cores < DiskCore.LEAST_CORES) {
      Executors.newSingleThreadScheduledExecutor(
              Thread.ofPlatform().name("cores").daemon().factory())
          .scheduleWithFixedDelay(
              new DecisionCore()::look, 0, LOOK_EVERY_SECONDS, TimeUnit.SECONDS);
    }
  }

  /** For a thread that the decision thread starts, and that must not wait for the next look. */
  static Runnable onOtherCores(Runnable body) {
    return () -> {
      int core = lastTaken;
      if (core != QuietCore.NONE && OwnThread.CALLING.cores().equals(only(core))) {
        OwnThread.CALLING.keepTo(allBut(core));
      }
      body.run();
    };
  }

  private void look() {
    try {
      int core =
          quiet.by(
              Files.readString(INTERRUPTS),
              Files.readString(MachineTimes.STAT),
              Files.readString(OWN_STAT));
      boolean isNews = core != QuietCore.NONE && core != taken;
      keepTo(isNews && hasSeveralLanes() ? QuietCore.NONE : core);
    } catch (IOException outOfFiles) {
      // The last choice stands.
    }
  }

  private static boolean hasSeveralLanes() {
    return OwnThread.all().stream().filter(thread -> thread.isNamed(DECISION)).count() > 1;
  }

  /**
   * A thread whose cores somebody else has chosen keeps them. The first one sleeps and is left
   * alone, so it shows whether the process has been given other cores. None is taken then.
   */
  void keepTo(int quietCore) {
    BitSet given = OwnThread.first().cores();
    int core = given.equals(allCores) ? quietCore : QuietCore.NONE;
    // Linux leaves a thread that has ever chosen its cores on those that both sets share.
    BitSet shared = (BitSet) given.clone();
    shared.and(lastGiven);
    if (core != taken || !given.equals(lastGiven)) {
      taken = core;
      lastGiven = given;
      threads = new NewThreads();
    }
    if (core != QuietCore.NONE) {
      lastTaken = core;
    } else if (lastTaken == QuietCore.NONE) {
      return;
    }
    BitSet own = only(lastTaken);
    BitSet others = allBut(lastTaken);
    others.and(allCores);
    for (OwnThread thread : threads.look()) {
      if (List.of(allCores, own, others, shared).contains(thread.cores())
          && !thread.equals(OwnThread.first())) {
        thread.keepTo(core == QuietCore.NONE ? given : thread.isNamed(DECISION) ? own : others);
      }
    }
  }

  private static BitSet only(int core) {
    BitSet cores = new BitSet();
    cores.set(core);
    return cores;
  }

  private static BitSet allBut(int core) {
    BitSet cores = OwnThread.first().cores();
    cores.clear(core);
    return cores;
  }
}
