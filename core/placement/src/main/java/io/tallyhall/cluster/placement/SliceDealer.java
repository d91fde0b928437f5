package io.tallyhall.cluster.placement;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Position;
import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.NodeLoadMeter;
import io.tallyhall.cluster.load.PeerLoads.MemberLoad;
import io.tallyhall.cluster.net.Retry;
import io.tallyhall.platform.Peers;
import io.tallyhall.replication.LedRange;
import io.tallyhall.replication.ReplicaView;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleBiFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives slices away while this node leads more than its part of a workspace: to followers first,
 * and to other nodes only if the workspace needs more servers. A taker ends with less than this
 * node had, so the giving ends.
 */
final class SliceDealer {
  /**
   * How much this node wants a copy.
   *
   * @param most the widest part that the taker may end with
   * @param needed even a fuller node will do
   * @param choosy a clearly worse machine will not
   */
  private record Urge(double most, boolean needed, boolean forLoad, boolean choosy) {}

  private static final Logger LOG = LoggerFactory.getLogger(SliceDealer.class);

  /** A new slice can be handed over after its followers' first answer. */
  private static final Retry.Policy DEAL_RETRY = Retry.Policy.backingOff(1, 0.2, 50).within(1_000);

  /** An overload that outlasts this is no backlog of a stall, and no robbed moment. */
  private static final long SWAMPED_MILLIS = 3_000;

  /** By then the directory has named better takers, if there are any. */
  private static final long SEARCH_MILLIS = 3_000;

  private static final long HANDOVER_MILLIS = 500;
  private static final int COPIES_AT_ONCE = 4;

  /** An operator's spread is in no hurry, and copies slow a busy node's calls. */
  private static final int GENTLE_COPIES_AT_ONCE = 2;

  private final Site site;
  private final Parts parts;
  private final Offers offers;
  private final LeadershipTransfer handover;
  private final Relocations relocations;
  private final Regrouper regrouper;
  private final Splitter splitter;

  /** When each workspace's excess will have lasted long enough for a copy, or the last began. */
  private final Map<Position, Long> dueMillis = new HashMap<>();

  private long roomyMillis;

  SliceDealer(
      Site site,
      Parts parts,
      Offers offers,
      LeadershipTransfer handover,
      Relocations relocations,
      Regrouper regrouper,
      Splitter splitter) {
    this.site = site;
    this.parts = parts;
    this.offers = offers;
    this.handover = handover;
    this.relocations = relocations;
    this.regrouper = regrouper;
    this.splitter = splitter;
    this.roomyMillis = site.nowMillis();
  }

  void tick(Set<Position> homes) {
    dueMillis.keySet().retainAll(homes);
    roomyMillis = site.meter().isOverloaded() ? roomyMillis : site.nowMillis();
  }

  /** Hands a slice that was just cut to the follower with the least, which is not asked first. */
  void deal(Crew crew, ReplicaView slice) {
    double own = widthOf(site.book().selfId(), crew);
    if (own <= crew.mostWidth() || Crew.isHome(slice)) {
      return;
    }
    Optional<MemberLoad> least =
        followers(crew, slice)
            .min(Comparator.comparingDouble(node -> widthOf(node.member().id(), crew)));
    if (least.isEmpty() || widthOf(least.get().member().id(), crew) + Crew.widthOf(slice) >= own) {
      return;
    }
    long group = slice.group();
    long taker = least.get().member().id();
    promiseLead(group, terms(crew, slice, own, false), taker);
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
    List<ReplicaView> led =
        crew.slices().reversed().stream()
            .filter(slice -> slice.serving() && !parts.isPromised(slice.group()))
            .toList();
    double own = widthOf(site.book().selfId(), crew);
    boolean swamped = isSwampedBy(crew, own);
    List<ReplicaView> movable =
        led.stream()
            .filter(
                slice -> !relocations.isBusy(slice.group()) && !regrouper.isPending(slice.group()))
            .filter(slice -> slice.waitsFor() == ReplicaView.Wait.NOTHING)
            .toList();
    if (!crew.isWide()
        && crew.ordered() <= 1
        && offers.count() == 0
        && leaveToAQuickerFollower(crew, movable, next)) {
      return false;
    } else if (crew.isUnsplit() || (own <= crew.mostWidth() && !swamped)) {
      dueMillis.remove(crew.home());
      return false;
    }
    boolean needsOthers = swamped || crew.isWide();
    if (offers.count() > 0 || movable.isEmpty()) {
      return needsOthers;
    }
    boolean needed = swamped || crew.isTooMuch(own);
    boolean forLoad = swamped || (needed && crew.serversForLoad() > crew.voters());
    long overdueMillis = overdueMillis(crew, movable.getFirst(), needsOthers);
    boolean due = overdueMillis >= 0;
    if (due && forLoad && mayCut && cutFiner(crew, movable, swamped && led.size() == 1)) {
      return true;
    }
    // A swamped node gives one slice in a tick, to see what that does.
    boolean sheds = swamped && own <= crew.mostWidth();
    double most = sheds && led.size() > 1 ? 1 : own - Crew.ROUNDING;
    boolean searching = overdueMillis < SEARCH_MILLIS;
    if (due && searching && !sheds) {
      // What a taker got beyond its part would be copied twice.
      most = Math.min(most, fullPart(crew, movable.getFirst()));
    }
    Runnable then = sheds ? parts::noteSwamped : next;
    if (!handOver(crew, movable, most, (offer, node) -> room(crew, offer, node), then)
        && needsOthers) {
      var urge = new Urge(most, needed, forLoad, searching || !needed);
      Optional<Runnable> copy = planCopy(crew, movable, urge, then);
      if (copy.isEmpty() && !needed) {
        dueMillis.remove(crew.home());
      } else if (due
          && relocations.underWay()
              < (forLoad || !isBusy() ? COPIES_AT_ONCE : GENTLE_COPIES_AT_ONCE)) {
        copy.ifPresent(Runnable::run);
      }
    }
    return needsOthers;
  }

