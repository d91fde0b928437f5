package io.tallyhall.audit;

import static io.tallyhall.audit.history.Promise.P2;
import static io.tallyhall.audit.history.Promise.P8;

import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import org.junit.jupiter.api.Test;

/** A cut takes nothing from a grant. */
class CutGrantAuditTest extends ScriptedHistory {
  @Test
  void theGrantComesOnTopOfWhatTheSizeHadPaid() {
    spend55AndCutBesideAGrantOf10();
    call(READ, usage(65, 55, 0));
    call(charge("b", 11), DENIED);
    call(charge("c", 10), ALLOWED);
    broken();
  }

  @Test
  void p2AReadThatLacksPartOfTheGrant() {
    spend55AndCutBesideAGrantOf10();
    call(READ, usage(64, 55, 0));
    broken(P2);
  }

  @Test
  void p8ADenialOfWhatTheGrantHasLeft() {
    spend55AndCutBesideAGrantOf10();
    call(charge("b", 10), DENIED);
    broken(P8);
  }

  @Test
  void p8AShortfallBesideTheGrant() {
    spend55AndCutBesideAGrantOf10();
    call(reserve("b", 1), HELD);
    call(Decide.commit("w", "b", tokens(10)), committed(9, 1));
    broken(P8);
  }

  @Test
  void p8AHoldThatDoesNotGrowIntoTheGrant() {
    spend55AndCutBesideAGrantOf10();
    call(reserve("b", 1), HELD);
    call(
        Decide.report("w", "b", tokens(1), 1_000).growingTo(tokens(10)),
        new Answer.Reported(
            tokens(1), new Answer.HoldView(HoldState.OPEN, NOON + 1_000), false, null));
    call(Decide.commit("w", "b", tokens(1)), committed(1, 0));
    broken(P8);
  }

  @Test
  void aResendRepeatsTheRefusalOfAGrowthFromBeforeTheGrant() {
    refuseGrowthsAroundAGrant(7, 7);
    broken();
  }

  @Test
  void p8ButAnotherCallMayNot() {
    refuseGrowthsAroundAGrant(7, 8);
    broken(P8);
  }

  @Test
  void p8NorMayOneWithoutANumber() {
    refuseGrowthsAroundAGrant(0, 0);
    broken(P8);
  }

  private void refuseGrowthsAroundAGrant(long firstCall, long secondCall) {
    Decide growth = Decide.report("w", "b", tokens(1), 1_000).growingTo(tokens(10));
    var refusal =
        new Answer.Reported(
            tokens(1), new Answer.HoldView(HoldState.OPEN, NOON + 1_000), false, null);
    call(charge("a", 95), ALLOWED);
    call(reserve("b", 1), HELD);
    call(growth.numbered(firstCall), refusal);
    grant(10);
    call(growth.numbered(secondCall), refusal);
    call(Decide.commit("w", "b", tokens(1)), committed(1, 0));
  }

  @Test
  void p8AGrantAfterTheCutThatGivesNoRoom() {
    call(charge("a", 55), ALLOWED);
    resize(20);
    grant(10);
    call(charge("b", 10), DENIED);
    broken(P8);
  }

  @Test
  void p2ACutThatMovesAnOpenHoldOntoTheGrant() {
    call(reserve("a", 80), HELD);
    grant(10);
    resize(20);
    call(READ, usage(89, 0, 80));
    call(Decide.release("w", "a"), RELEASED);
    broken(P2);
  }

  @Test
  void whatTheGrantPaidBesideAHoldStaysSpent() {
    call(reserve("a", 100), HELD);
    grant(50);
    call(charge("b", 30), ALLOWED);
    resize(0);
    call(Decide.release("w", "a"), RELEASED);
    call(READ, usage(50, 30, 0));
    call(charge("c", 21), DENIED);
    broken();
  }

  private void spend55AndCutBesideAGrantOf10() {
    call(charge("a", 55), ALLOWED);
    grant(10);
    resize(20);
  }

  private void grant(long amount) {
    call(new Request.Grant("w", "tokens", "g", amount), new Answer.Granted(amount, NOON, false));
  }
}
