package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.range.leader.RangeAttempt;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gathered budget has room for ten holds, which keep expiring, while messages take long. */
class FarHoldersTest {
  private static final int REPORT = 0;
  private static final int CLAIMS = 2;
  private static final long HOLD = 100;

  private record Delayed(long dueMs, Rig.SentMessage message) {}

  private final Rig rig = Rig.withLimit(100 * HOLD, 4);
  private final ArrayDeque<Delayed> delayed = new ArrayDeque<>();

  @BeforeEach
  void gatherTheBudget() {
    assertThat(rig.reserve(rig.keyIn(1), 90 * HOLD, 3_600_000).status()).isEqualTo(Status.ALLOWED);
  }

  @AfterEach
  void replicasAgreeAndBudgetIsConserved() {
    rig.assertSound();
  }

  @ParameterizedTest
  @ValueSource(longs = {50, 100, 400})
  void aDenialTakesOneExchangeAtAnyDelay(long delayMs) {
    delay(delayMs, _ -> true);
    keepReserving(8_000);

    List<List<Answer>> calls = keepReserving(4_000);
    keepReserving(2 * delayMs + 50);

    assertDecidedBothWays(calls);
  }

  @ParameterizedTest
  @ValueSource(longs = {400, 1_000})
  void nearHoldersOutwaitAFarOne(long delayMs) {
    delay(delayMs, message -> concerns(3, message));
    keepReserving(20 * delayMs);

    List<List<Answer>> calls = keepReserving(4_000);
    keepReserving(8 * delayMs);

    assertDecidedBothWays(calls);
  }

  @Test
  void aCheckIsDeniedToo() {
    delay(400, _ -> true);
    keepReserving(8_000);

    List<Answer> check = rig.send(Decide.check(SHOP, tokens(10 * HOLD)));
    keepReserving(4_000);

    assertThat(check).extracting(Answer::status).containsExactly(Status.DENIED);
  }

  @Test
  void aMarkBehindALostBatchIsNotBelieved() {
    rig.reserve(rig.keyIn(3), 10 * HOLD, 1_200);
    // The holder learns to be patient, and so sends more batches before it goes back.
    delay(250, message -> concerns(3, message));
    for (int i = 0; i < 11; i++) {
      rig.send(Decide.charge(SHOP, rig.keyIn(3), tokens(HOLD)));
      pass(100);
    }
    Predicate<Rig.SentMessage> slowly = rig.delivers;
    rig.delivers = message -> !isClaimsOf(3, message) && slowly.test(message);
    pass(150);
    rig.delivers = message -> isClaimsOf(3, message) || slowly.test(message);
    pass(300);
    rig.send(Decide.charge(SHOP, rig.keyIn(3), tokens(HOLD)));
    pass(10);

    List<Answer> charge = rig.send(Decide.charge(SHOP, rig.keyIn(2), tokens(HOLD)));
    pass(3_000);

    assertThat(charge).extracting(Answer::status).hasSize(1).doesNotContain(Status.DENIED);
    assertThat(rig.balance(3).held()).as("the lost end is sent again").isZero();
  }

  @Test
  void aBacklogOfClaimsTakesOneExchangeToo() {
    delay(20, _ -> true);
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 4_000; i++) {
      start(Decide.reserve(SHOP, rig.keyIn(2), tokens(HOLD), 60_000), Long.MAX_VALUE, answers);
    }
    rig.settle();
    pass(60);