  private boolean isBusy() {
    return site.meter().actual().led() >= NodeLoadMeter.LEAST_HOT_RATE;
  }

  private boolean isSwampedBy(Crew crew, double own) {
    return site.nowMillis() - roomyMillis > SWAMPED_MILLIS
        && own * crew.traffic().rate() > site.meter().actual().led() / 2;
  }

  /** Negative until this node's need of other servers has lasted long enough for a copy. */
  private long overdueMillis(Crew crew, ReplicaView slice, boolean needsOthers) {
    long now = site.nowMillis();
    if (!needsOthers) {
      dueMillis.remove(crew.home());
      return -1;
    }
    // Need that shows just after a split is what the split was made for.
    long bytes = site.meter().sizes().of(slice.group());
    long patience = site.meter().hasJustSliced() ? 0 : Balancer.patienceMillis(bytes);
    return now - dueMillis.merge(crew.home(), now + patience, Math::min);
  }

  /** A server's part, or more in a cluster with too few servers. */
  private double fullPart(Crew crew, ReplicaView slice) {
    return Math.max(crew.mostWidth(), evenPart() + Crew.widthOf(slice) - Crew.ROUNDING);
  }

  /** If every lane of the cluster led as much. */
  private double evenPart() {
    return 1.0 / Math.max(1, site.peerLoads().overview().members() * site.book().self().lanes());
  }

