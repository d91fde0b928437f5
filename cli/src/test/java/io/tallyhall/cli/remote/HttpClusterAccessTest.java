package io.tallyhall.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.tallyhall.cli.backup.ClusterAccess;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupRequest;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpClusterAccessTest {
  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> clustersMeant = new CopyOnWriteArrayList<>();

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void aListedAddressThatLeadsToAnotherClusterCountsAsSilent() throws IOException {
    List<String> urls = List.of("http://" + node(1, node(2, "")));
    var endpoints = new Endpoints(null, urls, "", Duration.ofMinutes(1), true);
    var access = new HttpClusterAccess(new Api(endpoints), false);
    assertThat(access.nodes()).containsExactly("n");
    assertThatThrownBy(
            () -> access.call("n", new BackupRequest.Inventory(), BackupReply.Inventory.class))
        .isInstanceOf(ClusterAccess.Unavailable.class)
        .hasMessageContaining("another cluster");
    assertThat(clustersMeant).last().isEqualTo("1");
  }

  @Test
  void aSalvageAsksARemovedNodeThatItIsGivenAndNamesASilentOne() throws IOException {
    String member = node(1, "");
    String removed = node(1, member);
    String silent = node(0, member);
    List<String> urls =
        Stream.of(node(1, member), removed, silent).map(address -> "http://" + address).toList();
    var endpoints = new Endpoints(null, urls, "", Duration.ofMinutes(1), true);

    assertThat(new HttpClusterAccess(new Api(endpoints), true).nodes())
        .contains("n", "at " + removed, "http://" + silent);
    assertThat(new HttpClusterAccess(new Api(endpoints), false).nodes()).containsExactly("n");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void urlsOfTwoClustersAreRefused(boolean salvage) throws IOException {
    List<String> urls = List.of("http://" + node(1, node(1, "")), "http://" + node(2, node(2, "")));
    var endpoints = new Endpoints(null, urls, "", Duration.ofMinutes(1), true);

    assertThatThrownBy(new HttpClusterAccess(new Api(endpoints), salvage)::nodes)
        .hasMessageContainingAll("more than one cluster", urls.getFirst(), urls.getLast());
  }

  /** Gives one answer, which serves as a listing and as an inventory. In cluster 0 it is busy. */
  private String node(long cluster, String listed) throws IOException {
    var answer =
        Api.body()
            .put("status", cluster == 0 ? "busy" : "ok")
            .put("cluster", cluster)
            .put("directory_leader", "n");
    answer.putArray("nodes").addObject().put("name", "n").put("http", listed);
    HttpServer node = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    String address = "127.0.0.1:" + node.getAddress().getPort();
    answer.putObject("self").put("name", "at " + address).put("http", address);
    node.createContext(
        "/",
        exchange -> {
          String meant = exchange.getRequestHeaders().getFirst("Tallyhall-Cluster");
          clustersMeant.add(String.valueOf(meant));
          boolean isOther = cluster != 0 && meant != null && Long.parseLong(meant) != cluster;
          var refusal = Api.body().put("status", "not_found").put("message", "another cluster");
          exchange.sendResponseHeaders(isOther ? 404 : cluster == 0 ? 503 : 200, 0);
          exchange.getResponseBody().write((isOther ? refusal : answer).toString().getBytes(UTF_8));
          exchange.close();
        });
    node.start();
    servers.add(node);
    return address;
  }
}
