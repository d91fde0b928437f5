package io.tallyhall.raft;

import io.tallyhall.raft.Message.Accepted;
import io.tallyhall.raft.Message.Append;
import io.tallyhall.raft.Message.Asleep;
import io.tallyhall.raft.Message.Rejected;
import io.tallyhall.raft.Message.Sleep;

/** Takes one leader's entries for one term, and acknowledges them once per sync. */
final class FollowerState {
  private final ReplicaId self;
  private final RaftLog log;
  private final Durability durability;
  private final long leader;
  private final long term;
  private final PeerNodes nodes;
  private final LeaderPresence presence;
  private long round;

  /** The log is known to equal the leader's through here. */
  private long matched;

  private long acknowledged;
  private boolean counted;
  private boolean replyOwed;

  FollowerState(ReplicaId self, RaftLog log, Durability durability, long leader, PeerNodes nodes) {
    this.self = self;
    this.log = log;
    this.durability = durability;
    this.leader = leader;
    this.term = durability.term();
    this.nodes = nodes;
    this.presence = new LeaderPresence(leader, nodes);
  }

  LeaderPresence presence() {
    return presence;
  }

  boolean sleepsUnder(long node) {
    return node == leader && isCurrent() && presence.isAsleep();
  }

  /**
   * After {@link #receive} has had the heartbeat. A late copy may be from before later entries. A
   * replica that lacks the log waits for a snapshot, and thousands of those must cost no ticks.
   */
  void sleep(Sleep sleep, boolean counts) {
    LogId last = sleep.heartbeat().previous();
    if (last.equals(log.last()) && log.committed() == last.index()) {
      presence.fallAsleep(sleep.run());
    } else if (counts && last.index() > log.committed() && !log.contains(last)) {
      presence.fallAsleep(sleep.run());
      var reply = new Accepted(term, round, self.incarnation(), acknowledged, counts);
      durability.sendAfterVote(leader, new Asleep(reply, nodes.ownRun()));
    }
  }

  /** False once the replica has moved on to a later term. */
  boolean isCurrent() {
    return term == durability.term();
  }

  void receive(Append append, boolean counts) {
    presence.wake();
    round = Math.max(round, append.round());
    LogId previous = append.previous();
    if (previous.index() < log.committed()) {
      matchCommitted();
    } else if (log.contains(previous)) {
      accept(append);
    } else if (previous.index() > log.committed()) {
      long index = Math.max(log.lastPossibleMatch(previous), log.committed());
      durability.sendAfterVote(
          leader,
          new Rejected(append.term(), append.round(), self.incarnation(), log.idAt(index), counts));
    }
    // Otherwise it contradicts a committed entry, so it comes from a leader already deposed.
  }

  /** What is committed is in every later leader's log. */
  void matchCommitted() {
    matched = Math.max(matched, log.committed());
    replyOwed = true;
  }

  boolean hasAcknowledged(long inTerm, long index) {
    return inTerm == term && acknowledged >= index;
  }

  void flush(boolean counts) {
    long index = Math.min(matched, log.synced());
    boolean news = index > acknowledged || counts != counted;
    if ((replyOwed || news) && index > 0 && isCurrent() && durability.isVoteSynced()) {
      var reply = new Accepted(term, round, self.incarnation(), index, counts);
      durability.sendNow(leader, presence.isAsleep() ? new Asleep(reply, nodes.ownRun()) : reply);
      acknowledged = index;
      counted = counts;
      replyOwed = false;
    }
  }

  private void accept(Append append) {
    long lastSent = append.previous().index();
    boolean wrote = false;
    for (Entry entry : append.entries()) {
      if (entry.index() > log.lastIndex() || !log.contains(entry.id())) {
        durability.append(entry);
        wrote = true;
      }
      lastSent = entry.index();
    }
    matched = Math.max(matched, lastSent);
    replyOwed |= !wrote;
    durability.commit(Math.min(append.committed(), matched));
  }
}
