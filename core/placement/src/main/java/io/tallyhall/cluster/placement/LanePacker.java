package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.LaneLoads;
import io.tallyhall.cluster.load.LaneLoads.Lane;
import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.NodeLoadMeter;
import io.tallyhall.cluster.load.PeerLoads.MemberLoad;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.replication.ReplicaView;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Empties a lane that its node does not need ({@link LaneNeed}) into an earlier one, whose {@link
 * LanePairer} fetches the followers. Balancing fills the lane again once it is needed.
 */
public final class LanePacker {
  private static final int MOVES_AT_ONCE = 2;

  private final Site site;
  private final Offers offers;
  private final Relocations relocations;
  private final LaneLoads laneLoads;
  private final LaneNeed need;
  private List<Lane> lanes = List.of();
  private long judgedMillis;

  public LanePacker(
      Site site, Offers offers, Relocations relocations, LaneLoads laneLoads, double callsPerLane) {
    this.site = site;
    this.offers = offers;
    this.relocations = relocations;
    this.laneLoads = laneLoads;
    this.need = new LaneNeed(site.book().self().lane(), callsPerLane);
    this.judgedMillis = site.nowMillis();
  }

  /** Call a few times a second, on an idle lane too. */
  void judge() {
    Member self = site.book().self();
    if (self.lanes() == 1) {
      return;
    }
    Load own = site.meter().expected();
    lanes =
        laneLoads.exchange(new Lane(self, own, site.meter().hasLongFullTurns(), isolatedCalls()));
    boolean overloaded = lanes.stream().limit(self.lane() + 1L).anyMatch(Lane::overloaded);
    // A move would cost a hot workspace its worst second.
    boolean keepsAHotWorkspace =
        own.replicas() > 0
            && lanes.stream().mapToDouble(Lane::isolatedCalls).sum()
                >= NodeLoadMeter.LEAST_HOT_RATE;
    long elapsedMillis = site.nowMillis() - judgedMillis;
    judgedMillis += elapsedMillis;
    site.meter()
        .setSpare(
            self.lane() > 0
                && need.isSpare(
                    elapsedMillis,
                    calls(),
                    overloaded || keepsAHotWorkspace,
                    own.replicas(),
                    own.recordBytes()));
    // The directory would take seconds to tell that a lane has opened.
    for (Lane lane : lanes) {
      if (lane.member().lane() != self.lane() && lane.load().open()) {
        site.book().learn(List.of(lane.member()));
        site.peerLoads().hear(lane.member().id(), lane.load());
      }
    }
  }

  /** Returns whether this lane is spare. */
  boolean pack() {
    Load own = site.meter().actual();
    if (own.spare()) {
      lanes.stream()
          .filter(lane -> lane.member().lane() < site.book().self().lane())
          .filter(lane -> lane.load().canLead() && !lane.load().spare())
          .filter(lane -> !need.isLightFor(lane.member().lane(), calls()))
          .min(Comparator.comparingDouble(lane -> lane.load().stored()))
          .ifPresent(taker -> packInto(taker.member(), own));
    }
    return own.spare();
  }

  private double calls() {
    return lanes.stream().mapToDouble(lane -> lane.load().applied()).sum();
  }

  private double isolatedCalls() {
    return site.meter().inFocus().stream()
        .filter(view -> view.bounds() != null && view.bounds().withinOneWorkspace())
        .mapToDouble(view -> site.meter().traffic(view.group()).rate())
        .sum();
  }

  private void packInto(Member taker, Load own) {
    Member self = site.book().self();
    Map<Long, MemberLoad> known = site.peerLoads().all();
    for (ReplicaView view : site.meter().inFocus()) {
      if (relocations.underWay() < MOVES_AT_ONCE
          && !offers.seemsFull(taker.id())
          && relocations.isHealthy(view)
          && !relocations.isBusy(view.group())
          && isOursToMove(view)
          && othersAgree(view, known)
          && relocations.mayReplace(taker, self, view)) {
        Offer offer = offers.of(view, view.serving(), true, Offer.Reason.REGROUP, own);
        offers.make(
            taker.id(), offer, () -> relocations.moveAway(self.id(), taker.id(), offer, () -> {}));
      }
    }
  }

  /** A follower keeps to its leader's lane, unless that node has no lane of this number. */
  private boolean isOursToMove(ReplicaView view) {
    Member leader = site.book().member(view.leader());
    return view.serving() || (leader != null && leader.lanes() <= site.book().self().lane());
  }

  /** A node that still needs this lane would draw the range back into it. */
  private boolean othersAgree(ReplicaView view, Map<Long, MemberLoad> known) {
    return view.voters().stream()
        .filter(id -> id != site.book().selfId())
        .map(known::get)
        .allMatch(
            voter ->
                voter != null
                    && (voter.load().spare() || voter.member().lane() < site.book().self().lane()));
  }
}
