package io.tallyhall.cluster;

import io.tallyhall.cluster.health.LostTime;
import io.tallyhall.cluster.load.LaneLoads;
import io.tallyhall.cluster.load.LocalRanges;
import io.tallyhall.cluster.load.NodeLoadMeter;
import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.placement.Aftermath;
import io.tallyhall.cluster.placement.BalancePlanner;
import io.tallyhall.cluster.placement.Balancer;
import io.tallyhall.cluster.placement.Crews;
import io.tallyhall.cluster.placement.FailureDetector;
import io.tallyhall.cluster.placement.HandoffHook;
import io.tallyhall.cluster.placement.LanePacker;
import io.tallyhall.cluster.placement.LanePairer;
import io.tallyhall.cluster.placement.LeadershipTransfer;
import io.tallyhall.cluster.placement.MergePolicy;
import io.tallyhall.cluster.placement.MoveExecutor;
import io.tallyhall.cluster.placement.MoveRequester;
import io.tallyhall.cluster.placement.Offers;
import io.tallyhall.cluster.placement.Parts;
import io.tallyhall.cluster.placement.Placement;
import io.tallyhall.cluster.placement.PlacementSettings;
import io.tallyhall.cluster.placement.RangeMerger;
import io.tallyhall.cluster.placement.Regrouper;
import io.tallyhall.cluster.placement.Relocations;
import io.tallyhall.cluster.placement.Repairer;
import io.tallyhall.cluster.placement.Site;
import io.tallyhall.cluster.placement.SplitPolicy;
import io.tallyhall.cluster.placement.Splitter;
import io.tallyhall.cluster.placement.StepAside;
import io.tallyhall.cluster.placement.Tolerance;
import io.tallyhall.cluster.routes.ReplicationPolicy;
import io.tallyhall.replication.host.ReplicaHost;

/** Assembles this node's part in placement. */
final class PlacementServices {
  final LeadershipTransfer handover;
  final StepAside stepAside;
  final FailureDetector failureDetector;
  final MoveRequester moveRequester;

  final RangeMerger merger;
  final Placement placement;

  PlacementServices(
      BaseServices base,
      ReplicaHost host,
      LocalRanges ranges,
      NodeLoadMeter meter,
      PeerLoads peerLoads,
      LaneLoads laneLoads,
      PlacementSettings settings,
      HandoffHook hook,
      ReplicationPolicy replicas,
      LostTime lostTime,
      boolean restarted) {
    var site =
        new Site(
            base.timers,
            base.book,
            base.rpc,
            base.routes,
            base.replicas,
            host,
            ranges,
            meter,
            peerLoads,
            base.agreedClock);
    handover = new LeadershipTransfer(site);
    failureDetector = new FailureDetector(site, settings.deadAfterMillis());
    moveRequester =
        new MoveRequester(
            base.timers,
            base.random,
            base.book,
            base.rpc,
            base.routes,
            base.finder,
            replicas.configured());
    var splitter = new Splitter(site, base.settings, hook);
    var parts = new Parts(site, base.settings);
    var offers = new Offers(site, parts);
    stepAside = new StepAside(site, offers, handover, lostTime);
    var moveExecutor = new MoveExecutor(site, failureDetector, handover, hook, replicas);
    var aftermath = new Aftermath(site, restarted);
    var relocations =
        new Relocations(site, offers, moveRequester, moveExecutor, splitter, aftermath);
    var repairer =
        new Repairer(site, failureDetector, offers, moveRequester, relocations, replicas);
    var tolerance = new Tolerance(site, replicas.configured());
    var regrouper = new Regrouper(site, offers, moveRequester, relocations, tolerance);
    var planner = new BalancePlanner(site, parts, offers, relocations, tolerance);
    var crews =
        new Crews(
            site,
            base.settings,
            parts,
            offers,
            handover,
            moveRequester,
            relocations,
            regrouper,
            splitter,
            tolerance,
            base.finder);
    var balancer =
        new Balancer(
            site,
            offers,
            handover,
            moveRequester,
            relocations,
            regrouper,
            tolerance,
            planner,
            crews);
    var splitPolicy = new SplitPolicy(site, base.settings, splitter, crews, tolerance, settings);
    merger =
        new RangeMerger(
            site,
            new MergePolicy(site, base.settings, splitPolicy, settings),
            relocations,
            moveRequester,
            base.finder,
            base.random);
    placement =
        new Placement(
            site,
            relocations,
            aftermath,
            handover,
            settings,
            repairer,
            regrouper,
            new LanePacker(site, offers, relocations, crews, laneLoads, settings.callsPerLane()),
            new LanePairer(site, offers, moveRequester, relocations, regrouper),
            balancer,
            splitPolicy,
            merger);
  }
}
