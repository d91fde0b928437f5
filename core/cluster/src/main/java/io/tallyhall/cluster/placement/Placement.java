package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.LoadMeter;
import io.tallyhall.cluster.load.LocalRanges;
import io.tallyhall.cluster.load.Neighbourhood;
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
  private final Tools tools;
  private final Handover handover;
  private final Repairer repairer;
  private final Balancer balancer;
  private final SplitPolicy splitPolicy;
  private long stirredMillis;
  private long lookedMillis;

  public Placement(
      Wiring node,
      ReplicaHost host,
      LocalRanges ranges,
      LoadMeter meter,
      Neighbourhood neighbourhood,
      PlacementSettings settings,
      int replicas) {
    this.node = node;
    this.stirredMillis = node.nowMillis();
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
            new Offers(node, meter, host.memory(), neighbourhood),
            new Mover(node, replicas),
            new MoveSteps(node, host, ranges, liveness, handover, replicas),
            new Splitter(node, host, ranges, handover));
    this.repairer = new Repairer(node, tools, replicas);
    this.balancer = new Balancer(node, tools, ranges);
    this.splitPolicy = new SplitPolicy(node, tools, ranges, settings);
  }

  public Mover mover() {
    return tools.mover();
  }

  public void changed(ReplicaView view) {
    stirredMillis = node.nowMillis();
    tools.splitter().changed(view);
  }

  /** Call a few times a second. Returns whether this node needs more places for its replicas. */
  public boolean tick(boolean draining, boolean stopping) {
    tools.liveness().tick();
    handover.stepAsideUnless(node.clock().isKnown() && ranges.hasRoom());
    long now = node.nowMillis();
    if (draining
        || tools.meter().actual().applied() >= 1
        || tools.underWay() > 0
        || !tools.neighbourhood().overview().gone().isEmpty()) {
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
