package io.tallyhall.audit;

import static io.tallyhall.audit.history.Promise.P1;
import static io.tallyhall.audit.history.Promise.P5;
import static io.tallyhall.audit.history.Promise.P7;
import static io.tallyhall.audit.history.Promise.P8;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Scripted histories of work beyond a limit, and of how it is repaid. */
class OverageAuditTest extends ScriptedHistory {
  @Test
  void workBeyondTheLimitIsCountedAsOverage() {
    call(reserve("a", 10), HELD);
    call(Decide.commit("w", "a", tokens(120)), committed(100, 20));
    call(Decide.record("w", "b", tokens(5)), recorded(0, 5));
    call(READ, usageWithOverage("tokens", 100, 100, 25));
    broken();
  }

  @Test
  void p7OverageThatIsLost() {
    call(Decide.record("w", "a", tokens(120)), recorded(100, 20));
    call(READ, usageWithOverage("tokens", 100, 100, 19));
    broken(P7);
  }

  @Test
  void p1OverageThatIsCountedTwice() {
    call(Decide.record("w", "a", tokens(120)), recorded(100, 20));
    call(READ, usageWithOverage("tokens", 100, 100, 40));
    broken(P1);
  }

  @Test
  void p8ARecordThatFallsShortWithBudgetLeft() {
    call(Decide.record("w", "a", tokens(120)), recorded(99, 21));
    broken(P8);
  }

  @Test
  void freedRoomRepaysOverageAndThenDenies() {
    overshootBesideAHold();
    call(READ, new Answer.Usage(List.of(row(40, 60, 30, false))));
    call(Decide.release("w", "a"), RELEASED);
    call(READ, usage(100, 70, 0));
    call(charge("c", 31), DENIED);
    call(charge("d", 30), ALLOWED);
    broken();
  }

  @Test
  void p8OverageThatAReleaseDoesNotRepay() {
    overshootBesideAHold();
    call(Decide.release("w", "a"), RELEASED);
    call(READ, usageWithOverage("tokens", 100, 69, 1));
    broken(P8);
  }

  @Test
  void p8OverageThatARaiseDoesNotRepay() {
    call(Decide.record("w", "a", tokens(120)), recorded(100, 20));
    resize(110);
    call(READ, usageWithOverage("tokens", 110, 109, 11));
    broken(P8);
  }

  @Test
  void p8AFinalPeriodWithOverageBelowItsLimit() {
    overshootBesideAHold();
    now += 2 * MINUTE * MS;
    var _ = history.sent(Decide.release("w", "a"), now);
    call(new Request.ReadUsage("w", NOON), new Answer.Usage(List.of(row(69, 0, 1, true))));
    broken(P8);
  }

  @Test
  void p7OverageThatIsRepaidFromAnOpenHold() {
    overshootBesideAHold();
    call(READ, new Answer.Usage(List.of(row(41, 59, 29, false))));
    broken(P7);
  }

  @Test
  void p5AChargeThatSpendsWhatIsOwed() {
    overshootBesideAHold();
    call(Decide.release("w", "a"), RELEASED);
    call(charge("c", 31), ALLOWED);
    broken(P5);
  }

  @Test
  void p5ACheckThatAllowsWhatIsOwed() {
    overshootBesideAHold();
    call(Decide.release("w", "a"), RELEASED);
    call(Decide.check("w", tokens(31)), ALLOWED);
    broken(P5);
  }

  @Test
  void p8ADenialOfWhatFitsBesideADebt() {
    overshootBesideAHold();
    call(Decide.release("w", "a"), RELEASED);
    call(charge("c", 30), DENIED);
    broken(P8);
  }

  private void overshootBesideAHold() {
    call(reserve("a", 60), HELD);
    call(Decide.record("w", "b", tokens(70)), recorded(40, 30));
  }

  private static LimitUsage row(long used, long held, long overage, boolean closed) {
    return new LimitUsage(
        "tokens", "tokens", 100, used, held, 100, NOON, NOON + MINUTE, closed, false, overage);
  }

  @Test
  void aRoomyLimitTakesWhatATightOneDoesNot() {
    overshootBesideARoomyLimit();
    call(READ, usageWithBill(120, 0));
    broken();
  }

  @Test
  void p7ATightLimitThatShrinksARoomyOnesBill() {
    overshootBesideARoomyLimit();
    call(READ, usageWithBill(100, 0));
    broken(P7);
  }

  @Test
  void p7OverageOnALimitThatHadRoom() {
    overshootBesideARoomyLimit();
    call(READ, usageWithBill(100, 20));
    broken(P7);
  }

  private void overshootBesideARoomyLimit() {
    call(
        new Request.PutLimit("w", "bill", SPEC, 1_000, null, 1),
        new Answer.Limit("bill", SPEC, 1_000, 1));
    call(reserve("a", 10), HELD);
    call(Decide.commit("w", "a", tokens(120)), committed(100, 20));
  }

  private static Answer usageWithBill(long used, long overage) {
    return new Answer.Usage(
        List.of(row("bill", 1_000, used, overage), row("tokens", 100, 100, 20)));
  }

  private static LimitUsage row(String name, long limit, long used, long overage) {
    return new LimitUsage(
        name, "tokens", limit, used, 0, limit, NOON, NOON + MINUTE, false, false, overage);
  }

  private static Answer recorded(long amount, long shortfall) {
    return new Answer.Committed(tokens(amount), tokens(shortfall), false, NOON);
  }

  private static Answer usageWithOverage(String name, long limit, long used, long overage) {
    return new Answer.Usage(List.of(row(name, limit, used, overage)));
  }
}
