package io.tallyhall.bench;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** {@code tallyhall bench}. */
@Command(name = "bench", description = "Runs a workload on a cluster and audits it.")
public final class BenchCommand implements Callable<Integer> {
  @Override
  public Integer call() {
    System.err.println("bench cannot run workloads yet");
    return 1;
  }
}
