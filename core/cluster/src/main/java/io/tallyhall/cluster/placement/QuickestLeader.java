package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.NodeLoadMeter;
import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.load.PeerLoads.MemberLoad;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.platform.Timers;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.replication.host.ReplicaHost;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands a hot range to a follower whose processor is clearly quicker, which then keeps it. It goes
 * by {@link Load#fixedWorkNanos}: busy time would follow the range to whichever node leads it.
 */
public final class QuickestLeader {
  private static final Logger LOG = LoggerFactory.getLogger(QuickestLeader.class);

  /** The most that a successor may take, of this node's time for the same work. */
  private static final double CLEARLY_QUICKER = 0.8;

  private static final long TRIGGER_DELAY_MILLIS = 2_000;

  /** A handover costs callers a slow second, so later it is made only if this node is strained. */
  private static final long NEWLY_HOT_MILLIS = 5_000;

  private static final long KEEP_MILLIS = 10 * 60_000;

  private final Timers timers;
  private final LocalReplicas replicas;
  private final ReplicaHost host;
  private final NodeLoadMeter meter;
  private final PeerLoads peerLoads;
  private final Offers offers;
  private final Relocations relocations;
  private final Map<Long, Long> hotSinceMillis = new HashMap<>();
  private final Map<Long, Long> outpacedSinceMillis = new HashMap<>();
  private final Map<Long, Long> keptUntilMillis = new HashMap<>();

  public QuickestLeader(
      Timers timers,
      LocalReplicas replicas,
      ReplicaHost host,
      NodeLoadMeter meter,
      PeerLoads peerLoads,
      Offers offers,
      Relocations relocations) {
    this.timers = timers;
    this.replicas = replicas;
    this.host = host;
    this.meter = meter;
    this.peerLoads = peerLoads;
    this.offers = offers;
    this.relocations = relocations;
    offers.onAccepted(
        offer -> {
          if (offer.reason() == Offers.Reason.QUICKER) {
            keptUntilMillis.put(offer.group(), timers.nowMillis() + KEEP_MILLIS);
          }
        });
  }

  /** Whether this node was given that range for its speed, and the range is still hot. */
  boolean keeps(long group) {
    return keptUntilMillis.containsKey(group) && meter.isHot(group);
  }

  void tick() {
    long now = timers.nowMillis();
    keptUntilMillis.values().removeIf(until -> until < now);
    outpacedSinceMillis.keySet().removeIf(group -> !replicas.leads(group));
    hotSinceMillis.keySet().removeIf(group -> !replicas.leads(group) || !meter.isHot(group));
    for (ReplicaView view : meter.inFocus()) {
      long group = view.group();
      Optional<MemberLoad> quicker =
          view.serving() && meter.isHot(group) && isWorthAHandover(group, now)
              ? quickerFollower(view)
              : Optional.empty();
      if (quicker.isEmpty()) {
        outpacedSinceMillis.remove(group);
      } else if (now - outpacedSinceMillis.computeIfAbsent(group, _ -> now)
          >= TRIGGER_DELAY_MILLIS) {
        outpacedSinceMillis.remove(group);
        handOver(group, quicker.get());
      }
    }
  }

  private boolean isWorthAHandover(long group, long nowMillis) {
    long hotMillis = nowMillis - hotSinceMillis.computeIfAbsent(group, _ -> nowMillis);
    return (hotMillis < NEWLY_HOT_MILLIS || meter.actual().strain() > 0)
        && !keeps(group)
        && !relocations.isBusy(group);
  }

  private Optional<MemberLoad> quickerFollower(ReplicaView view) {
    Load own = meter.actual();
    Map<Long, MemberLoad> known = peerLoads.all();
    return view.voters().stream()
        .flatMap(voter -> Optional.ofNullable(known.get(voter)).stream())
        .filter(voter -> voter.load().canLead() && voter.load().slowness(own) < CLEARLY_QUICKER)
        .filter(voter -> hasRoom(voter.load(), meter.rate(view.group())))
        .min(Comparator.comparingLong(voter -> voter.load().fixedWorkNanos()));
  }

  /** A node with a hot range of its own would be no quicker with two. */
  static boolean hasRoom(Load taker, double rate) {
    return taker.led() < rate / 2;
  }

  private void handOver(long group, MemberLoad successor) {
    long id = successor.member().id();
    offers.make(
        id,
        Offers.Offer.toAQuickerNode(group, meter.rate(group)),
        () -> {
          if (host.transferLeadership(group, id)) {
            LOG.info(
                "Handing the hot range {} to {}, whose processor takes {}% of this one's time",
                group,
                successor.member().name(),
                Math.round(100 * successor.load().slowness(meter.actual())));
          }
        });
  }
}
