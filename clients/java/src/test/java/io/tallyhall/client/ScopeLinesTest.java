package io.tallyhall.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
