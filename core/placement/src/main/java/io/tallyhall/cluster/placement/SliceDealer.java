package io.tallyhall.cluster.placement;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Position;
import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.PeerLoads.MemberLoad;
import io.tallyhall.cluster.net.Retry;
import io.tallyhall.cluster.placement.SliceTakers.Copy;
import io.tallyhall.replication.LedRange;
import io.tallyhall.replication.ReplicaView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleBiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives slices away while this node leads more than its part of a workspace. A taker ends with less
 * than this node had, so the giving ends. Followers take them first, which needs no copy, except in
 * a {@linkplain #isGentle gentle} spread.
 */
final class SliceDealer {
  /**
   * How much this node wants to give a slice away.
   *
   * @param overdueMillis negative until its need has lasted long enough for a copy
   * @param most the widest part that the taker may end with
   */
  private record Urge(Need need, long overdueMillis, double most) {
    boolean isDue() {
      return overdueMillis >= 0;
    }

    boolean isSearching() {
      return overdueMillis < SEARCH_MILLIS;
    }

    boolean takesAnyMachine() {
      return !isSearching() && need != Need.CHOICE;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(SliceDealer.class);

  /** A new slice can be handed over after its followers' first answer. */
  private static final Retry.Policy DEAL_RETRY = Retry.Policy.backingOff(1, 0.2, 50).within(1_000);

  /** An overload that outlasts this is no backlog of a stall, and no robbed moment. */
  private static final long SWAMPED_MILLIS = 3_000;

  /** By then the directory has named better takers, if there are any. */
  private static final long SEARCH_MILLIS = 3_000;

  /** In a gentle spread, so that a follower's windows and pace keep up with its calls. */
  private static final long HANDOVER_GAP_MILLIS = 140;

  private static final double ANY_PART = 1 + Crew.ROUNDING;
  private static final long HANDOVER_MILLIS = 500;
  private static final int COPIES_AT_ONCE = 4;
  private static final int GENTLE_COPIES_AT_ONCE = 2;

  private final Site site;
  private final Parts parts;
  private final Offers offers;
  private final LeadershipTransfer handover;
  private final Relocations relocations;
  private final Regrouper regrouper;
  private final Splitter splitter;
  private final Tolerance tolerance;
  private final OwnPrice ownPrice;

  /** When each workspace's excess will have lasted long enough for a copy, or the last began. */
  private final Map<Position, Long> dueMillis = new HashMap<>();

  /** By workspace, a slice that should leave, and lacks a taker or a place for its copy. */
  private final Map<Position, Long> waiting = new HashMap<>();

  private long roomyMillis;
  private long handedMillis = Long.MIN_VALUE;

  SliceDealer(
      Site site,
      Parts parts,
      Offers offers,
      LeadershipTransfer handover,
      Relocations relocations,
      Regrouper regrouper,
      Splitter splitter,
      Tolerance tolerance,
      OwnPrice ownPrice) {
    this.site = site;
    this.parts = parts;
    this.offers = offers;
    this.handover = handover;
    this.relocations = relocations;
    this.regrouper = regrouper;
    this.splitter = splitter;
    this.tolerance = tolerance;
    this.ownPrice = ownPrice;
    this.roomyMillis = site.nowMillis();
  }

  void tick(Set<Position> homes) {
    dueMillis.keySet().retainAll(homes);
    waiting.keySet().retainAll(homes);
    roomyMillis = site.meter().isOverloaded() ? roomyMillis : site.nowMillis();
  }

  /** Whether another slice of that one's workspace waits to leave. */
  boolean isBehind(Position home, long slice) {
    return waiting.getOrDefault(home, slice) != slice;
  }

  /** Hands a slice that was just cut to the follower with the least, which is not asked first. */
  void deal(Crew crew, ReplicaView slice) {
    SliceTakers takers = takersOf(crew);
    double own = takers.ownWidth();
    if (own > crew.mostWidth() && !Crew.isHome(slice) && !isGentle(crew, crew.needAt(own))) {
      takers
          .followers(slice, own - Crew.ROUNDING)
          .findFirst()
          .ifPresent(
              taker -> dealTo(taker.member().id(), slice, crew.terms(slice, own, Need.NONE)));
    }
  }

  private void dealTo(long taker, ReplicaView slice, Parts.Terms terms) {
    long group = slice.group();
    promiseLead(group, terms, taker);
    Retry.run(
        site.timers(),
        DEAL_RETRY,
        retry -> {
          if (site.replicas().leads(group) && !handover.to(group, taker)) {
            retry.again();
          }
        },
        () -> parts.withdraw(group));
  }

  /**
   * Gives away one slice if it should, and then runs {@code next}. Returns whether this node wants
   * other servers for the workspace.
   */
  boolean step(Crew crew, boolean mayCut, Runnable next) {
    SliceTakers takers = takersOf(crew);
    List<ReplicaView> led =
        crew.slices().reversed().stream()
            .filter(slice -> slice.serving() && !parts.isPromised(slice.group()))
            .toList();
    List<ReplicaView> movable = led.stream().filter(this::isMovable).toList();
    double own = takers.ownWidth();
    boolean swamped = isSwampedBy(crew, own);
    waiting.remove(crew.home());
    if (leaveForItsPrice(crew, takers, movable)) {
      return crew.isWide();
    } else if (crew.isUnsplit() || (own <= crew.mostWidth() && !swamped)) {
      dueMillis.remove(crew.home());
      return false;
    }
    Need need = swamped ? Need.LOAD : crew.needAt(own);
    if (offers.count() > 0 || movable.isEmpty()) {
      return need != Need.NONE;
    }
    long overdueMillis = overdueMillis(crew, movable.getFirst(), need);
    boolean mustCut = swamped && led.size() == 1;
    if (overdueMillis >= 0 && need == Need.LOAD && mayCut && cutFiner(crew, movable, mustCut)) {
      return true;
    }
    // Home stays, since the other slices' claims would wait while it moved.
    List<ReplicaView> leaving = movable.stream().filter(slice -> !Crew.isHome(slice)).toList();
    double less = own - Crew.ROUNDING;
    if (own > crew.mostWidth()) {
      give(crew, takers, leaving, new Urge(need, overdueMillis, less), next);
    } else {
      // A swamped node gives one slice in a tick, to see what that does.
      var urge = new Urge(need, overdueMillis, led.size() > 1 ? ANY_PART : less);
      give(crew, takers, leaving, urge, parts::noteSwamped);
    }
    return need != Need.NONE;
  }

  private void give(
      Crew crew, SliceTakers takers, List<ReplicaView> slices, Urge urge, Runnable then) {
    if (slices.isEmpty()) {
      return;
    }
    Need need = urge.need();
    boolean gentle = isGentle(crew, need);
    // What a taker got beyond its part would be copied twice.
    double part =
        urge.isDue() && urge.isSearching() && urge.most() < ANY_PART
            ? Math.min(urge.most(), fullPart(crew, slices.getFirst()))
            : urge.most();
    Optional<ReplicaView> copied =
        slices.stream().filter(it -> need != Need.NONE && relocations.mayCopy(it)).findFirst();
    Optional<Copy> copy =
        copied.flatMap(it -> takers.copyOf(it, need, part, urge.takesAnyMachine()));
    boolean mayCopy =
        copy.isPresent() && urge.isDue() && relocations.underWay() < copiesAtOnce(crew, copy.get());
    // Slices that gather here would slow this node, so only one waits for a better taker.
    boolean gather = gentle && slices.size() > 1;
    boolean sparesFollowers =
        gentle
            && (handedMillis > site.nowMillis() - HANDOVER_GAP_MILLIS
                || (copy.filter(Copy::hasRoom).isPresent() && (mayCopy || !gather)));
    double most = gather ? urge.most() : part;
    if (!sparesFollowers
        && handOver(crew, takers, slices, most, (it, to) -> takers.roomOf(to, it, need), then)) {
      return;
    }
    if (mayCopy) {
      begin(copy.orElseThrow(), then);
    } else if (copy.isEmpty() && need == Need.CHOICE && !site.meter().hasJustSliced()) {
      dueMillis.remove(crew.home());
    } else if (copy.isPresent() || urge.isSearching() || sparesFollowers) {
      copied.ifPresent(slice -> waiting.put(crew.home(), slice.group()));
    }
  }

  /**
   * A hot workspace that only an operator spreads is in no hurry. Its followers keep their room for
   * sending the copies, so they get only the slices that nobody else has room for.
   */
  private boolean isGentle(Crew crew, Need need) {
    return (need == Need.CHOICE || need == Need.ORDER)
        && crew.isWarm()
        && !site.meter().isOverloaded();
  }

  /** Copies slow a busy node's calls, so they are hurried only if its set cannot go on. */
  private static int copiesAtOnce(Crew crew, Copy next) {
    if (next.isBusy() && crew.hasOutgrownItsSet()) {
      // Each one adds to a full cluster's work, and this node may have recovered before the next.
      return 1;
    }
    return crew.isWarm() && !crew.hasOutgrownItsSet() ? GENTLE_COPIES_AT_ONCE : COPIES_AT_ONCE;
  }

  private boolean isMovable(ReplicaView slice) {
    return !relocations.isBusy(slice.group())
        && !regrouper.isPending(slice.group())
        && slice.waitsFor() == ReplicaView.Wait.NOTHING;
  }

  private boolean isSwampedBy(Crew crew, double own) {
    return site.nowMillis() - roomyMillis > SWAMPED_MILLIS
        && own * crew.traffic().rate() > site.meter().actual().led() / 2;
  }

  private long overdueMillis(Crew crew, ReplicaView slice, Need need) {
    long now = site.nowMillis();
    if (need == Need.NONE) {
      dueMillis.remove(crew.home());
      return -1;
    }
    // Need that shows just after a split is what the split was made for.
    long bytes = site.meter().sizes().of(slice.group());
    long forDrift = need == Need.CHOICE ? tolerance.driftPatienceMillis(now) : 0;
    long patience = site.meter().hasJustSliced() ? 0 : Balancer.patienceMillis(bytes) + forDrift;
    return now - dueMillis.merge(crew.home(), now + patience, Math::min);
  }

  /** A server's part, or more in a cluster with too few servers. */
  private double fullPart(Crew crew, ReplicaView slice) {
    return Math.max(crew.mostWidth(), Crew.evenPart(site) + Crew.widthOf(slice) - Crew.ROUNDING);
  }

  /** Two slices for each server even out over a cluster that has fewer than the load asks for. */
  private boolean cutFiner(Crew crew, List<ReplicaView> movable, boolean anyway) {
    double widest =
        crew.hasOutgrownItsSet()
            ? Math.max(crew.mostWidth(), Crew.evenPart(site) + Crew.ROUNDING) / 2
            : 1;
    boolean cut = false;
    for (ReplicaView slice : movable) {
      int ways = anyway ? 2 : 1;
      while (Crew.widthOf(slice) / ways > widest) {
        ways *= 2;
      }
      LedRange range = site.ranges().led(slice.group());
      cut |=
          range != null
              && ways > 1
              && SplitPolicy.divisibleShare(range) > 0.5
              && splitter.split(
                  slice.group(), SplitPoints.evenly(requireNonNull(slice.bounds()), ways));
    }
    return cut;
  }

  /**
   * Any one leader of a hot workspace has enough of its calls to be its tail. So a dear machine
   * gives up a slice in each tick. This is the one way in which a hot range changes its leader
   * whole, short of a fault.
   */
  private boolean leaveForItsPrice(Crew crew, SliceTakers takers, List<ReplicaView> movable) {
    long dearMillis = ownPrice.dearMillis(crew);
    if (!crew.isWarm() || dearMillis < 0 || offers.count() > 0 || movable.isEmpty()) {
      return false;
    }
    double most = partOfASuccessor(crew, movable.getFirst());
    Runnable left = () -> parts.setTooDear(!crew.isUnsplit());
    if (handOver(crew, takers, movable, most, (it, to) -> roomOfASuccessor(crew, it, to), left)) {
      return true;
    }
    Need need = crew.ordered() > 1 ? Need.ORDER : Need.CHOICE;
    Optional<Copy> copy =
        movable.stream()
            .filter(slice -> crew.isWide() && !Crew.isHome(slice) && relocations.mayCopy(slice))
            .findFirst()
            .filter(
                slice ->
                    dearMillis >= Balancer.patienceMillis(site.meter().sizes().of(slice.group())))
            .filter(_ -> relocations.underWay() == 0)
            .flatMap(slice -> takers.copyOf(slice, need, most, false));
    copy.ifPresent(it -> begin(it, left));
    return copy.isPresent();
  }

  /** Slices are whole, so the servers that an operator has asked for may need one more each. */
  private double partOfASuccessor(Crew crew, ReplicaView slice) {
    if (crew.ordered() <= 1) {
      return ANY_PART;
    }
    boolean mayRoundUp = crew.isWide() && parts.maySpareDearNodes(crew.home());
    return 1.0 / crew.ordered()
        + (mayRoundUp ? Crew.widthOf(slice) - Crew.ROUNDING : Crew.ROUNDING);
  }

  private double roomOfASuccessor(Crew crew, Offer offer, MemberLoad follower) {
    Fitness fitness = Fitness.at(site);
    Load own = offer.giver();
    Load load = follower.load();
    if (crew.isUnsplit()) {
      return fitness.isFarDearer(own, load) ? own.fullness() : SliceTakers.NO_ROOM;
    }
    // Balancing keeps all equally full, so no slice could leave if its own work counted.
    return fitness.isFitToRelieve(load, own)
        ? Math.max(own.fullness(), tolerance.ceiling(true))
            + load.price() * offer.traffic().leading()
        : SliceTakers.NO_ROOM;
  }

  /** {@code room} gives the highest {@link Offer#after} at which a follower may take a slice. */
  private boolean handOver(
      Crew crew,
      SliceTakers takers,
      List<ReplicaView> slices,
      double most,
      ToDoubleBiFunction<Offer, MemberLoad> room,
      Runnable then) {
    Load own = site.meter().expected();
    for (ReplicaView slice : slices) {
      long group = slice.group();
      Offer offer = offers.of(slice, true, false, Offer.Reason.BALANCE, own);
      Optional<MemberLoad> taker =
          takers
              .followers(slice, most)
              .filter(node -> site.host().hasCaughtUp(group, node.member().id()))
              .filter(node -> offer.suits(node.load()) && !offers.refusesSlices(node.member().id()))
              .filter(node -> offer.after(node.load()) <= room.applyAsDouble(offer, node))
              .findFirst();
      if (taker.isPresent()) {
        long id = taker.get().member().id();
        Parts.Terms terms = crew.terms(slice, most, Need.NONE);
        offers.make(
            id,
            offer.upTo(room.applyAsDouble(offer, taker.get())).as(terms),
            () -> {
              if (handover.to(group, id)) {
                promiseLead(group, terms, id);
                then.run();
              }
            });
        return true;
      }
    }
    return false;
  }

  private void begin(Copy copy, Runnable then) {
    Offer offer = copy.offer();
    Parts.Terms terms = requireNonNull(offer.terms());
    long taker = copy.taker().member().id();
    offers.make(
        taker,
        offer,
        () -> {
          LOG.debug("Giving slice {} to {}", offer.group(), copy.taker().member().name());
          parts.promise(offer.group(), terms, taker);
          dueMillis.put(terms.home(), site.nowMillis());
          relocations.moveAway(copy.from(), taker, offer, then);
          then.run();
        },
        then);
  }

  private void promiseLead(long group, Parts.Terms terms, long taker) {
    handedMillis = site.nowMillis();
    parts.promise(group, terms, taker);
    site.meter().expect(group, site.meter().traffic(group), false, true, HANDOVER_MILLIS);
  }

  private SliceTakers takersOf(Crew crew) {
    return new SliceTakers(site, parts, offers, relocations, crew);
  }
}
