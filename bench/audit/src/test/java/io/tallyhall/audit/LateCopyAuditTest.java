package io.tallyhall.audit;

import static io.tallyhall.audit.history.Promise.API;
import static io.tallyhall.audit.history.Promise.P2;

import io.tallyhall.api.Answer;
import io.tallyhall.api.CallNumber;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A call has extended a hold by 5 s, and 4 s have passed. */
class LateCopyAuditTest extends ScriptedHistory {
  private static final Decide FIRST = extend(1, 1, 5_000);
  private static final Answer AS_BEFORE = new Answer.Extended(NOON + 5_000);
  private static final Answer LONGER = new Answer.Extended(NOON + 9_000);

  @BeforeEach
  void extendAHold() {
    call(reserve("a", 10), HELD);
    call(FIRST, AS_BEFORE);
    now += 4_000 * MS;
  }

  @Test
  void aCopyMayLeaveTheHoldToExpire() {
    call(FIRST, AS_BEFORE);
    findItExpired();
    broken();
  }

  @Test
  void aCopyMayNotExtendIt() {
    call(FIRST, LONGER);
    broken(API);
  }

  @Test
  void norMayItCountFromAShorterCallThatCameBetween() {
    call(extend(1, 2, 1_000), AS_BEFORE);
    call(FIRST, LONGER);
    broken(API);
  }

  @Test
  void aLaterCallMayExtendIt() {
    call(extend(1, 2, 5_000), LONGER);
    broken();
  }

  @Test
  void aLaterCallMayNotCountFromTheFirst() {
    call(extend(1, 2, 5_000), AS_BEFORE);
    findItExpired();
    broken(P2);
  }

  @Test
  void norMayAnotherSendersCall() {
    call(extend(2, 0, 5_000), AS_BEFORE);
    findItExpired();
    broken(P2);
  }

  private void findItExpired() {
    now += 2_000 * MS;
    call(Decide.commit("w", "a", tokens(5)), new Answer.Closed(Status.EXPIRED, false));
  }

  private static Decide extend(long series, long count, long ttlMs) {
    return Decide.extend("w", "a", ttlMs).numbered(CallNumber.of(series, count));
  }
}
