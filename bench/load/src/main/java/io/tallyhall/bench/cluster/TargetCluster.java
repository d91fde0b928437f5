package io.tallyhall.bench.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.tallyhall.bench.json.StrictJson;
import io.tallyhall.transport.LinkSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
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
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The nodes that a run uses, and what can be asked of them as a whole. */
public final class TargetCluster implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(10);

  /** A later reading would count another stretch of time than the other nodes' do. */
  private static final Duration CPU_PATIENCE = Duration.ofSeconds(3);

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
  private @Nullable Path ca;
  private String token = "";
  private Admin admin;
  private @Nullable SpawnedCluster own;
  private @Nullable Path file;
  private Set<String> downAtFirst = Set.of();
  private volatile boolean keepData;
  private boolean stopped;

  private TargetCluster(ClusterOptions options) throws IOException {
    this.options = options;
    useCredentials(options.ca, options.token);
  }

  private void useCredentials(@Nullable Path ca, String bearerToken) throws IOException {
    this.ca = ca;
    token = bearerToken;
    tls = ca == null ? null : LinkSettings.trusting(ca, SslContext.defaultClientProvider());
    admin =
        new Admin(token, ca == null ? null : ((JdkSslContext) LinkSettings.trusting(ca)).context());
  }

  /** Finds the given cluster, or else starts one. */
  public static TargetCluster open(ClusterOptions options, int defaultNodes)
      throws IOException, InterruptedException {
    PacketCost.check(options);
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

  public LinkSettings clientSettings() {
    return LinkSettings.of(servers.stream().map(server -> server.binary).toList())
        .withToken(token)
        .withTls(tls)
        .withMaxCalls(2_000_000);
  }

  public @Nullable Path ca() {
    return ca;
  }

  /** Nodes do not announce these, so they are read from their commands. */
  public List<String> grpcAddresses() {
    return servers.stream()
        .flatMap(node -> Stream.ofNullable(node.process))
        .flatMap(
            process ->
                process.command.stream().dropWhile(word -> !word.equals("--grpc")).skip(1).limit(1))
        .toList();
  }

  public List<TargetNode> running() {
    return servers.stream().filter(TargetNode::isRunning).toList();
  }

  /** Those that run, apart from any that the cluster listed as down when it was opened. */
  public List<TargetNode> live() {
    return running().stream().filter(node -> !downAtFirst.contains(node.name)).toList();
  }

  public Set<String> listedDown() throws IOException, InterruptedException {
    return down(get("/v1/admin/nodes").required("nodes"));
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

  /** False for a cluster that was given, whose webhook is not the run's to replace. */
  public boolean sendAlertsTo(String url) throws IOException, InterruptedException {
    if (own != null) {
      var _ = onAnyNode(node -> admin.change("PUT", node, "/v1/admin/webhook", Map.of("url", url)));
    }
    return own != null;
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

  /** That machine's clock, in whole seconds. */
  public long epochSecond(TargetNode server, Duration patience)
      throws IOException, InterruptedException {
    return Resending.forUpTo(patience, () -> admin.epochSecond(server.http));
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
    return Resending.forUpTo(CPU_PATIENCE, () -> metrics(server)).cpuSeconds();
  }

  private void find(int nodes) throws IOException, InterruptedException {
    String given = options.cluster;
    if (given != null && given.matches("https?://.*")) {
      URI seed = URI.create(given);
      JsonNode listed = Resending.forUpTo(TIMEOUT, () -> listNodes(seed));
      downAtFirst = down(listed);
      for (JsonNode node : listed) {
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
                  node,
                  Files.getLastModifiedTime(file).toInstant(),
                  own == null ? options.launcher : own.launcher)));
    }
  }

  /** Without the directory's leader a listing may lack nodes, and each part would get another. */
  private JsonNode listNodes(URI seed) throws IOException, InterruptedException {
    JsonNode listing;
    try {
      listing = StrictJson.MAPPER.readTree(admin.get(seed, "/v1/admin/nodes", LISTING_TIMEOUT));
    } catch (IOException e) {
      throw isWrongAddress(e.getCause())
          ? new Admin.RefusedException(String.valueOf(e.getMessage()))
          : e;
    }
    if (!listing.hasNonNull("directory_leader")) {
      throw new IOException(seed + " knows of no leader of the directory");
    }
    return listing.required("nodes");
  }

  /** A busy node may end a handshake that took too long, which is worth another try. */
  private static boolean isWrongAddress(@Nullable Throwable cause) {
    return cause instanceof ConnectException
        || (cause instanceof SSLException && !String.valueOf(cause).contains("terminated"));
  }

  private static Set<String> down(JsonNode nodes) {
    return nodes
        .valueStream()
        .filter(node -> node.path("state").asText().equals("down"))
        .map(node -> node.required("name").asText())
        .collect(Collectors.toSet());
  }

  private String onAnyNode(Call call) throws IOException, InterruptedException {
    return Resending.forUpTo(
        TIMEOUT,
        () -> {
          List<TargetNode> well = TargetNode.leastHarmed(live());
          if (well.isEmpty()) {
            throw new IOException("no node is running");
          }
          return call.on(well.get(ThreadLocalRandom.current().nextInt(well.size())).http);
        });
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
