package io.tallyhall.simulation.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.FeedRow;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Labels;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.audit.history.AuditSettings;
import io.tallyhall.audit.history.Exchange;
import io.tallyhall.simulation.world.Violation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shows that the judge accepts what the promises allow, and names each one that is broken. */
class HistoryTest {
  private static final long START_MS = 1_800_000_000_000L;
  private static final LimitSpec SPEC = LimitSpec.of("tokens", PeriodKind.LIFETIME);
  private static final Answer BUSY = new Answer.Retry(Status.BUSY, "", 1, null);
  private static final Answer NOT_FOUND = new Answer.Refused(Status.NOT_FOUND, "");

  private final History history = new History();
  private long nowMs = START_MS;

  @BeforeEach
  void putALimitOfTen() {
    put(10);
  }

  @Test
  void acceptsChargesReplaysSettlementsAndTrueDenials() {
    Answer.Allowed first = allowed();
    answer(charge("a", 4), first);
    answer(charge("a", 4), new Answer.Allowed(first.decidedAtMs(), null, true));
    answer(reserve("b", 6), held());
    answer(charge("c", 1), denied());
    answer(Request.Decide.commit("w", "b", tokens(9)), committed(6, 3));
    answer(read(), usage(row("tokens", 10, 10, 3)));
    history.check();
  }

  @Test
  void acceptsADenialThatCountsHoldsWhichNeverOverlapped() {
    Exchange slow = begin(charge("slow", 3));
    Answer denial = denied();
    for (String key : List.of("a", "b")) {
      answer(reserve(key, 4), held());
      answer(Request.Decide.release("w", key), new Answer.Closed(Status.RELEASED, false));
    }
    end(slow, denial);
    history.check();
  }

  @Test
  void catchesAKeyChargedTwice() {
    answer(charge("a", 1), allowed());
    answer(charge("a", 1), allowed());
    assertBroken("P1");
  }

  @Test
  void catchesTwoCallsWithAnAnswerThatNoNodeGave() {
    Answer.Allowed invented = new Answer.Allowed(allowed().decidedAtMs(), null, true);
    answer(charge("a", 1), new Answer.Retry(Status.UNKNOWN, "", 0, null));
    for (int i = 0; i < 2; i++) {
      Exchange call = new Exchange(charge("a", 1), ++nowMs * 1_000_000);
      call.finish(invented, ++nowMs * 1_000_000);
      history.addCall(call);
      history.addIfJoined(call);
    }
    assertBroken("router");
  }

  @Test
  void catchesALostDecision() {
    answer(charge("a", 1), allowed());
    answer(Request.Decide.lookup("w", "a"), NOT_FOUND);
    assertBroken("P2");
  }

  @Test
  void catchesAResendWithAnotherDecision() {
    answer(charge("a", 11), denied());
    answer(charge("a", 11), allowed());
    assertBroken("P3");
  }

  @Test
  void catchesAKeyForgottenWithinADay() {
    Request.Decide charge = charge("a", 1).firstSentAt(nowMs);
    answer(charge, allowed());
    nowMs += Duration.ofHours(23).toMillis();
    answer(charge, new Answer.Refused(Status.TOO_OLD, ""));
    assertBroken("P3");
  }

  @Test
  void catchesAFinishOnlyResendThatCharges() {
    answer(charge("a", 1).asFinishOnly(), allowed());
    assertBroken("P4");
  }

  @Test
  void catchesAnExceededLimit() {
    answer(charge("a", 6), allowed());
    answer(reserve("b", 5), held());
    assertBroken("P5");
  }

  @Test
  void catchesAChargeAboveAnAcknowledgedCut() {
    answer(charge("a", 4), allowed());
    put(2);
    answer(charge("b", 1), allowed());
    assertBroken("P5");
  }

  @Test
  void catchesABusyAttemptThatCharged() {
    answer(charge("a", 1), BUSY);
    answer(charge("a", 1).asFinishOnly(), new Answer.Allowed(nowMs, null, true));
    assertBroken("P6");
  }

  @Test
  void catchesARouterThatHidesAnAttemptInDoubt() {
    Exchange call = new Exchange(charge("a", 1), tick());
    history.addCall(call);
    answer(charge("a", 1), allowed());
    end(call, BUSY);
    assertBroken("P6");
  }

