package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.NodeLoadMeter;
import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.routes.ReplicationPolicy;
import io.tallyhall.cluster.wiring.Wiring;
import io.tallyhall.replication.ReplicaHost;
import io.tallyhall.replication.ReplicaView;

/** What repair and balancing both work with, and the questions that both ask. */
record PlacementContext(
    Wiring node,
    ReplicaHost host,
    NodeLoadMeter meter,
    PeerLoads peerLoads,
    FailureDetector liveness,
    Offers offers,
    Mover mover,
    MoveSteps steps,
    Splitter splitter) {
  private static final long LONGEST_PROMISE_MILLIS = 15 * 60_000;

  /** Offers and moves that this node has started. */
  int underWay() {
    return offers.count() + mover.count();
  }

  boolean isBusy(long group) {
    return offers.isOffered(group)
        || mover.isMoving(group)
        || steps.isClaimed(group)
        || splitter.isSplitting(group);
  }

  /** This node votes, and the group has a leader, no move half done and no voter silent. */
  boolean isSound(ReplicaView view) {
    return view.waitsFor() == ReplicaView.Wait.NOTHING
        && view.voters().contains(node.self())
        && view.learners().isEmpty()
        && view.voters().size() % 2 == 1
        && view.voters().stream().allMatch(node.book()::isReachable);
  }

  /** The member's overlap with the group's voters, leaving one of them out. */
  int overlap(Member member, ReplicaView view, long leaving) {
    return ReplicationPolicy.overlap(
        member, node.book().members(view.voters().stream().filter(id -> id != leaving).toList()));
  }

  /** Offers this node's replica, and moves it if the offer is accepted. */
  void moveAway(long taker, Offers.Offer offer, Runnable progressed) {
    offers.make(
        taker,
        offer,
        () -> {
          meter.expect(offer.group(), offer.rate(), false, false, LONGEST_PROMISE_MILLIS);
          mover.start(
              offer.group(),
              node.self(),
              taker,
              offer.lead(),
              state -> {
                meter.stopExpecting(offer.group());
                if (state == Move.State.DONE) {
                  progressed.run();
                }
              });
          progressed.run();
        });
  }
}
