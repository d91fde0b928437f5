package io.tallyhall.cli.remote;

import io.tallyhall.cli.backup.Backup;
import io.tallyhall.cli.backup.BackupRounds;
import io.tallyhall.cli.backup.ClusterAccess;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.PrintWriter;
import java.time.Duration;

/** What {@code backup --every} does until it is stopped: it times the rounds, and starts proofs. */
final class BackupLoop {
  /** However long the interval, a failed round is tried again after this. */
  private static final long RETRY_MS = 5_000;

  private final ClusterAccess cluster;
  private final BackupRounds rounds;
  private final BackupMetrics metrics;
  private final PrintWriter err;

  BackupLoop(ClusterAccess cluster, BackupRounds rounds, BackupMetrics metrics, PrintWriter err) {
    this.cluster = cluster;
    this.rounds = rounds;
    this.metrics = metrics;
    this.err = err;
  }

  /** Ends only by what no later round could mend. An outage of any length is waited out. */
  IOException run(Duration every, ClusterAccess.Task<Backup.Result> afterRound) throws IOException {
    while (true) {
      long startedMs = cluster.millis();
      long intervalMs = every.toMillis();
      try {
        afterRound.run(rounds.take(cluster));
        rounds
            .dueProof()
            .ifPresent(proof -> Thread.ofPlatform().daemon().start(() -> prove(proof)));
      } catch (IOException e) {
        if (isFinal(e)) {
          return e;
        }
        metrics.failedRounds.incrementAndGet();
        err.println("this round failed, and the next will try again: " + e.getMessage());
        intervalMs = Math.min(intervalMs, RETRY_MS);
      }
      cluster.pause(Math.max(0, startedMs + intervalMs - cluster.millis()));
    }
  }

  private static boolean isFinal(IOException failure) {
    return failure instanceof Backup.WrongFolder
        || failure instanceof InterruptedIOException
        || (failure instanceof Api.Refusal refusal
            && (refusal.is("unauthorized") || refusal.is("forbidden")));
  }

  private void prove(BackupRounds.Proof proof) {
    long startedMs = cluster.millis();
    try {
      long missed = proof.run(cluster);
      metrics.missedKeys.addAndGet(missed);
      err.println(
          "compared the keys with the cluster's in " + (cluster.millis() - startedMs) + " ms");
      if (missed > 0) {
        err.println(
            "warning: the backup lacked %d keys that it should have had. The next round adds them; please report this fault"
                .formatted(missed));
      }
    } catch (IOException e) {
      err.println("the keys could not be compared, which is tried again soon: " + e.getMessage());
    }
  }
}
