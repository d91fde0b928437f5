package io.tallyhall.cli;

import io.tallyhall.cluster.net.LaneAddress;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.placement.PlacementSettings;
import io.tallyhall.node.NodeSettings;
import io.tallyhall.server.MachineShare;
import io.tallyhall.server.Server;
import io.tallyhall.server.ServerSettings;
import io.tallyhall.server.http.HttpWarmUp;
import io.tallyhall.server.net.Address;
import io.tallyhall.server.net.Beat;
import io.tallyhall.server.runtime.BackgroundThreads;
import io.tallyhall.server.runtime.DecisionCore;
import io.tallyhall.server.runtime.DiskCore;
import io.tallyhall.server.runtime.Halt;
import io.tallyhall.server.runtime.HeapTarget;
import io.tallyhall.server.runtime.IndexMemory;
import io.tallyhall.server.runtime.QueuedLog;
import io.tallyhall.server.runtime.WarmUp;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "node",
    description = "Runs one node until it is sent SIGTERM or SIGINT.",
    footer = {
      "",
      "An option such as --io-threads may also come from TALLYHALL_IO_THREADS, or from a line",
      "io-threads=2 in the --config file. Flags come first, then the environment."
    },
    sortOptions = false,
    defaultValueProvider = SettingSources.class)
final class NodeCommand implements Callable<Integer> {
  static final String VOUCH_FOR_MOVE = "--vouch-for-move";
  static final String FOUNDERS = "--founders";
  private static final String NODES_ON_MACHINE = "--nodes-on-machine";

  /** A system property, so that the arguments of a node of `dev` suit earlier releases too. */
  static final String NODES_OF_DEV = "tallyhall.dev.nodes";

  private static final Logger log = LoggerFactory.getLogger(NodeCommand.class);

  @Spec @Nullable CommandSpec spec;

