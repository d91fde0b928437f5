package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.PeerLoads.MemberLoad;
import io.tallyhall.cluster.load.Traffic;
import io.tallyhall.platform.Peers;
import io.tallyhall.replication.ReplicaView;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** The nodes that could take a workspace's slices, as this node sees them at one moment. */
final class SliceTakers {
  /**
   * A slice's copy.
   *
   * @param from the voter whose place the taker gets
   * @param hasRoom the taker stays within its share of the cluster's work
   * @param isBusy the taker's other work leaves it little time to spare
   */
  record Copy(MemberLoad taker, long from, Offer offer, boolean hasRoom, boolean isBusy) {}

  static final double NO_ROOM = -1;

  /** Of a node's capacity. */
  private static final double ROOMY = 0.75;

  /** Of its share. A follower with no more other work counts as emptied. */
  private static final double EMPTIED = 0.25;

  /** A small server's waits grow from this fullness on, however many I/O threads share it. */
  private static final double LEAST_CAPACITY = 22_000;

  /** Of a mean node. A full cluster's quick servers bore one slice each, and not two. */
  private static final double WITH_ONE_SLICE = 1.4;

  private final Site site;
  private final Parts parts;
  private final Offers offers;
  private final Relocations relocations;
  private final Crew crew;
  private final Parts.Widths widths;

  SliceTakers(Site site, Parts parts, Offers offers, Relocations relocations, Crew crew) {
    this.site = site;
    this.parts = parts;
    this.offers = offers;
    this.relocations = relocations;
    this.crew = crew;
    this.widths = parts.widths(crew.home(), crew.slices());
  }

  double ownWidth() {
    return widths.of(site.book().selfId());
  }

  /**
   * Those that are fit to lead the slice, and would then lead no more than that width, the least
   * first. An operator's number of servers counts for more than a price.
   */
  Stream<MemberLoad> followers(ReplicaView slice, double most) {
    Fitness fitness = Fitness.at(site);
    Load own = site.meter().actual();
    return site.peerLoads().all().values().stream()
        .filter(node -> slice.voters().contains(node.member().id()))
        .filter(node -> widthWith(slice, node) <= most)
        .filter(node -> node.load().canLead() && !node.load().isClearlyLessSteadyThan(own))
        .filter(
            node ->
                crew.ordered() > 1
                    || !fitness.isDear(node.load())
                    || !fitness.isClearlyWorse(node.load(), own))
        .sorted(Comparator.comparingDouble(node -> widthWith(slice, node)));
  }

  /**
   * The highest {@link Offer#after} at which that follower may take a slice. One that has been
   * emptied for the workspace has room for any part, since its callers' frames only grow fuller.
   */
  double roomOf(MemberLoad follower, Offer offer, Need need) {
    Load load = follower.load();
    if (need == Need.NONE) {
      // A crew's new member takes its part as it gives away its other ranges.
      double work = offer.giver().fullness() / offer.giver().price();
      return load.price() * ((1 + Tolerance.SHARE) * work + offer.traffic().leading());
    }
    double share = share(offer.giver());
    Fitness fitness = Fitness.at(site);
    if (fitness.isDear(load) && !offer.urgent() && crew.ordered() <= 1) {
      return NO_ROOM;
    } else if (need != Need.CHOICE || otherCost(follower) <= EMPTIED * share) {
      return Double.MAX_VALUE;
    }
    return fitness.isQuick(load) ? share : NO_ROOM;
  }