  @Test
  void catchesAStaleRead() {
    answer(charge("a", 4), allowed());
    answer(read(), usage(10, 0, 0));
    assertBroken("P7");
  }

  @Test
  void catchesAWrongDenial() {
    answer(charge("a", 4), allowed());
    answer(charge("b", 6), denied());
    assertBroken("P8");
  }

  @Test
  void catchesADenialThatIgnoresAGrant() {
    answer(new Request.Grant("w", "tokens", "g", 5), new Answer.Granted(5, 0, false));
    answer(charge("a", 15), denied());
    assertBroken("P8");
  }

  @Test
  void catchesAShortfallWithBudgetLeft() {
    answer(reserve("a", 2), held());
    answer(Request.Decide.commit("w", "a", tokens(12)), committed(9, 3));
    assertBroken("P8");
  }

  @Test
  void catchesAHoldThatExpiresEarly() {
    answer(reserve("a", 2), held());
    answer(Request.Decide.commit("w", "a", tokens(2)), new Answer.Closed(Status.EXPIRED, false));
    assertBroken("P2");
  }

  @Test
  void catchesOverageThatIsLost() {
    answer(Request.Decide.record("w", "a", tokens(12)), recorded(10, 2));
    answer(read(), usage(row("tokens", 10, 10, 1)));
    assertBroken("P7");
  }

  @Test
  void catchesARecordThatFallsShortWithRoomLeft() {
    answer(Request.Decide.record("w", "a", tokens(9)), recorded(8, 1));
    assertBroken("P8");
  }

  @Test
  void acceptsARoomyLimitThatTakesAllTheWork() {
    overshootBesideARoomyLimit();
    answer(read(), usage(row("bill", 100, 12, 0), row("tokens", 10, 10, 2)));
    history.check();
  }

  @Test
  void catchesOverageOnALimitThatHadRoom() {
    overshootBesideARoomyLimit();
    answer(read(), usage(row("bill", 100, 10, 2), row("tokens", 10, 10, 2)));
    assertBroken("P7");
  }

  @Test
  void catchesTwoOwnersOfOneHold() {
    Answer.Allowed first = (Answer.Allowed) held();
    answer(reserve("a", 2).ownedBy("one"), first);
    answer(
        reserve("a", 2).ownedBy("two"),
        new Answer.Allowed(first.decidedAtMs(), first.hold(), true));
    assertBroken("API");
  }

  @Test
  void catchesAChargeThatFallsBetweenALimitAndItsReplacement() {
    put("bill", 100);
    LimitSpec hourly = LimitSpec.of("tokens", PeriodKind.HOUR);
    Exchange replace = begin(new Request.PutLimit("w", "bill", hourly, 100, null, 1).replacing());
    answer(charge("a", 3), allowed());
    end(replace, new Answer.Limit("bill", hourly, 100, 3));
    LimitUsage empty =
        new LimitUsage(
            "bill", "tokens", 100, 0, 0, 100, START_MS, START_MS + 3_600_000, false, false, 0);
    answer(new Request.ReadUsage("w", nowMs, true), usage(empty, row("tokens", 10, 3, 0)));
    assertThatThrownBy(history::check).hasMessageContaining("the work under this name is 0");
  }

  @Test
  void acceptsARefusalToReadAPeriodThatIsNoLongerKept() {
    refuseToReadAMinuteLimit(Duration.ofMinutes(42));
    history.check();
  }

  @Test
  void catchesARefusalToReadAPeriodThatIsKept() {
    refuseToReadAMinuteLimit(Duration.ofMinutes(39));
    assertBroken("P2");
  }

  @Test
  void acceptsAReadThatLeavesOutAPeriodThatIsNoLongerKept() {
    readAMinuteLimit(Duration.ofMinutes(42), onlyALifetimeLimit());
    history.check();
  }

  @Test
  void catchesAnEmptyReadOfAPeriodThatIsNoLongerKept() {
    readAMinuteLimit(Duration.ofMinutes(42), new Answer.Usage(List.of()));
    assertBroken("P2");
  }

  @Test
  void catchesAReadThatLeavesOutAPeriodThatIsKept() {
    readAMinuteLimit(Duration.ofMinutes(39), onlyALifetimeLimit());
    assertBroken("P2");
  }

  private Answer onlyALifetimeLimit() {
    answer(new Request.PutLimit("v", "all", SPEC, 1, null, 2), new Answer.Limit("all", SPEC, 1, 1));
    return new Answer.Usage(List.of(row("all", 1, 0, 0)));
  }

