package io.tallyhall.raft;

import io.tallyhall.raft.Message.SealGrant;
import io.tallyhall.raft.Message.SealRequest;
import org.jspecify.annotations.Nullable;

/** A replica's way out: it asks the other voters for a {@link Seal}, and stops once it has one. */
final class CleanStop {
  private final ReplicaId self;
  private final RaftLog log;
  private final Durability durability;
  private boolean requested;
  private long holder = Raft.NOBODY;
  private long value;

  /** Once a tick. */
  private int timesAsked;

  private @Nullable Seal seal;

  CleanStop(ReplicaId self, RaftLog log, Durability durability) {
    this.self = self;
    this.log = log;
    this.durability = durability;
  }

  boolean isStopped() {
    return seal != null;
  }

  boolean isRequested() {
    return requested;
  }

  void request() {
    if (!requested) {
      requested = true;
      ask();
    }
  }

  void ask() {
    if (requested && holder == Raft.NOBODY) {
      timesAsked++;
      durability.sendToOthers(
          self.node(), log.membership().voters(), new SealRequest(self.incarnation()));
    }
  }

  /**
   * Only one seal is kept: with two, two later runs could each redeem one. It is the leader's if
   * there is one, since that comes after the last change of members which needs this replica. A
   * leader that gives none in time may be dead, and a raised timeout would outlast the stop.
   */
  void granted(long from, SealGrant grant, long leader) {
    boolean preferred =
        from == leader
            || leader == Raft.NOBODY
            || leader == self.node()
            || timesAsked > Timeouts.ELECTION;
    if (requested
        && holder == Raft.NOBODY
        && preferred
        && grant.incarnation() == self.incarnation()) {
      holder = from;
      value = grant.value();
    }
  }

  @Nullable Seal tryToStop() {
    if (seal == null && log.membership().isVoter(holder) && !log.isChangingMembership()) {
      seal = new Seal(holder, value, log.membership().since());
    }
    return seal;
  }
}
