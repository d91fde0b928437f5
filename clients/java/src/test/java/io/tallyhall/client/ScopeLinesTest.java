package io.tallyhall.client;

import static io.tallyhall.client.ScriptedHolds.RELEASED;
import static io.tallyhall.client.ScriptedHolds.agree;
import static io.tallyhall.client.ScriptedHolds.billed;
import static io.tallyhall.client.ScriptedHolds.isFinal;
import static io.tallyhall.client.ScriptedHolds.op;
import static io.tallyhall.client.ScriptedHolds.tokens;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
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
    try (var node = new ScriptedNode(r -> isFinal(r) ? RELEASED : agree(r));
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
  void noReadFallsBetweenAReportAndItsRecord() throws Exception {
    try (var node = new ScriptedNode(r -> isFinal(r) ? RELEASED : agree(r));
        var client = new TallyhallClient(node.settings())) {
      for (int i = 0; i < 300; i++) {
        var began = new CompletableFuture<Reservation>();
        var unused = start(client, "k" + i, began);
        Reservation hold = began.get(30, SECONDS);
        var unawaited = hold.keeper.makeLastBill();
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
    try (var node = new ScriptedNode(r -> isFinal(r) ? unknownKey : agree(r));
        var client = new TallyhallClient(node.settings())) {
      var began = new CompletableFuture<Reservation>();
      var unused = start(client, "k", began);
      Reservation hold = began.get(30, SECONDS);

      assertThat(hold.commit().key()).isEqualTo(Reservation.recordKey("k"));
      assertThat(hold.logLines()).last().asString().contains("\"record\"", FOUR);
    }
  }

  @Test
  void anUnansweredRecordForAMissingHoldIsGivenUpSinceARestoreMayBringTheHoldBack()
      throws Exception {
    Answer unknownKey = new Answer.Refused(Status.NOT_FOUND, "nothing is recorded under this key");
    Answer lost = new Answer.Retry(Status.UNKNOWN, "lost", 20, null);
    try (var node =
            new ScriptedNode(
                r -> isFinal(r) ? unknownKey : ScriptedHolds.op(r) == Op.RECORD ? lost : agree(r));
        var client = new TallyhallClient(node.settings().withTimeout(Duration.ofSeconds(2)))) {
      var began = new CompletableFuture<Reservation>();
      var unused = start(client, "k", began);

      assertThatThrownBy(began.get(30, SECONDS)::commit)
          .hasMessageContaining("UNKNOWN")
          .hasMessageNotContaining("it is resent");
    }
  }

  @Test
  void theRecordForAVoidedKeyIsAsOldAsItsReport() throws Exception {
    var answer = new AtomicReference<Answer>(new Answer.Retry(Status.UNKNOWN, "lost", 20, null));
    Answer voided = new Answer.Conflict("no hold was granted under this key", null);
    try (var node = new ScriptedNode(r -> isFinal(r) ? answer.getAndSet(voided) : agree(r));
        var client = new TallyhallClient(node.settings())) {
      var began = new CompletableFuture<Reservation>();
      var unused = start(client, "k", began);

      assertThat(began.get(30, SECONDS).commit().key()).isEqualTo(Reservation.recordKey("k"));
      assertThat(
              node.received.stream()
                  .map(Request.Decide.class::cast)
                  .filter(call -> call.isFinal() || call.op() == Op.RECORD)
                  .map(Request.Decide::firstSentAtMs)
                  .distinct())
          .hasSize(1);
    }
  }

  @Test
  void aResentReportThatIsNotFoundDoesNotBecomeARecord() throws Exception {
    var answer = new AtomicReference<Answer>(new Answer.Retry(Status.BUSY, "down", 100, null));
    try (var node = new ScriptedNode(r -> isFinal(r) ? answer.get() : agree(r));
        var client = new TallyhallClient(node.settings().withTimeout(Duration.ofSeconds(3)))) {
      var began = new CompletableFuture<Reservation>();
      var unused = start(client, "k", began);
      Reservation hold = began.get(30, SECONDS);
      assertThatThrownBy(hold::commit).hasMessageContaining("UNKNOWN");
      answer.set(new Answer.Refused(Status.NOT_FOUND, "the workspace has never had a limit"));
      while (client.scopes.size() > 0) {
        Thread.sleep(10);
      }

      assertThat(billed(node)).containsOnly("REPORT 4");
      assertThat(hold.logLines()).singleElement().asString().contains(FOUR, "\"answered\":false");
    }
  }

  @Test
  void workThatWasBilledAfterTheHoldHasALineWithItsOwnTime() throws Exception {
    Answer late = new Answer.Committed(tokens(5), tokens(1), false, 7_000L);
    try (var node =
        new ScriptedNode(r -> ((Request.Decide) r).amounts().equals(tokens(6)) ? late : agree(r))) {
      var client = new TallyhallClient(node.settings());
      var began = new CompletableFuture<Reservation>();
      var unused = start(client, "k", began);
      Reservation hold = began.get(30, SECONDS);
      client.close();
      hold.use("tokens", 2);
      hold.commit();

      String line = "{'workspace':'w','key':'k','op':'report','amounts':{'tokens':%s";
      assertThat(hold.logLines())
          .map(json -> json.replace('"', '\''))
          .containsExactly(
              line.formatted("4},'decided_at':'1970-01-01T00:00:00.001Z','shortfall':{}}"),
              line.formatted("6},'decided_at':'1970-01-01T00:00:07Z','shortfall':{'tokens':1}}"));
      assertThat(hold.decidedAt().toEpochMilli()).isEqualTo(7_000);
    }
  }

  @Test
  void workThatWaitsBehindARecordIsLoggedUnderTheKeyThatWillBillIt() throws Exception {
    var began = new CompletableFuture<Reservation>();
    var logged = new CompletableFuture<List<String>>();
    try (var node =
            new ScriptedNode(
                r -> {
                  if (op(r) == Op.RECORD && !logged.isDone()) {
                    began.join().use("tokens", 2);
                    logged.complete(began.join().logLines());
                  }
                  return isFinal(r) ? RELEASED : agree(r);
                });
        var client = new TallyhallClient(node.settings())) {
      var unused = start(client, "k", began);
      Reservation hold = began.get(30, SECONDS);
      var unawaited = hold.keeper.makeLastBill();

      assertThat(logged.get(30, SECONDS))
          .hasSize(3)
          .last()
          .asString()
          .contains(hold.commit().key(), "\"record\",\"amounts\":{\"tokens\":2}");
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
}