  private void refuseToReadAMinuteLimit(Duration age) {
    readAMinuteLimit(age, new Answer.Refused(Status.INVALID, ""));
  }

  private void readAMinuteLimit(Duration age, Answer given) {
    LimitSpec spec = LimitSpec.of("tokens", PeriodKind.MINUTE);
    answer(new Request.PutLimit("v", "m", spec, 1, null, 1), new Answer.Limit("m", spec, 1, 1));
    nowMs += age.toMillis();
    answer(new Request.ReadUsage("v", START_MS), given);
  }

  private void overshootBesideARoomyLimit() {
    put("bill", 100);
    answer(reserve("a", 2), held());
    answer(Request.Decide.commit("w", "a", tokens(12)), committed(10, 2));
  }

  private Answer recorded(long charged, long shortfall) {
    return new Answer.Committed(tokens(charged), tokens(shortfall), false, nowMs);
  }

  private static Answer usage(LimitUsage... rows) {
    return new Answer.Usage(List.of(rows));
  }

  private static LimitUsage row(String name, long limit, long used, long overage) {
    return new LimitUsage(
        name, "tokens", limit, used, 0, limit, 0, Answer.NEVER, false, false, overage);
  }

  @Test
  void acceptsAFeedThatPassesAnOpenHold() {
    feedACommitsRowAfter(1_000);
    history.check();
  }

  @Test
  void catchesAFeedThatPassesACommittedHold() {
    feedACommitsRowAfter(1_001);
    assertBroken("feed");
  }

  /** The row comes once complete_through is that far past the commit's answer. */
  private void feedACommitsRowAfter(long millis) {
    history.lineItems().noteItemising("w", tick());
    var row =
        new FeedRow("1", FeedRow.Type.BILLED, "w", "a", tokens(4), nowMs, null, null, Labels.NONE);
    answer(reserve("a", 4), held());
    nowMs += 30_000;
    answer(
        Request.Decide.commit("w", "a", tokens(4)),
        new Answer.Committed(tokens(4), Amounts.NONE, false));
    var late = new LineItemCheck.Overtaken(row, nowMs + millis);
    history.lineItems().noteReaders("w", () -> List.of(row), () -> List.of(late));
  }

  private void assertBroken(String rule) {
    assertThatThrownBy(history::check)
        .isInstanceOfSatisfying(Violation.class, found -> assertThat(found.rule()).isEqualTo(rule));
  }

  private void put(long size) {
    put("tokens", size);
  }

  private void put(String name, long size) {
    answer(
        new Request.PutLimit("w", name, SPEC, size, null, nowMs),
        new Answer.Limit(name, SPEC, size, 1));
  }

  private void answer(Request request, Answer answer) {
    end(begin(request), answer);
  }

  private Exchange begin(Request request) {
    Exchange attempt = new Exchange(request, tick());
    history.addAttempt(attempt);
    return attempt;
  }

  private void end(Exchange exchange, Answer answer) {
    exchange.finish(answer, tick());
  }

  private long tick() {
    return ++nowMs * AuditSettings.MILLI;
  }

  private Answer.Allowed allowed() {
    return new Answer.Allowed(nowMs, null, false);
  }

  private Answer held() {
    return new Answer.Allowed(nowMs, new Answer.HoldView(HoldState.OPEN, nowMs + 60_000), false);
  }

  private Answer denied() {
    return new Answer.Denied(nowMs, "tokens", Answer.NEVER, false);
  }

  private static Answer committed(long charged, long shortfall) {
    return new Answer.Committed(tokens(charged), tokens(shortfall), false);
  }

  private static Answer usage(long limit, long used, long held) {
    return new Answer.Usage(
        List.of(
            new LimitUsage(
                "tokens", "tokens", limit, used, held, limit, 0, Answer.NEVER, false, false, 0)));
  }

  private static Request read() {
    return new Request.ReadUsage("w", null);
  }

  private static Request.Decide charge(String key, long amount) {
    return Request.Decide.charge("w", key, tokens(amount));
  }

  private static Request.Decide reserve(String key, long amount) {
    return Request.Decide.reserve("w", key, tokens(amount), 60_000);
  }

  private static Amounts tokens(long amount) {
    return Amounts.of("tokens", amount);
  }
}
