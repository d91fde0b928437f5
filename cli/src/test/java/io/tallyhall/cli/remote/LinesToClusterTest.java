package io.tallyhall.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tallyhall.cli.accesslog.Biller;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LinesToClusterTest {
  private static final List<ObjectNode> LINES = Collections.nCopies(250, Api.body());

  private final List<String> epochsSent = new CopyOnWriteArrayList<>();
  private HttpServer node;
  private LinesToCluster cluster;

  @BeforeEach
  void start() throws IOException {
    node = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    node.createContext("/", this::answerOnlyShortBodies);
    node.start();
    List<String> urls = List.of("http://127.0.0.1:" + node.getAddress().getPort());
    cluster = new LinesToCluster(new Endpoints(null, urls, "", Duration.ofHours(1), true));
  }

  @AfterEach
  void stop() {
    node.stop(0);
  }

  private void answerOnlyShortBodies(HttpExchange call) throws IOException {
    epochsSent.add(call.getRequestHeaders().getFirst("Tallyhall-Epoch"));
    JsonNode requests = Api.JSON.readTree(call.getRequestBody()).path("requests");
    boolean isTooLong = requests.size() > 100;
    ObjectNode answer = Api.body().put("status", isTooLong ? "invalid" : "ok");
    answer.put("message", "headers and body must each arrive within 10 s");
    requests.forEach(_ -> answer.withArray("answers").addObject().put("status", "committed"));
    call.getResponseHeaders().set("Tallyhall-Epoch", "7");
    call.sendResponseHeaders(isTooLong ? 408 : 200, 0);
    Api.JSON.writeValue(call.getResponseBody(), answer);
  }

  private List<String> send() throws IOException {
    return cluster.send(LINES).answers().stream().map(it -> it.path("status").asText()).toList();
  }

  @Test
  void aBodyThatWasTooSlowGoesAgainInPieces() throws IOException {
    assertThat(send()).hasSize(250).containsOnly("busy");
    assertThat(send()).hasSize(250).containsOnly("committed");
  }

  @Test
  void itLearnsTheEpochAndSendsItBack() throws IOException {
    assertThat(cluster.reach(3)).isEqualTo(new Biller.Contact(7, null));
    send();

    assertThat(epochsSent).containsExactly("3", "7");
  }

  @Test
  void aCallThatReachesNobodyEndsAtOnceAndWithoutDoubt() throws IOException {
    node.stop(0);

    assertThat(send()).containsOnly("busy");
    assertThat(cluster.reach(0).problem()).contains("cannot reach");
  }
}
