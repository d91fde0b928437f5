package io.tallyhall.audit;

import static io.tallyhall.audit.history.Promise.API;
import static io.tallyhall.audit.history.Promise.P1;
import static io.tallyhall.audit.history.Promise.P2;
import static io.tallyhall.audit.history.Promise.P3;
import static io.tallyhall.audit.history.Promise.P4;
import static io.tallyhall.audit.history.Promise.P5;
import static io.tallyhall.audit.history.Promise.P6;
import static io.tallyhall.audit.history.Promise.P7;
import static io.tallyhall.audit.history.Promise.P8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.audit.history.Findings;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Scripted histories: each promise broken in the ways it can be, and the near misses that are fine.
 */
class AuditTest extends ScriptedHistory {
  @Test
  void anOrderlyHistoryIsClean() {
    call(charge("a", 10), MOVING);
    call(charge("a", 10), ALLOWED);
    call(charge("a", 10), REPLAYED);
    call(charge("a", 11), new Answer.Refused(Status.MISMATCH, ""));
    call(reserve("b", 50), HELD);
    call(READ, usage(100, 10, 50));
    call(charge("c", 41), DENIED);
    call(Decide.commit("w", "b", tokens(20)), committed(20, 0));
    call(reserve("b", 50), held(HoldState.COMMITTED, true));
    call(charge("d", 1).asFinishOnly(), VOIDED);
    call(charge("d", 1), VOIDED);
    call(READ, usage(100, 30, 0));
    Findings findings = history.finish();
    assertThat(findings.examples).isEmpty();
    assertThat(findings.tally("").unspent).isEqualTo(70);
  }

  @Test
  void p1AKeyAllowedAfreshTwice() {
    call(charge("a", 10), ALLOWED);
    call(charge("a", 10), ALLOWED);
    broken(P1);
  }

  @Test
  void p1AKeyAllowedForOtherAmounts() {
    call(charge("a", 10), ALLOWED);
    call(charge("a", 11), REPLAYED);
    broken(P1);
  }

  @Test
  void p1ADoubleChargeThatOnlyTheUsageShows() {
    call(charge("a", 10), ALLOWED);
    call(charge("a", 10), REPLAYED);
    call(READ, usage(100, 20, 0));
    broken(P1);
  }

  @Test
  void p1AHoldCommittedTwice() {
    call(reserve("a", 10), HELD);
    call(Decide.commit("w", "a", tokens(5)), committed(5, 0));
    call(Decide.commit("w", "a", tokens(5)), committed(5, 0));
    broken(P1);
  }

  @Test
  void p2ACommitThatIsForgotten() {
    call(reserve("a", 10), HELD);
    call(Decide.commit("w", "a", tokens(5)), committed(5, 0));
    call(reserve("a", 10), held(HoldState.OPEN, true));
    broken(P2);
  }

  @Test
  void aReportMayConflictWithAReleaseThatCameAfterTheExpiry() {
    releaseLateAndReport(HoldState.EXPIRED);
    broken();
  }

  @Test
  void thatConflictMayNotCallTheHoldReleased() {
    releaseLateAndReport(HoldState.RELEASED);
    broken(API);
  }

  @Test
  void aReplayMayNotShowThatReleaseAsTheHoldsEnd() {
    releaseLateAndReport(HoldState.EXPIRED);
    call(reserve("a", 10), held(HoldState.RELEASED, true));
    broken(P2);
  }

  private void releaseLateAndReport(HoldState shown) {
    call(reserve("a", 10), HELD);
    now += 5_000 * MS;
    call(Decide.release("w", "a"), RELEASED);
    call(Decide.report("w", "a", tokens(5), 1_000), new Answer.Conflict("", shown));
  }

  @Test
  void p2AnExtensionThatIsForgotten() {
    call(reserve("a", 10), HELD);
    call(Decide.extend("w", "a", 5_000), new Answer.Extended(NOON + 5_000));
    now += 2_000 * MS;
    call(Decide.commit("w", "a", tokens(5)), new Answer.Closed(Status.EXPIRED, false));
    broken(P2);
  }

  @Test
  void p2ALimitChangeThatIsForgotten() {
    resize(200);
    call(READ, usage(100, 0, 0));
    broken(P2);
  }

