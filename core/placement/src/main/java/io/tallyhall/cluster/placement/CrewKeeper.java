package io.tallyhall.cluster.placement;

import io.tallyhall.api.Position;
import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.PeerLoads.MemberLoad;
import io.tallyhall.cluster.messaging.RouteFinder;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.replication.ReplicaView;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a hot workspace on one good replica set. A member that is unsteady, or has two crews to
 * serve, gives its replica of the home range to another node. The other slices follow their home.
 */
final class CrewKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(CrewKeeper.class);

  /**
   * A node hears of only some others at a time, so a better one may be out of sight for a while.
   */
  private static final long OUT_OF_SIGHT_MILLIS = 2_500;

  /** Most thefts end sooner, and meanwhile the other members lead. */
  private static final long THEFT_MILLIS = 10_000;

  /** Slices that were spread for their load come back only after this long without it. */
  private static final long CALM_MILLIS = TimeUnit.HOURS.toMillis(1);

  private final Site site;
  private final Offers offers;
  private final MoveRequester moveRequester;
  private final Relocations relocations;
  private final RouteFinder finder;
  private final Map<Position, Long> unfitSinceMillis = new HashMap<>();
  private final Map<Position, Long> outdoneMillis = new HashMap<>();
  private final Map<Position, Long> straySinceMillis = new HashMap<>();
  private final Map<Position, Long> spreadMillis = new HashMap<>();

  CrewKeeper(
      Site site,
      Offers offers,
      MoveRequester moveRequester,
      Relocations relocations,
      RouteFinder finder) {
    this.site = site;
    this.offers = offers;
    this.moveRequester = moveRequester;
    this.relocations = relocations;
    this.finder = finder;
    offers.onAccepted(
        offer -> {
          if (offer.terms() != null && offer.terms().forLoad()) {
            spreadMillis.put(offer.terms().home(), site.nowMillis());
          }
        });
  }

  void tick(Set<Position> hotHomes) {
    outdoneMillis.keySet().retainAll(hotHomes);
    outdoneMillis.values().removeIf(millis -> millis < site.nowMillis() - OUT_OF_SIGHT_MILLIS);
    unfitSinceMillis.keySet().retainAll(outdoneMillis.keySet());
    straySinceMillis.keySet().retainAll(hotHomes);
    spreadMillis.values().removeIf(millis -> millis < site.nowMillis() - CALM_MILLIS);
  }

  /**
   * Returns whether this node wants another to take its place.
   *
   * @param crowded whether a hotter workspace has its home here too
   */
  boolean step(Crew crew, boolean crowded, Runnable next) {
    if (crew.serversForLoad() > crew.voters()) {
      spreadMillis.put(crew.home(), site.nowMillis());
    }
    followHome(crew, next);
    return makeWay(crew, crowded);
  }

  private void followHome(Crew crew, Runnable next) {
    finder.route(crew.home());
    RangeDescriptor home = site.routes().owner(crew.home());
    boolean isMember = home != null && home.voters().contains(site.book().selfId());
    if (home == null
        || home.voters().size() != crew.voters()
        || crew.isWide()
        || (!isMember && spreadMillis.containsKey(crew.home()))) {
      straySinceMillis.remove(crew.home());
      return;
    }
    List<ReplicaView> strays =
        crew.slices().stream()
            .filter(slice -> slice.serving() && !home.voters().containsAll(slice.voters()))
            .toList();
    if (strays.isEmpty()) {
      straySinceMillis.remove(crew.home());
    } else if (hasLasted(straySinceMillis, crew, strays.subList(0, 1), 0)
        && relocations.underWay() == 0) {
      strays.stream()
          .filter(slice -> relocations.mayCopy(slice) && !relocations.isBusy(slice.group()))
          .findFirst()
          .ifPresent(slice -> moveTowards(home, slice, next));
    }
  }

  /** This node's own replica goes last, so that it sees the other moves through. */
  private void moveTowards(RangeDescriptor home, ReplicaView slice, Runnable next) {
    long group = slice.group();
    Offer offer = offers.of(slice, false, true, Offer.Reason.REGROUP, site.meter().actual());
    List<Member> leaving =
        site.book().members(slice.voters()).stream()
            .filter(voter -> !home.voters().contains(voter.id()))
            .sorted(Comparator.comparing(voter -> voter.id() == site.book().selfId()))
            .toList();
    for (Member from : leaving) {
      for (Member to : site.book().members(home.voters())) {
        if (!slice.voters().contains(to.id())
            && !offers.hasJustRefused(to.id())
            && !offers.seemsFull(to.id())
            && relocations.mayReplace(to, from, slice)) {
          offers.make(
              to.id(),
              offer,
              () ->
                  moveRequester.start(
                      group,
                      from.id(),
                      to.id(),
                      false,
                      state -> {
                        if (state == Move.State.DONE) {
                          next.run();
                        }
                      }));
          return;
        }
      }
    }
  }

  private boolean makeWay(Crew crew, boolean crowded) {
    ReplicaView home = crew.homeReplica().orElse(null);
    if (home == null || crew.isWide()) {
      return false;
    }
    Load own = site.meter().actual();
    Fitness fitness = Fitness.at(site);
    Offer offer = offers.of(home, false, true, Offer.Reason.REGROUP, own);
    MemberLoad better =
        successor(crew, home, offer, fitness)
            .filter(taker -> crowded || isOutdone(crew, own, taker.load(), fitness))
            .orElse(null);
    if (better == null) {
      return crowded || fitness.isPoor(own);
    }
    outdoneMillis.put(crew.home(), site.nowMillis());
    boolean onlyRobbed = !crowded && own.isClearlyLessSteadyThan(better.load());
    if (hasLasted(unfitSinceMillis, crew, crew.slices(), onlyRobbed ? THEFT_MILLIS : 0)
        && crew.slices().stream().allMatch(slice -> home.voters().containsAll(slice.voters()))
        && relocations.mayCopy(home)
        && !relocations.isBusy(home.group())) {
      Member taker = better.member();
      offers.make(
          taker.id(),
          offer,
          () -> {
            LOG.info(
                "Giving this node's place in the crew of range {} to {}",
                home.group(),
                taker.name());
            relocations.moveAway(site.book().selfId(), taker.id(), offer, () -> {});
          });
    }
    return true;
  }

  /** A split crew is dear to copy, so a usual machine will do there, and no drift replaces one. */
  private static boolean isOutdone(Crew crew, Load own, Load other, Fitness fitness) {
    if (fitness.isPoor(own)) {
      return fitness.isClearlyWorse(own, other);
    }
    return crew.isUnsplit()
        && !other.isClearlyLessSteadyThan(own)
        && (crew.slices().getFirst().serving()
            ? fitness.isFarDearer(own, other)
            : fitness.isDearer(own, other));
  }

  /** An idle server shows little theft, so one that has had load to measure is a safer choice. */
  private Optional<MemberLoad> successor(
      Crew crew, ReplicaView home, Offer offer, Fitness fitness) {
    Member self = site.book().self();
    long bytes = bytesOf(crew.slices());
    return offers.takers().stream()
        .filter(node -> node.load().canLead() && offer.suits(node.load()))
        .filter(node -> !fitness.isPoor(node.load()))
        .filter(node -> node.load().standby() == 0 && node.load().led() < crew.fairRate())
        .filter(node -> !node.load().storage().plus(bytes).isNearlyFull())
        .filter(node -> node.member().lane() == Math.min(self.lane(), node.member().lanes() - 1))
        .filter(node -> !home.voters().contains(node.member().id()))
        .filter(node -> relocations.mayReplace(node.member(), self, home))
        .min(
            Comparator.comparing((MemberLoad node) -> !node.load().priced())
                .thenComparingDouble(node -> node.load().price() / (1 - node.load().lostShare())));
  }

  private boolean hasLasted(
      Map<Position, Long> sinceMillis, Crew crew, List<ReplicaView> copied, long moreMillis) {
    long now = site.nowMillis();
    return now - sinceMillis.computeIfAbsent(crew.home(), _ -> now)
        >= Balancer.patienceMillis(bytesOf(copied)) + moreMillis;
  }

  private long bytesOf(List<ReplicaView> slices) {
    return slices.stream().mapToLong(slice -> site.meter().sizes().of(slice.group())).sum();
  }
}
