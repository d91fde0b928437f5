package io.tallyhall.server.runtime;

import io.tallyhall.api.Route;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.directory.KnownSettings;
import io.tallyhall.cluster.load.Traffic;
import io.tallyhall.node.Node;
import io.tallyhall.node.NodeStats;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.platform.Network;
import io.tallyhall.wire.ClusterName;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node on its decision thread, as other threads may use it. */
public final class RunningNode {
  /** The node at one instant. */
  public record State(boolean ready, NodeStats stats, int waitingRequests, long busyNanos) {}

  private record Turns(Node node) implements DecisionThread.Logic {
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
      return node.turn();
    }

    @Override
    public void slept(long nanos, long lateNanos) {
      node.resources().slept(nanos, lateNanos);
    }
  }

  private final Node node;
  private final DecisionThread thread;
  private volatile BooleanSupplier certificateHolds = () -> true;
  private volatile boolean stopping;
  private volatile boolean restoring;

  public RunningNode(Node node, DecisionThread thread) {
    this.node = node;
    this.thread = thread;
  }

  /** {@code settingsListener} runs on the decision thread, and is told {@link #isRestoring} too. */
  public void start(BiConsumer<KnownSettings, Boolean> settingsListener) {
    thread.execute(
        () ->
            node.watchKnownSettings(
                settings -> {
                  restoring = node.isRestoring();
                  settingsListener.accept(settings, restoring);
                }));
    thread.start(new Turns(node));
  }

  /** The listener runs on the decision thread. */
  public void watchRoutes(Consumer<List<Route>> listener) {
    thread.execute(() -> node.watchRoutes(listener));
  }

  /** The listener runs on the decision thread. */
  public void watchComingTraffic(Consumer<Traffic> listener) {
    thread.execute(() -> node.watchComingTraffic(listener));
  }

  /** On the decision thread, between turns. */
  public void receive(byte[] frame) {
    try {
      node.receive(frame);
    } catch (RuntimeException | Error e) {
      // Netty would only close the connection, and the logic would go on with a broken invariant.
      Halt.because(Thread.currentThread(), e);
    }
  }

  /** Deferred, since a send can fail in the middle of a turn. */
  public void connectionLost(Network.Loss loss) {
    thread.execute(() -> node.connectionLost(loss));
  }

  public void admin(AdminRequest request, Executor replyOn, Consumer<AdminReply> reply) {
    thread.execute(
        () -> node.admin(request, result -> replyOn.execute(() -> reply.accept(result))));
  }

  /** Runs a callback of the node's on the decision thread. */
  public void execute(Runnable callback) {
    thread.execute(callback);
  }

  public void backup(BackupRequest request, Executor replyOn, Consumer<BackupReply> reply) {
    thread.execute(
        () -> node.backup(request, result -> replyOn.execute(() -> reply.accept(result))));
  }

  public void readState(Executor replyOn, Consumer<State> reply) {
    thread.execute(
        () -> {
          State state =
              new State(
                  !stopping && hasValidCertificate() && node.isReady(),
                  node.stats(),
                  thread.waitingRequests(),
                  thread.busyNanos());
          replyOn.execute(() -> reply.accept(state));
        });
  }

  /** The cluster's time, or null while this node does not know it. */
  public void readTime(Executor replyOn, Consumer<@Nullable Long> reply) {
    thread.execute(
        () -> {
          Long nowMs = node.agreedMillis();
          replyOn.execute(() -> reply.accept(nowMs));
        });
  }

  /** Whether the node is ready and has time to spare. Waits for the decision thread. */
  public boolean isCalm() {
    return CompletableFuture.supplyAsync(node::isCalm, thread).join();
  }

  /** Stops being ready, and completes once the node leads nothing. It goes on serving. */
  public CompletableFuture<Void> handOver() {
    stopping = true;
    CompletableFuture<Void> done = new CompletableFuture<>();
    thread.execute(() -> node.handOver(() -> done.complete(null)));
    return done;
  }

  /** The node is ready, and keeps its leadership, only while this holds. */
  public void watchCertificate(BooleanSupplier holds) {
    certificateHolds = holds;
    thread.execute(() -> node.watchCertificate(holds));
  }

  public boolean hasValidCertificate() {
    return certificateHolds.getAsBoolean();
  }

  public ClusterName cluster() {
    return node.clusterName();
  }

  public boolean isStopping() {
    return stopping;
  }

  public boolean isRestoring() {
    return restoring;
  }

  Node logic() {
    return node;
  }

  DecisionThread thread() {
    return thread;
  }
}