  @Test
  void p3ADenialThatTurnsIntoACharge() {
    call(charge("a", 101), DENIED);
    call(charge("a", 101), REPLAYED);
    broken(P3);
  }

  @Test
  void p2ARecordThatIsLost() {
    call(charge("a", 10), ALLOWED);
    call(Decide.lookup("w", "a"), new Answer.Refused(Status.NOT_FOUND, ""));
    broken(P2);
  }

  @Test
  void p4AFinishOnlyResendThatCharges() {
    call(charge("a", 10).asFinishOnly(), ALLOWED);
    broken(P4);
  }

  @Test
  void p4AChargeThatOvertakesItsVoid() {
    ScriptedClient.Attempt slow = history.sent(charge("a", 10), now);
    call(charge("a", 10).asFinishOnly(), VOIDED);
    slow.answered(ALLOWED, now);
    broken(P4);
  }

  @Test
  void p5HoldsThatOverlapBeyondTheLimitThoughTheyEndInReleases() {
    call(reserve("a", 60), HELD);
    call(reserve("b", 60), HELD);
    call(Decide.release("w", "a"), RELEASED);
    call(Decide.release("w", "b"), RELEASED);
    broken(P5);
  }

  @Test
  void aHoldMayReuseBudgetWhoseReleaseIsUnderWay() {
    call(reserve("a", 60), HELD);
    ScriptedClient.Attempt release = history.sent(Decide.release("w", "a"), now);
    call(reserve("b", 60), HELD);
    release.answered(RELEASED, now);
    broken();
  }

  @Test
  void p5AChargeThatIgnoresACut() {
    call(charge("a", 30), ALLOWED);
    resize(10);
    call(charge("b", 1), ALLOWED);
    broken(P5);
  }

  @Test
  void aCutStopsAtWhatWasTaken() {
    call(charge("a", 30), ALLOWED);
    resize(10);
    call(charge("b", 1), DENIED);
    call(READ, usage(30, 30, 0));
    broken();
  }

  @Test
  void aCutFallsWhenItsHoldEnds() {
    call(reserve("a", 80), HELD);
    resize(10);
    call(READ, usage(80, 0, 80));
    call(Decide.release("w", "a"), RELEASED);
    call(READ, usage(10, 0, 0));
    broken();
  }

  @Test
  void p2ACutThatStaysWhereItsHoldWas() {
    cutBelowAHoldThatThenEnds();
    call(READ, usage(80, 0, 0));
    broken(P2);
  }

  @Test
  void p5AChargeInTheRoomThatAHoldGaveBackAfterACut() {
    cutBelowAHoldThatThenEnds();
    call(charge("b", 11), ALLOWED);
    broken(P5);
  }

  @Test
  void p5AChargeThatIgnoresACutAfterARaise() {
    cutBelowAHoldThatThenEnds();
    resize(30);
    resize(20);
    call(charge("b", 21), ALLOWED);
    broken(P5);
  }

  private void cutBelowAHoldThatThenEnds() {
    call(reserve("a", 80), HELD);
    resize(10);
    call(Decide.release("w", "a"), RELEASED);
  }

  @Test
  void p5ACheckThatAllowsWhatCannotFit() {
    call(charge("a", 95), ALLOWED);
    call(Decide.check("w", tokens(6)), ALLOWED);
    broken(P5);
  }

  @Test
  void eachPeriodHasItsOwnBudget() {
    call(charge("a", 100), ALLOWED);
    call(charge("b", 100), new Answer.Allowed(NOON + MINUTE, null, false));
    broken();
  }

  @Test
  void p6ARefusedAttemptThatCharged() {
    call(charge("a", 10), MOVING);
    call(charge("a", 10), REPLAYED);
    broken(P6);
  }

  @Test
  void p6ARefusalThatArrivesAfterTheReplay() {
    ScriptedClient.Attempt first = history.sent(charge("a", 10), now);
    call(charge("a", 10), REPLAYED);
    first.answered(MOVING, now);
    broken(P6);
  }

  @Test
  void p6AnAbandonedKeyThatChargedIsStillFound() {
    call(charge("a", 10), MOVING);
    history.abandon("a");
    history.answerQuestions(REPLAYED, now);
    broken(P6);
  }

