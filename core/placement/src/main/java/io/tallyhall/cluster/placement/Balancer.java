package io.tallyhall.cluster.placement;

import static java.util.Objects.requireNonNull;

import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.NodeLoadMeter;
import io.tallyhall.cluster.placement.BalancePlanner.Plan;
import io.tallyhall.cluster.placement.BalancePlanner.Way;
import io.tallyhall.replication.ReplicaView;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sheds this node's load to nodes with more room, cheapest {@link Way} first. A gap is closed only
 * once it has lasted about as long as closing it would take, except just after a hot range is
 * split.
 */
public final class Balancer implements Splitter.Spreading {
  private static final Logger LOG = LoggerFactory.getLogger(Balancer.class);
  private static final long HANDOVER_PATIENCE_MILLIS = 500;

  /** Longer than a brief overload and the handovers there and back that it causes. */
  private static final long COPY_PATIENCE_MILLIS = 3_000;

  /** Each this many bytes of records add a millisecond. */
  private static final long COPIED_BYTES_PER_MILLI = 64 << 10;

  private static final long SPREAD_MILLIS = 8_000;

  /** Copies slow every node that they touch, so only an overloaded node starts them faster. */
  private static final long COPY_GAP_MILLIS = 200;

  /** Sudden load of this many requests a second counts as overload, which takes seconds to show. */
  private static final double HURRIED_RATE = 3 * NodeLoadMeter.LEAST_HOT_RATE;

  private static final int MOVES_AT_ONCE = 4;

  /** A follower waits this long after ranges have moved, since their new leaders may relieve it. */
  private static final long REGROUP_MILLIS = 1_500;

  private static final long STEP_GAP_MILLIS = 10;
  private static final long HANDOVER_MILLIS = 500;

  private final Site site;
  private final Offers offers;
  private final LeadershipTransfer handover;
  private final MoveRequester moveRequester;
  private final Relocations relocations;
  private final Regrouper regrouper;
  private final Tolerance tolerance;
  private final BalancePlanner planner;
  private final RoomMaker roomMaker;
  private final Set<Long> handedOver = new HashSet<>();

  /** Since when each way has had a plan, or has been under way. */
  private final Map<Way, Long> wantedSinceMillis = new EnumMap<>(Way.class);

  private long slicedHereMillis = Long.MIN_VALUE;
  private long suddenMillis = Long.MIN_VALUE;
  private long nextCopyMillis = Long.MIN_VALUE;
  private long regroupedMillis = Long.MIN_VALUE;
  private int leaders;
  private boolean active;
  private boolean stepDue;
  private boolean sliceWaits;

  public Balancer(
      Site site,
      Offers offers,
      LeadershipTransfer handover,
      MoveRequester moveRequester,
      Relocations relocations,
      Regrouper regrouper,
      Tolerance tolerance,
      BalancePlanner planner) {
    this.site = site;
    this.offers = offers;
    this.handover = handover;
    this.moveRequester = moveRequester;
    this.relocations = relocations;
    this.regrouper = regrouper;
    this.tolerance = tolerance;
    this.planner = planner;
    this.roomMaker = new RoomMaker(site, offers, relocations);
  }

  /** Returns whether this node carries far more than its share, or is spreading slices. */
  boolean tick(boolean enabled) {
    long now = site.nowMillis();
    Load own = site.meter().expected();
    tolerance.tick(own);
    offers.tick(own);
    roomMaker.tick(enabled);
    active = enabled;
    if (isRecent(site.meter().slicedMillis())
        || moveRequester.isMovingALeader()
        || (now < regroupedMillis && site.replicas().anyHasLearners())) {
      regroupedMillis = now + REGROUP_MILLIS;
    }
    if (own.leaders() != leaders) {
      // Handovers may yet close the gap, or have just made it.
      leaders = own.leaders();
      wantedSinceMillis
          .entrySet()
          .removeIf(
              way -> way.getKey() != Way.HANDOVER && now - way.getValue() < COPY_PATIENCE_MILLIS);
    }
    step();
    return sliceWaits || own.fullness() > 2 * tolerance.mean(true) + tolerance.gap(true, false);
  }

  @Override
  public void spread(long slice, Splitter.Haste haste) {
    boolean wasHot = haste != Splitter.Haste.NONE;
    suddenMillis = haste == Splitter.Haste.SUDDEN ? site.nowMillis() : suddenMillis;
    dealIfIdle(slice);
    slicedHereMillis = wasHot ? site.nowMillis() : slicedHereMillis;
    sliceWaits = wasHot;
    stepSoon();
  }

  /** No plan moves the slices of a split ahead of its load, which would then all arrive here. */
  private void dealIfIdle(long slice) {
    ReplicaView view = site.replicas().view(slice);
    if (!active || view == null || !view.serving() || requireNonNull(view.bounds()).width() >= 1) {
      return;
    }
    if (!site.meter().isKnown(slice)) {
      site.timers().after(STEP_GAP_MILLIS, () -> dealIfIdle(slice));
    } else if (site.meter().traffic(slice).rate() < Load.IDLE_WEIGHT) {
      handover.deal(view);
      leaveAlone(slice);
    }
  }

  private void leaveAlone(long group) {
    handedOver.add(group);
    site.timers().after(HANDOVER_MILLIS, () -> handedOver.remove(group));
  }

  @Override
  public boolean isReadyForASlice() {
    return !sliceWaits;
  }

