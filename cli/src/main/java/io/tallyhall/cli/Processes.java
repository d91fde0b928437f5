package io.tallyhall.cli;

import java.time.Duration;
import java.util.List;

/**
 * Ends child processes. {@link Process#onExit} must not be used for that: on a process that has
 * ended, it waits for whichever process has since been given the same id.
 */
final class Processes {
  private Processes() {}

  /** Sends SIGTERM, and SIGKILL to those that outlast the grace. */
  static void stop(List<Process> processes, Duration grace) throws InterruptedException {
    processes.stream().filter(Process::isAlive).forEach(Process::destroy);
    long deadline = System.nanoTime() + grace.toNanos();
    try {
      for (Process process : processes) {
        process.waitFor(Duration.ofNanos(deadline - System.nanoTime()));
      }
    } finally {
      processes.stream().filter(Process::isAlive).forEach(Process::destroyForcibly);
    }
    for (Process process : processes) {
      process.waitFor();
    }
  }
}
