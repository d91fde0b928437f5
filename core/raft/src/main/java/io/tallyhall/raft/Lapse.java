package io.tallyhall.raft;

import java.util.Set;
import java.util.TreeSet;

/**
 * A leader's time since it stepped down because its quorum was late. It still {@link Terms#ownsNext
 * owns the next term}, and has every commit, so it may succeed itself. That spares the round trips
 * of an election just where they are long, and drops the entries that nobody has witnessed.
 *
 * <p>Only the term bears on safety. The answers show when leading again is of use.
 */
final class Lapse {
  private final long self;
  private final long term;
  private final int waitedTicks;
  private final boolean isNeeded;
  private final Set<Long> acknowledging = new TreeSet<>();
  private final Set<Long> backing = new TreeSet<>();
  private int ticks;
  private int acknowledgedTicks;

  /**
   * @param waitedTicks how long it gave its quorum
   * @param isNeeded the voters that are not lost make no quorum without it
   */
  Lapse(long self, long term, int waitedTicks, boolean isNeeded) {
    this.self = self;
    this.term = term;
    this.waitedTicks = waitedTicks;
    this.isNeeded = isNeeded;
  }

  long term() {
    return term;
  }

  void tick(Membership membership) {
    if (isQuorum(acknowledging, membership)) {
      acknowledgedTicks = Math.min(acknowledgedTicks + 1, Timeouts.LONGEST);
    }
    ticks = Math.min(ticks + 1, Timeouts.LONGEST);
  }

  /** A replica that is recovering answers too, but would be no part of a quorum. */
  void hear(long from, Message message) {
    switch (message) {
      case Message.Accepted reply when reply.counts() -> acknowledging.add(from);
      case Message.Rejected reply when reply.counts() -> acknowledging.add(from);
      case Message.Asleep reply -> hear(from, reply.accepted());
      case Message.VoteReply reply when reply.preVote() && reply.granted() -> backing.add(from);
      default -> {}
    }
  }

  /** Not while the others can elect, since this leader may be the slow one. */
  boolean isOver(Membership membership) {
    boolean othersHadTime = isNeeded || acknowledgedTicks >= Timeouts.ELECTION;
    return !membership.isQuorum(acknowledging::contains)
        && (isQuorum(backing, membership)
            || (isQuorum(acknowledging, membership) && othersHadTime));
  }

  /** At least a round trip. An acknowledgement may have been on its way for any time. */
  int roundTripTicks(Membership membership) {
    return isQuorum(backing, membership) ? waitedTicks + ticks : Timeouts.LONGEST;
  }

  private boolean isQuorum(Set<Long> others, Membership membership) {
    return membership.isQuorum(voter -> voter == self || others.contains(voter));
  }
}
