package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.LoadMeter;
import io.tallyhall.cluster.load.LocalRanges;
import io.tallyhall.cluster.load.Neighbourhood;
import io.tallyhall.cluster.wiring.Wiring;
import io.tallyhall.replication.ReplicaHost;
import io.tallyhall.replication.ReplicaView;

/** One node's part in placement, assembled. */
public final class Placement {
  private final Wiring node;
  private final PlacementSettings settings;
  private final LocalRanges ranges;
  private final Tools tools;
  private final Handover handover;
  private final Repairer repairer;
  private final Balancer balancer;
  private final SplitPolicy splitPolicy;

  public Placement(
      Wiring node,
      ReplicaHost host,
      LocalRanges ranges,
      LoadMeter meter,
      Neighbourhood neighbourhood,
      PlacementSettings settings,
      int replicas) {
    this.node = node;
    this.settings = settings;
    this.ranges = ranges;
    this.handover = new Handover(node, host, neighbourhood);
    Liveness liveness = new Liveness(node, neighbourhood, settings.deadAfterMillis());
    this.tools =
        new Tools(
            node,
            host,
            meter,
            neighbourhood,
            liveness,
            new Offers(node, meter, neighbourhood),
            new Mover(node, replicas),
            new MoveSteps(node, host, ranges, liveness, handover, replicas),
            new Splitter(node, host, ranges, handover));
    this.repairer = new Repairer(node, tools, replicas);
    this.balancer = new Balancer(node, tools);
    this.splitPolicy = new SplitPolicy(node, tools, ranges, settings);
  }

  public Mover mover() {
    return tools.mover();
  }

  public void changed(ReplicaView view) {
    tools.splitter().changed(view);
  }

  /** Call a few times a second. Returns whether this node needs more places for its replicas. */
  public boolean tick(boolean draining, boolean stopping) {
    tools.liveness().tick();
    handover.stepAsideUnless(node.clock().isKnown() && ranges.hasRoom());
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
