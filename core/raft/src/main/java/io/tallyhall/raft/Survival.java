package io.tallyhall.raft;

import io.tallyhall.raft.Message.Question;
import io.tallyhall.raft.Message.Report;
import java.util.List;

/**
 * Lets one of two voters go on alone, on an operator's word that the other is lost for good.
 *
 * <p>Nothing commits in a pair without both, so the survivor has every committed entry, unless the
 * other had promoted a learner. So it first asks all members for a while, and gives up on any sign
 * of the other voter or of a newer membership.
 */
final class Survival {
  private final Identity self;
  private final RaftLog log;
  private final Durability durability;
  private int ticksLeft;

  Survival(Identity self, RaftLog log, Durability durability) {
    this.self = self;
    this.log = log;
    this.durability = durability;
  }

  void begin() {
    ticksLeft = isOneOfTwo() ? Ticks.ELECTION : 0;
  }

  void hear(long from, Message message) {
    if (ticksLeft == 0) {
      return;
    }
    Membership known = log.membership();
    if (known.isVoter(from)
        || message instanceof Message.Append
        || (message instanceof Report report && known.since().isBefore(report.latest().since()))) {
      ticksLeft = 0;
    }
  }

  /** Returns true when the time has come to {@link #dropTheOther}. */
  boolean tick() {
    if (ticksLeft == 0) {
      return false;
    }
    durability.sendToOthers(self.node(), log.membership().nodes(), Question.IDLE);
    return --ticksLeft == 0 && isOneOfTwo();
  }

  /** In a term of its own, which nobody else can win without this replica's vote. */
  void dropTheOther() {
    long term = durability.term() + 1;
    var id = new LogId(term, log.lastIndex() + 1);
    durability.vote(term, self.node());
    durability.append(
        Entry.of(new Membership(id, List.of(self.node()), log.membership().learners())));
  }

  /** While the change that made the pair is uncommitted, the old voters may have gone on. */
  private boolean isOneOfTwo() {
    List<Long> voters = log.membership().voters();
    return !log.isEmpty()
        && voters.size() == 2
        && voters.contains(self.node())
        && voters.equals(log.settledMembership().voters());
  }
}
