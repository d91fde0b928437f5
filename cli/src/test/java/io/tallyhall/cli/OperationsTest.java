package io.tallyhall.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** What an operator sees, and what a cluster of real processes lives through. */
@ExtendWith(ProcessCluster.Shared.class)
class OperationsTest {
  @TempDir Path dir;

  @Test
  void nodesAndRangesAreListed(ProcessCluster cluster) {
    Http http = cluster.http(1);
    assertThat(http.get("/v1/admin/nodes").json().findValuesAsText("name"))
        .containsExactly("node1", "node2", "node3");
    assertThat(http.get("/v1/admin/ranges").json().get("ranges"))
        .isNotEmpty()
        .allMatch(range -> range.get("replicas").size() == 3);
    http.get("/v1/admin/status").expect(200, "ok").with("/nodes", "3");
  }

  @Test
  void metricsNameNoWorkspace(ProcessCluster cluster) {
    String workspace = cluster.workspace(1);
    cluster.http(0).charge(workspace, "k", 1);
    String all =
        IntStream.range(0, 3)
            .mapToObj(node -> cluster.http(node).get("/metrics").body())
            .collect(Collectors.joining());
    assertThat(all)
        .contains(
            "tallyhall_attempts_total{call=\"charge\",status=\"allowed\"}",
            "process_cpu_seconds_total")
        .doesNotContain(workspace);
  }

  @Test
  void decisionsSurviveTheDeathOfOneNodeAndOfAll() throws Exception {
    int port = ProcessCluster.freePorts(9);
    String workspace;
    try (ProcessCluster cluster = new ProcessCluster(dir, 3, port)) {
      workspace = cluster.workspace(100);
      for (int node = 0; node < 3; node++) {
        cluster.kill(node);
        cluster.http((node + 1) % 3).charge(workspace, "k" + node, 10).expect(200, "allowed");
        cluster.restart(node);
        cluster.awaitReady(node);
      }
      IntStream.range(0, 3).forEach(cluster::kill);
    }
    try (ProcessCluster cluster = new ProcessCluster(dir, 3, port)) {
      cluster.http(0).charge(workspace, "k2", 10).expect(200, "allowed").with("/replayed", "true");
      cluster.http(1).usage(workspace).with("/usage/0/used", "30");
    }
  }

