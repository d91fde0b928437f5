package io.tallyhall.range.calls;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.range.leader.RangeAttempt;
import io.tallyhall.range.leader.Waits;

/** The second half of an attempt, where one range has both positions. It starts over as a whole. */
final class OnwardAttempt extends RangeAttempt {
  private final RangeAttempt first;

  /** Over slow links the first half may have used up the caller's time, as would every resend's. */
  OnwardAttempt(Waits waits, RangeAttempt first, Request.Decide onward, Position position) {
    super(onward, position, waits.deadlineNanos(first.deadlineNanos(), 0));
    this.first = first;
    if (!onward.party().isNone() && onward.party().offsetFrom(position) == 0) {
      setFilesRuledOut(first.filesRuledOutOnward());
    }
  }

  @Override
  protected void deliver(Answer answer) {
    first.reply(answer);
  }

  @Override
  protected void steppedAside() {
    first.stepAside();
  }

  @Override
  public boolean isBesideBinding() {
    return true;
  }

  @Override
  public RangeAttempt anew() {
    return first;
  }
}
