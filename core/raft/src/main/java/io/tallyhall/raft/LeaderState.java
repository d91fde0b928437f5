package io.tallyhall.raft;

import static java.util.Objects.requireNonNull;

import io.tallyhall.raft.Membership.Change;
import io.tallyhall.raft.Message.Accepted;
import io.tallyhall.raft.Message.Rejected;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One term of leading: proposing, committing, changing membership and choosing a successor. */
final class LeaderState {
  private final long self;
  private final long term;
  private final RaftLog log;
  private final Durability durability;
  private final RaftHost host;
  private final List<Progress> followers = new ArrayList<>();

  /** The first entry of this term. Nothing commits by counting until it does. */
  private final long firstIndex;

  private long committedAtLastBeat;
  private long committedAtBeatBefore;
  private int ticksLed;
  private long successor = Raft.NOBODY;
  private int transferTicksLeft;

  LeaderState(long self, RaftLog log, Durability durability, RaftHost host) {
    this.self = self;
    this.term = durability.term();
    this.log = log;
    this.durability = durability;
    this.host = host;
    trackMembers();
    // A new group's first state already counts as an entry of its first leader's term.
    if (log.last().term() != term) {
      propose(Entry.NO_OP, new byte[0]);
    }
    firstIndex = log.lastIndex();
    committedAtLastBeat = log.committed();
    committedAtBeatBefore = log.committed();
  }

  boolean isServing() {
    return log.applied() >= firstIndex;
  }

  boolean canPropose() {
    return isServing() && successor == Raft.NOBODY;
  }

  long propose(int kind, byte[] command) {
    long index = log.lastIndex() + 1;
    durability.append(new Entry(term, index, kind, command));
    return index;
  }

  boolean changeMembership(Change change, long node) {
    // Serving implies a commit in this term, which supersedes any uncommitted change of an earlier
    // leader.
    if (!canPropose() || log.isChangingMembership()) {
      return false;
    }
    Membership now = log.membership();
    Membership next = now.after(change, node, new LogId(term, log.lastIndex() + 1));
    boolean applies =
        switch (change) {
          case ADD_LEARNER -> !now.contains(node);
          case PROMOTE -> now.learners().contains(node) && isCaughtUp(node);
          // Recovering voters must ask whoever counts their acknowledgements, but skip removed
          // nodes.
          case REMOVE -> now.contains(node) && node != self;
        };
    if (!applies || !hasQuorum(next, Timeouts.LIVE)) {
      return false;
    }
    durability.append(Entry.of(next));
    trackMembers();
    return true;
  }

  boolean transferTo(long node) {
    if (!canPropose() || !log.membership().isVoter(node) || !isCaughtUp(node)) {
      return false;
    }
    successor = node;
    transferTicksLeft = Timeouts.TRANSFER;
    return true;
  }

  /** The chosen successor, once everything is applied here and logged there. */
  @Nullable Progress readySuccessor() {
    Progress follower = successor == Raft.NOBODY ? null : find(successor);
    long last = log.lastIndex();
    return follower != null && follower.countedIndex() == last && log.applied() == last
        ? follower
        : null;
  }

  boolean isCaughtUp(long node) {
    Progress follower = find(node);
    long needed = Math.max(committedAtBeatBefore, log.membership().since().index());
    return follower != null
        && follower.countsWithin(Timeouts.LIVE)
        && follower.countedIndex() >= needed;
  }

  void accepted(long from, Accepted reply) {
    Progress follower = find(from);
    if (follower != null) {
      follower.accepted(reply);
      advanceCommit();
    }
  }

  void rejected(long from, Rejected reply) {
    withFollower(from, follower -> follower.rejected(reply));
  }

  void withFollower(long node, Consumer<Progress> action) {
    Progress follower = find(node);
    if (follower != null) {
      action.accept(follower);
    }
  }

  void advanceCommit() {
    Membership membership = log.membership();
    long best = majorityIndexAbove(log.committed(), membership);
    // A quorum must hold the membership that makes it one, or only this disk would know of it.
    if (best >= Math.max(firstIndex, membership.since().index())) {
      durability.commit(best);
    }
  }

  /** Returns false if this leader has lost its quorum. */
  boolean tick(boolean heartbeat) {
    followers.forEach(Progress::tick);
    if (heartbeat) {
      requestHeartbeats();
      committedAtBeatBefore = committedAtLastBeat;
      committedAtLastBeat = log.committed();
    }
    if (successor != Raft.NOBODY && --transferTicksLeft == 0) {
      successor = Raft.NOBODY;
    }
    ticksLed = Math.min(ticksLed + 1, Timeouts.ELECTION);
    return ticksLed < Timeouts.ELECTION || hasQuorum(log.membership(), Timeouts.ELECTION);
  }

  void requestHeartbeats() {
    followers.forEach(Progress::requestHeartbeat);
  }

  void flush() {
    followers.forEach(Progress::flush);
  }

  long droppableThrough(long index, long keepBytes) {
    long through = index;
    for (Progress follower : followers) {
      through = follower.droppableThrough(through, keepBytes);
    }
    return through;
  }

  private long majorityIndexAbove(long floor, Membership membership) {
    long best = floor;
    for (long candidate : membership.voters()) {
      long index = indexOn(candidate);
      if (index > best) {
        int copies = 0;
        for (long voter : membership.voters()) {
          copies += indexOn(voter) >= index ? 1 : 0;
        }
        best = copies >= membership.majority() ? index : best;
      }
    }
    return best;
  }

  private long indexOn(long voter) {
    return voter == self ? log.synced() : requireNonNull(find(voter)).countedIndex();
  }

  private boolean hasQuorum(Membership membership, int withinTicks) {
    int heard = 1;
    for (Progress follower : followers) {
      heard += membership.isVoter(follower.node()) && follower.countsWithin(withinTicks) ? 1 : 0;
    }
    return heard >= membership.majority();
  }

  private void trackMembers() {
    Membership membership = log.membership();
    followers.removeIf(follower -> !membership.contains(follower.node()));
    for (long node : membership.nodes()) {
      if (node != self && find(node) == null) {
        followers.add(new Progress(node, term, log, host, log.lastIndex()));
      }
    }
  }

  private @Nullable Progress find(long node) {
    for (Progress follower : followers) {
      if (follower.node() == node) {
        return follower;
      }
    }
    return null;
  }
}
