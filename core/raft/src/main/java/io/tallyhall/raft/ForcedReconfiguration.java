package io.tallyhall.raft;

import io.tallyhall.raft.Message.Question;
import io.tallyhall.raft.Message.Report;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Lets one of two voters go on alone, on an operator's word that the other is lost for good.
 *
 * <p>Nothing commits in a pair without both, so the survivor has every committed entry, unless the
 * other had promoted a learner. So it first asks all members for a while. It goes on only if every
 * learner answers from a sound disk, none knows a newer membership or a later commit, and the other
 * voter stays silent.
 *
 * <p>If the change that made the pair may be uncommitted, the other can have gone on with the voter
 * that it removed. That one must then answer too, from a sound disk and with no better log.
 *
 * <p>Last it asks its {@link Arbiter}, and goes on listening to the members until that has
 * answered.
 */
final class ForcedReconfiguration {
  private final ReplicaId self;
  private final RaftLog log;
  private final Durability durability;
  private final RandomGenerator random;
  private final Set<Long> unheardLearners = new TreeSet<>();
  private final Set<Long> unheardFormerVoters = new TreeSet<>();

  /** The other voter may have won this term with a former voter's vote. */
  private long highestTermHeard;

  /** Drawn for each attempt, so that an earlier answer is not taken for a fresh one. */
  private Question question = Question.IDLE;

  private VouchOutcome outcome = VouchOutcome.NOT_WAITING;
  private long ticksLeft;
  private @Nullable Attempt attempt;

  /** A late verdict on an earlier attempt changes only that one. */
  private static final class Attempt {
    final Arbiter arbiter;
    final List<Long> learners;
    Arbiter.@Nullable Claim claim;
    VouchOutcome verdict = VouchOutcome.ASKING;

    Attempt(Arbiter arbiter, List<Long> learners) {
      this.arbiter = arbiter;
      this.learners = learners;
    }
  }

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

  void begin(boolean hasLeader, long listenMillis, Arbiter arbiter) {
    if (hasLeader) {
      outcome = VouchOutcome.NOT_WAITING;
    } else if (!isOneOfTwo()) {
      outcome = VouchOutcome.NOT_A_PAIR;
    } else if (outcome != VouchOutcome.ASKING) {
      outcome = VouchOutcome.ASKING;
      ticksLeft = Math.ceilDiv(listenMillis, Raft.TICK_MILLIS);
      question = new Question(random.nextLong(), 0);
      unheardLearners.clear();
      unheardLearners.addAll(log.settledMembership().learners());
      unheardLearners.addAll(log.membership().learners());
      unheardLearners.removeAll(log.membership().voters());
      attempt = new Attempt(arbiter, List.copyOf(unheardLearners));
      unheardFormerVoters.clear();
      unheardFormerVoters.addAll(log.settledMembership().voters());
      unheardFormerVoters.removeAll(log.membership().voters());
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
      highestTermHeard = Math.max(highestTermHeard, report.term());
      if (known.since().isBefore(report.latest().since())
          || (log.settledMembership().isVoter(from) && log.last().isBefore(report.last()))) {
        outcome = VouchOutcome.NEWER_MEMBERS;
      } else if (log.last().isBefore(report.committed())) {
        outcome = VouchOutcome.LACKS_COMMITS;
      } else if (report.question().equals(question) && !report.damaged()) {
        unheardLearners.remove(from);
        unheardFormerVoters.remove(from);
        if (report.settled().since().equals(known.since())) {
          unheardFormerVoters.clear();
        }
      }
    }
  }

  void diskIsOld() {
    if (outcome == VouchOutcome.ASKING) {
      outcome = VouchOutcome.DAMAGED;
    }
  }

  /** Returns true when the time has come to {@link #dropTheOther}. */
  boolean tick() {
    if (outcome != VouchOutcome.ASKING) {
      return false;
    }
    Set<Long> asked = new TreeSet<>(log.membership().nodes());
    asked.addAll(log.settledMembership().nodes());
    durability.sendToOthers(self.node(), List.copyOf(asked), question);
    if (--ticksLeft > 0) {
      return false;
    }
    if (!unheardFormerVoters.isEmpty()) {
      outcome = VouchOutcome.FORMER_VOTER_IN_DOUBT;
    } else if (!isOneOfTwo()) {
      outcome = VouchOutcome.NOT_A_PAIR;
    } else {
      outcome = unheardLearners.isEmpty() ? arbitrate() : VouchOutcome.LEARNER_IN_DOUBT;
    }
    return outcome == VouchOutcome.ACCEPTED;
  }

  private VouchOutcome arbitrate() {
    Attempt current = Objects.requireNonNull(attempt);
    if (current.claim == null) {
      boolean sharesALearner =
          log.settledMembership().learners().stream()
              .anyMatch(log.membership().learners()::contains);
      long committedTerm = log.idAt(log.committed()).term();
      current.claim =
          new Arbiter.Claim(highestTerm(), committedTerm, current.learners, sharesALearner);
      current.arbiter.decide(current.claim, verdict -> current.verdict = verdict);
    }
    // An election meanwhile may have ended the claim.
    return current.claim.term() == highestTerm() ? current.verdict : VouchOutcome.PEER_ANSWERS;
  }

  private long highestTerm() {
    return Math.max(durability.term(), highestTermHeard);
  }

  /** In a term of its own, which nobody else can win without this replica's vote. */
  void dropTheOther() {
    long term = Terms.nextElection(highestTerm());
    var id = new LogId(term, log.lastIndex() + 1);
    durability.vote(term, self.node());
    durability.append(
        Entry.of(new Membership(id, List.of(self.node()), log.membership().learners())));
  }

  /**
   * Before an uncommitted change too, it must have been a voter: others can do without a learner.
   */
  private boolean isOneOfTwo() {
    Membership pair = log.membership();
    Membership settled = log.settledMembership();
    return !log.isEmpty()
        && pair.voters().size() == 2
        && pair.isVoter(self.node())
        && settled.isVoter(self.node())
        && (pair.voters().equals(settled.voters())
            || log.membershipAt(pair.since().index() - 1).equals(settled));
  }
}
