package io.tallyhall.cluster.placement;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.directory.SharedSettingsCache;
import io.tallyhall.replication.ReplicaView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;

/**
 * How much of a workspace's keys each node leads, counting the slices that are on their way. A node
 * knows its own part exactly, and tells it in the reply to every offer of a slice.
 */
public final class Parts {
  /**
   * What an offer of a slice adds.
   *
   * @param most the widest part of the workspace that the taker may lead with it
   * @param forLoad the giver cannot carry it, so it must not come back soon
   */
  record Terms(Position home, double width, double most, boolean forLoad) {}

  /** A node's part, and the nodes that will follow it. */
  record Standing(double width, List<Long> peers) {}

  /** The part of one workspace that each node leads. */
  record Widths(Map<Long, Double> byNode) {
    double of(long node) {
      return byNode.getOrDefault(node, 0.0);
    }
  }

  private record Holder(Position home, long node) {}

  private record Heard(Standing standing, long untilMillis) {}

  private record Promise(Position home, double width, long taker, long untilMillis) {}

  /** Longer than a handover takes, or a copy to begin. */
  private static final long PROMISE_MILLIS = 2_000;

  private static final long HEARD_MILLIS = 10_000;

  /** A node that has had to shed slices takes none for this long. */
  private static final long RECOVERY_MILLIS = 30_000;

  private final Site site;
  private final SharedSettingsCache sharedSettings;
  private final Judging judging;
  private final Map<Long, Promise> promises = new HashMap<>();
  private final Map<Holder, Heard> heard = new HashMap<>();
  private long swampedMillis = Long.MIN_VALUE;
  private boolean tooDear;

  public Parts(Site site, SharedSettingsCache sharedSettings) {
    this.judging = new Judging(site);
    this.site = site;
    this.sharedSettings = sharedSettings;
  }

  /** This node's replicas of that workspace's own ranges, in key order. */
  List<ReplicaView> slicesOf(Position home) {
    Bounds workspace = Bounds.ofWorkspace(home);
    return site.routes().within(workspace, 2 * AdminRequest.MAX_WAYS).stream()
        .map(range -> site.replicas().view(range.group()))
        .filter(Objects::nonNull)
        .filter(view -> view.bounds() != null && workspace.covers(view.bounds()))
        .toList();
  }

  Widths widths(Position home, List<ReplicaView> slices) {
    Map<Long, Double> byNode = new HashMap<>();
    for (ReplicaView slice : slices) {
      if (!isPromised(slice.group())) {
        double judged = Crew.isHome(slice) ? judging.widthOf(home, slice) : 0;
        byNode.merge(slice.leader(), Crew.widthOf(slice) + judged, Double::sum);
      }
    }
    for (Promise promise : promises.values()) {
      if (promise.home().equals(home)) {
        byNode.merge(promise.taker(), promise.width(), Double::sum);
      }
    }
    heard.forEach(
        (holder, told) -> {
          if (holder.home().equals(home)) {
            byNode.merge(holder.node(), told.standing().width(), Math::max);
          }
        });
    return new Widths(byNode);
  }

  /** Whether that node shares ranges with another that has lately taken a part. */
  boolean followsATaker(long node, Position home) {
    return heard.entrySet().stream()
        .filter(told -> told.getKey().home().equals(home))
        .map(told -> told.getValue().standing())
        .anyMatch(standing -> standing.width() > 0 && standing.peers().contains(node));
  }

  boolean isPromised(long group) {
    return promises.containsKey(group);
  }

  void promise(long group, Terms terms, long taker) {
    promises.put(
        group, new Promise(terms.home(), terms.width(), taker, site.nowMillis() + PROMISE_MILLIS));
  }

  void withdraw(long group) {
    promises.remove(group);
  }

  void noteSwamped() {
    swampedMillis = site.nowMillis();
  }

  /** It has given up a slice for its price, and so takes none until it is quick. */
  void setTooDear(boolean dear) {
    tooDear = dear;
  }

  /** Whether the servers that an operator has asked for can be had without this one or its like. */
  boolean maySpareDearNodes(Position home) {
    Fitness fitness = Fitness.at(site);
    long otherDear =
        site.peerLoads().all().values().stream()
            .filter(node -> node.load().canLead() && fitness.isDear(node.load()))
            .map(node -> node.member().name())
            .distinct()
            .count();
    return site.peerLoads().overview().able() - 1 - otherDear >= sharedSettings.serversOf(home);
  }

  boolean admits(Terms terms, boolean urgent) {
    return swampedMillis < site.nowMillis() - RECOVERY_MILLIS
        && (urgent || !tooDear || !maySpareDearNodes(terms.home()))
        && standing(terms.home()).width() + terms.width() <= terms.most();
  }

  Standing standing(Position home) {
    return new Standing(
        widths(home, slicesOf(home)).of(site.book().selfId()),
        List.copyOf(site.replicas().peers()));
  }

  void hear(long node, Position home, Standing standing) {
    heard.put(new Holder(home, node), new Heard(standing, site.nowMillis() + HEARD_MILLIS));
  }

  /** Forgets the promises that have been kept, or that nobody is working on. */
  void tick(LongPredicate isMoving) {
    long now = site.nowMillis();
    judging.tick();
    heard.values().removeIf(told -> told.untilMillis() < now);
    promises
        .entrySet()
        .removeIf(
            promise -> {
              ReplicaView view = site.replicas().view(promise.getKey());
              long taker = promise.getValue().taker();
              boolean underWay =
                  isMoving.test(promise.getKey())
                      || (view != null
                          && (view.bounds() == null || view.learners().contains(taker)));
              return (view != null && view.leader() == taker)
                  || (!underWay && promise.getValue().untilMillis() < now);
            });
  }
}
