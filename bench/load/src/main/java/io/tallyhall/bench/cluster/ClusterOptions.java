package io.tallyhall.bench.cluster;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that say which cluster to use, or how to start one. */
public final class ClusterOptions {
  @Option(
      names = "--cluster",
      paramLabel = "URL|FILE",
      description = "Use this cluster: any node's HTTP URL, or a dev cluster's cluster.json.")
  public @Nullable String cluster;

  @Option(
      names = "--nodes",
      description =
          "Nodes to start (default: as the workload says, else 3, or 6 if it moves a shard).")
  public @Nullable Integer nodes;

  @Option(
      names = "--dir",
      description = "Keep the nodes' data and logs here (default: a temporary folder).")
  public @Nullable Path dir;

  @Option(names = "--port", description = "The first port of the nodes (default: free ones).")
  public int port;

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "For each node's JVM; repeatable.")
  public List<String> jvmOptions = new ArrayList<>();

  @Option(
      names = "--node-option",
      paramLabel = "OPTION",
      description = "For each node; repeatable.")
  public List<String> nodeOptions = new ArrayList<>();

  /** Whether the nodes that it starts open a gRPC port. */
  public boolean grpc;

  @Option(
      names = "--launcher",
      split = " ",
      paramLabel = "COMMAND",
      description = "Start the cluster through this, such as 'taskset -c 0-7'.")
  public List<String> launcher = new ArrayList<>();

  @Option(
      names = "--node-build",
      paramLabel = "DIR",
      description = "Start the nodes from this unpacked release, such as an earlier one.")
  public @Nullable Path nodeBuild;

  @Option(
      names = "--packet-micros",
      paramLabel = "N",
      description = "Charge the nodes this much CPU for each packet; a small server pays 25.")
  public int packetMicros;

  @Option(
      names = "--sync-micros",
      paramLabel = "N",
      description = "Make each of the nodes' syncs take this much longer.")
  public int syncMicros;

  @Option(names = "--tls", description = "Start the nodes with new credentials: TLS and a token.")
  public boolean tls;

  @Option(
      names = "--token",
      defaultValue = "${env:TALLYHALL_TOKEN:-}",
      description = "A bearer token with the decide, read, billing and admin scopes.")
  public String token = "";

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      description = "Use TLS, trusting this PEM certificate.")
  public @Nullable Path ca;
}
