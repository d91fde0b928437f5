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
    if (log.refutes(last, sleep.heartbeat().signer())) {
      return;
    }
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

  /** Returns false if it contradicts a commit: its sender is deposed, or has another history. */
  boolean receive(Append append, boolean counts) {
    presence.wake();
    round = Math.max(round, append.round());
    LogId previous = append.previous();
    if (contradictsACommit(append)) {
      return false;
    }
    if (previous.index() < log.committed()) {
      matchCommitted();
    } else if (log.contains(previous, append.signer())) {
      accept(append);
    } else {
      // Another copy's entries have the same terms, which then say nothing of where the logs part.
      long match = log.contains(previous) ? 0 : log.lastPossibleMatch(previous);
      LogId hint = log.idAt(Math.max(match, log.committed()));
      durability.sendAfterVote(
          leader, new Rejected(append.term(), append.round(), self.incarnation(), hint, counts));
    }
    return true;
  }

  private boolean contradictsACommit(Append append) {
    long signer = append.signer();
    if (log.refutes(append.previous(), signer)) {
      return true;
    }
    for (Entry entry : append.entries()) {
      if (entry.index() > log.committed()) {
        break;
      }
      signer = entry.signerAfter(signer);
      if (log.refutes(entry.id(), signer)) {
        return true;
      }
    }
    return false;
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
    long signer = append.signer();
    boolean wrote = false;
    for (Entry entry : append.entries()) {
      signer = entry.signerAfter(signer);
      if (!log.contains(entry.id(), signer)) {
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
