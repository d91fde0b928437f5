package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.LaneLoads;
import io.tallyhall.cluster.load.LaneLoads.Lane;
import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.NodeLoadMeter;
import io.tallyhall.cluster.load.PeerLoads.MemberLoad;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.replication.ReplicaView;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Empties a lane that its node does not need ({@link LaneNeed}) into an earlier one, whose {@link
 * LanePairer} fetches the followers. Once the lane is needed again, it is dealt small ranges at
 * once, and balancing does the rest.
 */
public final class LanePacker {
  private static final int MOVES_AT_ONCE = 2;

  /** For this long after a lane has opened, which outlasts balancing's patience. */
  private static final long DEALING_MILLIS = 4_000;

  /** A larger copy is too dear for what may be a passing surge. */
  private static final long MOST_DEALT_BYTES = 256 << 20;

  private final Site site;
  private final Offers offers;
  private final Relocations relocations;
  private final Crews crews;
  private final LaneLoads laneLoads;
  private final LaneNeed need;
  private final Map<Integer, Long> lastSpareMillis = new HashMap<>();
  private List<Lane> lanes = List.of();
  private long judgedMillis;

  public LanePacker(
      Site site,
      Offers offers,
      Relocations relocations,
      Crews crews,
      LaneLoads laneLoads,
      double callsPerLane) {
    this.site = site;
    this.offers = offers;
    this.relocations = relocations;
    this.crews = crews;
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
                    overloaded || keepsAHotWorkspace || crews.servesAnOrder(),
                    own.replicas(),
                    own.recordBytes()));
    // The directory would take seconds to tell that a lane has opened.
    for (Lane lane : lanes) {
      if (lane.load().spare()) {
        lastSpareMillis.put(lane.member().lane(), site.nowMillis());
      }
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
    } else {
      lanes.stream()
          .filter(this::hasJustOpened)
          .sorted(Comparator.comparingInt(lane -> lane.load().leaders()))
          .limit(MOVES_AT_ONCE)
          .forEach(this::dealTo);
    }
    return own.spare();
  }

  private boolean hasJustOpened(Lane lane) {
    long spareMillis = lastSpareMillis.getOrDefault(lane.member().lane(), Long.MIN_VALUE);
    return lane.member().lane() > site.book().self().lane()
        && lane.load().canLead()
        && !lane.load().spare()
        && spareMillis > site.nowMillis() - DEALING_MILLIS;
  }

  /** The busiest range that leaves that lane no fuller than this one. */
  private void dealTo(Lane taker) {
    Load own = site.meter().expected();
    if (own.leaders() <= taker.load().leaders() + 1) {
      return;
    }
    site.meter().inFocus().stream()
        .filter(view -> view.serving() && !isIsolated(view) && mayMove(view, taker.member()))
        .filter(view -> site.meter().sizes().of(view.group()) <= MOST_DEALT_BYTES)
        .filter(view -> rateOf(view) > 0 && 2 * rateOf(view) <= own.led() - taker.load().led())
        .max(Comparator.comparingDouble(this::rateOf))
        .ifPresent(view -> move(view, taker.member(), own));
  }

  private double rateOf(ReplicaView view) {
    return site.meter().traffic(view.group()).rate();
  }

  private static boolean isIsolated(ReplicaView view) {
    return view.bounds() != null && view.bounds().withinOneWorkspace();
  }

  private double calls() {
    return lanes.stream().mapToDouble(lane -> lane.load().applied()).sum();
  }

  private double isolatedCalls() {
    return site.meter().inFocus().stream()
        .filter(LanePacker::isIsolated)
        .mapToDouble(this::rateOf)
        .sum();
  }

  private void packInto(Member taker, Load own) {
    Map<Long, MemberLoad> known = site.peerLoads().all();
    for (ReplicaView view : site.meter().inFocus()) {
      if (relocations.underWay() < MOVES_AT_ONCE
          && mayMove(view, taker)
          && isOursToMove(view)
          && othersAgree(view, known)) {
        move(view, taker, own);
      }
    }
  }

  private boolean mayMove(ReplicaView view, Member taker) {
    return !offers.seemsFull(taker.id())
        && relocations.isHealthy(view)
        && !relocations.isBusy(view.group())
        && relocations.mayReplace(taker, site.book().self(), view);
  }

  private void move(ReplicaView view, Member taker, Load own) {
    Offer offer = offers.of(view, view.serving(), true, Offer.Reason.REGROUP, own);
    long self = site.book().selfId();
    offers.make(taker.id(), offer, () -> relocations.moveAway(self, taker.id(), offer, () -> {}));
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
