package io.tallyhall.bench.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Pins running processes to cores with {@code taskset}. */
public final class Cores {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private Cores() {}

  /**
   * The nodes take the first of this process's cores, and it keeps the rest. With {@code
   * compilersApart} their compilers use the rest too, as they would a larger server's other cores.
   */
  public static void confine(List<TargetNode> nodes, int nodesPerCore, boolean compilersApart)
      throws IOException, InterruptedException {
    long self = ProcessHandle.current().pid();
    List<Integer> cores = parse(Commands.run(List.of("taskset", "-p", "-c", Long.toString(self))));
    int taken = Math.ceilDiv(nodes.size(), nodesPerCore);
    if (cores.size() <= taken) {
      throw new IOException(
          "the nodes and the generator need more than " + cores.size() + " cores");
    }
    List<Integer> rest = cores.subList(taken, cores.size());
    for (int i = 0; i < nodes.size(); i++) {
      long pid = nodes.get(i).process().pid();
      pin(pid, List.of(cores.get(i / nodesPerCore)));
      if (compilersApart) {
        pinCompilers(pid, rest);
      }
    }
    pin(self, rest);
  }

  private static void pinCompilers(long pid, List<Integer> cores)
      throws IOException, InterruptedException {
    String threads =
        Commands.run(List.of("ps", "-L", "-o", "tid=,comm=", "-p", Long.toString(pid)));
    for (String thread : threads.lines().filter(line -> line.contains("CompilerThre")).toList()) {
      var _ =
          Commands.run(
              List.of("taskset", "-p", "-c", list(cores), thread.strip().split(" ", 2)[0]));
    }
  }

  private static String list(List<Integer> cores) {
    return cores.stream().map(String::valueOf).collect(Collectors.joining(","));
  }

  /** From a line that ends in a list such as {@code 0-3,8}. */
  static List<Integer> parse(String line) {
    return Stream.of(line.substring(line.lastIndexOf(':') + 1).strip().split(",", -1))
        .map(span -> span.split("-", -1))
        .flatMap(
            ends ->
                IntStream.rangeClosed(
                        Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                    .boxed())
        .toList();
  }

  /** A thread that ends meanwhile fails the call, so it is repeated. */
  private static void pin(long pid, List<Integer> cores) throws IOException, InterruptedException {
    Poll.until(
        TIMEOUT,
        () -> {
          try {
            var _ =
                Commands.run(List.of("taskset", "-a", "-p", "-c", list(cores), Long.toString(pid)));
            return Optional.empty();
          } catch (IOException e) {
            return Optional.of(e.toString());
          }
        });
  }
}
