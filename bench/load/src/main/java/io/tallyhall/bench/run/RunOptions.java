package io.tallyhall.bench.run;

import io.tallyhall.bench.cluster.ClusterOptions;
import io.tallyhall.bench.load.Generator;
import io.tallyhall.bench.plan.Part;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Option;

/** The flags that say how hard, and as which part, a workload is run. */
public final class RunOptions {
  @Option(
      names = "--scale",
      description = "Multiplies every rate, history and callers (default: 1).")
  public double scale = 1;

  @Option(
      names = "--threads",
      description = "Generator threads (default: by calls and connections, up to half the cores).")
  public int threads;

  /** How the workload differs from its file, for the report. */
  public List<String> changes = List.of();

  @Option(
      names = "--library-resends",
      description = "Resend as the Java client does, not as the file says.")
  public boolean libraryResends;

  @Option(
      names = "--share-connections",
      description = "The callers on one thread share connections and routes.")
  public boolean shareConnections;

  @Option(
      names = "--rehearse",
      paramLabel = "SECONDS",
      description =
          "First ramp up like traffic on other workspaces for this long, so that no JVM starts cold.")
  public int rehearsalS;

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description = "Be one of N generator processes; see 'bench merge'.")
  public String part = "1/1";

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      description = "When the load starts; the same for all parts.")
  public long startAt;

  @Option(
      names = "--clock-error-ms",
      description =
          "How closely each part must know the cluster's time (default: ${DEFAULT-VALUE}).")
  public double clockErrorMs = 10;

  /**
   * @throws IllegalArgumentException naming the flag that is wrong
   */
  public void check(ClusterOptions cluster) {
    require(scale > 0 && scale <= 1_000, "--scale must be above 0 and at most 1000");
    require(
        threads >= 0 && threads <= Generator.MAX_LANES,
        "--threads must be from 1 to " + Generator.MAX_LANES);
    require(
        clockErrorMs >= 0 && clockErrorMs <= 60_000, "--clock-error-ms must be from 0 to 60000");
    require(rehearsalS >= 0 && rehearsalS <= 600, "--rehearse must be from 0 to 600");
    require(cluster.nodes == null || cluster.nodes >= 1, "--nodes must be at least 1");
    require(cluster.nodes == null || cluster.cluster == null, "--nodes does not go with --cluster");
    require(
        !cluster.tls || (cluster.cluster == null && cluster.ca == null),
        "--tls does not go with --cluster or --ca");
    require(
        Part.parse(part).of() == 1 || (startAt != 0 && cluster.cluster != null),
        "--part needs --start-at and --cluster");
    long ahead = startAt - Instant.now().getEpochSecond();
    require(
        startAt == 0 || (Math.abs(ahead) < Run.LONGEST_SET_UP.toSeconds()),
        "--start-at must lie within " + Run.LONGEST_SET_UP.toMinutes() + " minutes of now");
  }

  private static void require(boolean condition, String rule) {
    if (!condition) {
      throw new IllegalArgumentException(rule);
    }
  }
}