  @Option(
      names = SettingSources.FILE_OPTION,
      paramLabel = "FILE",
      description = "A file of name=value lines.")
  @Nullable String config;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "Unique in the cluster.")
  String name = "";

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "The data folder; made if missing.")
  Path data = Path.of("");

  @Option(
      names = "--boot-notes",
      paramLabel = "DIR",
      description =
          "A folder on a tmpfs that outlasts the process. A note there lets the node restart beside a dead peer (/dev/shm).")
  @Nullable Path bootNotes;

  @Option(
      names = "--http",
      paramLabel = "HOST:PORT",
      description = "For HTTP callers (${DEFAULT-VALUE}).")
  String http = "127.0.0.1:7400";

  @Option(
      names = "--binary",
      paramLabel = "HOST:PORT",
      description = "For binary clients and forwarding (${DEFAULT-VALUE}).")
  String binary = "127.0.0.1:7401";

  @Option(
      names = "--peer",
      paramLabel = "HOST:PORT",
      description = "For other nodes (${DEFAULT-VALUE}).")
  String peer = "127.0.0.1:7402";

  @Option(
      names = "--grpc",
      paramLabel = "HOST:PORT",
      description = "For Envoy's rate-limit filter (none).")
  @Nullable String grpc;

  @Option(
      names = "--bind",
      paramLabel = "HOST",
      description = "Where to listen, if not on the hosts above; such as 0.0.0.0.")
  @Nullable String bindHost;

  @Option(
      names = "--seeds",
      split = Options.COMMAS,
      splitSynopsisLabel = ",",
      paramLabel = "HOST:PORT",
      description =
          "Peer addresses to found or join through. An empty node waits until they admit it, or for `tallyhall init`.")
  List<String> seeds = new ArrayList<>();

  @Option(
      names = FOUNDERS,
      paramLabel = "N",
      description =
          "How many empty nodes `tallyhall init` waits for (3, or one for each seed). For tests: as a flag, on loopback or with --testing, it needs no init.")
  int founders;

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description =
          "The node folder made by `tallyhall credentials`. Turns on TLS and tokens; needed beyond loopback.")
  @Nullable Path credentials;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description = "Replicas are spread over zones (${DEFAULT-VALUE}).")
  String zone = Member.UNNAMED_ZONE;

  @Option(
      names = "--host",
      paramLabel = "NAME",
      description =
          "Replicas are spread over hosts (the host of --peer; on loopback, the node's name).")
  @Nullable String host;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "3 or 5; fixed when the cluster is founded (${DEFAULT-VALUE}).")
  int replicas = 3;

  @Option(
      names = "--retention-hours",
      paramLabel = "N",
      description =
          "How long keys are remembered; 24 or more. The longest that any node has holds for all (${DEFAULT-VALUE}).")
  int retentionHours = 24;

  @Option(
      names = "--merge-after-seconds",
      paramLabel = "N",
      description =
          "How long neighbouring ranges must have been cold to merge; 0 merges none (${DEFAULT-VALUE}).")
  int mergeAfterSeconds = (int) (PlacementSettings.DEFAULTS.mergeAfterMillis() / 1_000);

  @Option(
      names = "--max-clock-jump-hours",
      paramLabel = "N",
      description =
          "How far ahead all the clocks may jump and be believed (1; after a restart, or with --testing, 180 days).")
  @Nullable Integer maxClockJumpHours;

  @Option(
      names = "--index-memory-mb",
      paramLabel = "N",
      description =
          "For the key records' filters; when full, new keys are refused (half of the memory, or down to a quarter beside a large heap).")
  int indexMemoryMb = (int) (IndexMemory.defaultBytes() >> 20);

  @Option(
      names = NODES_ON_MACHINE,
      paramLabel = "N",
      description = "How many nodes share this machine's cores (${DEFAULT-VALUE}).")
  int nodesOnMachine = Integer.getInteger(NODES_OF_DEV, 1);

  @Option(
      names = "--lanes",
      paramLabel = "N",
      description =
          "Decision threads, each with its own log and records (one for every 3 cores). A folder keeps those that it has.")
  @Nullable Integer lanes;

  @Option(
      names = "--io-threads",
      paramLabel = "N",
      description = "Threads for clients' connections (half of the cores).")
  @Nullable Integer ioThreads;

  @Option(
      names = "--turn-micros",
      paramLabel = "N",
      description =
          "How long a busy node gathers work; more saves CPU and adds delay (150 to 2000, by its spare CPU).")
  @Nullable Integer turnMicros;

  @Option(
      names = "--warm-up-seconds",
      paramLabel = "N",
      description =
          "The most time spent on a rehearsal that keeps the first split from stalling, mostly while serving; 0 for none (${DEFAULT-VALUE}).")
  int warmUpSeconds = 16;

  @Option(
      names = "--max-connections",
      paramLabel = "N",
      description = "On each of the HTTP, binary and gRPC ports (${DEFAULT-VALUE}).")
  int maxConnections = 10_000;

  @Option(
      names = "--testing",
      description =
          "Lets callers stall ranges, cut links and skew the clock. Never for production.")
  boolean testing;

  /** For `dev` alone. In a node's settings it would vouch for every copy of its folder too. */
  @Option(names = VOUCH_FOR_MOVE, hidden = true)
  boolean moveIsVouchedFor;

  @Override
  public Integer call() throws IOException, InterruptedException {
    SettingSources.checkVariables(Objects.requireNonNull(spec), System.getenv());
    ServerSettings settings = settings();
    QueuedLog.install();
    WarmUp warmUp =
        new WarmUp(settings.warmUp(), Runtime.getRuntime().maxMemory(), HttpWarmUp::json);
    HeapTarget heap = HeapTarget.start(warmUp::allocatedBytes);
    Server server = Server.start(settings, warmUp);
    heap.startedServing(server::syncsPerLane, server::isPressed);
    DiskCore.avoidFromNowOn();
    DecisionCore.keepFromNowOn();
    BackgroundThreads.giveWayFromNowOn(warmUp.begunOrSkipped());
    ClassArchive.ofLauncher()
        .ifPresent(archive -> warmUp.whenThereIsRoom(archive::prepareInBackground));
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(server), "stop"));
    Thread.currentThread().join();
    return 0;
  }

  ServerSettings settings() {
    Options.checkRange("--index-memory-mb", indexMemoryMb, 1, Integer.MAX_VALUE);
    Options.checkRange("--warm-up-seconds", warmUpSeconds, 0, 60);
    Options.checkRange(NODES_ON_MACHINE, nodesOnMachine, 1, 10_000);
    MachineShare share = MachineShare.ofThisProcess(nodesOnMachine);
    int laneCount = Objects.requireNonNullElse(lanes, share.lanes());
    Options.checkRange("--lanes", laneCount, 1, LaneAddress.MOST_LANES);
    int threads = Objects.requireNonNullElse(ioThreads, share.ioThreads());
    Options.checkRange("--io-threads", threads, 1, MachineShare.MOST_IO_THREADS);
    Options.checkRange("--turn-micros", Objects.requireNonNullElse(turnMicros, 0), 0, 10_000);
    Options.checkRange("--max-connections", maxConnections, 1, 1_000_000);
    Options.checkRange("--retention-hours", retentionHours, 24, 24 * 3_650);
    Options.checkRange("--merge-after-seconds", mergeAfterSeconds, 0, 365 * 86_400);
    Options.checkRange(
        "--max-clock-jump-hours", Objects.requireNonNullElse(maxClockJumpHours, 1), 1, 1_000_000);
    seeds.forEach(Address::parse);
    String peerHost = Address.parse(peer).host();
    for (String address : List.of(http, binary, peer)) {
      if (Address.isWildcard(Address.parse(address).host())) {
        throw new IllegalArgumentException(
            address + " cannot be reached by others; give the wildcard as --bind");
      }
    }
    NodeSettings node =
        new NodeSettings(
            name,
            http,
            binary,
            peer,
            zone,
            Objects.requireNonNullElse(host, Address.isLoopback(peerHost) ? name : peerHost),
            seeds,
            founders,
            isFlag(FOUNDERS) && (testing || Address.isLoopback(peerHost)),
            replicas,
            TimeUnit.HOURS.toMillis(retentionHours),
            testing,
            maxClockJumpHours == null
                ? NodeSettings.defaultClockJumpMs(testing)
                : TimeUnit.HOURS.toMillis(maxClockJumpHours),
            moveIsVouchedFor);
    return new ServerSettings(
        node,
        data,
        bootNotes,
        grpc,
        bindHost,
        credentials,
        Duration.ofSeconds(warmUpSeconds),
        (long) indexMemoryMb << 20,
        laneCount,
        threads,
        Objects.requireNonNullElse(turnMicros, Beat.AUTOMATIC),
        Duration.ofSeconds(mergeAfterSeconds),
        maxConnections);
  }

  private boolean isFlag(String option) {
    return Objects.requireNonNull(spec).commandLine().getParseResult().hasMatchedOption(option);
  }

  /** Halts rather than returns, or the JVM would report the signal as a failure. */
  private static void stop(Server server) {
    try {
      server.stop();
      Halt.with(0);
    } catch (InterruptedException e) {
      log.warn("Stopping before leadership was handed over", e);
    }
  }
}
