package io.tallyhall.bench.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.FileNotFoundException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TargetClusterTest {
  @Test
  void asksAgainUntilTheDirectoryHasListedTheNodes() throws Exception {
    String node = "{'name': '%s', 'state': '%s', 'http': 'localhost:1', 'binary': 'localhost:2'}";
    String nodes = node.formatted("a", "down") + ", " + node.formatted("b", "up");
    Iterator<String> answers =
        List.of(
                "",
                "{'nodes': [], 'directory_leader': null}",
                "{'nodes': [" + nodes + "], 'directory_leader': 'b'}")
            .iterator();
    HttpServer seed =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    seed.createContext(
        "/v1/admin/nodes",
        exchange -> {
          byte[] body = answers.next().replace('\'', '"').getBytes(UTF_8);
          exchange.sendResponseHeaders(body.length == 0 ? 503 : 200, 0);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    seed.start();
    ClusterOptions options = new ClusterOptions();
    options.cluster = "http://localhost:" + seed.getAddress().getPort();
    try (TargetCluster cluster = TargetCluster.open(options, 3)) {
      assertThat(cluster.servers).extracting(it -> it.name).containsExactly("a", "b");
      assertThat(cluster.live()).extracting(it -> it.name).containsExactly("b");
    } finally {
      seed.stop(0);
    }
    assertThatThrownBy(() -> TargetCluster.open(options, 3))
        .isInstanceOf(Admin.RefusedException.class);
  }

  @Test
  void cleaningUpDoesNotHideWhyAClusterCouldNotBeOpened(@TempDir Path dir) {
    ClusterOptions options = new ClusterOptions();
    options.cluster = dir.resolve("missing.json").toString();
    assertThatThrownBy(() -> TargetCluster.open(options, 3))
        .isInstanceOf(FileNotFoundException.class);
  }
}
