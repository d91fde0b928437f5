package io.tallyhall.range.calls;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.range.leader.RangeAttempt;

/**
 * A check at home that its subject or member has no room for. It has come only because one of the
 * workspace's own limits may be full for longer. Its offset carries the denial.
 */
final class DeniedCheck extends RangeAttempt {
  private static final long IS_DENIED = 1L << 62;
  private static final int TIME_BITS = 48;

  private final RangeAttempt first;
  private final Answer.Denied ofParty;

  private DeniedCheck(RangeAttempt first, Answer.Denied ofParty) {
    super(first.request(), first.position(), first.deadlineNanos());
    this.first = first;
    this.ofParty = ofParty;
  }

  static long offsetOf(Limit full, long resetsAtMs) {
    return IS_DENIED | (long) full.id() << TIME_BITS | resetsAtMs;
  }

  /** If not, the offset is the earliest time at which home may answer. */
  static boolean isOne(Request.Decide check, LimitSet limitSet) {
    return (check.offset() & IS_DENIED) != 0 && limitOf(check) < limitSet.limits().size();
  }

  static DeniedCheck of(RangeAttempt attempt, Request.Decide check, LimitSet limitSet, long nowMs) {
    Limit full = limitSet.limit((int) limitOf(check));
    long resetsAtMs = check.offset() & ((1L << TIME_BITS) - 1);
    return new DeniedCheck(
        attempt,
        new Answer.Denied(Math.min(nowMs, resetsAtMs - 1), full.name(), resetsAtMs, false)
            .of(check.party(), full.spec().per()));
  }

  private static long limitOf(Request.Decide check) {
    return (check.offset() & ~IS_DENIED) >>> TIME_BITS;
  }

  @Override
  protected void deliver(Answer answer) {
    boolean isOutlasted =
        answer instanceof Answer.Allowed
            || answer.status() == Status.BUSY
            || (answer instanceof Answer.Denied it && it.resetsAtMs() <= ofParty.resetsAtMs());
    first.reply(isOutlasted ? ofParty : answer);
  }

  @Override
  protected void steppedAside() {
    first.stepAside();
  }

  @Override
  public RangeAttempt anew() {
    return first.anew();
  }
}
