package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.routes.ReplicationPolicy;
import io.tallyhall.platform.Peers;
import io.tallyhall.replication.ReplicaView;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/** The offers, moves and splits under way on this node, as repair and balancing both see them. */
public final class Relocations {
  private static final long LONGEST_MOVE_MILLIS = 15 * 60_000;

  private final Site site;
  private final Offers offers;
  private final MoveRequester moveRequester;
  private final MoveExecutor moveExecutor;
  private final Splitter splitter;
  private final Aftermath aftermath;
  private final Set<Long> reserved = new HashSet<>();

  public Relocations(
      Site site,
      Offers offers,
      MoveRequester moveRequester,
      MoveExecutor moveExecutor,
      Splitter splitter,
      Aftermath aftermath) {
    this.site = site;
    this.offers = offers;
    this.moveRequester = moveRequester;
    this.moveExecutor = moveExecutor;
    this.splitter = splitter;
    this.aftermath = aftermath;
  }

  /** Offers and moves that this node has started. */
  int underWay() {
    return offers.count() + moveRequester.count();
  }

  /** Keeps repair and balancing away from a range that is being brought to a merge. */
  void reserve(long group) {
    reserved.add(group);
  }

  void release(long group) {
    reserved.remove(group);
  }

  boolean isBusy(long group) {
    return reserved.contains(group)
        || offers.isOffered(group)
        || moveRequester.isMoving(group)
        || moveExecutor.isLeased(group)
        || splitter.isSplitting(group);
  }

  /** This node votes, and the group has a leader, no move half done and no voter silent. */
  boolean isHealthy(ReplicaView view) {
    return view.waitsFor() == ReplicaView.Wait.NOTHING
        && view.voters().contains(site.book().selfId())
        && view.learners().isEmpty()
        && view.voters().size() % 2 == 1
        && view.voters().stream().allMatch(site.book()::isReachable);
  }

  /** Whether it may be copied now for the sake of load or price. */
  boolean mayCopy(ReplicaView view) {
    return isHealthy(view) && !aftermath.lasts();
  }

  /** The member's overlap with the group's voters, leaving one of them out. */
  int overlap(Member member, ReplicaView view, long leaving) {
    return ReplicationPolicy.overlap(
        member, site.book().members(view.voters().stream().filter(id -> id != leaving).toList()));
  }

  /** Whether the group's replicas would share no more hosts or zones. */
  boolean mayReplace(Member to, Member from, ReplicaView view) {
    return LaneRules.mayJoin(to, from.id(), view, site.book())
        && overlap(to, view, from.id()) <= overlap(from, view, from.id());
  }

  /**
   * The voter whose place a new leader would take, if it may take any. One in another zone takes
   * that of the follower there, and then moves this node's replica.
   */
  long placeFor(Member leader, ReplicaView view) {
    return Stream.concat(Stream.of(site.book().self()), site.book().members(view.voters()).stream())
        .filter(from -> !view.voters().contains(leader.id()) && mayReplace(leader, from, view))
        .findFirst()
        .map(Member::id)
        .orElse(Peers.NOBODY);
  }

  /**
   * Moves a voter's replica, and this node's leadership if offered, to a taker that has accepted.
   */
  void moveAway(long from, long taker, Offer offer, Runnable done) {
    site.meter()
        .expect(
            offer.group(),
            offer.traffic(),
            false,
            from != site.book().selfId(),
            LONGEST_MOVE_MILLIS);
    moveRequester.start(
        offer.group(),
        from,
        taker,
        offer.lead(),
        state -> {
          site.meter().stopExpecting(offer.group());
          if (state == Move.State.DONE) {
            done.run();
          }
        });
  }
}
