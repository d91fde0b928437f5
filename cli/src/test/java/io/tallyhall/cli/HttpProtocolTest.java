package io.tallyhall.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of HTTP itself, and what proxies and load balancers expect. */
@ExtendWith(ProcessCluster.Shared.class)
class HttpProtocolTest {
  private static final OptionalLong NOT_READ_IN_TIME = OptionalLong.of(5);

  private static final Pattern STATUS = Pattern.compile("\"status\":\"(\\w+)\"");
  private static final String CLOSE = "Connection: close\r\n";
  private static final String ONE = ",'amounts':{'tokens':1}";

  private final Http http;
  private final String workspace;

  HttpProtocolTest(ProcessCluster cluster) {
    http = cluster.http(0);
    workspace = cluster.workspace(100);
  }

  @Test
  void aPipelinedRequestSeesWhatTheOneBeforeItDid() throws IOException {
    String limit = "/v1/workspaces/" + workspace + "/limits/later";
    String amounts = ",'amounts':{'later':1}";
    assertThat(
            statuses(
                http.raw(
                    request("PUT " + limit, "", "{'limit':5,'period':'lifetime'}")
                        + decide("reserve", "k", amounts, "")
                        + decide("commit", "k", "", "")
                        + request("DELETE " + limit, "", "")
                        + decide("charge", "next", amounts, CLOSE))))
        .containsExactly("ok", "allowed", "committed", "ok", "no_limit");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GET /health/live HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n",
        "GET /health/live HTTP/1.0\r\n\r\n",
        "GET /nothing HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\n\r\n",
        "GET /health/live HTTP/2.0\r\nHost: localhost\r\n\r\n"
      })
  void nothingRunsAfterAnAnswerThatCloses(String closing) throws IOException {
    String answers = http.raw(closing + decide("charge", "late", ONE, ""));
    assertThat(statuses(answers)).hasSize(1);
    assertThat(answers).containsIgnoringCase("connection: close");
    http.decide("lookup", workspace, "late", "").expect(404, "not_found");
  }

  @Test
  void theLastAnswerArrivesDespiteUnreadInput() throws IOException {
    assertThat(statuses(http.raw(decide("charge", "k", ONE, CLOSE) + "x".repeat(4 << 20))))
        .containsExactly("allowed");
  }

  @Test
  void aCallerThatHasHalfClosedIsAnswered() throws IOException {
    String unfinished = decide("charge", "c", ONE, "");
    try (Socket socket = connect()) {
      send(socket, decide("charge", "a", ONE, "") + decide("charge", "b", ONE, ""));
      send(socket, unfinished.substring(0, unfinished.length() - 1));
      socket.shutdownOutput();
      assertThat(statuses(new String(socket.getInputStream().readAllBytes(), UTF_8)))
          .containsExactly("allowed", "allowed", "invalid");
    }
  }

  @Test
  void aLongPipelineIsAnsweredAfterTheCallerHasEndedItsSide() throws IOException {
    try (Socket socket = connect()) {
      send(socket, decide("charge", "a", ONE, "").repeat(300));
      socket.shutdownOutput();
      assertThat(statuses(new String(socket.getInputStream().readAllBytes(), UTF_8))).hasSize(300);
    }
  }

  @Test
  void aPipelinedRequestGetsItsContinueInTurn() throws IOException {
    String[] headAndBody =
        decide("charge", "b", ONE, "Expect: 100-continue\r\n" + CLOSE).split("(?<=\r\n\r\n)", -1);
    try (Socket socket = connect()) {
      send(socket, decide("charge", "a", ONE, "") + headAndBody[0]);
      StringBuilder read = new StringBuilder();
      while (!read.toString().endsWith("100 Continue\r\n\r\n")) {
        read.appendCodePoint(socket.getInputStream().read());
      }
      assertThat(statuses(read.toString())).containsExactly("allowed");
      send(socket, headAndBody[1]);
      assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).contains("allowed");
    }
  }

  @Test
  void theAbsoluteFormIsServedAndItsHostCounts() throws IOException {
    String usage = "/v1/workspaces/" + workspace + "/usage?include_deleted=true";
    assertThat(http.raw(request("GET " + http.url() + usage, CLOSE, ""))).contains("\"used\":0");
    assertThat(http.raw(request("GET HTTP://localhost", CLOSE, ""))).startsWith("HTTP/1.1 302");
    assertThat(http.raw(request("GET http://rebound.example.test" + usage, CLOSE, "")))
        .startsWith("HTTP/1.1 403");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Host: localhost\r\nHost: localhost\r\n",
        "Host: localhost\r\nTransfer-Encoding: gzip, chunked\r\n",
        "Host: localhost\r\nTransfer-Encoding: gzip\r\n",
        "Host: localhost\r\nTransfer-Encoding: chunked\r\nContent-Length: 5\r\n",
        "Host: localhost\r\nContent-Length: 5\r\nContent-Length: 0\r\n"
      })
  void anAmbiguousHeadEndsTheConnection(String headers) throws IOException {
    String answers = http.raw("GET /health/live HTTP/1.1\r\n" + headers + "\r\n0\r\n\r\n");
    assertThat(answers).startsWith("HTTP/1.1 400");
    assertThat(statuses(answers)).containsExactly("invalid");
  }

  @Test
  void headIsAnsweredWithoutABody() throws IOException {
    String answers =
        http.raw(request("HEAD /health/live", "", "") + request("GET /health/live", CLOSE, ""));
    assertThat(answers).containsSubsequence("200 OK", "content-length: 16", "200 OK");
    assertThat(statuses(answers)).containsExactly("ok");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/", "*", "/health/ready", "/health/serving", "/health/live"})
  void aLoadBalancersOptionsCheckPasses(String target) throws IOException {
    assertThat(http.raw("OPTIONS " + target + " HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 200");
  }

  @Test
  void theOptionsCheckFailsOnANodeThatIsNotReady(@TempDir Path dir) throws Exception {
    try (ProcessCluster own = ProcessCluster.start(dir, 3)) {
      own.kill(1);
      own.kill(2);
      Http alone = own.http(0);
      ProcessCluster.await("the last node is not ready", () -> !alone.isReady());
      assertThat(alone.raw("OPTIONS / HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 503");
      assertThat(alone.raw("OPTIONS /health/live HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void aSplitWorkspacesDenialWaitsForHoldsInOtherRangesAndItsReplaySeesTheirEnd() {
    http.send("POST", "/v1/admin/split", "{'workspace':'" + workspace + "','ways':4,'pin':true}")
        .expect(200, "ok");
    for (int i = 0; i < 10; i++) {
      String hold = ",'amounts':{'tokens':10},'ttl_ms':" + (i + 1) * 600_000;
      http.decide("reserve", workspace, "held" + i, hold).expect(200, "allowed");
    }
    Supplier<OptionalLong> wait =
        () ->
            Stream.generate(() -> http.charge(workspace, "denied", 25).expect(429, "denied"))
                .limit(20)
                .map(denied -> denied.headers().firstValueAsLong("Retry-After"))
                .filter(seconds -> !seconds.equals(NOT_READ_IN_TIME))
                .findFirst()
                .orElseThrow();
    assertThat(wait.get().orElseThrow())
        .as("until the third hold expires")
        .isBetween(1_201L, 1_801L);

    for (int i = 0; i < 3; i++) {
      http.decide("release", workspace, "held" + i, "").expect(200, "released");
    }
    assertThat(wait.get()).hasValue(1);
    http.charge(workspace, "another", 30).expect(200, "allowed");
    for (int i = 3; i < 10; i++) {
      http.decide("commit", workspace, "held" + i, "").expect(200, "committed");
    }
    assertThat(wait.get()).as("a lifetime limit that is spent").isEmpty();
  }

  @Test
  void noCacheMayKeepARead() {
    Http.Response usage = http.get("/v1/workspaces/" + workspace + "/usage").expect(200, "ok");
    assertThat(usage.headers().allValues("Cache-Control")).containsExactly("no-store");
  }

  @Test
  void everyAnswerIsDatedAndADenialSaysWhenToComeBack() {
    http.send("PUT", "/v1/workspaces/" + workspace + "/limits/d", "{'limit':1,'period':'day'}");
    http.decide("charge", workspace, "all", ",'amounts':{'d':1}").expect(200, "allowed");
    Http.Response denied =
        http.decide("charge", workspace, "k", ",'amounts':{'d':1}").expect(429, "denied");
    Instant decidedAt = Instant.parse(denied.text("/decided_at"));
    long untilResetMs =
        Duration.between(decidedAt, Instant.parse(denied.text("/resets_at"))).toMillis();
    assertThat(denied.headers().firstValueAsLong("Retry-After"))
        .hasValue(Math.ceilDiv(untilResetMs, 1_000));
    Http.Response forGood = http.charge(workspace, "large", 101).expect(429, "denied");
    assertThat(forGood.headers().firstValueAsLong("Retry-After")).isEmpty();
    http.decide("reserve", workspace, "held", ",'amounts':{'tokens':100},'ttl_ms':600000")
        .expect(200, "allowed");
    Http.Response behindAHold = http.charge(workspace, "small", 1).expect(429, "denied");
    assertThat(behindAHold.headers().firstValueAsLong("Retry-After").orElseThrow())
        .isBetween(300L, 601L);

    for (Http.Response response : List.of(denied, http.get("/nothing"), http.get("/console/"))) {
      String date = response.headers().firstValue("Date").orElseThrow();
      assertThat(DateTimeFormatter.RFC_1123_DATE_TIME.parse(date, Instant::from))
          .isBetween(decidedAt.minusSeconds(60), Instant.now());
    }
  }

  private String decide(String call, String key, String fields, String headers) {
    String body = "{'workspace':'%s','key':'%s'%s}".formatted(workspace, key, fields);
    return request("POST /v1/" + call, headers, body);
  }

  /** In the body a single quote stands for a double one. */
  static String request(String methodAndTarget, String headers, String body) {
    return "%s HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: %d\r\n\r\n%s"
        .formatted(methodAndTarget, headers, body.length(), body.replace('\'', '"'));
  }

  private static List<String> statuses(String answers) {
    return STATUS.matcher(answers).results().map(found -> found.group(1)).toList();
  }

  private Socket connect() throws IOException {
    URI address = URI.create(http.url());
    Socket socket = new Socket(address.getHost(), address.getPort());
    socket.setSoTimeout(60_000);
    return socket;
  }

  private static void send(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
  }
}
