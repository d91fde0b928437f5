package io.tallyhall.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a request's head may hold, and what its sender is told if it holds something else. */
@ExtendWith(ProcessCluster.Shared.class)
class HttpHeadTest {
  private final Http http;
  private final String workspace;

  HttpHeadTest(ProcessCluster cluster) {
    http = cluster.http(0);
    workspace = cluster.workspace(100);
  }

  @Test
  void theLargestNumberedBatchIsTaken() throws IOException {
    String counts =
        IntStream.range(9_999_000, 10_000_000).mapToObj(Integer::toString).collect(joining(","));
    String calls =
        IntStream.range(0, 1_000)
            .mapToObj(
                i ->
                    "{'op':'extend','workspace':'%s','key':'k%d','ttl_ms':9}"
                        .formatted(workspace, i))
            .collect(joining(",", "{'requests':[", "]}"));
    String headers =
        "Connection: close\r\nTallyhall-Calls: 900000000:%s\r\nOther: %s\r\n"
            .formatted(counts, "x".repeat(8_000));

    assertThat(http.raw(HttpProtocolTest.request("POST /v1/batch", headers, calls)))
        .startsWith("HTTP/1.1 200");
  }

  @Test
  void headersHaveABound() throws IOException {
    String header = "Other: " + "x".repeat(16 << 10) + "\r\n";

    assertThat(http.raw(HttpProtocolTest.request("GET /health/live", header, "")))
        .startsWith("HTTP/1.1 400")
        .contains("16 KiB of headers");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GET /health/live HTTP/1.1\nHost: localhost\n\n",
        "GET /health/live HTTP/1.1\r\nHost: localhost\n\n",
        "POST /v1/check HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\n{}\n0\n\n",
        "POST /v1/check HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\n0\n\n"
      })
  void aBareLineFeedIsNamed(String request) throws IOException {
    assertThat(http.raw(request)).startsWith("HTTP/1.1 400").contains("bare line feed");
  }
}
