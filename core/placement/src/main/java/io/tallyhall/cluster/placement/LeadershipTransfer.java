package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.net.Retry;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import java.util.List;
import java.util.function.LongPredicate;

/** Gives leadership away: of one group, or of everything when this node is unfit or stops. */
public final class LeadershipTransfer {
  private static final Retry.Policy STOP_RETRY = Retry.Policy.every(20).within(4_000);
  private static final long UNFIT_DELAY_MILLIS = 3_000;

  /** Long enough to hear from the peers whose certificates have expired at the same time. */
  private static final long OUT_OF_REACH_DELAY_MILLIS = 1_500;

  /** After the last handover, callers need a moment to be sent on to the new leaders. */
  private static final long REDIRECT_MILLIS = 300;

  private final Site site;

  private long fitMillis;
  private long inReachMillis;

  public LeadershipTransfer(Site site) {
    this.site = site;
    this.fitMillis = site.nowMillis();
    this.inReachMillis = fitMillis;
  }

  /** False unless this node serves the group, and that voter has caught up. */
  boolean to(long group, long successor) {
    return site.host().transferLeadership(group, successor);
  }

  /** Prefers a follower that is fit to lead, but uses any that has caught up. */
  void toAnyFollower(ReplicaView view) {
    toFitFollowerOr(view, _ -> true);
  }

  private void toFitFollowerOr(ReplicaView view, LongPredicate secondChoice) {
    if (!site.host().transferLeadership(view.group(), this::canLead)) {
      site.host().transferLeadership(view.group(), secondChoice);
    }
  }

  /** Hands each of those groups to a follower that is fit to lead, where there is one. */
  public void stepAside(LongPredicate groups) {
    ledWithASuccessor().stream()
        .filter(view -> groups.test(view.group()))
        .forEach(view -> site.host().transferLeadership(view.group(), this::canLead));
  }

  /** Callers cannot connect to such a node, so even a slow follower serves them better. */
  void stepAsideIfOutOfReach() {
    if (!site.meter().isOutOfReach()) {
      inReachMillis = site.nowMillis();
    } else if (site.nowMillis() - inReachMillis > OUT_OF_REACH_DELAY_MILLIS) {
      ledWithASuccessor().forEach(view -> toFitFollowerOr(view, this::isOpen));
    }
  }

  /**
   * A node that lacks the time refuses everything, so it hands its ranges to followers. The
   * directory needs a time only for its repair, and its next leader would not know who is down, so
   * it goes only to a follower that has one.
   */
  public void stepAsideUnless(boolean fit) {
    if (fit) {
      fitMillis = site.nowMillis();
    } else if (site.nowMillis() - fitMillis > UNFIT_DELAY_MILLIS) {
      for (ReplicaView view : ledWithASuccessor()) {
        if (view.group() == Groups.DIRECTORY) {
          site.host().transferLeadership(view.group(), id -> isOpen(id) && hasTheTime(id));
        } else {
          toAnyFollower(view);
        }
      }
    }
  }

  /** Gives away all leadership that another node can take, then runs {@code done}. */
  public void beforeStop(Runnable done) {
    Runnable finish = () -> site.timers().after(REDIRECT_MILLIS, done);
    Retry.run(
        site.timers(),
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
    return site.replicas().all().stream()
        .filter(view -> view.leader() == site.book().selfId())
        .filter(view -> view.voters().stream().anyMatch(this::isOpen))
        .toList();
  }

  private boolean canLead(long id) {
    PeerLoads.MemberLoad peer = site.peerLoads().all().get(id);
    return peer != null && peer.load().canLead();
  }

  private boolean hasTheTime(long id) {
    return site.agreedClock().mayLead(site.book().nodeAddressOf(id));
  }

  private boolean isOpen(long id) {
    PeerLoads.MemberLoad peer = site.peerLoads().all().get(id);
    return peer != null && peer.load().open();
  }
}
