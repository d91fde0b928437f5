package io.tallyhall.server.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a small machine's one decision thread on a {@link QuietCore} while there is one. Every call
 * waits for that thread three times, and it falls behind on a core that serves interrupts. A larger
 * machine has {@link DiskCore} instead. See journal/call-trace.md.
 */
public final class DecisionCore {
  private static final Path INTERRUPTS = Path.of("/proc/interrupts");
  private static final Path OWN_STAT = Path.of("/proc/self/stat");
  private static final Pattern DECISION = Pattern.compile("decision$");
  private static final long LOOK_EVERY_SECONDS = 1;

  /** With fewer, the other threads would have too little choice. */
  private static final int LEAST_CORES = 4;

  /** The decision thread's last core, which the threads that it started there have inherited. */
  private static volatile @Nullable BitSet lastCore;

  private final BitSet allCores = OwnThread.first().cores();
  private final QuietCore quiet = new QuietCore(allCores);
  private NewThreads threads = new NewThreads();
  private BitSet decisionCores = allCores;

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
  static Runnable onAnyCore(Runnable body) {
    return () -> {
      BitSet inherited = lastCore;
      if (inherited != null && OwnThread.CALLING.cores().equals(inherited)) {
        OwnThread.CALLING.keepTo(OwnThread.first().cores());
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
      boolean isNews = core != QuietCore.NONE && decisionCores.equals(allCores);
      keepTo(isNews && hasSeveralLanes() ? QuietCore.NONE : core);
    } catch (IOException outOfFiles) {
      // The last choice stands.
    }
  }

  private static boolean hasSeveralLanes() {
    return OwnThread.all().stream().filter(thread -> thread.isNamed(DECISION)).count() > 1;
  }

  /** A decision thread whose cores somebody else has chosen keeps them. */
  void keepTo(int core) {
    BitSet former = decisionCores;
    decisionCores = allCores;
    if (core != QuietCore.NONE) {
      decisionCores = new BitSet();
      decisionCores.set(core);
      lastCore = decisionCores;
    }
    if (!decisionCores.equals(former)) {
      threads = new NewThreads();
    } else if (lastCore == null) {
      return;
    }
    for (OwnThread thread : threads.look()) {
      BitSet cores = thread.cores();
      if (cores.equals(lastCore) || cores.equals(allCores)) {
        thread.keepTo(thread.isNamed(DECISION) ? decisionCores : allCores);
      }
    }
  }
}
