package io.tallyhall.raft;

import io.tallyhall.raft.Message.Question;
import io.tallyhall.raft.Message.Report;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/**
 * Lets one of two voters go on alone, on an operator's word that the other is lost for good.
 *
 * <p>Nothing commits in a pair without both, so the survivor has every committed entry, unless the
 * other had promoted a learner. So it first asks all members for a while. It goes on only if every
 * learner answers from a sound disk, none knows a newer membership, and the other voter stays
 * silent.
 */
final class ForcedReconfiguration {
  private final ReplicaId self;
  private final RaftLog log;
  private final Durability durability;
  private final RandomGenerator random;
  private final Set<Long> unheardLearners = new TreeSet<>();

  /** Drawn for each attempt, so that an earlier answer is not taken for a fresh one. */
  private Question question = Question.IDLE;

  private VouchOutcome outcome = VouchOutcome.NOT_WAITING;
  private int ticksLeft;

  ForcedReconfiguration(
      ReplicaId self, RaftLog log, Durability durability, RandomGenerator random) {
    this.self = self;
    this.log = log;
    this.durability = durability;
    this.random = random;
  }

  VouchOutcome outcome() {
    return outcome;
  }

  void begin(boolean hasLeader) {
    if (hasLeader) {
      outcome = VouchOutcome.NOT_WAITING;
    } else if (!isOneOfTwo()) {
      outcome = VouchOutcome.NOT_A_PAIR;
    } else if (outcome != VouchOutcome.ASKING) {
      outcome = VouchOutcome.ASKING;
      ticksLeft = Timeouts.CHECK_QUORUM;
      question = new Question(random.nextLong(), 0);
      unheardLearners.clear();
      unheardLearners.addAll(log.settledMembership().learners());
      unheardLearners.addAll(log.membership().learners());
    }
  }

  void hear(long from, Message message) {
    if (outcome != VouchOutcome.ASKING) {
      return;
    }
    Membership known = log.membership();
    if (known.isVoter(from)) {
      outcome = VouchOutcome.PEER_ANSWERS;
    } else if (message instanceof Message.Append) {
      outcome = VouchOutcome.NEWER_MEMBERS;
    } else if (message instanceof Report report) {
      if (known.since().isBefore(report.latest().since())) {
        outcome = VouchOutcome.NEWER_MEMBERS;
      } else if (report.question().equals(question) && !report.damaged()) {
        unheardLearners.remove(from);
      }
    }
  }

  /** Returns true when the time has come to {@link #dropTheOther}. */
  boolean tick() {
    if (outcome != VouchOutcome.ASKING) {
      return false;
    }
    Set<Long> asked = new TreeSet<>(log.membership().nodes());
    asked.addAll(unheardLearners);
    durability.sendToOthers(self.node(), List.copyOf(asked), question);
    if (--ticksLeft > 0) {
      return false;
    }
    if (!isOneOfTwo()) {
      outcome = VouchOutcome.NOT_A_PAIR;
    } else {
      outcome = unheardLearners.isEmpty() ? VouchOutcome.ACCEPTED : VouchOutcome.LEARNER_IN_DOUBT;
    }
    return outcome == VouchOutcome.ACCEPTED;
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