  @Test
  void probesAndTicketsAreNotCountedAsFailedCalls() throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 1)) {
      Http http = cluster.http(0);
      String limit = "/v1/workspaces/" + cluster.workspace(1) + "/limits/tokens";
      double before = countedResponses(http);

      http.once("GET", "/health/ready", new byte[0]);
      http.header("Tallyhall-Ticket", "none").once("DELETE", limit, new byte[0]);

      assertThat(countedResponses(http) - before).as("the first scrape alone").isEqualTo(1);
    }
  }

  @Test
  void aTicketIsNoErrorAndIsRequiredWhereALateCopyCouldLoseData() throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 1)) {
      Http http = cluster.http(0);
      String limit = "/v1/workspaces/" + cluster.workspace(1) + "/limits/tokens";
      Http asking = http.header("Tallyhall-Ticket", "none");
      assertThat(asking.once("DELETE", limit, new byte[0]).expect(503, "busy").text("/ticket"))
          .as("for a caller of 0.5.0")
          .isNotEmpty();

      String ticket =
          asking
              .header("Prefer", "wait=5, ticket-ok")
              .send("DELETE", limit, "")
              .expect(200, "ticket")
              .text("/ticket");
      http.get(limit).expect(200, "ok");
      http.header("Tallyhall-Ticket", ticket).send("DELETE", limit, "").expect(200, "ok");

      String node = http.get("/v1/admin/nodes").text("/nodes/0/name");
      byte[] body =
          ("{\"node\":\"" + node + "\",\"accept_loss\":true}").getBytes(StandardCharsets.UTF_8);
      http.once("POST", "/v1/admin/vouch", body).expect(428, "invalid");
    }
  }

  private static double countedResponses(Http http) {
    return http.get("/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith("tallyhall_http_responses_total"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  @Test
  void aLocalClusterStartsAgainOnOtherPorts() throws Exception {
    int port = ProcessCluster.freePorts(18);
    String workspace;
    try (ProcessCluster cluster = new ProcessCluster(dir, 3, port)) {
      workspace = cluster.workspace(100);
      cluster.http(0).charge(workspace, "k", 10).expect(200, "allowed");
    }
    assertThatThrownBy(() -> new ProcessCluster(dir, 3, port + 9, "--jvm-option=-XX:+Mistyped"))
        .hasMessageContaining("ended before it was ready");
    try (ProcessCluster cluster = new ProcessCluster(dir, 3, port + 9)) {
      cluster.http(0).charge(workspace, "k", 10).expect(200, "allowed").with("/replayed", "true");
    }
  }

  @Test
  void aNodeThatIsCutOffPromisesNothingFalse() throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3, "--testing")) {
      String workspace = cluster.workspace(100);
      byte[] charge =
          "{\"workspace\":\"%s\",\"key\":\"k\",\"amounts\":{\"tokens\":1}}"
              .formatted(workspace)
              .getBytes(StandardCharsets.UTF_8);
      cluster.http(0).post("/v1/testing/partition", "{'from':'servers'}").expect(200, "ok");
      Http.Response refused = cluster.http(0).once("POST", "/v1/charge", charge);
      assertThat(refused.status()).isIn("moving", "busy", "unknown");
      assertThat(refused.headers().firstValueAsLong("Retry-After").orElseThrow()).isPositive();
      assertThat(refused.json().has("retry_after_ms")).isTrue();
      cluster.http(1).charge(workspace, "k", 1).expect(200, "allowed").without("/replayed");
      cluster.http(0).post("/v1/testing/partition", "{'from':'none'}").expect(200, "ok");
      cluster.http(0).charge(workspace, "k", 1).expect(200, "allowed").with("/replayed", "true");

      cluster.stop(2);
      assertThat(dir.resolve("node3.log")).content().contains("Handing over leadership", "Stopped");
      cluster.http(0).usage(workspace).with("/usage/0/used", "1");
    }
  }

  @Test
  void aNodeThatIsCutOffFollowsAKeyToItsSubject() throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 1, "--testing")) {
      Http http = cluster.http(0);
      http.send(
              "PUT",
              "/v1/workspaces/acme/limits/t",
              "{'limit':9,'period':'lifetime','per':'subject'}")
          .expect(200, "ok");
      http.post("/v1/admin/split", "{'workspace':'acme','ways':4}").expect(200, "ok");

      http.post("/v1/testing/partition", "{'from':'servers'}").expect(200, "ok");

      for (int key = 0; key < 9; key++) {
        String charge = "{'workspace':'acme','key':'k%d','subject':'ann','amounts':{'t':1}}";
        http.post("/v1/charge", charge.formatted(key)).expect(200, "allowed");
      }
    }
  }

  @Test
  void connectionsBeyondTheBoundAreRefused() throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 1, "--", "--max-connections=2")) {
      var address = URI.create(cluster.url(0));
      String request = "GET /health/live HTTP/1.1\r\nConnection: close\r\n\r\n";
      try (var _ = admitted(address);
          var _ = admitted(address)) {
        assertThat(raw(cluster, request)).contains("503", "too many connections");
      }
      ProcessCluster.await("there is room again", () -> raw(cluster, request).contains("200 OK"));
    }
  }

  /** A connection that holds a place. An earlier one that is still closing can take the last. */
  private static Socket admitted(URI address) throws IOException, InterruptedException {
    byte[] success = "HTTP/1.1 200".getBytes(US_ASCII);
    for (int attempt = 0; attempt < 600; attempt++) {
      Socket socket = new Socket(address.getHost(), address.getPort());
      socket.getOutputStream().write("GET /health/live HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
      if (Arrays.equals(socket.getInputStream().readNBytes(success.length), success)) {
        return socket;
      }
      socket.close();
      Thread.sleep(100);
    }
    throw new AssertionError("no connection was admitted");
  }

  private static String raw(ProcessCluster cluster, String request) {
    try {
      return cluster.http(0).raw(request);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}
