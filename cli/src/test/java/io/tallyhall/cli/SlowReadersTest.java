package io.tallyhall.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowReadersTest {
  /** Sixteen answers of about 10 MB are more than the node's direct memory. */
  @Test
  void unreadAnswersCostOnlyTheirOwnCallers(@TempDir Path dir) throws Exception {
    try (ProcessCluster cluster =
        ProcessCluster.start(
            dir, 1, "--jvm-option=-Xmx256m", "--jvm-option=-XX:MaxDirectMemorySize=128m")) {
      Http http = cluster.http(0);
      String other = cluster.workspace(1_000);
      for (int i = 0; i < 64; i++) {
        http.putLimit("w", "limit" + i, 1_000_000_000_000L);
      }
      String item = "{'op':'check','workspace':'w','amounts':{'limit0':1},'include_usage':true}";
      String batch = "{'requests':[" + String.join(",", Collections.nCopies(1_000, item)) + "]}";

      List<Socket> readers = new ArrayList<>();
      for (int i = 0; i < 16; i++) {
        readers.add(leaveUnread(http, batch));
        http.charge(other, "k" + i, 1).expect(200, "allowed");
        assertThat(metric(http, "caller_memory_bytes")).isLessThanOrEqualTo(32 << 20);
      }
      assertThat(metric(http, "connections_evicted_total")).isPositive();
      assertThat(http.post("/v1/batch", batch).json().get("answers")).hasSize(1_000);

      for (Socket reader : readers) {
        reader.close();
      }
      ProcessCluster.await(
          "only the scrape holds memory", () -> metric(http, "caller_memory_bytes") < 4_096);
    }
  }

  private static Socket leaveUnread(Http http, String batch) throws IOException {
    URI address = URI.create(http.url());
    Socket socket = new Socket();
    socket.setReceiveBufferSize(16 << 10);
    socket.setSoTimeout(60_000);
    socket.connect(new InetSocketAddress(address.getHost(), address.getPort()));
    socket
        .getOutputStream()
        .write(HttpProtocolTest.request("POST /v1/batch", "", batch).getBytes(UTF_8));
    assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 200");
    return socket;
  }

  static double metric(Http http, String name) {
    return http.get("/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith("tallyhall_" + name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
        .findFirst()
        .orElseThrow();
  }
}
