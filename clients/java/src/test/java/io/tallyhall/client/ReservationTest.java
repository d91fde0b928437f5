package io.tallyhall.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ways out of a scoped reservation that a real cluster cannot be made to produce on demand. */
class ReservationTest {
  private static final Request.Decide RESERVE = Request.Decide.reserve("w", "k", tokens(9), 60_000);
  private static final Request.Decide BRIEF = Request.Decide.reserve("w", "k", tokens(9), 500);
  private static final Duration SHORT = Duration.ofSeconds(2);

  @Test
  void cancellingDuringTheWorkSettlesAtOnceAndTheRestIsRecorded() throws Exception {
    CompletableFuture<Void> committed = new CompletableFuture<>();
    try (var node =
        new ScriptedNode(
            r -> {
              if (op(r) == Op.COMMIT) {
                committed.complete(null);
              }
              return agree(r);
            })) {
      try (var client = new TallyhallClient(node.settings())) {
        CompletableFuture<Reservation> started = new CompletableFuture<>();
        CompletableFuture<Void> work = new CompletableFuture<>();
        CompletableFuture<Void> scope =
            client.withReservationAsync(
                RESERVE,
                hold -> {
                  hold.use("tokens", 4);
                  started.complete(hold);
                  return work;
                });
        Reservation hold = started.get(30, SECONDS);
        scope.cancel(true);
        committed.get(30, SECONDS);
        hold.use("tokens", 2);
        assertThat(hold.commit().key()).isEqualTo(Reservation.recordKey("k"));
      }
      assertThat(sent(node))
          .containsExactly("RESERVE {tokens=9}", "COMMIT {tokens=4}", "RECORD {tokens=2}");
    }
  }

  @Test
  void aScopeShowsWhenItsHoldWasAdmitted() throws Exception {
    try (var node = new ScriptedNode(ReservationTest::agree);
        var client = new TallyhallClient(node.settings())) {
      Reservation ended = client.withReservation(RESERVE, hold -> hold);
      assertThat(ended.decidedAt().toEpochMilli()).isEqualTo(1);
    }
  }

  @Test
  void waitingWorkIsLoggedAsItWillBeRecorded() throws Exception {
    var began = new CompletableFuture<Reservation>();
    var logged = new CompletableFuture<List<String>>();
    try (var node =
            new ScriptedNode(
                request -> {
                  if (op(request) == Op.RELEASE && !logged.isDone()) {
                    began.join().use("tokens", 4);
                    logged.complete(began.join().logLines());
                  }
                  return agree(request);
                });
        var client = new TallyhallClient(node.settings())) {
      CompletableFuture<Object> scope =
          client.withReservationAsync(
              RESERVE,
              hold -> {
                began.complete(hold);
                return new CompletableFuture<>();
              });
      Reservation hold = began.get(30, SECONDS);
      scope.cancel(true);
      List<String> lines = logged.get(30, SECONDS);
      assertThat(lines).hasSize(2);
      assertThat(lines.get(0)).contains("\"release\",\"amounts\":{\"tokens\":9}");
      assertThat(lines.get(1))
          .contains(hold.commit().key(), "\"record\",\"amounts\":{\"tokens\":4}");
    }
  }

  @Test
  void closingWaitsForWorkThatEndsSoon() throws Exception {
    try (var node = new ScriptedNode(ReservationTest::agree)) {
      var client = new TallyhallClient(node.settings());
      CompletableFuture<Integer> scope =
          client.withReservationAsync(RESERVE, hold -> CompletableFuture.completedFuture(7));
      client.close();
      assertThat(scope.get(30, SECONDS)).isEqualTo(7);
      assertThat(sent(node)).containsExactly("RESERVE {tokens=9}", "COMMIT {tokens=9}");
    }
  }

