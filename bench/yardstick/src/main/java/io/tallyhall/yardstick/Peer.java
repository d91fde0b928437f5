package io.tallyhall.yardstick;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Another system, whose connections each decide one batch at a time. */
abstract class Peer extends Servers {
  private @Nullable Confirmer confirmer;

  Peer(int port) throws IOException {
    super(port);
  }

  /** Until the result is closed, no caller's connection waits for a sync. */
  final Confirmer pipeline() {
    confirmer = new Confirmer(this);
    return confirmer;
  }

  @Override
  abstract Connection connect(int node) throws SQLException;

  abstract class Connection implements Session {
    /** False if anything was refused. If {@code durably}, it returns once a majority has synced. */
    abstract boolean decide(List<TrafficKind.Charge> batch, boolean durably) throws SQLException;

    /** Returns once a majority has synced all that any connection had decided before. */
    abstract void awaitDurable() throws SQLException;

    @Override
    public final void send(List<TrafficKind.Charge> batch, IntConsumer allowed)
        throws SQLException {
      if (!decide(batch, confirmer == null)) {
        throw new IllegalStateException("a charge was refused");
      }
      Runnable answer = () -> IntStream.range(0, batch.size()).forEach(allowed);
      if (confirmer == null) {
        answer.run();
      } else {
        confirmer.whenDurable(answer);
      }
    }

    @Override
    public final void idle(long nanos) {
      LockSupport.parkNanos(nanos);
    }
  }
}
