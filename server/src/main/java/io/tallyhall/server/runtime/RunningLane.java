package io.tallyhall.server.runtime;

import io.tallyhall.node.Node;
import io.tallyhall.platform.Network;
import io.tallyhall.server.net.Beat;
import java.util.function.Consumer;

/** One lane on its decision thread, as other threads may use it. */
public record RunningLane(Node logic, DecisionThread thread) {
  private record Turns(Node node, Beat beat) implements DecisionThread.Logic {
    @Override
    public void startSync() {
      node.startSync();
    }

    @Override
    public boolean applyCommitted() {
      return node.applyCommitted();
    }

    @Override
    public long turn() {
      beat.setPeers(node.peers());
      return node.turn();
    }

    @Override
    public void slept(long nanos, long lateNanos) {
      node.resources().slept(nanos, lateNanos);
    }
  }

  /** On the decision thread, between turns. */
  public void receive(byte[] frame) {
    try {
      logic.receive(frame);
    } catch (RuntimeException | Error e) {
      // Netty would only close the connection, and the logic would go on with a broken invariant.
      Halt.because(Thread.currentThread(), e);
    }
  }

  /** Deferred, since a send can fail in the middle of a turn. */
  public void connectionLost(Network.Loss loss) {
    execute(node -> node.connectionLost(loss));
  }

  void start() {
    var times = new MachineTimes(thread::busyNanos, MachineTimes.STAT);
    thread.execute(times::watchThisThread);
    logic.resources().watch(times);
    thread.start(new Turns(logic, thread.beat()));
  }

  void execute(Consumer<Node> task) {
    thread.execute(() -> task.accept(logic));
  }
}
