package io.tallyhall.bench.cluster;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** One node of the cluster under test. */
public final class TargetNode {
  public final String name;
  public final URI http;
  public final String binary;

  /** How many pauses, partitions and slowdowns are on it now. */
  public final AtomicInteger activeFaults = new AtomicInteger();

  final @Nullable TargetProcess process;

  TargetNode(String name, URI http, String binary, @Nullable TargetProcess process) {
    this.name = name;
    this.http = http;
    this.binary = binary;
    this.process = process;
  }

  public TargetProcess process() throws IOException {
    if (process == null) {
      throw new IOException(
          name + " is not a process that bench can control; give its cluster.json");
    }
    return process;
  }

  public boolean isLocal() {
    return process != null;
  }

  public boolean isRunning() {
    return process == null || process.isRunning();
  }

  /** Where admin calls go. A workload may slow every node, and still expects its splits. */
  static List<TargetNode> leastHarmed(List<TargetNode> nodes) {
    int fewest = nodes.stream().mapToInt(node -> node.activeFaults.get()).min().orElse(0);
    return nodes.stream().filter(node -> node.activeFaults.get() <= fewest).toList();
  }
}
