package io.tallyhall.server.runtime;

import java.nio.file.Files;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * Makes the threads that no caller waits for give way to the others, by Linux's niceness. They are
 * found by name, since the JVM starts some of them, at any time. Other systems are left alone.
 */
public final class BackgroundThreads {
  /**
   * The optimizing compiler, the old generation's collector, merges, the feed, the rehearsal and
   * heap growth.
   */
  private static final Pattern NAMES =
      Pattern.compile("C2 Compiler|ZWorkerOld|merge-|feed-|warm-up|heap$");

  /**
   * They keep a tenth of a contested core. With less, one that the JVM's next pause must wait for
   * could hold up every thread for a second; see journal/background-threads.md.
   */
  private static final int ADDED_NICENESS = 10;

  private static final long LOOK_EVERY_SECONDS = 2;

  private final int niceness = OwnThread.first().niceness() + ADDED_NICENESS;
  private final NewThreads threads = new NewThreads();

  /** Only a privileged process could undo this, so it comes after the work of starting. */
  @SuppressWarnings("FutureReturnValueIgnored") // It runs for as long as the process does.
  public static void giveWayFromNowOn() {
    if (Files.isDirectory(OwnThread.FOLDER)) {
      Executors.newSingleThreadScheduledExecutor(
              Thread.ofPlatform().name("nice").daemon().factory())
          .scheduleWithFixedDelay(
              new BackgroundThreads()::lowerNewThreads, 0, LOOK_EVERY_SECONDS, TimeUnit.SECONDS);
    }
  }

  void lowerNewThreads() {
    for (OwnThread thread : threads.look()) {
      if (thread.isNamed(NAMES)) {
        thread.setNiceness(niceness);
      }
    }
  }
}
