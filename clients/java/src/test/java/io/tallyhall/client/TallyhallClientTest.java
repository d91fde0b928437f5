package io.tallyhall.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufAllocator;
import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.wire.ClusterName;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;

class TallyhallClientTest {
  private static final Amounts ONE = Amounts.of("tokens", 1);
  private static final Answer ALLOWED = new Answer.Allowed(1, null, false);

  @Test
  void concurrentCallsShareFramesAndEachGetsItsOwnAnswer() throws IOException {
    try (var node =
            new ScriptedNode(
                r -> new Answer.Allowed(((Request.Decide) r).amounts().value(0), null, false));
        var client = new TallyhallClient(node.settings().withToken("secret"))) {
      List<CompletableFuture<Decision>> calls =
          IntStream.range(0, 20_000)
              .mapToObj(i -> client.chargeAsync("w", Amounts.of("t", i)))
              .toList();
      for (int i = 0; i < calls.size(); i++) {
        assertThat(calls.get(i).join().answer()).isEqualTo(new Answer.Allowed(i, null, false));
      }
      assertThat(node.frames.get()).isLessThan(calls.size());
      assertThat(node.token).isEqualTo("secret");
    }
  }

  @Test
  void aChangeWhoseFutureIsCancelledIsNotSent() throws IOException {
    CompletableFuture<Answer> ticket = new CompletableFuture<>();
    try (var node = new ScriptedNode(r -> ticket.join())) {
      try (var client = new TallyhallClient(node.settings())) {
        client.sendAsync(new Request.DeleteLimit("w", "t", null, 1)).cancel(false);
        ticket.complete(new Answer.Ticket(7));
      }
      assertThat(node.received).noneMatch(Request.LimitChange.class::isInstance);
    }
  }

  @Test
  void theUsageAfterASettlementHasTheRowsOfTheKeysSubject() throws IOException {
    Party ann = Party.of("ann", null);
    Answer found = new Answer.Found(Status.ALLOWED, ONE, 1, null, ONE).by(ann);
    try (var node =
            new ScriptedNode(
                r ->
                    r instanceof Request.Decide call
                        ? call.isFinal() ? ScriptedHolds.agree(call) : found
                        : new Answer.Usage(List.of()));
        var client = new TallyhallClient(node.settings())) {
      assertThat(client.decideWithUsage(Request.Decide.finalReport("w", "k", ONE)).usage())
          .isNotNull();
      assertThat(node.received).containsAll(ann.usageReads("w"));
    }
  }

  @Test
  void workThatOutlastsItsClientKeepsToItsCluster() throws IOException {
    try (var node = new ScriptedNode(ScriptedHolds::agree)) {
      node.cluster = new ClusterName(2, 1);
      var client = new TallyhallClient(node.settings().withTimeout(Duration.ofSeconds(2)));
      TallyhallClient.Work<Integer, RuntimeException> work =
          hold -> {
            client.close();
            node.cluster = new ClusterName(1, 0);
            return 7;
          };

      assertThatThrownBy(() -> client.withReservation(ScriptedHolds.RESERVE, work))
          .hasMessageContaining("earlier epoch");
    }
  }

  @Test
  void aLostAnswerIsAskedForAgainWithTheSameKey() throws IOException {
    AtomicInteger seen = new AtomicInteger();
    try (var node = new ScriptedNode(r -> seen.incrementAndGet() == 1 ? null : ALLOWED);
        var client = new TallyhallClient(node.settings())) {
      assertThat(client.charge("w", ONE).allowed()).isTrue();
      assertThat(node.received).hasSize(2).containsOnly(node.received.element());
    }
  }

  @Test
  void aSilentConnectionIsReplacedIfTheNodeGreetsANewOne() throws IOException {
    AtomicInteger seen = new AtomicInteger();
    try (var node = new ScriptedNode(r -> seen.incrementAndGet() == 1 ? null : ALLOWED);
        var client = new TallyhallClient(node.settings().withTimeout(Duration.ofSeconds(12)))) {
      node.forgetsConnection.set(true);
      assertThat(client.charge("w", ONE).allowed()).isTrue();
    }
  }

  @Test
  void givingUpInDoubtClosesTheKey() throws IOException {
    Answer voided = new Answer.Closed(Status.VOIDED, false);
    try (var node = new ScriptedNode(r -> ((Request.Decide) r).finishOnly() ? voided : null);
        var client = new TallyhallClient(node.settings().withTimeout(Duration.ofSeconds(2)))) {
      assertThat(client.charge("w", ONE).answer()).isEqualTo(voided);
    }
  }

