package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Bad input is refused at once, with a message that names the cause. */
@ExtendWith(ProcessCluster.Shared.class)
class BadInputTest {
  private static final String HEAD = " HTTP/1.1\r\nHost: localhost\r\n";
  private static final String LAST = "Connection: close\r\n\r\n";

  private final Http http;

  BadInputTest(ProcessCluster cluster) {
    http = cluster.http(0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          charge  | ,'amounts':{'tokens':1},'finishonly':true    | finishonly
          charge  | ,'amounts':{'tokens':1},'finish_only':'yes'  | finish_only
          charge  | ,'amounts':{'tokens':1},'finish_only':null   | finish_only
          charge  | ,'amounts':{'tokens':1},'key':'again'        | key must be given only once
          charge  | ,'amounts':{'tokens':1,'tokens':2}           | tokens must be given only once
          charge  | ,'amounts':{'tokens':1.5}                    | amounts.tokens
          charge  | ,'amounts':{'tokens':1e3}                    | amounts.tokens
          charge  | ,'amounts':{'tokens':'1'}                    | amounts.tokens
          charge  | ,'amounts':{'tokens':-1}                     | amounts.tokens
          charge  | ,'amounts':{'tokens':9007199254740992}       | amounts.tokens
          charge  | ,'amounts':{'tokens':18446744073709551617}   | amounts.tokens
          charge  | ,'amounts':{'Tokens':1}                      | meter
          charge  | ,'amounts':{}                                | amounts
          charge  | ""                                           | amounts is required
          charge  | ,'amounts':{'tokens':1},'first_sent_at':'x'  | first_sent_at
          charge  | ,'amounts':[[[[[[[[[[1]]]]]]]]]]             | nest
          charge  | ,'amounts':{'tokens':1}}{                    | one JSON object
          charge  | ,'amounts':                                  | not valid JSON
          commit  | ,'amounts':{}                                | amounts
          commit  | ,'amounts':null                              | amounts
          release | ,'amounts':{'tokens':1}                      | amounts
          reserve | ,'amounts':{'tokens':1},'ttl_ms':0           | ttl_ms
          reserve | ,'amounts':{'tokens':1},'ttl_ms':86400001    | ttl_ms
          extend  | ""                                           | ttl_ms
          check   | ,'amounts':{'tokens':1}                      | key
          """)
  void aBadField(String call, String fields, String naming) {
    http.decide(call, "w", "k", fields).expectInvalid(naming);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\\n", "\\u0000", "\\ud800"})
  void aBadKey(String key) {
    http.charge("w", key, 1).expectInvalid("key");
  }

  @Test
  void lengthsCountBytes() {
    http.charge("w", "é".repeat(128), 1).expectInvalid("255");
    http.charge("w", "é".repeat(127) + "x", 1).expect(404, "no_limit");
  }

  @Test
  void aBodyThatIsNotUtf8() {
    String body = "{\"workspace\":\"w\",\"key\":\"%s\"}";
    String overlongSlash = "\u00c0\u00af";
    http.once(
            "POST",
            "/v1/lookup",
            body.formatted(overlongSlash).getBytes(StandardCharsets.ISO_8859_1))
        .expectInvalid("UTF-8");
    http.once("POST", "/v1/lookup", body.formatted("k").getBytes(StandardCharsets.UTF_16LE))
        .expectInvalid("JSON");
    http.post("/v1/lookup", "").expectInvalid("JSON object");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          w/limits/t      | {'limit':1}                                      | period is required
          w/limits/t      | {'limit':1,'period':'fortnight'}                 | period must be one of
          w/limits/t      | {'limit':-1,'period':'day'}                      | limit
          w/limits/t      | {'limit':1,'period':'day','time_zone':'Mars'}    | time_zone
          w/limits/t      | {'limit':1,'period':'day','anchor':'2027-01-31'} | anchor
          w/limits/t?x=1  | {'limit':1,'period':'day'}                       | x is not a query
          w/limits/T      | {'limit':1,'period':'day'}                       | name
          %2E%2E/limits/t | {'limit':1,'period':'day'}                       | workspace
          %FF/limits/t    | {'limit':1,'period':'day'}                       | workspace must be UTF-8
          %0A/limits/t    | {'limit':1,'period':'day'}                       | workspace
          """)
  void aBadLimit(String path, String body, String naming) {
    http.send("PUT", "/v1/workspaces/" + path, body).expectInvalid(naming);
  }

  @Test
  void aBodyMayHaveOneMebibyte() throws IOException {
    String body = "{'workspace':'w','key':'k'}";
    http.post("/v1/lookup", body + " ".repeat((1 << 20) - body.length())).expect(404, "not_found");
    http.post("/v1/lookup", body + " ".repeat(1 << 20)).expect(413, "invalid");
    String chunk = "80000\r\n" + " ".repeat(0x80000) + "\r\n";
    assertThat(
            http.raw(
                "POST /v1/lookup"
                    + HEAD
                    + "Transfer-Encoding: chunked\r\n\r\n"
                    + chunk.repeat(3)
                    + "0\r\n\r\nGET /health/live"
                    + HEAD
                    + LAST))
        .containsSubsequence("413", "\"invalid\"", "200 OK");
    assertThat(
            http.raw(
                "POST /v1/lookup"
                    + HEAD
                    + "Expect: 100-continue\r\nContent-Length: 2000000\r\n\r\n"))
        .startsWith("HTTP/1.1 413");
  }

  @Test
  void evenBrokenHttpIsAnsweredInJson() throws IOException {
    http.get("/v1/nothing").expect(404, "not_found");
    http.get("/v1/charge").expect(405, "invalid");
    assertThat(http.raw("GET /v1/workspaces/%zz/usage" + HEAD + LAST))
        .contains("400", "hexadecimal");
    assertThat(http.raw("nonsense\r\n\r\n")).contains("400", "\"status\":\"invalid\"");
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrder() throws IOException {
    assertThat(
            http.raw(
                "GET /v1/admin/nodes"
                    + HEAD
                    + "\r\nGET /v1/charge"
                    + HEAD
                    + "\r\nGET /nothing"
                    + HEAD
                    + LAST))
        .containsSubsequence("200 OK", "405 Method", "404 Not");
  }

  @Test
  void aLongPipelineIsAnsweredWhole() throws IOException {
    String answers =
        http.raw(
            ("GET /health/live" + HEAD + "\r\n").repeat(999) + "GET /health/live" + HEAD + LAST);
    assertThat(answers.lines().filter(line -> line.endsWith("200 OK"))).hasSize(1_000);
  }

  @Test
  void aSlowSenderIsGivenUp() throws Exception {
    var slowHeaders = new FutureTask<>(() -> http.raw("POST /v1/charge" + HEAD));
    Thread.startVirtualThread(slowHeaders);
    assertThat(http.raw("POST /v1/charge" + HEAD + "Content-Length: 10\r\n\r\n{"))
        .startsWith("HTTP/1.1 408");
    assertThat(slowHeaders.get()).startsWith("HTTP/1.1 408");
  }

  @Test
  void aPageOnAnotherOriginCannotDriveAnOpenCluster() throws IOException {
    http.header("Origin", "http://example.test").charge("w", "k", 1).expect(403, "forbidden");
    http.header("Origin", "null").charge("w", "k", 1).expect(403, "forbidden");
    http.header("Origin", http.url()).get("/v1/admin/nodes").expect(200, "ok");
    assertThat(
            http.raw("GET /v1/admin/nodes HTTP/1.1\r\nHost: rebound.example.test:7400\r\n" + LAST))
        .startsWith("HTTP/1.1 403");
  }

  @Test
  void theConsoleServesOnlyItsOwnFiles() {
    http.get("/console/..%2Fsimplelogger.properties").expect(404, "not_found");
    http.get("/console/a" + ".a".repeat(2_000)).expect(404, "not_found");
  }

  @Test
  void aSplitOverMoreServersThanRangesIsRefused() {
    http.post("/v1/admin/split", "{'workspace':'w','ways':2,'servers':3}").expectInvalid("servers");
    http.post("/v1/admin/split", "{'workspace':'w','ways':2,'servers':0}").expectInvalid("servers");
  }

  @Test
  void faultControlsExistOnlyOnANodeStartedForTesting() {
    http.post("/v1/testing/skew", "{'ms':1}").expect(404, "not_found");
    http.post("/v1/testing/partition", "{'from':'all'}").expect(404, "not_found");
    assertThat(http.post("/v1/admin/split", "{'workspace':'w','ways':2,'stall_ms':10}").code())
        .isIn(400, 403);
  }

  @Test
  void aFlagInAQueryIsTrueOrFalse() {
    http.get("/v1/workspaces/w/usage?include_deleted=yes").expectInvalid("include_deleted");
  }

  @Test
  void vouchingForEveryNodeMustBeSaid() {
    http.post("/v1/admin/vouch", "{}").expectInvalid("node");
  }

  @Test
  void aVouchMustAcceptThatItCanLoseCharges() {
    for (String more : List.of("", ",'alone':true", ",'accept_loss':false")) {
      http.post("/v1/admin/vouch", "{'node':'node1'" + more + "}").expectInvalid("accept_loss");
    }
  }

  @Test
  void onlyANamedNodeCanGoOnAlone() {
    http.post("/v1/admin/vouch", "{'all':true,'alone':true}").expectInvalid("alone");
  }
}
