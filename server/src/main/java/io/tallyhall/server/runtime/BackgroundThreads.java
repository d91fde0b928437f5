package io.tallyhall.server.runtime;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Makes the threads that no caller waits for give way to the others, by Linux's niceness. They are
 * found by name, since the JVM starts some of them, at any time. Other systems are left alone.
 */
public final class BackgroundThreads {
  private static final Path OWN_THREADS = Path.of("/proc/self/task");

  /**
   * The optimizing compiler, the old generation's collector, merges, the rehearsal and heap growth.
   */
  private static final Pattern NAMES =
      Pattern.compile("C2 Compiler|ZWorkerOld|merge-|warm-up|heap$");

  /**
   * They keep a tenth of a contested core. With less, one that the JVM's next pause must wait for
   * could hold up every thread for a second; see journal/background-threads.md.
   */
  private static final int ADDED_NICENESS = 10;

  private static final int PRIO_PROCESS = 0;
  private static final long LOOK_EVERY_SECONDS = 2;

  private final int niceness = nicenessOf((int) ProcessHandle.current().pid()) + ADDED_NICENESS;

  /** The threads of the last look. One of them may have been too new to have its name. */
  private Set<Path> seen = Set.of();

  private Set<Path> seenTwice = Set.of();

  /** Only a privileged process could undo this, so it comes after the work of starting. */
  @SuppressWarnings("FutureReturnValueIgnored") // It runs for as long as the process does.
  public static void giveWayFromNowOn() {
    if (Files.isDirectory(OWN_THREADS)) {
      Executors.newSingleThreadScheduledExecutor(
              Thread.ofPlatform().name("nice").daemon().factory())
          .scheduleWithFixedDelay(
              new BackgroundThreads()::lowerNewThreads, 0, LOOK_EVERY_SECONDS, TimeUnit.SECONDS);
    }
  }

  void lowerNewThreads() {
    Set<Path> now = new HashSet<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(OWN_THREADS)) {
      threads.forEach(now::add);
    } catch (IOException | DirectoryIteratorException outOfFiles) {
      return;
    }
    now.stream().filter(thread -> !seenTwice.contains(thread)).forEach(this::lowerIfBackground);
    seenTwice = now.stream().filter(seen::contains).collect(Collectors.toSet());
    seen = now;
  }

  static int nicenessOf(int threadId) {
    return (int) requireNonNull(Libc.GETPRIORITY.call(PRIO_PROCESS, threadId));
  }

  private void lowerIfBackground(Path thread) {
    try {
      if (NAMES.matcher(Files.readString(thread.resolve("comm"))).lookingAt()) {
        // Where this is refused, the thread stays as it is.
        Libc.SETPRIORITY.call(
            PRIO_PROCESS, Integer.parseInt(thread.getFileName().toString()), niceness);
      }
    } catch (IOException ended) {
      // It needs no core any more.
    }
  }
}
