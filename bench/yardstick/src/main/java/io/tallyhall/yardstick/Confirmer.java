package io.tallyhall.yardstick;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Pipelines a peer. A connection that waits for a sync runs nothing else, and in PostgreSQL keeps
 * its rows locked. So callers only decide their batches, and other connections wait for the log.
 */
final class Confirmer implements AutoCloseable {
  /** So that a batch need not wait for a sync that began just before it. */
  private static final int SYNCS_AT_ONCE = 2;

  /** The driver bounds the calls that are unanswered. */
  private final BlockingQueue<Runnable> decided = new LinkedBlockingQueue<>();

  private final ExecutorService threads = Executors.newFixedThreadPool(SYNCS_AT_ONCE);

  Confirmer(Peer peer) {
    for (int i = 0; i < SYNCS_AT_ONCE; i++) {
      threads.execute(() -> confirm(peer));
    }
  }

  /** Runs that once all that has been decided so far is synced on a majority. */
  void whenDurable(Runnable answer) {
    decided.add(answer);
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }

  private void confirm(Peer peer) {
    try (Peer.Connection connection = peer.connect(0)) {
      while (true) {
        List<Runnable> answers = new ArrayList<>(List.of(decided.take()));
        decided.drainTo(answers);
        connection.awaitDurable();
        answers.forEach(Runnable::run);
      }
    } catch (InterruptedException _) {
      // The run is over.
    } catch (SQLException e) {
      throw new IllegalStateException("could not confirm a batch", e);
    }
  }
}