  /** Two slices for each server even out over a cluster that has fewer than the load asks for. */
  private boolean cutFiner(Crew crew, List<ReplicaView> movable, boolean anyway) {
    double widest =
        crew.serversForLoad() > crew.voters()
            ? Math.max(crew.mostWidth(), evenPart() + Crew.ROUNDING) / 2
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
              && SplitPolicy.divisibleShare(range) > 0.5
              && splitter.split(
                  slice.group(), SplitPoints.evenly(requireNonNull(slice.bounds()), ways));
    }
    return cut;
  }

  /** This is the one way in which a hot range changes its leader whole, short of a fault. */
  private boolean leaveToAQuickerFollower(Crew crew, List<ReplicaView> movable, Runnable then) {
    Fitness fitness = Fitness.at(site);
    Load own = site.meter().actual();
    return handOver(
        crew,
        movable,
        1 + Crew.ROUNDING,
        (_, node) -> fitness.isFarDearer(own, node.load()) ? own.fullness() : -1,
        then);
  }

  /** {@code room} gives the highest {@link Offer#after} at which a follower may take a slice. */
  private boolean handOver(
      Crew crew,
      List<ReplicaView> movable,
      double most,
      ToDoubleBiFunction<Offer, MemberLoad> room,
      Runnable then) {
    Load own = site.meter().expected();
    Map<Long, Double> widths = new HashMap<>();
    ToDoubleFunction<MemberLoad> width =
        node -> widths.computeIfAbsent(node.member().id(), id -> widthOf(id, crew));
    for (ReplicaView slice : movable) {
      long group = slice.group();
      Offer offer = offers.of(slice, true, false, Offer.Reason.BALANCE, own);
      Optional<MemberLoad> taker =
          followers(crew, slice)
              .filter(node -> width.applyAsDouble(node) + Crew.widthOf(slice) <= most)
              .filter(node -> site.host().hasCaughtUp(group, node.member().id()))
              .filter(node -> mayAsk(node, offer))
              .filter(node -> offer.after(node.load()) <= room.applyAsDouble(offer, node))
              .min(Comparator.comparingDouble(width));
      if (taker.isPresent()) {
        long id = taker.get().member().id();
        Parts.Terms terms = terms(crew, slice, most, false);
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

  /** A new member takes its part as it gives away its other ranges. */
  private static double room(Crew crew, Offer offer, MemberLoad taker) {
    double work = offer.giver().fullness() / offer.giver().price();
    return crew.isWide()
        ? Double.MAX_VALUE
        : taker.load().price() * ((1 + Tolerance.SHARE) * work + offer.traffic().leading());
  }

  /** Home stays, since the other slices' claims would wait while it moved. */
  private Optional<Runnable> planCopy(
      Crew crew, List<ReplicaView> movable, Urge urge, Runnable then) {
    double most = urge.most();
    Load own = site.meter().expected();
    Optional<ReplicaView> next =
        movable.stream().filter(it -> !Crew.isHome(it) && relocations.isHealthy(it)).findFirst();
    if (next.isEmpty()) {
      return Optional.empty();
    }
    ReplicaView slice = next.get();
    double fullest = urge.needed() ? Double.MAX_VALUE : fullestByChoice(own);
    Offer offer = offers.of(slice, true, true, Offer.Reason.BALANCE, own).upTo(fullest);
    Map<Long, Double> widths = new HashMap<>();
    ToDoubleFunction<MemberLoad> after =
        node ->
            Crew.widthOf(slice)
                + widths.computeIfAbsent(node.member().id(), id -> widthOf(id, crew));
    double full = Math.min(most, crew.mostWidth());
    Predicate<MemberLoad> fits = node -> after.applyAsDouble(node) <= full;
    Fitness fitness = Fitness.at(site);
    Optional<MemberLoad> best =
        offers.takers().stream()
            .filter(node -> mayAsk(node, offer) && !offers.seemsFull(node.member().id()))
            .filter(node -> offer.after(node.load()) <= fullest)
            .filter(node -> urge.forLoad() || isInThisLane(node))
            .filter(node -> !(urge.choosy() && fitness.isClearlyWorse(node.load(), own)))
            .filter(node -> relocations.placeFor(node.member(), slice) != Peers.NOBODY)
            .filter(node -> after.applyAsDouble(node) <= most)
            .min(
                Comparator.comparing((MemberLoad node) -> !fits.test(node))
                    .thenComparing(node -> fitness.isPoor(node.load()))
                    .thenComparingDouble(
                        node -> (fits.test(node) ? -1 : 1) * after.applyAsDouble(node))
                    .thenComparing(
                        node ->
                            urge.needed() && !parts.followsATaker(node.member().id(), crew.home()))
                    .thenComparingDouble(node -> offer.after(node.load())));
    return best.map(
        taker ->
            () -> {
              long id = taker.member().id();
              long from = relocations.placeFor(taker.member(), slice);
              Parts.Terms terms =
                  terms(crew, slice, fits.test(taker) ? full : most, urge.forLoad());
              offers.make(
                  id,
                  offer.as(terms),
                  () -> {
                    LOG.debug("Giving slice {} to {}", slice.group(), taker.member().name());
                    parts.promise(slice.group(), terms, id);
                    dueMillis.put(crew.home(), site.nowMillis());
                    relocations.moveAway(from, id, offer, then);
                    then.run();
                  },
                  then);
            });
  }

  /** A spread that nothing needs fills no taker beyond its share, nor beyond this node's work. */
  private double fullestByChoice(Load own) {
    double share = (1 + Tolerance.SHARE) * site.peerLoads().mean(own).cost();
    return Math.min(share, own.price() * own.leading());
  }

  /** Lanes of one number lie on different servers, and an operator counts servers. */
  private boolean isInThisLane(MemberLoad node) {
    return node.member().lane() == Math.min(site.book().self().lane(), node.member().lanes() - 1);
  }

  private boolean mayAsk(MemberLoad node, Offer offer) {
    return offer.suits(node.load()) && !offers.hasJustRefused(node.member().id());
  }

  /** An operator's number of servers counts for more than a price. */
  private Stream<MemberLoad> followers(Crew crew, ReplicaView slice) {
    Fitness fitness = Fitness.at(site);
    Load own = site.meter().actual();
    return site.peerLoads().all().values().stream()
        .filter(node -> slice.voters().contains(node.member().id()))
        .filter(node -> node.load().canLead() && !node.load().isClearlyLessSteadyThan(own))
        .filter(node -> crew.ordered() > 1 || !fitness.isClearlyWorse(node.load(), own));
  }

  private void promiseLead(long group, Parts.Terms terms, long taker) {
    parts.promise(group, terms, taker);
    site.meter().expect(group, site.meter().traffic(group), false, true, HANDOVER_MILLIS);
  }

  private double widthOf(long node, Crew crew) {
    return parts.widthLedBy(node, crew.home(), crew.slices());
  }

  private static Parts.Terms terms(Crew crew, ReplicaView slice, double most, boolean forLoad) {
    return new Parts.Terms(crew.home(), Crew.widthOf(slice), most, forLoad);
  }
}