  /**
   * To the best node that would then lead no more than that width.
   *
   * @param lastResort any machine will do
   */
  Optional<Copy> copyOf(ReplicaView slice, Need need, double most, boolean lastResort) {
    Load own = site.meter().expected();
    Fitness fitness = Fitness.at(site);
    // A spread that nothing needs makes no taker fuller than a fit giver, and fills none.
    double ownWork = fitness.isDear(own) ? Double.MAX_VALUE : own.price() * framePerCall(own.led());
    double unfilled = capacity(site);
    double share =
        need == Need.CHOICE ? Math.min(share(own), Math.min(ownWork, unfilled)) : share(own);
    double part = Math.min(most, crew.mostWidth());
    Offer offer =
        offers.of(slice, true, true, Offer.Reason.BALANCE, own).as(crew.terms(slice, part, need));
    double asFull = Math.max(site.meter().actual().fullness(), ROOMY * site.meter().capacity());
    ToDoubleFunction<MemberLoad> room =
        node ->
            switch (need) {
              case LOAD -> roomUnderLoad(node, asFull);
              case ORDER -> Double.MAX_VALUE;
              case CHOICE, NONE -> share;
            };
    Predicate<MemberLoad> fits = node -> widthWith(slice, node) <= part;
    Predicate<MemberLoad> hasRoom =
        node -> offer.after(node.load()) <= share && fitness.isQuick(node.load());
    // Few servers make a short tail, but filling one that has no room makes a long one.
    ToDoubleFunction<MemberLoad> rank =
        node ->
            !fits.test(node)
                ? widthWith(slice, node)
                : need == Need.LOAD || hasRoom.test(node) ? -widthWith(slice, node) : 0;
    Predicate<MemberLoad> sharesASet =
        node -> need != Need.CHOICE && parts.followsATaker(node.member().id(), crew.home());
    boolean hasOutgrownItsSet = crew.hasOutgrownItsSet();
    return offers.takers().stream()
        .filter(node -> !offers.refusesSlices(node.member().id()))
        .filter(node -> offer.suits(node.load()) && !offers.seemsFull(node.member().id()))
        .filter(node -> widthWith(slice, node) <= most)
        .filter(node -> offer.after(node.load()) <= room.applyAsDouble(node))
        .filter(node -> need != Need.CHOICE || hasRoom.test(node))
        .filter(node -> isInThisLane(node) || (need == Need.LOAD && !node.load().spare()))
        .filter(node -> lastResort || !fitness.isClearlyWorse(node.load(), own))
        .filter(node -> lastResort || hasOutgrownItsSet || fitness.isFitToRelieve(node.load(), own))
        .filter(node -> relocations.placeFor(node.member(), slice) != Peers.NOBODY)
        .min(
            Comparator.comparing(fits.negate()::test)
                .thenComparing(node -> fitness.isPoor(node.load()))
                .thenComparingDouble(rank)
                .thenComparing(sharesASet.negate()::test)
                .thenComparingDouble(node -> offer.after(node.load())))
        .map(
            taker ->
                new Copy(
                    taker,
                    relocations.placeFor(taker.member(), slice),
                    offer
                        .upTo(room.applyAsDouble(taker))
                        .as(crew.terms(slice, fits.test(taker) ? part : most, need)),
                    hasRoom.test(taker),
                    otherCost(taker) > ROOMY * unfilled));
  }

  /**
   * How full a taker may become: as a mean node once the workspace is spread, or more in a cluster
   * with time to spare. Calls that now share a frame will each have their own.
   */
  private double share(Load own) {
    double moreFrames = 0;
    for (ReplicaView slice : crew.slices()) {
      Traffic traffic = site.meter().traffic(slice.group());
      moreFrames += Math.max(0, framePerCall(traffic.rate()) - traffic.leading());
    }
    double mean =
        site.peerLoads().mean(own).cost()
            + site.peerLoads().usualPrice(own.price()) * moreFrames * Crew.evenPart(site);
    return Math.max((1 + Tolerance.SHARE) * mean, ROOMY * site.meter().capacity());
  }

  /**
   * A slice costs a new leader a frame for each call, and saves this node hardly any. So in a full
   * cluster a spread only adds to the load, and must wait until this node is by far the fuller.
   */
  private double roomUnderLoad(MemberLoad node, double ownFullness) {
    Traffic part = crew.part(widths.of(node.member().id()));
    boolean framesOnlyGrowFuller = part.leading() < framePerCall(part.rate());
    double room = framesOnlyGrowFuller ? Double.MAX_VALUE : ownFullness - otherCost(node) / 2;
    // Fullness hardly shows a full decision thread, which only the loss of replicas relieves.
    boolean mustShed = crew.overfillsItsSet() || site.meter().isOverloaded();
    if (mustShed && part.rate() == 0 && Fitness.at(site).isQuick(node.load())) {
      return Math.max(room, WITH_ONE_SLICE * site.peerLoads().mean(site.meter().actual()).cost());
    }
    return room;
  }

  /** Of the other workspaces that it leads. */
  private double otherCost(MemberLoad node) {
    Traffic part = crew.part(widths.of(node.member().id()));
    return node.load().price() * Math.max(0, node.load().leading() - part.leading());
  }

  static double capacity(Site site) {
    return Math.max(LEAST_CAPACITY, site.meter().capacity());
  }

  /** The work of leading that rate if no calls share a frame. */
  static double framePerCall(double rate) {
    return new Traffic(rate, 0, 0).leading();
  }

  private double widthWith(ReplicaView slice, MemberLoad node) {
    return widths.of(node.member().id()) + Crew.widthOf(slice);
  }

  /** Lanes of one number lie on different servers, and an operator counts servers. */
  private boolean isInThisLane(MemberLoad node) {
    return node.member().lane() == Math.min(site.book().self().lane(), node.member().lanes() - 1);
  }
}
