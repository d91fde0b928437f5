package io.tallyhall.bench.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.tallyhall.bench.json.StrictJson;
import io.tallyhall.client.ClientSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The nodes that a run uses, and what can be asked of them as a whole. */
public final class TargetCluster implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** A range as the admin API lists it; {@code leader} is empty while there is none. */
  public record Range(
      long id, String leader, List<String> replicas, List<String> learners, double requestsPerS) {}

  private interface Call {
    String on(URI node) throws IOException, InterruptedException;
  }

  public final List<TargetNode> servers = new CopyOnWriteArrayList<>();

  private final ClusterOptions options;

  private final Thread stopOnExit = new Thread(this::stop);
  private @Nullable SslContext tls;
  private String token = "";
  private Admin admin;
  private @Nullable SpawnedCluster own;
  private @Nullable Path file;
  private volatile boolean keepData;
  private boolean stopped;

  private TargetCluster(ClusterOptions options) throws IOException {
    this.options = options;
    useCredentials(options.ca, options.token);
  }

  private void useCredentials(@Nullable Path ca, String bearerToken) throws IOException {
    token = bearerToken;
    tls = ca == null ? null : ClientSettings.trusting(ca, SslContext.defaultClientProvider());
    admin =
        new Admin(
            token, ca == null ? null : ((JdkSslContext) ClientSettings.trusting(ca)).context());
  }

  /** Finds the given cluster, or else starts one. */
  public static TargetCluster open(ClusterOptions options, int defaultNodes)
      throws IOException, InterruptedException {
    TargetCluster cluster = new TargetCluster(options);
    Runtime.getRuntime().addShutdownHook(cluster.stopOnExit);
    try {
      cluster.find(Objects.requireNonNullElse(options.nodes, defaultNodes));
      return cluster;
    } catch (IOException | RuntimeException e) {
      cluster.keepData();
      cluster.close();
      throw e;
    }
  }

  public ClientSettings clientSettings() {
    return ClientSettings.of(servers.stream().map(server -> server.binary).toList())
        .withToken(token)
        .withTls(tls)
        .withMaxCalls(2_000_000);
  }

  public List<TargetNode> running() {
    return servers.stream().filter(TargetNode::isRunning).toList();
  }

  /** Starts a further node, which joins. */
  public synchronized void addNode() throws IOException {
    if (own == null || stopped) {
      throw new IOException("nodes can be added only to a cluster that bench started");
    }
    TargetNode node = own.newNode(servers.getFirst(), servers.size() + 1);
    servers.add(node);
    node.process().restart();
  }

  /** The memory of each node that runs on this machine, if that is Linux. */
  public List<Long> memoryBytes() throws IOException {
    List<Long> all = new ArrayList<>();
    for (TargetNode server : servers) {
      if (server.isLocal()) {
        server.process().memoryBytes().ifPresent(all::add);
      }
    }
    return all;
  }

  public TargetNode server(String name) throws IOException {
    return servers.stream()
        .filter(server -> server.name.equals(name))
        .findFirst()
        .orElseThrow(() -> new IOException("no node is named '" + name + "'"));
  }

  public List<Range> ranges(String workspace) throws IOException, InterruptedException {
    return listRanges("?workspace=" + URLEncoder.encode(workspace, StandardCharsets.UTF_8));
  }

  public List<Range> allRanges() throws IOException, InterruptedException {
    return listRanges("");
  }

  private List<Range> listRanges(String query) throws IOException, InterruptedException {
    return get("/v1/admin/ranges" + query)
        .required("ranges")
        .valueStream()
        .map(
            range ->
                new Range(
                    range.required("id").asLong(),
                    range.path("leader").asText(""),
                    names(range.path("replicas")),
                    names(range.path("learners")),
                    range.path("requests_per_s").asDouble()))
        .toList();
  }

  public JsonNode get(String path) throws IOException, InterruptedException {
    return StrictJson.MAPPER.readTree(onAnyNode(node -> admin.get(node, path)));
  }

  /** Every admin call may be repeated, so one that fails goes to another node. */
  public JsonNode post(String path, Map<String, ?> body) throws IOException, InterruptedException {
    return StrictJson.MAPPER.readTree(onAnyNode(node -> admin.post(node, path, body)));
  }

  public void post(TargetNode server, String path, Map<String, ?> body)
      throws IOException, InterruptedException {
    var _ = admin.post(server.http, path, body);
  }

  public boolean isReady(TargetNode server) throws InterruptedException {
    try {
      var _ = admin.get(server.http, "/health/ready");
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }

  public NodeMetrics metrics(TargetNode server) throws IOException, InterruptedException {
    return new NodeMetrics(server.name, admin.get(server.http, "/metrics"));
  }

  /** The CPU time of each node so far. A remote node that does not answer is left out. */
  public Map<String, Double> cpuSeconds() {
    Map<String, Double> seconds = new ConcurrentHashMap<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (TargetNode server : servers) {
        var _ = threads.submit(() -> seconds.put(server.name, cpuSeconds(server)));
      }
    }
    return seconds;
  }

  /** Leaves the data and logs of a cluster started here in place, and says where. */
  public Optional<Path> keepData() {
    keepData = true;
    return Optional.ofNullable(own).map(dev -> dev.dir);
  }

  @Override
  public void close() {
    stop();
    Runtime.getRuntime().removeShutdownHook(stopOnExit);
  }

  private double cpuSeconds(TargetNode server) throws IOException, InterruptedException {
    if (server.process != null) {
      return server.process.cpuNanos() / 1e9;
    }
    return metrics(server).cpuSeconds();
  }

  private void find(int nodes) throws IOException, InterruptedException {
    String given = options.cluster;
    if (given != null && given.matches("https?://.*")) {
      URI seed = URI.create(given);
      for (JsonNode node :
          StrictJson.MAPPER.readTree(admin.get(seed, "/v1/admin/nodes")).required("nodes")) {
        URI http = URI.create(seed.getScheme() + "://" + node.required("http").asText());
        servers.add(
            new TargetNode(
                node.required("name").asText(), http, node.required("binary").asText(), null));
      }
      return;
    }
    if (given == null) {
      own = new SpawnedCluster(options, nodes);
      own.awaitReady();
      if (options.tls) {
        useCredentials(
            own.credentials().resolve("ca.pem"),
            Files.readString(own.credentials().resolve("admin.token")).strip());
      }
      file = own.dir.resolve("cluster.json");
    } else {
      file = Path.of(given);
    }
    for (JsonNode node : StrictJson.MAPPER.readTree(file.toFile()).required("nodes")) {
      URI http = URI.create(node.required("http").asText());
      servers.add(
          new TargetNode(
              node.required("name").asText(),
              http,
              node.required("binary").asText(),
              new TargetProcess(
                  node, Files.getLastModifiedTime(file).toInstant(), options.launcher)));
    }
  }

  private String onAnyNode(Call call) throws IOException, InterruptedException {
    long giveUpAt = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      List<TargetNode> well =
          servers.stream().filter(it -> it.isRunning() && it.activeFaults.get() == 0).toList();
      try {
        if (well.isEmpty()) {
          throw new IOException("no node is running");
        }
        return call.on(well.get(ThreadLocalRandom.current().nextInt(well.size())).http);
      } catch (IOException e) {
        if (e instanceof Admin.RefusedException || System.nanoTime() - giveUpAt > 0) {
          throw e;
        }
        Thread.sleep(100);
      }
    }
  }

  private synchronized void stop() {
    if (stopped) {
      return;
    }
    stopped = true;
    try {
      if (own != null) {
        servers.stream()
            .map(server -> server.process)
            .filter(Objects::nonNull)
            .forEach(TargetProcess::kill);
        own.close();
        if (!keepData) {
          own.deleteIfTemporary();
        }
      } else if (file != null) {
        notePids(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Nodes of a given cluster that were restarted stay up, so its file must name them. */
  private void notePids(Path clusterJson) throws IOException {
    Map<Integer, Long> pids = new HashMap<>();
    for (int i = 0; i < servers.size(); i++) {
      int index = i;
      servers.get(i).process().pidIfStartedHere().ifPresent(pid -> pids.put(index, pid));
    }
    if (!pids.isEmpty()) {
      JsonNode listed = StrictJson.MAPPER.readTree(clusterJson.toFile());
      pids.forEach((index, pid) -> ((ObjectNode) listed.get("nodes").get(index)).put("pid", pid));
      StrictJson.MAPPER.writerWithDefaultPrettyPrinter().writeValue(clusterJson.toFile(), listed);
    }
  }

  private static List<String> names(JsonNode list) {
    return list.valueStream().map(JsonNode::asText).toList();
  }
}