  @Test
  void aRouteIntoAnotherClusterIsNotFollowed() throws IOException {
    try (var seed = new ScriptedNode(r -> ALLOWED);
        var stranger = new ScriptedNode(r -> ALLOWED);
        var client = new TallyhallClient(seed.settings())) {
      seed.cluster = new ClusterName(1, 0);
      seed.leader = stranger;
      stranger.cluster = new ClusterName(2, 0);
      assertThat(client.charge("w", ONE).allowed()).isTrue();
      assertThat(stranger.frames).hasValue(0);
    }
  }

  @Test
  void workAfterACloseReachesNodesThatAreNoSeeds() throws IOException {
    try (var other = new ScriptedNode(ScriptedHolds::agree)) {
      var seed = new ScriptedNode(ScriptedHolds::agree);
      seed.leader = other;
      var client = new TallyhallClient(seed.settings());
      client.withStreamReservation(
          ScriptedHolds.RESERVE,
          hold -> {
            client.close();
            seed.close();
            hold.use("tokens", 6);
            return null;
          });
      assertThat(ScriptedHolds.billed(other)).endsWith("REPORT 6");
    }
  }

  @Test
  void theRoutesOfAnEarlierClusterAreForgotten() throws IOException {
    AtomicInteger seen = new AtomicInteger();
    try (var seed = new ScriptedNode(r -> seen.incrementAndGet() == 2 ? null : ALLOWED);
        var added = new ScriptedNode(r -> ALLOWED);
        var client = new TallyhallClient(seed.settings())) {
      seed.cluster = new ClusterName(1, 0);
      assertThat(client.charge("w", ONE).allowed()).isTrue();
      seed.cluster = new ClusterName(2, 0);
      added.cluster = seed.cluster;
      seed.leader = added;
      assertThat(client.charge("w", ONE).allowed()).as("across a new hello").isTrue();
      assertThat(client.charge("w", ONE).allowed()).isTrue();
      assertThat(added.received).isNotEmpty();
    }
  }

  @Test
  void anotherProtocolVersionIsSentNothingAndNamed() throws IOException {
    try (var node = new ScriptedNode(r -> ALLOWED);
        var client = new TallyhallClient(node.settings().withTimeout(Duration.ofSeconds(2)))) {
      node.version = 3;
      Decision decision = client.charge("w", ONE);
      assertThat(decision.status()).isEqualTo(Status.BUSY);
      assertThat(decision.answer().toString()).contains("protocol version 3", "upgrade the node");
      assertThat(node.received).isEmpty();
    }
  }

  @Test
  void closingWaitsForCallsAndRefusesLaterOnes() throws IOException {
    try (var node = new ScriptedNode(r -> ALLOWED)) {
      var client = new TallyhallClient(node.settings());
      CompletableFuture<Decision> call = client.chargeAsync("w", ONE);
      client.close();
      assertThat(call.join().allowed()).isTrue();
      assertThatThrownBy(() -> client.charge("w", ONE)).hasMessage("the client is closed");
    }
  }

  @Test
  void asyncWorkCommitsWhenItSucceedsAndReleasesWhenItFails() throws IOException {
    Map<Op, Answer> answers =
        Map.of(
            Op.RESERVE, new Answer.Allowed(1, new Answer.HoldView(HoldState.OPEN, 2), false),
            Op.REPORT, new Answer.Committed(ONE, Amounts.NONE, false),
            Op.RELEASE, new Answer.Closed(Status.RELEASED, false));
    Request.Decide reserve = Request.Decide.reserve("w", "k", ONE, 60_000);
    try (var node = new ScriptedNode(r -> answers.get(((Request.Decide) r).op()));
        var client = new TallyhallClient(node.settings())) {
      assertThat(
              client
                  .withReservationAsync(reserve, hold -> CompletableFuture.completedFuture(7))
                  .join())
          .isEqualTo(7);
      assertThatThrownBy(
              client.withReservationAsync(
                      reserve, hold -> CompletableFuture.failedFuture(new IOException("work")))
                  ::join)
          .hasRootCauseMessage("work");
      assertThat(node.received.stream().map(r -> ((Request.Decide) r).op()))
          .containsExactly(Op.RESERVE, Op.REPORT, Op.RESERVE, Op.RELEASE);
    }
  }

  @Test
  void aCallersOwnTlsContextChecksHostNames() throws Exception {
    var engine =
        new HostCheckingTls(SSLContext.getDefault()).newEngine(ByteBufAllocator.DEFAULT, "a", 1);
    assertThat(engine.getSSLParameters().getEndpointIdentificationAlgorithm()).isEqualTo("HTTPS");
  }

  @Test
  void aUrlIsNotAnAddress() {
    assertThatThrownBy(() -> ClientSettings.of(List.of("http://localhost:7400")))
        .hasMessageContaining("host:port");
  }
}
