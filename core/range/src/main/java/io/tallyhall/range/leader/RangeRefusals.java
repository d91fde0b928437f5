package io.tallyhall.range.leader;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Route;
import io.tallyhall.api.Status;

/** Turns a range's calls away when they have changed nothing, each with its own time to return. */
public final class RangeRefusals {
  public static final String NO_TIME = "busy: this node and its peers have not agreed on the time";
  public static final String EXPIRING = "busy: expired holds are being released";
  public static final String INHERITED_CLAIMS =
      "busy: a new leader is learning the outcome of earlier requests";

  public static final String RECOUNT =
      "busy: the workspace is being counted again after a vouch, which needs all its ranges";

  private final LeaderContext node;
  private final RetrySchedule schedule = new RetrySchedule();

  RangeRefusals(LeaderContext node) {
    this.node = node;
  }

  public void busy(RangeAttempt attempt, String reason) {
    attempt.reply(busy(reason));
  }

  public Answer busy(String reason) {
    return schedule.refusal(Status.BUSY, reason, node.nanos(), node.nanos());
  }

  public void moving(RangeAttempt attempt, long untilNanos) {
    Answer.Retry retry = schedule.refusal(Status.MOVING, "moving", node.nanos(), untilNanos);
    // The caller may know this range only by its parent's route, and would hold back all of that.
    Route route = node.route(attempt.position());
    attempt.reply(new Answer.Retry(Status.MOVING, retry.message(), retry.retryAfterMs(), route));
  }

  /** How many refused calls a second the range can take back. */
  public void setSpareRate(double perSecond) {
    schedule.setSpareRate(perSecond);
  }
}