  @Test
  void everyAbandonedKeyIsAskedAboutOnceWhetherItsRefusalCameEarlyOrLate() {
    List<Decide> charges = IntStream.range(0, 2_500).mapToObj(i -> charge("k" + i, 1)).toList();
    for (Decide charge : charges.subList(1, charges.size())) {
      call(charge, MOVING);
      history.abandon(charge.key());
    }
    ScriptedClient.Attempt late = history.sent(charges.getFirst(), now);
    history.abandon("k0");
    late.answered(MOVING, now);

    assertThat(history.questions())
        .containsExactlyInAnyOrderElementsOf(charges.stream().map(Decide::asFinishOnly).toList());
    history.answerQuestions(VOIDED, now);

    assertThat(history.questions()).isEmpty();
    Findings findings = history.finish();
    assertThat(findings.examples).isEmpty();
    assertThat(findings.keys).isEqualTo(2_500);
  }

  @Test
  void p6ARefusedCommitThatCharged() {
    call(reserve("a", 10), HELD);
    call(Decide.commit("w", "a", tokens(5)), MOVING);
    call(reserve("a", 10), held(HoldState.COMMITTED, true));
    broken(P6);
  }

  @Test
  void anAttemptInDoubtIsSettledByAQuestion() {
    call(charge("a", 10), new Answer.Retry(Status.UNKNOWN, "", 0, null));
    assertThat(history.questions()).containsExactly(charge("a", 10).asFinishOnly());
    call(charge("a", 10).asFinishOnly(), REPLAYED);
    assertThat(history.questions()).isEmpty();
    call(READ, usage(100, 10, 0));
    broken();
  }

  @Test
  void aKeyLeftInDoubtWidensTheBoundsByItsAmountAndNoMore() {
    var _ = history.sent(charge("a", 10), now);
    call(READ, usage(100, 10, 0));
    call(READ, usage(100, 11, 0));
    Findings findings = history.finish();
    assertThat(findings.keysInDoubt).isEqualTo(1);
    assertThat(findings.counts).isEqualTo(Map.of(P1, 1L));
  }

  @Test
  void p7AReadThatMissesAnAcknowledgedCharge() {
    call(charge("a", 10), ALLOWED);
    call(READ, usage(100, 0, 0));
    broken(P7);
  }

  @Test
  void p7AReadThatMissesAnOpenHold() {
    call(reserve("a", 10), HELD);
    call(READ, usage(100, 0, 0));
    broken(P7);
  }

  @Test
  void p7UsageThatFallsWhileItsChargeIsUnanswered() {
    ScriptedClient.Attempt slow = history.sent(charge("a", 10), now);
    call(READ, usage(100, 10, 0));
    call(READ, usage(100, 0, 0));
    slow.answered(ALLOWED, now);
    broken(P7);
  }

  @Test
  void p8ADenialOfTheLastUnits() {
    call(charge("a", 90), ALLOWED);
    call(charge("b", 10), DENIED);
    assertThat(broken(P8).tally("").wrongDenials).isEqualTo(1);
  }

  @Test
  void p8ADenialThatCountsAReleasedHold() {
    call(reserve("a", 90), HELD);
    call(Decide.release("w", "a"), RELEASED);
    call(charge("b", 20), DENIED);
    broken(P8);
  }

  @Test
  void p8ADenialThatCountsAHoldLongExpired() {
    call(reserve("a", 90), HELD);
    now += 2_000 * MS;
    call(charge("b", 20), DENIED);
    call(reserve("a", 90), held(HoldState.EXPIRED, true));
    broken(P8);
  }

  @Test
  void p8ADenialThatIgnoresAGrant() {
    call(new Request.Grant("w", "tokens", "g", 50), new Answer.Granted(50, NOON, false));
    call(charge("a", 150), DENIED);
    broken(P8);
  }

  @Test
  void p8AShortfallWithBudgetLeft() {
    call(reserve("a", 10), HELD);
    call(Decide.commit("w", "a", tokens(120)), committed(99, 21));
    broken(P8);
  }

  @Test
  void aDenialMayCountHoldsThatNeverOverlappedButIsTallied() {
    ScriptedClient.Attempt parked = history.sent(charge("c", 30), now);
    for (String key : List.of("a", "b")) {
      call(reserve(key, 40), HELD);
      call(Decide.release("w", key), RELEASED);
    }
    parked.answered(DENIED, now);
    assertThat(broken().tally("").denialsThatAlwaysFitted).isEqualTo(1);
  }
}
