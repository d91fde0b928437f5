package io.tallyhall.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.tallyhall.bench.cluster.ClusterOptions;
import io.tallyhall.bench.cluster.TargetCluster;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class SharedTimeTest {
  @Test
  void theFirstNodeKeepsTheTimeThoughAListingCallsItDown() throws Exception {
    HttpServer nodes = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    String address = "127.0.0.1:" + nodes.getAddress().getPort();
    byte[] listing =
        """
        {"directory_leader": "b", "nodes": [
          {"name": "a", "state": "down", "http": "%1$s", "binary": "%1$s"},
          {"name": "b", "state": "up", "http": "%1$s", "binary": "%1$s"}]}
        """
            .formatted(address)
            .getBytes(UTF_8);
    nodes.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, listing.length);
          exchange.getResponseBody().write(listing);
          exchange.close();
        });
    nodes.start();
    ClusterOptions options = new ClusterOptions();
    options.cluster = "http://" + address;
    try (TargetCluster cluster = TargetCluster.open(options, 2)) {
      assertThat(new SharedTime(cluster, 60_000).keeper.name).isEqualTo("a");
    } finally {
      nodes.stop(0);
    }
  }
}
