package io.tallyhall.cli;

import static io.tallyhall.cli.HttpProtocolTest.request;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code /v1/batch} with a line for each answer. */
@ExtendWith(ProcessCluster.Shared.class)
class StreamedBatchTest {
  private static final String ACCEPT = "Accept: application/x-ndjson\r\n";
  private static final String CLOSE = "Connection: close\r\n";

  /** The second call's line ends a chunk, and the first call's comes in a later one. */
  private static final String CHUNKS_OUT_OF_ORDER =
      "(?s).*chunked.*\"index\":1[^\n]*\n\r\n.*\"index\":0.*";

  /** The head announces that the connection's end will end the body. */
  private static final String CLOSED_OUT_OF_ORDER =
      "(?s).*connection: close.*\r\n\r\n\\{\"index\":1[^\n]*\n\\{\"index\":0[^\n]*\n";

  private final Http http;
  private final String workspace;

  StreamedBatchTest(ProcessCluster cluster) {
    http = cluster.http(0);
    workspace = cluster.workspace(100);
  }

  @Test
  void eachCallHasALineWithItsIndex() {
    String body = batch(charge(workspace, "a", 1), "7", charge(workspace, "b", 101));
    assertThat(http.header("Accept", "application/x-ndjson").post("/v1/batch", body).body())
        .containsPattern("(?m)^\\{\"index\":0,\"status\":\"allowed\".*\"key\":\"a\"}\n")
        .containsPattern("(?m)^\\{\"index\":1,\"status\":\"invalid\".*}\n")
        .containsPattern("(?m)^\\{\"index\":2,\"status\":\"denied\".*\"key\":\"b\"}\n")
        .hasLineCount(3);
  }

  @ParameterizedTest
  @CsvSource({
    "'application/json, Application/X-NDJSON;q=0.5', application/x-ndjson",
    "'application/x-ndjson; q=0, */*', application/json",
    "*/*, application/json"
  })
  void onlyACallerThatAsksGetsLines(String accept, String type) throws IOException {
    String answer =
        http.raw(request("POST /v1/batch", "Accept: " + accept + "\r\n" + CLOSE, batch()));
    assertThat(answer).startsWith("HTTP/1.1 200").contains("content-type: " + type);
  }

  @Test
  void aBodyThatCannotBeReadIsRefusedInPlainJson() throws IOException {
    assertThat(http.raw(request("POST /v1/batch", ACCEPT + CLOSE, "{'requests':[")))
        .startsWith("HTTP/1.1 400")
        .contains("application/json");
  }

  @Test
  void aStalledCallDelaysNoOtherLine(@TempDir Path dir) throws Exception {
    try (ProcessCluster own = ProcessCluster.start(dir, 1, "--testing")) {
      assertThat(chargeThroughAStall(own, "HTTP/1.1", CHUNKS_OUT_OF_ORDER))
          .containsSubsequence("\r\n0\r\n\r\n", "HTTP/1.1 404");
      assertThat(chargeThroughAStall(own, "HTTP/1.0", CLOSED_OUT_OF_ORDER))
          .doesNotContain("chunked", "content-length", "HTTP/1.1 404");
    }
  }

  /** Sends a batch, and another request behind it, until a stall gives the expected answers. */
  private static String chargeThroughAStall(ProcessCluster cluster, String version, String expected)
      throws Exception {
    Http http = cluster.http(0);
    String stalled = cluster.workspace(100);
    String workspace = cluster.workspace(100);
    http.post("/v1/admin/split", "{'workspace':'%s','ways':2}".formatted(stalled))
        .expect(200, "ok");
    String stall = "{'workspace':'%s','ways':4,'stall_ms':60000}".formatted(stalled);
    // A split answers as its stall begins.
    http.post("/v1/admin/split", stall).expect(200, "ok");
    String answers;
    int round = 0;
    do {
      String key = "k" + round++;
      String body = batch(charge(stalled, key, 0), charge(workspace, key, 0));
      String first = request("POST /v1/batch", ACCEPT + "Connection: keep-alive\r\n", body);
      answers = http.raw(first.replace("HTTP/1.1", version) + request("GET /nothing", CLOSE, ""));
    } while (round < 10 && !answers.matches(expected));
    assertThat(answers).matches(expected);
    return answers;
  }

  @Test
  void http10GetsItsLinesWithoutChunks() throws IOException {
    String body = batch("7", charge(workspace, "a", 1));
    assertThat(http.raw(request("POST /v1/batch", ACCEPT, body).replace("HTTP/1.1", "HTTP/1.0")))
        .contains("\"index\":0", "\"index\":1")
        .endsWith("}\n")
        .doesNotContain("chunked");
  }

  @Test
  void largePipelinedBatchesAreAllAnswered() throws IOException {
    String padded = request("POST /v1/batch", ACCEPT, batch("7") + " ".repeat(500_000));
    URI address = URI.create(http.url());
    try (Socket socket = new Socket(address.getHost(), address.getPort())) {
      String slowFirst = request("POST /v1/batch", ACCEPT, batch(charge(workspace, "a", 1)));
      socket.setSoTimeout(60_000);
      socket.getOutputStream().write((slowFirst + padded.repeat(8)).getBytes(UTF_8));
      socket.shutdownOutput();
      String answers = new String(socket.getInputStream().readAllBytes(), UTF_8);
      assertThat(answers.lines().filter(line -> line.startsWith("{\"index\":0"))).hasSize(9);
    }
  }

  private static String batch(String... calls) {
    return "{'requests':[" + String.join(",", calls) + "]}";
  }

  private static String charge(String workspace, String key, int tokens) {
    return "{'op':'charge','workspace':'%s','key':'%s','amounts':{'tokens':%d}}"
        .formatted(workspace, key, tokens);
  }
}
