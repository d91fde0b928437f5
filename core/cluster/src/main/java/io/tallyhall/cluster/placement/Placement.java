package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.LocalRanges;
import io.tallyhall.cluster.load.NodeLoadMeter;
import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.wiring.Wiring;
import io.tallyhall.replication.ReplicaHost;
import io.tallyhall.replication.ReplicaView;

/** One node's part in placement, assembled. */
public final class Placement {
  /** After this long without load or change, a node looks for work less often. */
  private static final long DROWSY_MILLIS = 5_000;

  private static final long IDLE_GAP_MILLIS = 2_000;

  private final Wiring node;
  private final PlacementSettings settings;
  private final LocalRanges ranges;
  private final PlacementContext context;
  private final LeadershipTransfer handover;
  private final Repairer repairer;
  private final Balancer balancer;
  private final SplitPolicy splitPolicy;
  private long stirredMillis;
  private long lookedMillis;

  public Placement(
      Wiring node,
      ReplicaHost host,
      LocalRanges ranges,
      NodeLoadMeter meter,
      PeerLoads peerLoads,
      PlacementSettings settings,
      int replicas) {
    this.node = node;
    this.stirredMillis = node.nowMillis();
    this.settings = settings;
    this.ranges = ranges;
    this.handover = new LeadershipTransfer(node, host, peerLoads);
    FailureDetector liveness = new FailureDetector(node, peerLoads, settings.deadAfterMillis());
    this.context =
        new PlacementContext(
            node,
            host,
            meter,
            peerLoads,
            liveness,
            new Offers(node, meter, host.memory(), peerLoads),
            new Mover(node, replicas),
            new MoveSteps(node, host, ranges, liveness, handover, replicas),
            new Splitter(node, host, ranges, handover));
    this.repairer = new Repairer(node, context, replicas);
    this.balancer = new Balancer(node, context, ranges);
    this.splitPolicy = new SplitPolicy(node, context, ranges, settings);
  }

  public Mover mover() {
    return context.mover();
  }

  public void changed(ReplicaView view) {
    stirredMillis = node.nowMillis();
    context.splitter().changed(view);
  }

  /** Call a few times a second. Returns whether this node needs more places for its replicas. */
  public boolean tick(boolean draining, boolean stopping) {
    context.liveness().tick();
    handover.stepAsideUnless(node.clock().isKnown() && ranges.hasRoom());
    long now = node.nowMillis();
    if (draining
        || context.meter().actual().applied() >= 1
        || context.underWay() > 0
        || !context.peerLoads().overview().gone().isEmpty()) {
      stirredMillis = now;
    }
    if (now - stirredMillis > DROWSY_MILLIS && now - lookedMillis < IDLE_GAP_MILLIS) {
      return false;
    }
    lookedMillis = now;
    boolean wanting = !stopping && repairer.tick(draining);
    if (!stopping && node.settings().isUpToDate()) {
      splitPolicy.tick();
    }
    return balancer.tick(settings.balance() && !draining && !stopping) || wanting;
  }

  /** Gives away all leadership that another node can take, then runs {@code done}. */
  public void handOver(Runnable done) {
    handover.beforeStop(done);
  }
}
