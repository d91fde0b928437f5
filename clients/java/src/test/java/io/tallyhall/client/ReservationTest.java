package io.tallyhall.client;

import static io.tallyhall.client.ScriptedHolds.BUSY;
import static io.tallyhall.client.ScriptedHolds.RELEASED;
import static io.tallyhall.client.ScriptedHolds.RESERVE;
import static io.tallyhall.client.ScriptedHolds.agree;
import static io.tallyhall.client.ScriptedHolds.billed;
import static io.tallyhall.client.ScriptedHolds.bills;
import static io.tallyhall.client.ScriptedHolds.isFinal;
import static io.tallyhall.client.ScriptedHolds.op;
import static io.tallyhall.client.ScriptedHolds.tokens;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Labels;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ways out of a scoped reservation that a real cluster cannot be made to produce on demand. */
class ReservationTest {
  private static final Request.Decide BRIEF = Request.Decide.reserve("w", "k", tokens(9), 500);
  private static final ScopeClock IMPATIENT =
      new ScopeClock(ClientThread::nowMs, System::currentTimeMillis, 0);
  private static final Duration SHORT = Duration.ofSeconds(2);

  @Test
  void workThatOutlastsItsCancelKeepsItsHoldAndIsBilledAtItsEnd() throws Exception {
    CompletableFuture<Void> reported = new CompletableFuture<>();
    try (var node =
        new ScriptedNode(
            r -> {
              if (op(r) == Op.REPORT) {
                reported.complete(null);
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
        reported.get(30, SECONDS);
        hold.use("tokens", 2);
        assertThat(hold.commit().key()).isEqualTo("k");
      }
      assertThat(billed(node)).containsExactly("REPORT 6");
    }
  }

  @Test
  void aScopeShowsWhenItsHoldWasAdmitted() throws Exception {
    try (var node = new ScriptedNode(ScriptedHolds::agree);
        var client = new TallyhallClient(node.settings())) {
      Reservation ended = client.withReservation(RESERVE, hold -> hold);
      assertThat(ended.decidedAt().toEpochMilli()).isEqualTo(1);
    }
  }

  @Test
  void aQuickScopeMakesTwoCalls() throws Exception {
    try (var node = new ScriptedNode(ScriptedHolds::agree);
        var client = new TallyhallClient(node.settings())) {
      client
          .withStreamReservationAsync(
              RESERVE,
              hold -> {
                hold.use("tokens", 4);
                return CompletableFuture.completedFuture(7);
              })
          .get(30, SECONDS);
      assertThat(node.received).map(ScriptedHolds::op).containsExactly(Op.RESERVE, Op.REPORT);
    }
  }

  @Test
  void runningTotalsAreReportedEvenWhileTheJvmsSharedTimerIsBlocked() throws Exception {
    var reports = new LinkedBlockingQueue<Amounts>();
    var over = new CompletableFuture<Void>();
    var blocker = new CompletableFuture<Void>();
    var unused = blocker.thenRun(over::join);
    blocker.completeOnTimeout(null, 1, TimeUnit.MILLISECONDS);
    try (var node =
            new ScriptedNode(
                r -> {
                  if (op(r) == Op.REPORT && !isFinal(r)) {
                    reports.add(((Request.Decide) r).amounts());
                  }
                  return agree(r);
                });
        var client = new TallyhallClient(node.settings())) {
      client.withStreamReservation(
          RESERVE,
          hold -> {
            hold.use("tokens", 4);
            assertThat(reports.poll(30, SECONDS)).isEqualTo(tokens(4));
            hold.use("tokens", 2);
            assertThat(reports.poll(30, SECONDS)).isEqualTo(tokens(6));
            return 7;
          });
    } finally {
      over.complete(null);
    }
  }

  @Test
  void aScopeTakesNoOwner() throws Exception {
    try (var node = new ScriptedNode(ScriptedHolds::agree);
        var client = new TallyhallClient(node.settings())) {
      assertThatThrownBy(() -> client.withReservation(RESERVE.ownedBy("me"), hold -> 7))
          .hasMessageContaining("takes no owner");
      assertThat(node.received).isEmpty();
    }
  }

  @Test
  void workAfterARecordIsRecordedAsTheDifference() throws Exception {
    try (var node = new ScriptedNode(r -> op(r) == Op.REPORT ? RELEASED : agree(r))) {
      var client = new TallyhallClient(node.settings());
      client.withReservation(
          RESERVE,
          hold -> {
            hold.use("tokens", 4);
            client.close();
            hold.use("tokens", 2);
            return 7;
          });
      assertThat(billed(node)).containsExactly("REPORT 4", "RECORD 4", "RECORD 2");
      assertThat(bills(node))
          .map(Request.Decide::key)
          .startsWith("k", Reservation.recordKey("k"))
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void theBillOfASuspendedMachineIsAsOldAsItsHold() throws Exception {
    Answer longAgo = new Answer.Allowed(1, new Answer.HoldView(HoldState.OPEN, 2), false);
    try (var node = new ScriptedNode(r -> op(r) == Op.RESERVE ? longAgo : agree(r));
        var client = new TallyhallClient(node.settings())) {
      client.withStreamReservationAsync(RESERVE, CompletableFuture::completedFuture).join();
      assertThat(bills(node)).map(Request.Decide::firstSentAtMs).containsExactly(2L);
    }
  }

  @Test
  void closingWaitsForWorkThatEndsSoon() throws Exception {
    try (var node = new ScriptedNode(ScriptedHolds::agree)) {
      var client = new TallyhallClient(node.settings());
      CompletableFuture<Integer> scope =
          client.withReservationAsync(RESERVE, hold -> CompletableFuture.completedFuture(7));
      client.close();
      assertThat(scope.get(30, SECONDS)).isEqualTo(7);
      assertThat(billed(node)).containsExactly("REPORT 9");
    }
  }

  @Test
  void aSettlementThatTimesOutIsResentUntilItIsBilled() throws Exception {
    AtomicBoolean healed = new AtomicBoolean();
    CompletableFuture<Request> billed = new CompletableFuture<>();
    try (var node =
            new ScriptedNode(
                r -> {
                  if (isFinal(r) && healed.get()) {
                    billed.complete(r);
                  }
                  return isFinal(r) && !billed.isDone() ? BUSY : agree(r);
                });
        var client = new TallyhallClient(node.settings().withTimeout(SHORT))) {
      assertThatThrownBy(() -> client.withReservation(RESERVE, hold -> 7))
          .hasMessageContainingAll("not settled", "UNKNOWN");
      healed.set(true);
      assertThat(billed.get(30, SECONDS)).isEqualTo(bills(node).get(0));
      assertThat(billed(node)).containsOnly("REPORT 9");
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
      assertThat(billed(node).contains("RELEASE 0")).isEqualTo(isOurs);
    }
  }

  @Test
  void aFullClientStillSettles() throws Exception {
    AtomicBoolean healed = new AtomicBoolean();
    try (var node = new ScriptedNode(r -> op(r) == Op.CHARGE && !healed.get() ? BUSY : agree(r));
        var client = new TallyhallClient(node.settings().withMaxCalls(1))) {
      CompletableFuture<Decision> filler =
          client.withReservation(RESERVE, hold -> client.chargeAsync("w", tokens(1)));
      assertThat(billed(node)).contains("REPORT 9");
      healed.set(true);
      assertThat(filler.join().allowed()).isTrue();
    }
  }

  @Test
  void aSecondCloseBillsWhatWasCountedSinceTheFirst() throws Exception {
    try (var node = new ScriptedNode(ScriptedHolds::agree)) {
      var client = new TallyhallClient(node.settings());
      client.withReservation(
          RESERVE,
          hold -> {
            hold.use("tokens", 4);
            client.close();
            hold.use("tokens", 2);
            client.close();
            assertThat(billed(node)).containsExactly("REPORT 4", "REPORT 6");
            return 7;
          });
      assertThat(billed(node)).hasSize(2);
    }
  }

  @Test
  void closingThrowsWhatItGaveUpAndLaterWorkIsTriedAgain() throws Exception {
    try (var node = new ScriptedNode(r -> isFinal(r) ? BUSY : agree(r))) {
      var client = new TallyhallClient(node.settings().withTimeout(SHORT));
      TallyhallClient.Work<Integer, RuntimeException> work =
          hold -> {
            hold.use("tokens", 4);
            assertThat(catchThrowableOfType(UnbilledException.class, client::close).bills())
                .map(bill -> bill.firstSentAt(0))
                .containsExactly(Request.Decide.finalReport("w", "k", tokens(4)));
            hold.use("tokens", 2);
            return 7;
          };
      assertThatThrownBy(() -> client.withReservation(RESERVE, work))
          .isInstanceOf(RefusedException.class)
          .hasMessageContaining("UNKNOWN");
      assertThat(billed(node)).endsWith("REPORT 6");
    }
  }

  @Test
  void workThatEndsBehindAResentBillIsLoggedAtOnce() throws Exception {
    AtomicBoolean healed = new AtomicBoolean();
    var logged = new LinkedBlockingQueue<String>();
    Logger logger = Logger.getLogger("tallyhall");
    logger.setFilter(line -> logged.add(line.getMessage()));
    try (var node = new ScriptedNode(r -> isFinal(r) && !healed.get() ? BUSY : agree(r));
        var client = new TallyhallClient(node.settings().withTimeout(SHORT))) {
      var began = new CompletableFuture<Reservation>();
      var unused =
          client.withStreamReservationAsync(
              RESERVE,
              hold -> {
                began.complete(hold);
                return new CompletableFuture<>();
              });
      Reservation hold = began.get(30, SECONDS);
      hold.use("tokens", 4);
      var unawaited = hold.keeper.makeLastBill();
      assertThat(logged.poll(30, SECONDS)).contains("tokens=4");
      hold.use("tokens", 2);
      assertThatThrownBy(hold::commit).hasMessageContaining("UNKNOWN");

      assertThat(logged.poll(30, SECONDS)).contains("tokens=6");
      healed.set(true);
    } finally {
      logger.setFilter(null);
    }
  }

  @Test
  void aBillThatWasGivenUpSaysWhoseWorkItIs() throws Exception {
    Party party = Party.of("annika", "laptop");
    Labels labels = Labels.of(Map.of("model", "large"));
    try (var node = new ScriptedNode(r -> isFinal(r) ? BUSY : agree(r))) {
      var client = new TallyhallClient(node.settings().withTimeout(SHORT));
      assertThatThrownBy(
              () -> client.withReservation(RESERVE.by(party).labelled(labels), hold -> 7))
          .hasMessageContaining("not settled");
      UnbilledException thrown = catchThrowableOfType(UnbilledException.class, client::close);

      Request.Decide bill = thrown.bills().get(0);
      assertThat(thrown).hasMessageContainingAll("annika", "laptop", "large");
      assertThat(thrown.recordFor(bill))
          .isEqualTo(
              Request.Decide.record("w", Reservation.recordKey("k"), tokens(9))
                  .by(party)
                  .labelled(labels)
                  .firstSentAt(bill.firstSentAtMs()));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void abandonedWorkIsStoppedAndWhatFollowsIsBilledToo(boolean streams) throws Exception {
    Semaphore billed = new Semaphore(0);
    try (var node =
            new ScriptedNode(
                r -> {
                  billed.release(isFinal(r) ? 1 : 0);
                  return agree(r);
                });
        var client = new TallyhallClient(node.settings(), IMPATIENT)) {
      var began = new CompletableFuture<Reservation>();
      var work = new CompletableFuture<Integer>();
      Function<Reservation, CompletionStage<Integer>> start =
          hold -> {
            hold.use("tokens", 1);
            began.complete(hold);
            return work;
          };
      var result =
          streams
              ? client.withStreamReservationAsync(BRIEF, start)
              : client.withReservationAsync(BRIEF, start);
      Reservation hold = began.get(30, SECONDS);
      hold.stopped().toCompletableFuture().get(30, SECONDS);
      for (int amount : new int[] {2, 3}) {
        assertThat(billed.tryAcquire(30, SECONDS)).isTrue();
        assertThatThrownBy(() -> hold.use("tokens", amount)).hasMessageContaining("must stop");
      }
      work.complete(7);
      assertThat(result.get(30, SECONDS)).isEqualTo(7);
      assertThat(billed(node)).containsExactly("REPORT 1", "REPORT 3", "REPORT 6");
    }
  }

  @Test
  void workOnAThreadOfItsOwnKeepsItsHoldThroughAnySilence() throws Exception {
    Semaphore extended = new Semaphore(0);
    try (var node =
            new ScriptedNode(
                r -> {
                  extended.release(op(r) == Op.EXTEND ? 1 : 0);
                  return agree(r);
                });
        var client = new TallyhallClient(node.settings(), IMPATIENT)) {
      client.withReservation(
          BRIEF,
          hold -> {
            assertThat(extended.tryAcquire(6, 30, SECONDS)).isTrue();
            hold.use("tokens", 4);
            assertThat(extended.tryAcquire(7, 30, SECONDS)).isTrue();
            assertThat(billed(node)).isEmpty();
            return 7;
          });
      assertThat(billed(node)).containsExactly("REPORT 4");
    }
  }

  @Test
  void aStreamThatEndsLaterCountsFromZero() throws Exception {
    try (var node = new ScriptedNode(ScriptedHolds::agree);
        var client = new TallyhallClient(node.settings())) {
      client
          .withStreamReservationAsync(RESERVE, hold -> CompletableFuture.completedFuture(7))
          .get(30, SECONDS);
      assertThat(billed(node)).containsExactly("REPORT 0");
    }
  }

  @Test
  void workStartsWithoutUsageThatCannotBeReadInAThirdOfTheTimeToLive() throws Exception {
    AtomicBoolean started = new AtomicBoolean();
    Answer usage = new Answer.Usage(List.of());
    try (var node =
            new ScriptedNode(
                r -> r instanceof Request.Decide ? agree(r) : started.get() ? usage : BUSY);
        var client = new TallyhallClient(node.settings().withTimeout(Duration.ofMinutes(1)))) {
      CompletableFuture<Boolean> scope =
          client.withReservationAndUsageAsync(
              Request.Decide.reserve("w", "k", tokens(9), 3_000),
              hold -> CompletableFuture.completedFuture(started.getAndSet(true)));
      assertThat(scope.get(30, SECONDS)).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void closingThrowsTheWorkOnAMeterThatLostItsLimit(boolean released) throws Exception {
    Amounts both = Amounts.of(Map.of("images", 2L, "tokens", 9L));
    Answer noLimit = new Answer.Refused(Status.NO_LIMIT, "no limit", "images");
    try (var node =
        new ScriptedNode(
            r -> {
              Amounts amounts = ((Request.Decide) r).amounts();
              return switch (op(r)) {
                case REPORT -> released ? RELEASED : amounts.equals(both) ? noLimit : agree(r);
                case RECORD -> amounts.has("images") ? noLimit : agree(r);
                default -> agree(r);
              };
            })) {
      var client = new TallyhallClient(node.settings());
      UnbilledException thrown =
          client.withStreamReservation(
              Request.Decide.reserve("w", "k", both, 60_000),
              hold -> {
                both.toMap().forEach(hold::use);
                return catchThrowableOfType(UnbilledException.class, client::close);
              });
      Request.Decide last = bills(node).get(bills(node).size() - 1);
      assertThat(last.key()).isEqualTo(released ? Reservation.recordKey("k") : "k");
      assertThat(last.amounts().toMap())
          .isEqualTo(released ? Map.of("tokens", 9L) : Map.of("images", 0L, "tokens", 9L));
      assertThat(thrown.bills())
          .allMatch(bill -> bill.firstSentAtMs() > 0 && !bill.key().startsWith("record:"))
          .map(bill -> bill.op() + " " + bill.amounts())
          .containsExactly(released ? "RECORD {images=2, tokens=0}" : "REPORT " + both);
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
}
