package io.tallyhall.server.runtime;

import java.nio.file.Files;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * Makes the threads that no caller waits for give way to the others, by Linux's niceness. They are
 * found by name, since the JVM starts some of them, at any time. Other systems are left alone.
 */
public final class BackgroundThreads {
  /** The old generation's collector, merges, the feed, the rehearsal and heap growth. */
  private static final String CHORES = "ZWorkerOld|merge-|feed-|warm-up|heap$";

  private static final String OPTIMIZING_COMPILER = "C2 Compiler";

  /**
   * They keep a tenth of a contested core. With less, one that the JVM's next pause must wait for
   * could hold up every thread for a second; see journal/background-threads.md.
   */
  private static final int ADDED_NICENESS = 10;

  private static final long LOOK_EVERY_SECONDS = 2;

  private final int niceness = OwnThread.first().niceness() + ADDED_NICENESS;
  private Pattern names = Pattern.compile(CHORES);
  private NewThreads threads = new NewThreads();

  /**
   * Only a privileged process could undo this, so it comes after the work of starting. The
   * optimizing compiler keeps its priority until {@code compilerMayWait}.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // It runs for as long as the process does.
  public static void giveWayFromNowOn(CompletionStage<?> compilerMayWait) {
    if (Files.isDirectory(OwnThread.FOLDER)) {
      var threads = new BackgroundThreads();
      ScheduledExecutorService looker =
          Executors.newSingleThreadScheduledExecutor(
              Thread.ofPlatform().name("nice").daemon().factory());
      compilerMayWait.thenRunAsync(threads::includeCompiler, looker);
      looker.scheduleWithFixedDelay(
          threads::lowerNewThreads, 0, LOOK_EVERY_SECONDS, TimeUnit.SECONDS);
    }
  }

  void includeCompiler() {
    names = Pattern.compile(CHORES + "|" + OPTIMIZING_COMPILER);
    threads = new NewThreads();
    lowerNewThreads();
  }

  void lowerNewThreads() {
    for (OwnThread thread : threads.look()) {
      if (thread.isNamed(names)) {
        thread.setNiceness(niceness);
      }
    }
  }
}
