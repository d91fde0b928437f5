package io.tallyhall.simulation;

import static java.util.Objects.requireNonNull;

import io.tallyhall.simulation.faults.Fault;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code simulate} command. */
@Command(
    name = "simulate",
    mixinStandardHelpOptions = true,
    description = "Runs whole clusters under seeded faults, and checks every promise.")
public final class SimulateCommand implements Callable<Integer> {
  private static final int DEFAULT_SEEDS = 200;

  @Spec private @Nullable CommandSpec spec;

  @Option(
      names = "--seeds",
      paramLabel = "N",
      description = "How many seeds to run. Default: " + DEFAULT_SEEDS + ", or 1 with --seed.")
  private @Nullable Integer seeds;

  @Option(names = "--seed", paramLabel = "S", description = "The first seed. Default: 1.")
  private @Nullable Long seed;

  @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--faults",
      arity = "0..*",
      split = ",",
      paramLabel = "FAULT",
      description = "Draw only from these faults: ${COMPLETION-CANDIDATES}.")
  private @Nullable Set<Fault> faults;

  @Option(
      names = "--backups",
      paramLabel = "SHARE",
      description = "The share of seeds that back up and restore. Default: ${DEFAULT-VALUE}.")
  private double backupShare = 0.5;

  @Option(
      names = "--lanes",
      paramLabel = "SHARE",
      description = "The share of seeds whose nodes have several lanes. Default: ${DEFAULT-VALUE}.")
  private double laneShare = 0.25;

  @Option(names = "--fail-fast", description = "Start no more seeds after a failure.")
  private boolean failFast;

  @Option(names = "--trace", description = "Print all that happens in one seed.")
  private boolean trace;

  @Override
  public Integer call() {
    int count = Objects.requireNonNullElse(seeds, seed == null ? DEFAULT_SEEDS : 1);
    require(count >= 1, "--seeds must be at least 1");
    require(threads >= 1, "--threads must be at least 1");
    require(backupShare >= 0 && backupShare <= 1, "--backups must be from 0 to 1");
    require(laneShare >= 0 && laneShare <= 1, "--lanes must be from 0 to 1");
    require(count == 1 || !trace, "--trace needs a single --seed");
    // Nodes log every fault that they meet, which is noise unless one seed is being read.
    System.setProperty("org.slf4j.simpleLogger.log.io.tallyhall", trace ? "debug" : "off");
    Summary summary = new Summary(requireNonNull(spec).commandLine().getOut());
    AtomicLong started = new AtomicLong();
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      Stream.generate(
              () -> CompletableFuture.runAsync(() -> runSeeds(started, count, summary), pool))
          .limit(threads)
          .toList()
          .forEach(CompletableFuture::join);
    }
    summary.print();
    return summary.hasFailures() ? 1 : 0;
  }

  private void runSeeds(AtomicLong started, int count, Summary summary) {
    Set<Fault> allowed = faults == null ? EnumSet.allOf(Fault.class) : faults;
    Consumer<String> tracer = trace ? requireNonNull(spec).commandLine().getOut()::println : null;
    long first = Objects.requireNonNullElse(seed, 1L);
    for (long i = started.getAndIncrement();
        i < count && !(failFast && summary.hasFailures());
        i = started.getAndIncrement()) {
      summary.add(Simulation.run(first + i, allowed, backupShare, laneShare, tracer), count == 1);
    }
  }

  private void require(boolean condition, String message) {
    if (!condition) {
      throw new ParameterException(requireNonNull(spec).commandLine(), message);
    }
  }
}
