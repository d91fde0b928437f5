package io.tallyhall.bench.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** Waits for a state of the cluster. */
public final class Poll {
  private static final Duration EVERY = Duration.ofMillis(200);

  /** What is not yet as it should be, if anything. */
  public interface Problem {
    Optional<String> find() throws IOException, InterruptedException;
  }

  private Poll() {}

  /** Looks at least once, and fails with the last problem. */
  public static void until(Duration timeout, Problem problem)
      throws IOException, InterruptedException {
    long giveUpAt = System.nanoTime() + timeout.toNanos();
    for (Optional<String> found = problem.find(); found.isPresent(); found = problem.find()) {
      if (System.nanoTime() - giveUpAt > 0) {
        throw new IOException("after " + timeout.toSeconds() + " s, " + found.get());
      }
      Thread.sleep(EVERY);
    }
  }
}
