package io.tallyhall.cluster.placement;

import io.tallyhall.replication.ReplicaView;

/** Runs repair, splitting, merging and balancing in turn, and less often on an idle node. */
public final class Placement {
  /** After this long without load or change, a node looks for work less often. */
  private static final long IDLE_AFTER_MILLIS = 5_000;

  private static final long IDLE_GAP_MILLIS = 2_000;

  private final Site site;
  private final PlacementSettings settings;

  private final Relocations relocations;
  private final Aftermath aftermath;
  private final LeadershipTransfer handover;

  private final Repairer repairer;
  private final Regrouper regrouper;

  private final LanePacker packer;
  private final LanePairer pairer;
  private final Balancer balancer;
  private final SplitPolicy splitPolicy;
  private final RangeMerger merger;
  private long activeMillis;
  private long lookedMillis;

  public Placement(
      Site site,
      Relocations relocations,
      Aftermath aftermath,
      LeadershipTransfer handover,
      PlacementSettings settings,
      Repairer repairer,
      Regrouper regrouper,
      LanePacker packer,
      LanePairer pairer,
      Balancer balancer,
      SplitPolicy splitPolicy,
      RangeMerger merger) {
    this.site = site;
    this.relocations = relocations;
    this.aftermath = aftermath;
    this.handover = handover;

    this.settings = settings;

    this.repairer = repairer;
    this.regrouper = regrouper;

    this.packer = packer;
    this.pairer = pairer;
    this.balancer = balancer;
    this.splitPolicy = splitPolicy;
    this.merger = merger;
    this.activeMillis = site.nowMillis();
  }

  public void changed(ReplicaView view) {
    activeMillis = site.nowMillis();
    merger.changed(view);
  }

  public void dropped(long group) {
    merger.dropped(group);
  }

  /** Call a few times a second. Returns whether this node needs more places for its replicas. */
  public boolean tick(Departure departure, boolean stopping, boolean restoring) {
    boolean leaving = departure != Departure.NONE;
    site.meter().setDraining(departure == Departure.DRAINING);
    site.host().room().setDraining(departure == Departure.DRAINING);
    handover.stepAsideIfOutOfReach();
    packer.judge();

    long now = site.nowMillis();
    if (leaving
        || site.meter().actual().applied() >= 1
        || relocations.underWay() > 0
        || !site.peerLoads().overview().gone().isEmpty()) {
      activeMillis = now;
    }
    if (now - activeMillis > IDLE_AFTER_MILLIS && now - lookedMillis < IDLE_GAP_MILLIS) {
      return false;
    }
    lookedMillis = now;
    aftermath.tick();
    site.meter().shiftFocus();
    boolean wanting = !stopping && repairer.tick(departure);
    if (!stopping) {
      splitPolicy.tick();
      regrouper.tick();
    }
    // A restore has placed the ranges by keys that are still to come.
    boolean balancing = settings.balance() && !leaving && !stopping && !restoring;
    boolean packing = balancing && packer.pack();
    if (!stopping && !leaving && !restoring && !packing) {
      pairer.tick();
    }
    merger.tick(!stopping && !leaving && !restoring);

    return balancer.tick(balancing && !packing) || wanting;
  }
}
