package io.tallyhall.bench.cluster;

import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/**
 * Takes a share of a process's time in random pieces, as a busy host does. It stops and resumes the
 * process, which needs no privilege and no help from the node.
 */
public final class Thief {
  private Thief() {}

  /** Returns when the time is over, or the process has ended. */
  public static void rob(
      TargetProcess victim, double share, double pieceMs, double forS, RandomGenerator random)
      throws IOException, InterruptedException {
    long pid = victim.pid();
    // One shell sends all signals, and leaves the victim running however this program ends.
    String script =
        "trap 'kill -CONT $0' EXIT; trap exit INT TERM HUP;"
            + " while read -r signal; do kill -$signal $0; done";
    Process shell =
        new ProcessBuilder("sh", "-c", script, Long.toString(pid))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    long endNanos = System.nanoTime() + (long) (forS * 1e9);
    try (Writer signals = shell.outputWriter(StandardCharsets.US_ASCII)) {
      while (endNanos - System.nanoTime() > 0 && victim.runsAs(pid)) {
        send(signals, "STOP", pieceMs * random.nextExponential(), endNanos);
        send(signals, "CONT", pieceMs * (1 - share) / share * random.nextExponential(), endNanos);
      }
    }
    shell.waitFor();
  }

  private static void send(Writer signals, String signal, double forMs, long endNanos)
      throws IOException, InterruptedException {
    signals.append(signal).append('\n').flush();
    LockSupport.parkNanos(Math.min((long) (forMs * 1e6), endNanos - System.nanoTime()));
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
  }
}