  private void step() {
    if (offers.count() > 0) {
      return;
    }
    long now = site.nowMillis();
    Load own = site.meter().expected();
    List<ReplicaView> movable =
        active ? site.meter().inFocus().stream().filter(this::isMovable).toList() : List.of();
    Optional<Plan> toFollower = due(Way.HANDOVER, movable, own);
    Optional<Plan> ledCopy = due(Way.LED_COPY, movable, own);
    Optional<Plan> followedCopy = due(Way.FOLLOWED_COPY, movable, own);
    sliceWaits = isSpreading() && (toFollower.isPresent() || ledCopy.isPresent());

    boolean hurries =
        site.meter().isOverloaded() || (isRecent(suddenMillis) && own.led() > HURRIED_RATE);
    // A follower that has its share already is left for last: a copy may make it needless.
    boolean mayCopy =
        hurries
            ? moveRequester.count() < 2 * MOVES_AT_ONCE
            : moveRequester.count() < MOVES_AT_ONCE && now >= nextCopyMillis;
    if (toFollower.isPresent()
        && (ledCopy.isEmpty()
            || staysWithinItsShare(toFollower.get(), hurries)
            || (hurries && !mayCopy))) {
      handOver(toFollower.get());
    } else if (mayCopy) {
      ledCopy
          .or(
              () ->
                  followedCopy.filter(_ -> now >= regroupedMillis || isOverloadedByFollowing(own)))
          .ifPresent(this::moveAway);
    }
  }

  /**
   * The room that a hot range's follower keeps is meant for that range, and so for its slices. In a
   * hurry copies begin first, and the followers get all that is left.
   */
  private boolean staysWithinItsShare(Plan toFollower, boolean hurries) {
    Load after = toFollower.takerAfterwards();
    return (isSpreading() && !hurries ? after.fullness() : after.fullnessWithStandby())
        <= tolerance.ceiling(true);
  }

  /** A follower's copy holds up its leader's, which would relieve all three nodes. */
  private boolean isOverloadedByFollowing(Load own) {
    return site.meter().isOverloaded() && own.fullness() < tolerance.ceiling(true);
  }

  private Optional<Plan> due(Way way, List<ReplicaView> movable, Load own) {
    long now = site.nowMillis();
    Optional<Plan> plan = planner.best(way, movable, own, isSpreading());
    if (plan.isPresent()) {
      wantedSinceMillis.putIfAbsent(way, now);
    } else if (relocations.underWay() == 0) {
      wantedSinceMillis.remove(way);
    }
    long waited = now - wantedSinceMillis.getOrDefault(way, now);
    return plan.filter(
        it -> isSpreading() || wasJustSliced(it) || waited >= patienceMillis(it.offer()));
  }

  /** Load that follows a split is what the split was made for, and no passing surge. */
  private boolean wasJustSliced(Plan plan) {
    ReplicaView view = requireNonNull(site.replicas().view(plan.offer().group()));
    return isRecent(site.meter().slicedAheadMillis())
        && plan.offer().lead()
        && plan.offer().rate() > Load.IDLE_WEIGHT
        && requireNonNull(view.bounds()).width() < 1;
  }

  /** A hot range's load was there before, so there is no surge to wait out. */
  private boolean isSpreading() {
    return isRecent(site.meter().isOverloaded() ? site.meter().slicedMillis() : slicedHereMillis);
  }

  private boolean isRecent(long splitMillis) {
    return splitMillis > site.nowMillis() - SPREAD_MILLIS;
  }

  static long patienceMillis(Offer offer) {
    if (!offer.replica()) {
      return HANDOVER_PATIENCE_MILLIS;
    }
    return COPY_PATIENCE_MILLIS + offer.recordBytes() / COPIED_BYTES_PER_MILLI;
  }

  private boolean isMovable(ReplicaView view) {
    return view.waitsFor() == ReplicaView.Wait.NOTHING
        && site.meter().isKnown(view.group())
        && !handedOver.contains(view.group())
        && !regrouper.isPending(view.group())
        && !relocations.isBusy(view.group());
  }

  private void handOver(Plan plan) {
    long taker = plan.taker().member().id();
    Offer offer = plan.offer();
    Runnable accepted =
        () -> {
          if (handover.to(offer.group(), taker)) {
            log(plan);
            site.meter().expect(offer.group(), offer.traffic(), false, true, HANDOVER_MILLIS);
            leaveAlone(offer.group());
            stepSoon();
          }
        };
    offers.make(taker, offer, accepted, this::stepSoon);
  }

  private void moveAway(Plan plan) {
    long taker = plan.taker().member().id();
    Runnable accepted =
        () -> {
          log(plan);
          nextCopyMillis = site.nowMillis() + COPY_GAP_MILLIS;
          site.timers().after(COPY_GAP_MILLIS, this::step);
          relocations.moveAway(plan.from(), taker, plan.offer(), this::stepSoon);
          stepSoon();
        };
    offers.make(taker, plan.offer(), accepted, this::stepSoon);
  }

  private static void log(Plan plan) {
    Offer offer = plan.offer();
    LOG.debug(
        "Giving the {} of range {} ({} requests a second) to {}: {} here, {} there with it",
        !offer.lead() ? "replica" : offer.replica() ? "replica and lead" : "lead",
        offer.group(),
        Math.round(offer.rate()),
        plan.taker().member().name(),
        Math.round(offer.ofGiver(offer.giver())),
        Math.round(offer.after(plan.taker().load())));
  }

  private void stepSoon() {
    if (!stepDue) {
      stepDue = true;
      site.timers()
          .after(
              STEP_GAP_MILLIS,
              () -> {
                stepDue = false;
                step();
              });
    }
  }
}
