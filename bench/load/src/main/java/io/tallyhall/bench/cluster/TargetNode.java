package io.tallyhall.bench.cluster;

import java.io.IOException;
import java.net.URI;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** One node of the cluster under test. */
public final class TargetNode {
  public final String name;
  public final URI http;
  public final String binary;

  /** How many pauses and partitions are on it now; admin calls go to nodes with none. */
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
}
