package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.wiring.Wiring;
import io.tallyhall.replication.ReplicaHost;
import io.tallyhall.replication.ReplicaView;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** Gives leadership away: of one group, of a split's children, or of everything before a stop. */
final class LeadershipTransfer {
  /** One child at a time, so that callers are never redirected for many ranges at once. */
  private static final long SPREAD_GAP_MILLIS = 10;

  private static final long SPREAD_PATIENCE_MILLIS = 2_000;
  private static final long STOP_PATIENCE_MILLIS = 4_000;
  private static final long STOP_RETRY_MILLIS = 20;
  private static final long UNFIT_PATIENCE_MILLIS = 3_000;

  /** After the last handover, callers need a moment to be sent on to the new leaders. */
  private static final long REDIRECT_MILLIS = 300;

  private record Child(long group, long heir, long untilMillis) {}

  private final Wiring node;
  private final ReplicaHost host;
  private final PeerLoads peerLoads;
  private final Queue<Child> children = new ArrayDeque<>();
  private int turn;
  private long fitMillis;

  LeadershipTransfer(Wiring node, ReplicaHost host, PeerLoads peerLoads) {
    this.node = node;
    this.fitMillis = node.nowMillis();
    this.host = host;
    this.peerLoads = peerLoads;
  }

  /** Prefers a follower that takes load, but any is better than none. */
  void toAnyFollower(ReplicaView view) {
    List<Long> followers =
        view.voters().stream()
            .filter(id -> id != node.self() && host.hasCaughtUp(view.group(), id))
            .toList();
    List<Long> open = followers.stream().filter(this::isOpen).toList();
    List<Long> heirs = open.isEmpty() ? followers : open;
    if (!heirs.isEmpty()) {
      host.transferLeadership(view.group(), heirs.get(Math.floorMod(turn++, heirs.size())));
    }
  }

  /** Deals a new child to the next of its voters in turn, this node included. */
  void deal(ReplicaView child) {
    List<Long> heirs =
        child.voters().stream().filter(id -> id == node.self() || isOpen(id)).sorted().toList();
    long heir = heirs.get(Math.floorMod(turn++, heirs.size()));
    if (heir != node.self()) {
      children.add(new Child(child.group(), heir, node.nowMillis() + SPREAD_PATIENCE_MILLIS));
      if (children.size() == 1) {
        node.after(SPREAD_GAP_MILLIS, this::dealNext);
      }
    }
  }

  /**
   * A node that lacks the time or disk room refuses everything, so a fit follower had better lead.
   */
  void stepAsideUnless(boolean fit) {
    if (fit) {
      fitMillis = node.nowMillis();
    } else if (node.nowMillis() - fitMillis > UNFIT_PATIENCE_MILLIS) {
      ledWithAnHeir().forEach(this::toAnyFollower);
    }
  }

  void beforeStop(Runnable done) {
    giveAll(node.nowMillis() + STOP_PATIENCE_MILLIS, done);
  }

  private void dealNext() {
    Child child = children.remove();
    if (node.replicas().leads(child.group())
        && !host.transferLeadership(child.group(), child.heir())
        && node.nowMillis() < child.untilMillis()) {
      children.add(child);
    }
    if (!children.isEmpty()) {
      node.after(SPREAD_GAP_MILLIS, this::dealNext);
    }
  }

  private void giveAll(long untilMillis, Runnable done) {
    List<ReplicaView> led = ledWithAnHeir();
    if (led.isEmpty() || node.nowMillis() >= untilMillis) {
      node.after(REDIRECT_MILLIS, done);
    } else {
      led.forEach(this::toAnyFollower);
      node.after(STOP_RETRY_MILLIS, () -> giveAll(untilMillis, done));
    }
  }

  private List<ReplicaView> ledWithAnHeir() {
    return node.replicas().all().stream()
        .filter(view -> view.leader() == node.self())
        .filter(view -> view.voters().stream().anyMatch(this::isOpen))
        .toList();
  }

  private boolean isOpen(long id) {
    PeerLoads.Neighbour neighbour = peerLoads.all().get(id);
    return neighbour != null && neighbour.load().open();
  }
}
