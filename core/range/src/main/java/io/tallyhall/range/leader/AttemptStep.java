package io.tallyhall.range.leader;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Status;

/**
 * A step that a caller waits for. If it fails, the answer says whether it may have been applied.
 */
public abstract class AttemptStep implements LogStep {
  protected final LeaderTerm term;
  protected final RangeAttempt attempt;
  private final boolean changesState;

  protected AttemptStep(LeaderTerm term, RangeAttempt attempt, boolean changesState) {
    this.term = term;
    this.attempt = attempt;
    this.changesState = changesState;
  }

  /** For an attempt that is in the log, whose fate this node cannot learn. */
  public static Answer inDoubt(String reason) {
    return new Answer.Retry(Status.UNKNOWN, reason + "; resend the same key", 0, null);
  }

  @Override
  public void abandoned(boolean proposed) {
    if (proposed && changesState) {
      attempt.reply(inDoubt("the leader changed while this attempt was under way"));
    } else {
      term.node().redispatch(attempt);
    }
  }

  @Override
  public void shed() {
    term.refusals().busy(attempt, "busy: the range's log is behind");
  }

  @Override
  public long deadlineNanos() {
    return deadlineOf(attempt);
  }

  static long deadlineOf(RangeAttempt attempt) {
    // The one value that means "never shed" is kept for the range's own work.
    return Math.min(attempt.deadlineNanos(), Long.MAX_VALUE - 1);
  }
}
