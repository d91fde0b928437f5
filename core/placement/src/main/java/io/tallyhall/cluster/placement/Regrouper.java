package io.tallyhall.cluster.placement;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.PeerLoads.MemberLoad;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps a node's peers few. When balancing has given it a range to lead, it moves that range's
 * other replicas to its replica set: the nodes that it shares most of its ranges with. Each peer
 * costs a frame in every turn.
 */
public final class Regrouper {
  /** A range that takes no step for this long stays as it is. */
  private static final long TIMEOUT_MILLIS = 30_000;

  private static final int MOVES_AT_ONCE = 3;

  /** A node with this many shares of the applied load is left out, as when a cluster has grown. */
  private static final double OVERFILLED = 1.2;

  private final Site site;

  private final Offers offers;
  private final MoveRequester moveRequester;
  private final Relocations relocations;
  private final Tolerance tolerance;

  /** The ranges to regroup, each with its deadline. */
  private final Map<Long, Long> pending = new LinkedHashMap<>();

  /** Those of them that are slices of a hot workspace, which other ranges make room for. */
  private final Set<Long> dealt = new HashSet<>();

  public Regrouper(
      Site site,
      Offers offers,
      MoveRequester moveRequester,
      Relocations relocations,
      Tolerance tolerance) {
    this.site = site;
    this.tolerance = tolerance;

    this.offers = offers;
    this.moveRequester = moveRequester;
    this.relocations = relocations;
    offers.onAccepted(
        offer -> {
          if (offer.reason() == Offer.Reason.BALANCE && offer.lead() && offer.replica()) {
            renew(offer.group());
            if (offer.terms() != null) {
              dealt.add(offer.group());
            }
          }
        });
  }

  boolean isPending(long group) {
    return pending.containsKey(group);
  }

  void tick() {
    for (long group : List.copyOf(pending.keySet())) {
      ReplicaView view = site.replicas().view(group);
      if (relocations.isBusy(group)
          || (view != null && !view.voters().contains(site.book().selfId()))) {
        // A copy may take many minutes.
        renew(group);
      } else if (view != null
          && view.serving()
          && relocations.isHealthy(view)
          && relocations.underWay() < MOVES_AT_ONCE) {
        // Not sooner: when this node begins to lead, the giver is still a voter.
        step(view);
      }
    }
    pending.values().removeIf(deadline -> deadline < site.nowMillis());
    dealt.retainAll(pending.keySet());
  }

  private void renew(long group) {
    pending.put(group, site.nowMillis() + TIMEOUT_MILLIS);
  }

  private void step(ReplicaView view) {
    List<Long> set = replicaSet();
    if (set.size() != view.voters().size() || set.containsAll(view.voters())) {
      pending.remove(view.group());
    } else {
      for (MemberLoad taker : offers.takers()) {
        Member to = taker.member();
        if (set.contains(to.id()) && !view.voters().contains(to.id()) && taker.load().canLead()) {
          Optional<Member> from = replacedBy(to, view, set);
          if (from.isPresent()) {
            if (wouldUnbalance(view, from.get(), taker.load())) {
              pending.remove(view.group());
            } else {
              move(view, from.get(), to);
            }
            return;
          }
        }
      }
    }
  }

  /** A voter outside the set whose place that node can take without sharing more hosts or zones. */
  private Optional<Member> replacedBy(Member to, ReplicaView view, List<Long> set) {
    return site.book().members(view.voters()).stream()
        .filter(from -> !set.contains(from.id()))
        .filter(from -> relocations.mayReplace(to, from, view))
        .min(Comparator.comparingInt(from -> relocations.overlap(to, view, from.id())));
  }

  private boolean wouldUnbalance(ReplicaView view, Member from, Load to) {
    MemberLoad giver = site.peerLoads().all().get(from.id());
    Load after = to.plus(site.meter().traffic(view.group()), 0, 1);
    return after.stored() > ceiling(view, from)
        || (giver != null
            && !dealt.contains(view.group())
            && after.stored()
                > (1 + Tolerance.SHARE) * giver.load().stored() + tolerance.storedSpread());
  }

  private void move(ReplicaView view, Member from, Member to) {
    long group = view.group();
    offers.make(
        to.id(),
        offers
            .of(view, false, true, Offer.Reason.REGROUP, site.meter().actual())
            .upTo(ceiling(view, from)),
        () -> moveRequester.start(group, from.id(), to.id(), false, this::moveEnded));
  }

  /**
   * A set of quick machines stores more than the mean, and this node is one of it. A slice may also
   * leave any fuller node, as its workspace's first replicas are until the spread ends.
   */
  private double ceiling(ReplicaView view, Member from) {
    double usual = OVERFILLED * Math.max(tolerance.mean(false), site.meter().actual().stored());
    MemberLoad giver = dealt.contains(view.group()) ? site.peerLoads().all().get(from.id()) : null;
    return giver == null ? usual : Math.max(usual, giver.load().stored());
  }

  private void moveEnded(Move.State state) {
    if (state == Move.State.DONE) {
      site.timers().after(0, this::tick);
    }
  }

  /** Empty on a node that has no other range. */
  private List<Long> replicaSet() {
    return site.replicas().all().stream()
        .filter(view -> view.group() != Groups.DIRECTORY && !isPending(view.group()))
        .filter(relocations::isHealthy)
        .map(view -> view.voters().stream().sorted().toList())
        .collect(groupingBy(voters -> voters, LinkedHashMap::new, counting()))
        .entrySet()
        .stream()
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .orElse(List.of());
  }
}
