package io.tallyhall.raft;

import io.tallyhall.raft.Message.Question;
import io.tallyhall.raft.Message.Report;
import org.jspecify.annotations.Nullable;

/** Tells other replicas what this one knows, and learns from their reports that it was removed. */
final class Reports {
  private final ReplicaId self;
  private final RaftLog log;
  private final Durability durability;
  private final RestartRecovery recovery;
  private @Nullable Membership removal;

  Reports(ReplicaId self, RaftLog log, Durability durability, RestartRecovery recovery) {
    this.self = self;
    this.log = log;
    this.durability = durability;
    this.recovery = recovery;
  }

  /**
   * Only what is synced is reported, or the asker might wait for a log that a crash has erased.
   * Nobody has counted the rest, so a disk that cannot write holds up no answer.
   */
  void answer(long node, Question question) {
    durability.sendNow(node, report(question, log.idAt(log.synced())));
  }

  /**
   * A leader may yet count the asker for an entry that is not synced here, so it names them all.
   */
  void answerAsLeader(long node, Question question) {
    durability.sendAfterAllWrites(node, report(question, log.last()));
  }

  private Report report(Question question, LogId last) {
    long run = recovery.isDone() ? 0 : self.incarnation();
    return new Report(
        durability.term(),
        question,
        run,
        recovery.wasResumed() ? self.incarnation() : 0,
        recovery.isDamaged(),
        last,
        log.idAt(log.committed()),
        log.settledMembership(),
        log.membership());
  }

  void tellThoseRemovedBy(Entry change) {
    for (long node : log.membershipAt(change.index() - 1).nodes()) {
      if (!log.membership().contains(node)) {
        answerAsLeader(node, Question.IDLE);
      }
    }
  }

  void noteRemoval(Report report, boolean hasLeader) {
    // A new learner may have asked a member that does not yet know that it was added.
    boolean isBeingAdded = log.isEmpty() && hasLeader && !report.question().equals(Question.IDLE);
    Membership settled = report.settled();
    // A replica that has not recovered may have the members of a trial.
    if (isBeingAdded
        || report.recoveringRun() != 0
        || !log.settledMembership().since().isBefore(settled.since())
        || !excludes(settled)) {
      return;
    }
    removal = settled;
  }

  @Nullable Membership removedBy() {
    // It may have been added again since the report.
    return removal != null && excludes(removal) ? removal : null;
  }

  private boolean excludes(Membership settled) {
    return !settled.contains(self.node()) && !settled.since().isBefore(log.membership().since());
  }
}
