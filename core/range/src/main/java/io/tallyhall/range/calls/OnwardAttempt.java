package io.tallyhall.range.calls;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.range.leader.RangeAttempt;

/** The second half of an attempt, where one range has both positions. It starts over as a whole. */
final class OnwardAttempt extends RangeAttempt {
  private final RangeAttempt first;

  OnwardAttempt(RangeAttempt first, Request.Decide onward, Position position) {
    super(onward, position, first.deadlineNanos());
    this.first = first;
  }

  @Override
  public void reply(Answer answer) {
    first.reply(answer);
  }

  @Override
  public void stepAside() {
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
