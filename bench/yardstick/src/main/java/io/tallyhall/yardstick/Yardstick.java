package io.tallyhall.yardstick;

import io.tallyhall.bench.json.StrictJson;
import io.tallyhall.bench.report.Report;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallyhall yardstick}. */
@Command(
    name = "tallyhall yardstick",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    showDefaultValues = true,
    description =
        "Measures Valkey, PostgreSQL and Tallyhall in turn. To choose their cores, start it with taskset.")
public final class Yardstick implements Callable<Integer> {

  static final int PROBES = 9;

  private static final int PEER_WARMUP_S = 2;
  private static final double HEADROOM = 1.5;

  enum Contender {
    VALKEY,
    POSTGRES,
    TALLYHALL;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Option(names = "--systems", split = ",", description = "Of ${COMPLETION-CANDIDATES}.")
  private List<Contender> systems = List.of(Contender.values());

  @Option(names = "--loads", split = ",", description = "Of ${COMPLETION-CANDIDATES}.")
  private List<TrafficKind> loads = List.of(TrafficKind.values());

  @Option(names = "--seconds", description = "The timed part of each run.")
  private int seconds = 10;

  @Option(names = "--probes", description = "The most runs in each search for a rate.")
  private int probes = PROBES;

  @Option(names = "--connections", split = ",", description = "Each system gets the best of these.")
  private List<Integer> connections = List.of(1, 4, 8, 16, 32);

  @Option(names = "--port", description = "The first of a peer's three ports.")
  private int port = 23_100;

  @Option(names = "--valkey-setting", description = "A line for valkey.conf; repeatable.")
  private List<String> valkeySettings = new ArrayList<>();

  @Option(names = "--postgres-setting", description = "A line for postgresql.conf; repeatable.")
  private List<String> postgresSettings = new ArrayList<>();

  @Parameters(paramLabel = "BENCH_OPTION", description = "After --, for tallyhall bench.")
  private List<String> benchOptions = new ArrayList<>();

  @Option(names = "--report", description = "Write every run as JSON.")
  private @Nullable Path report;

  private final List<Trial> trials = new ArrayList<>();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new Yardstick()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    if (seconds < 1 || probes < 0 || Collections.min(connections) < 1) {
      System.err.println("--seconds and --connections must be positive, and --probes not negative");
      return CommandLine.ExitCode.USAGE;
    }
    for (TrafficKind load : loads) {
      for (Contender system : systems) {
        measure(system, load);
      }
    }
    printSummary();
    if (report != null) {
      StrictJson.MAPPER.writerWithDefaultPrettyPrinter().writeValue(report.toFile(), trials);
    }
    return 0;
  }

  /** Its peak in a closed loop, then the rate that it holds. */
  private void measure(Contender system, TrafficKind load) throws Exception {
    List<Trial> closedLoops = new ArrayList<>();
    for (int count : connections) {
      closedLoops.add(run(system, load, count, 0));
    }
    Trial peak = Collections.max(closedLoops, Comparator.comparingLong(Trial::decisionsPerS));
    new RateSearch()
        .highest(
            peak.decisionsPerS() / 3,
            probes,
            rate -> {
              // More connections mean more frames and more waits for locks, so the fewest that
              // suffice wait least.
              int count =
                  closedLoops.stream()
                      .filter(it -> it.decisionsPerS() >= HEADROOM * rate)
                      .mapToInt(Trial::connections)
                      .min()
                      .orElse(peak.connections());
              return run(system, load, count, rate).held();
            });
  }

  private Trial run(Contender system, TrafficKind load, int count, long rate) throws Exception {
    if (system == Contender.TALLYHALL) {
      return note(TallyhallDriver.run(load, count, rate, seconds, benchOptions));
    }
    boolean valkey = system == Contender.VALKEY;
    try (Peer peer = valkey ? new Valkey(port) : new Postgres(port)) {
      peer.start(valkey ? valkeySettings : postgresSettings);
      return note(
          new PeerDriver(peer, load, count, rate, PEER_WARMUP_S, seconds).run(system.toString()));
    }
  }

  private Trial note(Trial trial) {
    System.out.println(trial);
    trials.add(trial);
    return trial;
  }

  private void printSummary() {
    String format = "%-5s %-9s %12s %12s %22s %14s%n";
    System.out.printf(
        "%n" + format,
        "load",
        "system",
        "peak/s",
        "its p99 ms",
        "held at p99 <= 10 ms",
        "least CPU us");
    for (TrafficKind load : loads) {
      for (Contender system : systems) {
        List<Trial> own =
            trials.stream()
                .filter(it -> it.load() == load && it.system().equals(system.toString()))
                .toList();
        if (own.isEmpty()) {
          continue;
        }
        Trial peak = Collections.max(own, Comparator.comparingLong(Trial::decisionsPerS));
        long held =
            own.stream().filter(Trial::held).mapToLong(Trial::decisionsPerS).max().orElse(0);
        double leastCpu =
            own.stream().mapToDouble(Trial::cpuUsPerDecision).filter(us -> us > 0).min().orElse(0);
        System.out.printf(
            format,
            load,
            system,
            Report.count(peak.decisionsPerS()),
            Report.millis(peak.p99Ms()),
            held == 0 ? "none" : Report.count(held),
            String.format(Locale.ROOT, "%.1f", leastCpu));
      }
    }
  }
}
