package io.tallyhall.client;

import static io.tallyhall.client.ScriptedHolds.BUSY;
import static io.tallyhall.client.ScriptedHolds.agree;
import static io.tallyhall.client.ScriptedHolds.bills;
import static io.tallyhall.client.ScriptedHolds.op;
import static io.tallyhall.client.ScriptedHolds.tokens;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.logging.LogManager;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Unchecked work and spools, in what real nodes cannot be made to do on demand. */
class SpoolTest {
  private static final ScopeTerms TERMS =
      ScopeTerms.of("w", tokens(9)).uncheckedAfter(Duration.ofSeconds(8));
  private static final Answer AWAY = new Answer.Retry(Status.BUSY, "away", 10_000_000, null);

  @Test
  void aYoungBillIsSettledWithoutATime() throws IOException {
    try (var node = new ScriptedNode(ScriptedHolds::agree);
        var client = new TallyhallClient(node.settings())) {
      client.settle(
          """
          {"workspace":"w","key":"k","amounts":{"tokens":4},"began_at":"%s","unchecked":false}"""
              .formatted(Instant.now()));
      assertThat(bills(node)).singleElement().extracting(Decide::firstSentAtMs).isEqualTo(0L);
    }
  }

  @Test
  void aRefusalAfterDoubtStartsNoUncheckedWork() throws IOException {
    var isFirst = new AtomicBoolean(true);
    Answer noLimit = new Answer.Refused(Status.NO_LIMIT, "no");
    try (var node = new ScriptedNode(r -> isFirst.getAndSet(false) ? null : noLimit);
        var client = withCap(node, 9)) {
      assertThatThrownBy(() -> client.withStreamReservation(TERMS, hold -> 1))
          .isInstanceOf(RefusedException.class);
    }
  }

  @Test
  void growthOutlastsTheWaitIfTheCapHasNoRoom() throws IOException {
    var isFirst = new AtomicBoolean(true);
    Answer grown =
        new Answer.Reported(tokens(1), new Answer.HoldView(HoldState.OPEN, 0), true, null);
    try (var node =
            new ScriptedNode(
                r ->
                    ((Decide) r).growTo().isEmpty()
                        ? agree(r)
                        : isFirst.getAndSet(false) ? AWAY : grown);
        var client = withCap(node, 0)) {
      Stream<Integer> chunks =
          client.withStreamReservation(
              TERMS.growingBy(tokens(9)),
              hold -> hold.until(Stream.of(1, 2).peek(it -> hold.use("tokens", 10))));
      assertThat(chunks.toList()).hasSize(2);
    }
  }

  @Test
  void aCancelledScopeKeepsItsShareOfTheCap() throws Exception {
    try (var node = new ScriptedNode(r -> op(r) == Op.RESERVE ? AWAY : agree(r));
        var client = withCap(node, 9)) {
      var began = new CompletableFuture<Reservation>();
      var work = new CompletableFuture<Void>();
      var scope =
          client.withStreamReservationAsync(
              TERMS,
              hold -> {
                began.complete(hold);
                return work;
              });
      began.get(30, SECONDS);
      scope.cancel(true);
      assertThatThrownBy(() -> client.withStreamReservation(TERMS, hold -> 1))
          .isInstanceOf(RefusedException.class);
      work.complete(null);
    }
  }

  @Test
  void aFileWithEstimatesWaitsForNoSync(@TempDir Path folder) throws IOException {
    try (var node = new ScriptedNode(r -> AWAY);
        var client =
            new TallyhallClient(
                node.settings().withUnchecked(Unchecked.keptIn(folder, tokens(9))))) {
      client.withStreamReservation(
          TERMS,
          hold -> {
            hold.estimate(tokens(7));
            for (int i = 0; i < 20; i++) {
              hold.keeper.makeLastBill().join();
              assertThat(folder.toFile().list()).hasSize(1);
            }
            return null;
          });
    }
  }

  @Test
  void atAnExitABillThatTheSpoolDoesNotTakeIsLogged() throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Process app =
        new ProcessBuilder(java, "-cp", System.getProperty("java.class.path"), App.class.getName())
            .redirectErrorStream(true)
            .start();
    assertThat(new String(app.getInputStream().readAllBytes(), UTF_8))
        .containsPattern("did not take a bill.*\"tokens\":7");
  }

  private static TallyhallClient withCap(ScriptedNode node, long cap) {
    return new TallyhallClient(
        node.settings().withUnchecked(Unchecked.handedTo(bill -> {}, tokens(cap))));
  }

  static final class App {
    static void main() throws IOException {
      // As logging's own exit hook does.
      LogManager.getLogManager().reset();
      var node = new ScriptedNode(r -> op(r) == Op.RESERVE ? AWAY : BUSY);
      Unchecked full =
          Unchecked.handedTo(
              bill -> {
                throw new IllegalStateException("full");
              },
              tokens(9));
      new TallyhallClient(node.settings().withUnchecked(full))
          .withStreamReservation(
              TERMS,
              hold -> {
                hold.estimate(tokens(7));
                System.exit(0);
                return null;
              });
    }
  }
}