  @Test
  void aSettlementThatTimesOutIsResentUntilItIsBilled() throws Exception {
    AtomicBoolean healed = new AtomicBoolean();
    CompletableFuture<Request> recorded = new CompletableFuture<>();
    Answer busy = new Answer.Retry(Status.BUSY, "busy", 50, null);
    try (var node =
            new ScriptedNode(
                r -> {
                  if (op(r) == Op.RECORD) {
                    recorded.complete(r);
                  }
                  Answer late = healed.get() ? new Answer.Closed(Status.EXPIRED, true) : busy;
                  return op(r) == Op.COMMIT ? late : agree(r);
                });
        var client = new TallyhallClient(node.settings().withTimeout(SHORT))) {
      assertThatThrownBy(() -> client.withReservation(RESERVE, hold -> 7))
          .hasMessageContainingAll("not settled", "UNKNOWN");
      healed.set(true);
      Request.Decide record = (Request.Decide) recorded.get(30, SECONDS);
      assertThat(record.key()).isEqualTo(Reservation.recordKey("k"));
      assertThat(record.amounts()).isEqualTo(tokens(9));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReserveLeftInDoubtIsReleasedOnlyIfTheHoldIsOurs(boolean isOurs) throws Exception {
    AtomicBoolean healed = new AtomicBoolean();
    CompletableFuture<Void> asked = new CompletableFuture<>();
    Answer unknown = new Answer.Retry(Status.UNKNOWN, "unknown", 50, null);
    try (var node =
        new ScriptedNode(
            r -> {
              if (!healed.get()) {
                return unknown;
              }
              asked.complete(null);
              return isOurs ? agree(r) : new Answer.Conflict("no", HoldState.OPEN);
            })) {
      try (var client = new TallyhallClient(node.settings().withTimeout(SHORT))) {
        assertThatThrownBy(() -> client.withReservation(RESERVE, hold -> 7))
            .hasMessageContainingAll("nothing was reserved", "UNKNOWN");
        healed.set(true);
        asked.get(30, SECONDS);
      }
      assertThat(sent(node).contains("RELEASE {}")).isEqualTo(isOurs);
    }
  }

  @Test
  void aFullClientStillSettles() throws Exception {
    Answer busy = new Answer.Retry(Status.BUSY, "busy", 50, null);
    AtomicBoolean healed = new AtomicBoolean();
    try (var node = new ScriptedNode(r -> op(r) == Op.CHARGE && !healed.get() ? busy : agree(r));
        var client = new TallyhallClient(node.settings().withMaxCalls(1))) {
      CompletableFuture<Decision> filler =
          client.withReservation(RESERVE, hold -> client.chargeAsync("w", tokens(1)));
      assertThat(sent(node)).contains("COMMIT {tokens=9}");
      healed.set(true);
      assertThat(filler.join().allowed()).isTrue();
    }
  }

  @Test
  void aSecondCloseBillsWhatWasCountedSinceTheFirst() throws Exception {
    try (var node = new ScriptedNode(ReservationTest::agree)) {
      var client = new TallyhallClient(node.settings());
      client.withReservation(
          RESERVE,
          hold -> {
            hold.use("tokens", 4);
            client.close();
            hold.use("tokens", 2);
            client.close();
            assertThat(bills(node)).containsExactly("k 4", Reservation.recordKey("k") + " 2");
            return 7;
          });
      assertThat(bills(node)).hasSize(2);
    }
  }

  @Test
  void closingThrowsWhatItGaveUpAndLaterWorkLeavesThatCommitsRecordKeyFree() throws Exception {
    Answer busy = new Answer.Retry(Status.BUSY, "busy", 50, null);
    try (var node = new ScriptedNode(r -> op(r) == Op.COMMIT ? busy : agree(r))) {
      var client = new TallyhallClient(node.settings().withTimeout(SHORT));
      TallyhallClient.Work<Integer, RuntimeException> work =
          hold -> {
            hold.use("tokens", 4);
            assertThat(catchThrowableOfType(UnbilledException.class, client::close).bills())
                .map(bill -> bill.firstSentAt(0))
                .containsExactly(Request.Decide.commit("w", "k", tokens(4)));
            hold.use("tokens", 2);
            return 7;
          };
      assertThatThrownBy(() -> client.withReservation(RESERVE, work))
          .isInstanceOf(RefusedException.class)
          .hasMessageContaining("UNKNOWN");
      assertThat(bills(node)).endsWith(Reservation.recordKey(Reservation.recordKey("k")) + " 2");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void abandonedWorkIsBilledAndSoIsWhatFollows(boolean streams) throws Exception {
    Semaphore billed = new Semaphore(0);
    try (var node =
            new ScriptedNode(
                r -> {
                  billed.release(op(r) == Op.COMMIT || op(r) == Op.RECORD ? 1 : 0);
                  return agree(r);
                });
        var client = new TallyhallClient(node.settings(), 0)) {
      TallyhallClient.Work<Integer, InterruptedException> work =
          hold -> {
            for (int amount = 1; amount <= 2; amount++) {
              hold.use("tokens", amount);
              assertThat(billed.tryAcquire(30, SECONDS)).isTrue();
            }
            hold.use("tokens", 3);
            return 7;
          };
      assertThat(
              streams
                  ? client.withStreamReservation(BRIEF, work)
                  : client.withReservation(BRIEF, work))
          .isEqualTo(7);
      String second = Reservation.recordKey("k");
      assertThat(bills(node))
          .containsExactly("k 1", second + " 2", Reservation.recordKey(second) + " 3");
    }
  }

  @Test
  void silenceKeepsTheHoldIfItWasAnnouncedOrNothingWasCounted() throws Exception {
    Semaphore extended = new Semaphore(0);
    try (var node =
            new ScriptedNode(
                r -> {
                  extended.release(op(r) == Op.EXTEND ? 1 : 0);
                  return agree(r);
                });
        var client = new TallyhallClient(node.settings(), 0)) {
      client.withReservation(
          BRIEF,
          hold -> {
            assertThat(extended.tryAcquire(6, 30, SECONDS)).isTrue();
            hold.extend(Duration.ofMinutes(10));
            hold.use("tokens", 4);
            assertThat(extended.tryAcquire(7, 30, SECONDS)).isTrue();
            assertThat(bills(node)).isEmpty();
            return 7;
          });
      assertThat(bills(node)).containsExactly("k 4");
    }
  }

  @Test
  void aStreamThatEndsLaterCountsFromZero() throws Exception {
    try (var node = new ScriptedNode(ReservationTest::agree);
        var client = new TallyhallClient(node.settings())) {
      client
          .withStreamReservationAsync(RESERVE, hold -> CompletableFuture.completedFuture(7))
          .get(30, SECONDS);
      assertThat(bills(node)).containsExactly("k 0");
    }
  }

  @Test
  void workStartsWithoutUsageThatCannotBeReadInAThirdOfTheTimeToLive() throws Exception {
    AtomicBoolean started = new AtomicBoolean();
    Answer busy = new Answer.Retry(Status.BUSY, "busy", 50, null);
    Answer usage = new Answer.Usage(List.of());
    try (var node =
            new ScriptedNode(
                r -> r instanceof Request.Decide ? agree(r) : started.get() ? usage : busy);
        var client = new TallyhallClient(node.settings().withTimeout(Duration.ofMinutes(1)))) {
      CompletableFuture<Boolean> scope =
          client.withReservationAndUsageAsync(
              Request.Decide.reserve("w", "k", tokens(9), 3_000),
              hold -> CompletableFuture.completedFuture(started.getAndSet(true)));
      assertThat(scope.get(30, SECONDS)).isFalse();
    }
  }

  @Test
  void closingThrowsTheWorkOnAMeterThatLostItsLimit() throws Exception {
    Amounts both = Amounts.of(Map.of("images", 2L, "tokens", 9L));
    Answer noLimit = new Answer.Refused(Status.NO_LIMIT, "no limit on the meter images");
    try (var node =
        new ScriptedNode(
            r ->
                switch (op(r)) {
                  case COMMIT -> new Answer.Closed(Status.EXPIRED, true);
                  case RECORD -> ((Request.Decide) r).amounts().equals(both) ? noLimit : agree(r);
                  default -> agree(r);
                })) {
      var client = new TallyhallClient(node.settings());
      String key = Reservation.recordKey("k");
      UnbilledException thrown =
          client.withStreamReservation(
              Request.Decide.reserve("w", "k", both, 60_000),
              hold -> {
                both.toMap().forEach(hold::use);
                return catchThrowableOfType(UnbilledException.class, client::close);
              });
      assertThat(bills(node)).containsExactly("k 9", key + " 9", key + " 9");
      assertThat(thrown.bills())
          .allMatch(bill -> bill.firstSentAtMs() > 0)
          .map(bill -> bill.firstSentAt(0))
          .containsExactly(
              Request.Decide.record("w", Reservation.recordKey(key), Amounts.of("images", 2)));
    }
  }

  @Test
  void workDoesNotStartOnAHoldThatExpiredOnTheWay() throws Exception {
    Answer expired = new Answer.Closed(Status.EXPIRED, true);
    try (var node = new ScriptedNode(r -> op(r) == Op.EXTEND ? expired : agree(r));
        var client = new TallyhallClient(node.settings())) {
      Request.Decide instant = Request.Decide.reserve("w", "k", tokens(9), 1);
      assertThatThrownBy(() -> client.withReservation(instant, hold -> 7))
          .hasMessageContaining("the hold has already ended");
    }
  }

  private static List<String> bills(ScriptedNode node) {
    return node.received.stream()
        .map(Request.Decide.class::cast)
        .filter(r -> r.op() == Op.COMMIT || r.op() == Op.RECORD)
        .map(r -> r.key() + " " + r.amounts().get("tokens"))
        .toList();
  }

  private static Answer agree(Request request) {
    return switch (op(request)) {
      case COMMIT, RECORD ->
          new Answer.Committed(((Request.Decide) request).amounts(), Amounts.NONE, false);
      case RELEASE -> new Answer.Closed(Status.RELEASED, false);
      case EXTEND -> new Answer.Extended(3);
      default -> new Answer.Allowed(1, new Answer.HoldView(HoldState.OPEN, 2), false);
    };
  }

  private static List<String> sent(ScriptedNode node) {
    return node.received.stream().map(r -> op(r) + " " + ((Request.Decide) r).amounts()).toList();
  }

  private static Op op(Request request) {
    return ((Request.Decide) request).op();
  }

  private static Amounts tokens(long amount) {
    return Amounts.of("tokens", amount);
  }
}
