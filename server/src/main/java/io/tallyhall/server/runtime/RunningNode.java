package io.tallyhall.server.runtime;

import io.tallyhall.api.Position;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.directory.KnownSettings;
import io.tallyhall.cluster.load.Traffic;
import io.tallyhall.cluster.messaging.RouteAnnouncer;
import io.tallyhall.node.Lanes;
import io.tallyhall.node.Node;
import io.tallyhall.node.NodeReadiness;
import io.tallyhall.node.NodeStats;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.wire.ClusterName;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A node on its decision threads, as other threads may use it. */
public final class RunningNode {
  /** The node at one instant. {@code busyNanos} is the mean of its decision threads. */
  public record State(
      boolean ready,
      boolean serving,
      NodeStats stats,
      int waitingRequests,
      long busyNanos,
      int lanes) {}

  private record LaneState(
      NodeReadiness.OfLane readiness, NodeStats stats, int waitingRequests, long busyNanos) {}

  private final Lanes logic;
  private final List<RunningLane> lanes;

  // The first lane, which serves operators.
  private final Node node;
  private final DecisionThread thread;
  private volatile BooleanSupplier certificateHolds = () -> true;
  private volatile boolean stopping;
  private volatile boolean restoring;

  public RunningNode(Lanes logic, List<DecisionThread> threads) {
    this.logic = logic;
    this.lanes =
        IntStream.range(0, logic.count())
            .mapToObj(lane -> new RunningLane(logic.lane(lane), threads.get(lane)))
            .toList();
    this.node = logic.lane(0);
    this.thread = threads.getFirst();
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
    lanes.forEach(RunningLane::start);
  }

  /** The listener runs on any decision thread. */
  public void watchRoutes(Consumer<RouteAnnouncer.News> listener) {
    onEachLane(lane -> lane.watchRoutes(listener));
  }

  /** The listener runs on any decision thread. */
  public void watchComingTraffic(Consumer<Traffic> listener) {
    onEachLane(lane -> lane.watchComingTraffic(listener));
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
    logic.backup(request, result -> replyOn.execute(() -> reply.accept(result)));
  }

  public void readState(Executor replyOn, Consumer<State> reply) {
    logic.<LaneState>gather(
        (number, state) -> state.accept(stateOf(lanes.get(number))),
        all -> replyOn.execute(() -> reply.accept(merge(all))));
  }

  /** The cluster's time, or null while this node does not know it. */
  public void readTime(Executor replyOn, Consumer<@Nullable Long> reply) {
    thread.execute(
        () -> {
          Long nowMs = node.agreedMillis();
          replyOn.execute(() -> reply.accept(nowMs));
        });
  }

  public void shareIoThreads(double threads) {
    double each = threads / lanes().size();
    lanes().forEach(lane -> lane.execute(logic -> logic.resources().setIoThreads(each)));
  }

  /** Whether the node is ready and has time to spare. Waits for the decision thread. */
  public boolean isCalm() {
    var calm = new CompletableFuture<Boolean>();
    logic.<Boolean>gather(
        (number, answer) -> {
          Node lane = logic.lane(number);
          answer.accept(lane.isCalm() || (number > 0 && !lane.readiness().joined()));
        },
        all -> calm.complete(!all.contains(false)));
    return calm.join();
  }

  /** Stops being ready, and completes once the node leads nothing. It goes on serving. */
  public CompletableFuture<Void> handOver() {
    stopping = true;
    CompletableFuture<Void> done = new CompletableFuture<>();
    logic.handOver(() -> done.complete(null));
    return done;
  }

  /** The node is ready, and keeps its leadership, only while this holds. */
  public void watchCertificate(BooleanSupplier holds) {
    certificateHolds = holds;
    onEachLane(lane -> lane.watchCertificate(holds));
  }

  /** See {@link Node#watchPeerPorts}. Every lane's thread asks. */
  public void watchPeerPorts(BiPredicate<String, String> isClosed) {
    onEachLane(lane -> lane.watchPeerPorts(isClosed));
  }

  public boolean hasValidCertificate() {
    return certificateHolds.getAsBoolean();
  }

  public int clusterFormat() {
    return node.clusterFormat();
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

  public List<RunningLane> lanes() {
    return lanes;
  }

  int laneOf(Position position) {
    return logic.laneOf(position);
  }

  private void onEachLane(Consumer<Node> task) {
    lanes.forEach(lane -> lane.execute(task));
  }

  private static LaneState stateOf(RunningLane lane) {
    return new LaneState(
        lane.logic().readiness(),
        lane.logic().stats(),
        lane.thread().waitingRequests(),
        lane.thread().busyNanos());
  }

  private State merge(List<LaneState> all) {
    boolean isOpen = !stopping && hasValidCertificate();
    List<NodeReadiness.OfLane> readiness = all.stream().map(LaneState::readiness).toList();
    return new State(
        isOpen && logic.isReady(readiness),
        isOpen && logic.serves(readiness),
        all.stream().map(LaneState::stats).reduce(NodeStats::plus).orElseThrow(),
        all.stream().mapToInt(LaneState::waitingRequests).sum(),
        all.stream().mapToLong(LaneState::busyNanos).sum() / all.size(),
        all.size());
  }
}
