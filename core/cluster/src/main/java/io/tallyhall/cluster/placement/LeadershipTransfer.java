package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Retry;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.platform.Timers;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.replication.host.ReplicaHost;
import java.util.List;

/** Gives leadership away: of one group, or of everything when this node is unfit or stops. */
public final class LeadershipTransfer {
  /** A new slice can be handed over after its followers' first answer. */
  private static final Retry.Policy SLICE_RETRY = Retry.Policy.backingOff(1, 0.2, 50).within(2_000);

  private static final Retry.Policy STOP_RETRY = Retry.Policy.every(20).within(4_000);
  private static final long UNFIT_DELAY_MILLIS = 3_000;

  /** After the last handover, callers need a moment to be sent on to the new leaders. */
  private static final long REDIRECT_MILLIS = 300;

  private final Timers timers;
  private final AddressBook book;
  private final LocalReplicas replicas;
  private final ReplicaHost host;
  private final PeerLoads peerLoads;

  private int turn;
  private long fitMillis;

  public LeadershipTransfer(
      Timers timers,
      AddressBook book,
      LocalReplicas replicas,
      ReplicaHost host,
      PeerLoads peerLoads) {
    this.timers = timers;
    this.book = book;
    this.replicas = replicas;
    this.fitMillis = timers.nowMillis();
    this.host = host;
    this.peerLoads = peerLoads;
  }

  /** False unless this node serves the group, and that voter has caught up. */
  boolean to(long group, long successor) {
    return host.transferLeadership(group, successor);
  }

  /** Gives a new slice to the next of its voters in turn, this node included. */
  void deal(ReplicaView slice) {
    List<Long> voters =
        slice.voters().stream().filter(id -> id == book.selfId() || canLead(id)).sorted().toList();
    long successor = voters.get(Math.floorMod(turn++, voters.size()));
    if (successor != book.selfId()) {
      Retry.run(
          timers,
          SLICE_RETRY,
          retry -> {
            if (replicas.leads(slice.group()) && !to(slice.group(), successor)) {
              retry.again();
            }
          });
    }
  }

  /** Prefers a follower that is fit to lead, but uses any that has caught up. */
  void toAnyFollower(ReplicaView view) {
    if (!host.transferLeadership(view.group(), this::canLead)) {
      host.transferLeadership(view.group(), _ -> true);
    }
  }

  /** Hands every group to a follower that is fit to lead, where there is one. */
  public void stepAside() {
    ledWithASuccessor().forEach(view -> host.transferLeadership(view.group(), this::canLead));
  }

  /** A node that lacks the time refuses everything, so it hands its groups to followers. */
  public void stepAsideUnless(boolean fit) {
    if (fit) {
      fitMillis = timers.nowMillis();
    } else if (timers.nowMillis() - fitMillis > UNFIT_DELAY_MILLIS) {
      ledWithASuccessor().forEach(this::toAnyFollower);
    }
  }

  /** Gives away all leadership that another node can take, then runs {@code done}. */
  public void beforeStop(Runnable done) {
    Runnable finish = () -> timers.after(REDIRECT_MILLIS, done);
    Retry.run(
        timers,
        STOP_RETRY,
        retry -> {
          List<ReplicaView> led = ledWithASuccessor();
          led.forEach(this::toAnyFollower);
          if (led.isEmpty()) {
            finish.run();
          } else {
            retry.again();
          }
        },
        finish);
  }

  private List<ReplicaView> ledWithASuccessor() {
    return replicas.all().stream()
        .filter(view -> view.leader() == book.selfId())
        .filter(view -> view.voters().stream().anyMatch(this::isOpen))
        .toList();
  }

  private boolean canLead(long id) {
    PeerLoads.MemberLoad peer = peerLoads.all().get(id);
    return peer != null && peer.load().canLead();
  }

  private boolean isOpen(long id) {
    PeerLoads.MemberLoad peer = peerLoads.all().get(id);
    return peer != null && peer.load().open();
  }
}
