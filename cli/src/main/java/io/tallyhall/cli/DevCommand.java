package io.tallyhall.cli;

import io.tallyhall.cluster.routes.ClusterKind;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "dev",
    description =
        "Runs a cluster of node processes on loopback until it is sent SIGINT or SIGTERM.",
    sortOptions = false)
final class DevCommand implements Callable<Integer> {
  private static final String MAX_CLOCK_JUMP = "--max-clock-jump-hours";
  private static final int DEFAULT_NODES = 3;
  private static final int MAX_NODES = 1_000;

  @Option(names = "--nodes", paramLabel = "N", description = "How many (3, or as many as DIR has).")
  @Nullable Integer nodes;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Holds the data, the logs and cluster.json (${DEFAULT-VALUE}).")
  Path dir = Path.of(".tallyhall", "dev");

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The first of 3 x N ports: HTTP, then binary, then peer (${DEFAULT-VALUE}).")
  int port = 7400;

  @Option(
      names = "--grpc-port",
      paramLabel = "PORT",
      description = "The first of N ports for Envoy's rate-limit filter (none).")
  @Nullable Integer grpcPort;

  @Option(names = "--testing", description = "Starts the nodes with their fault controls.")
  boolean testing;

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "A node folder made by `tallyhall credentials`, to try TLS and tokens.")
  @Nullable Path credentials;

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "For each node's JVM; may be repeated.")
  List<String> jvmOptions = new ArrayList<>();

  @Parameters(
      paramLabel = "NODE_OPTION",
      description = "After --, further options for `tallyhall node`.")
  List<String> nodeOptions = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (DevCluster cluster = start()) {
      List<String> urls = cluster.members().stream().map(DevCluster.Member::http).toList();
      System.out.printf(
          "ready: %s%nconsole: %s/console/%ndata and logs: %s%n",
          String.join(" ", urls), urls.getFirst(), dir.toAbsolutePath());
      cluster.reportDeaths(System.err::println);
      ClassArchive.ofLauncher().ifPresent(ClassArchive::prepareInBackground);
      Thread.currentThread().join();
    }
    return 0;
  }

  /** Returns once every node is ready. */
  DevCluster start() throws IOException, InterruptedException {
    Path folder = dir.toAbsolutePath().normalize();
    int existing = DevCluster.sizeOf(folder);
    int count = Objects.requireNonNullElse(nodes, existing > 0 ? existing : DEFAULT_NODES);
    Options.checkRange("--nodes", count, 1, MAX_NODES);
    Options.checkRange("--port", port, 1, 65_536 - 3 * count);
    if (grpcPort != null) {
      Options.checkRange("--grpc-port", grpcPort, 1, 65_536 - count);
      if (grpcPort + count > port && grpcPort < port + 3 * count) {
        throw new IllegalArgumentException(
            "the ports of --grpc-port must lie outside %d to %d"
                .formatted(port, port + 3 * count - 1));
      }
    }
    if (count < existing) {
      throw new IllegalArgumentException(
          folder + " holds a cluster of " + existing + " nodes, which cannot start with fewer");
    }
    if (existing > 0 && count > existing && ClusterKind.foundedBy(existing) == ClusterKind.SINGLE) {
      throw new IllegalArgumentException(
          folder
              + " holds a single cluster, which admits no node; restore its backup into a new folder");
    }
    List<String> options = new ArrayList<>(nodeOptions);
    if (options.stream().noneMatch(option -> option.startsWith(MAX_CLOCK_JUMP))) {
      // A laptop that sleeps looks like a jump of every clock.
      options.add(MAX_CLOCK_JUMP + "=" + Duration.ofDays(3_650).toHours());
    }
    if (testing) {
      options.add("--testing");
    }
    Path nodeCredentials = credentials == null ? null : credentials.toAbsolutePath();
    return DevCluster.start(
        new DevLayout(folder, count, port, grpcPort, nodeCredentials, jvmOptions, options));
  }
}
