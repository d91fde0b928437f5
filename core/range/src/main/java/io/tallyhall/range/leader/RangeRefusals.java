package io.tallyhall.range.leader;

import io.tallyhall.api.Status;

/** Turns a range's calls away when they have changed nothing, each with its own time to return. */
public final class RangeRefusals {
  public static final String NO_TIME = "busy: this node and its peers have not agreed on the time";
  public static final String EXPIRING = "busy: expired holds are being released";

  private final LeaderContext node;
  private final RetrySchedule schedule = new RetrySchedule();

  RangeRefusals(LeaderContext node) {
    this.node = node;
  }

  public void busy(RangeAttempt attempt, String reason) {
    refuse(attempt, Status.BUSY, reason, node.nanos());
  }

  public void moving(RangeAttempt attempt, long untilNanos) {
    refuse(attempt, Status.MOVING, "moving", untilNanos);
  }

  /** How many refused calls a second the range can take back. */
  public void setSpareRate(double perSecond) {
    schedule.setSpareRate(perSecond);
  }

  private void refuse(RangeAttempt attempt, Status status, String reason, long notBeforeNanos) {
    attempt.reply(schedule.refusal(status, reason, node.nanos(), notBeforeNanos));
  }
}
