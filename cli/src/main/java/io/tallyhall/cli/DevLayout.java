package io.tallyhall.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The names, folders, ports and commands of a local cluster's nodes, which count from 1. */
record DevLayout(
    Path folder,
    int nodes,
    int port,
    @Nullable Integer grpcPort,
    @Nullable Path credentials,
    List<String> jvmOptions,
    List<String> nodeOptions) {
  static final String HOST = "127.0.0.1";

  private static final int MAX_SEEDS = 3;
  private static final Pattern COLLECTOR =
      Pattern.compile("-XX:\\+Use(Serial|Parallel|G1|Z|Shenandoah|Epsilon)GC");

  String name(int node) {
    return "node" + node;
  }

  Path data(int node) {
    return folder.resolve(name(node));
  }

  Path log(int node) {
    return folder.resolve(name(node) + ".log");
  }

  String url(int node) {
    return (credentials == null ? "http://" : "https://") + address(0, node);
  }

  String binary(int node) {
    return address(1, node);
  }

  String peer(int node) {
    return address(2, node);
  }

  IntStream ports() {
    IntStream own = IntStream.range(port, port + 3 * nodes);
    return grpcPort == null
        ? own
        : IntStream.concat(own, IntStream.range(grpcPort, grpcPort + nodes));
  }

  /** It holds only absolute paths, and suits a data folder that is empty or used. */
  List<String> command(int node) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(NodeJvm.java());
    boolean ownCollector = choosesCollector();
    NodeJvm.options().stream()
        .filter(option -> !ownCollector || !COLLECTOR.matcher(option).matches())
        .forEach(command::add);
    if (!ownCollector) {
      ClassArchive.ofLauncher().ifPresent(archive -> command.add(archive.jvmOption()));
    }
    if (jvmOptions.stream().noneMatch(option -> option.startsWith("-XX:ActiveProcessorCount"))) {
      command.add("-D" + NodeCommand.NODES_OF_DEV + "=" + nodes);
    }
    command.addAll(jvmOptions);
    String seeds =
        IntStream.rangeClosed(1, Math.min(nodes, MAX_SEEDS))
            .mapToObj(this::peer)
            .collect(Collectors.joining(","));
    Collections.addAll(command, "-cp", NodeJvm.classPath(), Main.class.getName(), "node");
    Collections.addAll(command, "--name", name(node), "--data", data(node).toString());
    Collections.addAll(command, "--http", address(0, node), "--binary", binary(node));
    Collections.addAll(command, "--peer", peer(node), "--seeds", seeds);
    if (grpcPort != null) {
      Collections.addAll(command, "--grpc", HOST + ":" + (grpcPort + node - 1));
    }
    if (nodes == 1) {
      // It has no cluster to rejoin once its folder is empty.
      command.add(foundingFlag());
    }
    if (credentials != null) {
      Collections.addAll(command, "--credentials", credentials.toString());
    }

    command.addAll(nodeOptions);
    return command;
  }

  /** With this, empty nodes found a cluster by themselves. */
  String foundingFlag() {
    return NodeCommand.FOUNDERS + "=" + nodes;
  }

  /** The JVM refuses to start with two collectors. It reads these variables by itself. */
  private boolean choosesCollector() {
    return Stream.concat(
            jvmOptions.stream(),
            Stream.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS")
                .map(variable -> System.getenv().getOrDefault(variable, "")))
        .anyMatch(options -> COLLECTOR.matcher(options).find());
  }

  private String address(int block, int node) {
    return HOST + ":" + (port + block * nodes + node - 1);
  }
}
