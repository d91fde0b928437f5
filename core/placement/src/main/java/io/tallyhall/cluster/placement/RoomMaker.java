package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.PeerLoads.MemberLoad;
import io.tallyhall.replication.ReplicaView;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives away replicas, one at a time, while their records nearly fill this node. No balancing copy
 * makes a node both nearly full and fuller than its giver was, so none undoes this.
 */
public final class RoomMaker {
  private static final Logger LOG = LoggerFactory.getLogger(RoomMaker.class);

  /** Of a node's room. The taker must stay this much emptier than the giver was. */
  private static final double LEAST_GAIN = 0.01;

  private record Plan(MemberLoad taker, Offer offer, double gain) {}

  private final Site site;
  private final Offers offers;
  private final Relocations relocations;

  /** Since then there has always been a plan. Nodes drop a window's records seconds apart. */
  private long wantedSinceMillis;

  public RoomMaker(Site site, Offers offers, Relocations relocations) {
    this.site = site;
    this.offers = offers;
    this.relocations = relocations;
    wantedSinceMillis = site.nowMillis();
  }

  void tick(boolean enabled) {
    Load own = site.meter().actual();
    Plan plan = enabled && own.storage().isNearlyFull() ? best(own) : null;
    if (plan == null) {
      wantedSinceMillis = site.nowMillis();
    } else if (relocations.underWay() == 0
        && site.nowMillis() - wantedSinceMillis >= Balancer.patienceMillis(plan.offer())) {
      long taker = plan.taker().member().id();
      offers.make(
          taker,
          plan.offer(),
          () -> {
            LOG.info(
                "Moving range {} to {}, since this node is nearly full",
                plan.offer().group(),
                plan.taker().member().name());
            relocations.moveAway(site.book().selfId(), taker, plan.offer(), () -> {});
          });
    }
  }

  private @Nullable Plan best(Load own) {
    List<MemberLoad> takers = offers.takers();
    Plan best = null;
    for (ReplicaView view : site.meter().inFocus()) {
      long bytes = site.meter().sizes().of(view.group());
      for (MemberLoad taker : takers) {
        double gap = own.storage().fill() - taker.load().storage().plus(bytes).fill();
        if (gap >= LEAST_GAIN
            && bytes * gap > (best == null ? 0 : best.gain())
            && mayTake(taker, view, own)) {
          boolean lead = view.serving() && taker.load().canLead();
          best =
              new Plan(taker, offers.of(view, lead, true, Offer.Reason.BALANCE, own), bytes * gap);
        }
      }
    }
    return best;
  }

  private boolean mayTake(MemberLoad taker, ReplicaView view, Load own) {
    return taker.member().lane() == Math.min(site.book().self().lane(), taker.member().lanes() - 1)
        && taker.load().storage().capacity() > 0
        && taker.load().takesFrom(own)
        && !offers.seemsFull(taker.member().id())
        && !view.voters().contains(taker.member().id())
        && relocations.isHealthy(view)
        && !relocations.isBusy(view.group())
        && relocations.mayReplace(taker.member(), site.book().self(), view);
  }
}
