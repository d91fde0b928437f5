package io.tallyhall.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** Once a scope is over, its lines have its work, at whatever instant they are read. */
class ScopeLinesTest {
  private static final String FOUR = "\"amounts\":{\"tokens\":4}";

  @Test
  void theCallbackOfACancelledScopeFindsItsWork() throws Exception {
    try (var node = new ScriptedNode(ScopeLinesTest::expireHolds);
        var client = new TallyhallClient(node.settings())) {
      var began = new CompletableFuture<Reservation>();
      CompletableFuture<Object> scope = start(client, "k", began);
      Reservation hold = began.get(30, SECONDS);
      CompletableFuture<List<String>> logged = scope.handle((value, failure) -> hold.logLines());

      scope.cancel(true);

      assertThat(logged.get(30, SECONDS)).singleElement().asString().contains(FOUR);
      hold.commit();
      assertThat(hold.logLines()).hasSize(2).noneMatch(line -> line.contains("answered"));
    }
  }

  @Test
  void noReadFallsBetweenACommitAndItsRecord() throws Exception {
    try (var node = new ScriptedNode(ScopeLinesTest::expireHolds);
        var client = new TallyhallClient(node.settings())) {
      for (int i = 0; i < 300; i++) {
        var began = new CompletableFuture<Reservation>();
        CompletableFuture<Object> scope = start(client, "k" + i, began);
        Reservation hold = began.get(30, SECONDS);
        scope.cancel(true);
        List<String> lines;
        do {
          lines = hold.logLines();
          assertThat(lines).filteredOn(line -> line.contains(FOUR)).hasSize(1);
        } while (lines.get(lines.size() - 1).contains("\"answered\":false"));
        assertThat(lines.get(lines.size() - 1)).contains("\"record\"", "\"shortfall\":{}");
      }
    }
  }

  @Test
  void workIsRecordedIfARestoredClusterLacksItsHold() throws Exception {
    Answer unknownKey = new Answer.Refused(Status.NOT_FOUND, "nothing is recorded under this key");
    try (var node =
            new ScriptedNode(
                r -> ((Request.Decide) r).op() == Op.COMMIT ? unknownKey : expireHolds(r));
        var client = new TallyhallClient(node.settings())) {
      var began = new CompletableFuture<Reservation>();
      var unused = start(client, "k", began);
      Reservation hold = began.get(30, SECONDS);

      assertThat(hold.commit().key()).isEqualTo(Reservation.recordKey("k"));
      assertThat(hold.logLines()).last().asString().contains("\"record\"", FOUR);
    }
  }

  @Test
  void theRecordForAVoidedKeyIsAsOldAsItsCommit() throws Exception {
    var answer = new AtomicReference<Answer>(new Answer.Retry(Status.UNKNOWN, "lost", 20, null));
    Answer voided = new Answer.Conflict("no hold was granted under this key", null);
    try (var node =
            new ScriptedNode(
                r ->
                    ((Request.Decide) r).op() == Op.COMMIT
                        ? answer.getAndSet(voided)
                        : expireHolds(r));
        var client = new TallyhallClient(node.settings())) {
      var began = new CompletableFuture<Reservation>();
      var unused = start(client, "k", began);

      assertThat(began.get(30, SECONDS).commit().key()).isEqualTo(Reservation.recordKey("k"));
      assertThat(
              node.received.stream()
                  .map(Request.Decide.class::cast)
                  .filter(call -> call.op() == Op.COMMIT || call.op() == Op.RECORD)
                  .map(Request.Decide::firstSentAtMs)
                  .distinct())
          .hasSize(1);
    }
  }

  @Test
  void aResentCommitThatIsNotFoundDoesNotBecomeARecord() throws Exception {
    var answer = new AtomicReference<Answer>(new Answer.Retry(Status.BUSY, "down", 100, null));
    try (var node =
            new ScriptedNode(
                r -> ((Request.Decide) r).op() == Op.COMMIT ? answer.get() : expireHolds(r));
        var client = new TallyhallClient(node.settings().withTimeout(Duration.ofSeconds(3)))) {
      var reserve = Request.Decide.reserve("w", "k", Amounts.of("tokens", 9), 60_000);
      var keeper = new HoldKeeper(client, reserve, false, false, HoldKeeper.MIN_IDLE_MS);
      CompletableFuture<Void> kept = keeper.keep(false);
      keeper.reserved.get(30, SECONDS);
      keeper.end(true).get(30, SECONDS);
      answer.set(new Answer.Refused(Status.NOT_FOUND, "the workspace has never had a limit"));
      kept.get(30, SECONDS);

      assertThat(node.received)
          .extracting(r -> ((Request.Decide) r).op())
          .doesNotContain(Op.RECORD);
    }
  }

  @Test
  void workThatIsLoggedAsOwedIsBilledUnderThatKey() throws Exception {
    var closing = new CompletableFuture<HoldKeeper>();
    var owed = new CompletableFuture<List<Request.Decide>>();
    try (var node =
            new ScriptedNode(
                request -> {
                  Request.Decide call = (Request.Decide) request;
                  if (call.op() != Op.COMMIT) {
                    return expireHolds(call);
                  }
                  closing.join().use("tokens", 2);
                  closing.join().logOwed();
                  owed.complete(closing.join().unbilled());
                  return new Answer.Committed(call.amounts(), Amounts.NONE, false);
                });
        var client = new TallyhallClient(node.settings())) {
      var reserve = Request.Decide.reserve("w", "k", Amounts.of("tokens", 9), 60_000);
      var keeper = new HoldKeeper(client, reserve, false, false, HoldKeeper.MIN_IDLE_MS);
      closing.complete(keeper);
      var unused = keeper.keep(false);
      keeper.reserved.get(30, SECONDS);
      keeper.use("tokens", 4);
      keeper.billNow().get(30, SECONDS);
      keeper.end(true).get(30, SECONDS);

      assertThat(node.received)
          .last()
          .extracting(record -> ((Request.Decide) record).key())
          .isEqualTo(owed.get().get(1).key());
    }
  }

  private static CompletableFuture<Object> start(
      TallyhallClient client, String key, CompletableFuture<Reservation> began) {
    return client.withReservationAsync(
        Request.Decide.reserve("w", key, Amounts.of("tokens", 9), 60_000),
        hold -> {
          hold.use("tokens", 4);
          began.complete(hold);
          return new CompletableFuture<>();
        });
  }

  private static Answer expireHolds(Request request) {
    Request.Decide call = (Request.Decide) request;
    return switch (call.op()) {
      case COMMIT -> new Answer.Closed(Status.EXPIRED, false);
      case RECORD -> new Answer.Committed(call.amounts(), Amounts.NONE, false);
      default -> new Answer.Allowed(1, new Answer.HoldView(HoldState.OPEN, 2), false);
    };
  }
}