    assertThat(answers.stream().filter(answer -> !(answer instanceof Answer.Retry)).count())
        .isEqualTo(4_000);
  }

  @Test
  void aVerdictThatComesAfterTheCallersTimeoutIsStillTold() {
    delay(50, _ -> true);
    List<Answer> answers = new ArrayList<>();
    start(Decide.charge(SHOP, rig.keyIn(2), tokens(HOLD)), rig.nanos() + 30_000_000, answers);
    pass(150);

    assertThat(answers).extracting(Answer::status).containsExactly(Status.ALLOWED);
  }

  @Test
  void readsOfABusyWorkspaceWaitForNoTimer() {
    for (int i = 0; i < 100; i++) {
      for (int charge = 0; charge < 4; charge++) {
        rig.charge(rig.keyIn(0), 1);
      }
      List<Answer> read = rig.send(new Request.ReadUsage(SHOP, null));
      rig.settle();

      assertThat(read).extracting(Answer::status).containsExactly(Status.OK);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {10, 20, 40, 60})
  void aStreamOfGrantsKeepsNoFarKeyOut(long delayMs) {
    PlansTest.decided(rig, new Request.Grant(SHOP, "tokens", "first", HOLD));
    // A claim waits for its holder's log, so the answer to a census gets home before it.
    List<Rig.SentMessage> inTheLog = new ArrayList<>();
    delay(delayMs, message -> concerns(2, message));
    Predicate<Rig.SentMessage> slowly = rig.delivers;
    rig.delivers =
        message -> isClaimsOf(2, message) ? !inTheLog.add(message) : slowly.test(message);
    List<List<Answer>> calls = new ArrayList<>();
    for (int i = 0; i < 250; i++) {
      List<Answer> grant = rig.send(new Request.Grant(SHOP, "tokens", "top-up" + i, 1));
      if (i % 10 == 9 && 30 < i && i < 180) {
        calls.addAll(List.of(grant, rig.send(Decide.charge(SHOP, rig.keyIn(2), tokens(1)))));
      }
      List<Rig.SentMessage> logged = List.copyOf(inTheLog);
      inTheLog.clear();
      pass(10);
      logged.forEach(claims -> delayed.add(new Delayed(rig.millis() + delayMs + 10, claims)));
    }

    assertThat(calls.stream().flatMap(List::stream).map(Answer::status))
        .hasSize(30)
        .containsOnly(Status.GRANTED, Status.ALLOWED);
  }

  private void start(Request request, long deadlineNanos, List<Answer> answers) {
    rig.service.attempt(RangeAttempt.of(request, request.position(), deadlineNanos, answers::add));
  }

  private static void assertDecidedBothWays(List<List<Answer>> calls) {
    assertThat(calls.stream().map(call -> call.stream().map(Answer::status).toList()).distinct())
        .containsExactlyInAnyOrder(List.of(Status.ALLOWED), List.of(Status.DENIED));
  }

  /** In each range in turn. Their times to live differ, so that they never all expire together. */
  private List<List<Answer>> keepReserving(long forMs) {
    List<List<Answer>> calls = new ArrayList<>();
    for (int i = 0; i < forMs / 10; i++) {
      long ttlMs = 2_000 + i * 397L % 2_000;
      calls.add(
          rig.send(Decide.reserve(SHOP, rig.keyIn(i % rig.ranges.size()), tokens(HOLD), ttlMs)));
      pass(10);
    }
    return calls;
  }

  private void delay(long delayMs, Predicate<Rig.SentMessage> which) {
    rig.delivers =
        message ->
            !(which.test(message) && delayed.add(new Delayed(rig.millis() + delayMs, message)));
  }

  private void pass(long millis) {
    for (long left = millis; left > 0; left -= 10) {
      rig.pass(10);
      while (!delayed.isEmpty() && delayed.getFirst().dueMs <= rig.millis()) {
        rig.deliver(delayed.remove().message);
      }
      rig.settle();
    }
  }

  private boolean isClaimsOf(int range, Rig.SentMessage message) {
    return message.message()[1] == CLAIMS && concerns(range, message);
  }

  /** A message to home begins with its format, its kind, the workspace and the holder. */
  private boolean concerns(int range, Rig.SentMessage message) {
    ByteReader in = new ByteReader(message.message());
    in.u8();
    int kind = in.u8();
    in.string();
    Position holder = kind == REPORT || kind == CLAIMS ? Position.read(in) : message.to();
    return rig.ranges.get(range).bounds.contains(holder);
  }
}
