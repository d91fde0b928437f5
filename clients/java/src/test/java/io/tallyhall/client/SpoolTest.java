package io.tallyhall.client;

import static io.tallyhall.client.ScriptedHolds.BUSY;
import static io.tallyhall.client.ScriptedHolds.agree;
import static io.tallyhall.client.ScriptedHolds.bills;
import static io.tallyhall.client.ScriptedHolds.op;
import static io.tallyhall.client.ScriptedHolds.tokens;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.logging.LogManager;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
            client.scopes.billsEachUse = true;
            for (int i = 0; i < 20; i++) {
              hold.keeper.makeLastBill().join();
              assertThat(folder.toFile().list()).hasSize(1);
            }
            return null;
          });
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFunctionGetsNoEstimateWhileAUsageMayCome(boolean exits) throws IOException {
    var kept = new CopyOnWriteArrayList<String>();
    Unchecked queue = Unchecked.handedTo(kept::add, tokens(9));
    try (var node = new ScriptedNode(r -> AWAY);
        var client = new TallyhallClient(node.settings().withUnchecked(queue))) {
      client.withStreamReservation(
          TERMS,
          hold -> {
            hold.estimate(tokens(7));
            client.scopes.billsEachUse = exits;
            hold.keeper.makeLastBill().join();
            hold.set(tokens(4));
            return null;
          });
    }
    assertThat(kept).isNotEmpty().allMatch(bill -> bill.contains("\"tokens\":4"));
  }

  @Test
  void aCloseReportsNoEstimate() throws IOException {
    try (var node = new ScriptedNode(ScriptedHolds::agree);
        var client = new TallyhallClient(node.settings())) {
      client.withStreamReservation(
          ScopeTerms.of("w", tokens(9)),
          hold -> {
            hold.estimate(tokens(7));
            hold.keeper.makeLastBill().join();
            hold.set(tokens(4));
            return null;
          });
      assertThat(node.received).noneMatch(it -> ((Decide) it).amounts().equals(tokens(7)));
    }
  }

  @Test
  void atAnExitAUsageLowersTheFileBeforeTheJvmCanHalt(@TempDir Path folder) throws IOException {
    try (var node = new ScriptedNode(ScriptedHolds::agree);
        var client =
            new TallyhallClient(
                node.settings().withUnchecked(Unchecked.keptIn(folder, tokens(9))))) {
      client.withStreamReservation(
          TERMS,
          hold -> {
            client.scopes.billsEachUse = true;
            hold.estimate(tokens(7));
            // As the guard does if a report is slow.
            requireNonNull(hold.keeper.fallback).keep(tokens(7)).join();
            hold.set(tokens(4));
            try (var files = Files.list(folder)) {
              assertThat(files.filter(it -> it.toString().endsWith(".json")))
                  .map(it -> textOrNothing(it))
                  .noneMatch(text -> text.contains("\"tokens\":7"));
            }
            return null;
          });
    }
  }

  @Test
  void aUsageAfterTheEstimatesWereBilledBillsNoTokenTwice() throws IOException {
    Amounts kinds =
        Amounts.of(Map.of("input_tokens", 9L, "cached_tokens", 0L, "output_tokens", 9L));
    try (var node = new ScriptedNode(ScriptedHolds::agree);
        var client = new TallyhallClient(node.settings())) {
      client.withStreamReservation(
          ScopeTerms.of("w", kinds),
          hold -> {
            var call = new ModelCall(hold, "word".repeat(10));
            // As when the work is abandoned.
            hold.keeper.tally.adopt(true);
            call.used(12, 8, 5);
            return null;
          });
      assertThat(bills(node).get(0).amounts().toMap())
          .isEqualTo(Map.of("input_tokens", 10L, "cached_tokens", 2L, "output_tokens", 5L));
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

  private static String textOrNothing(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException replacedMeanwhile) {
      return "";
    }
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
                hold.use("tokens", 7);
                System.exit(0);
                return null;
              });
    }
  }
}
