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

  /** The nodes take the first of this process's cores, and it keeps the rest. */
  public static void confine(List<TargetNode> nodes, int nodesPerCore)
      throws IOException, InterruptedException {
    long self = ProcessHandle.current().pid();
    List<Integer> cores = parse(Commands.run(List.of("taskset", "-p", "-c", Long.toString(self))));
    int taken = Math.ceilDiv(nodes.size(), nodesPerCore);
    if (cores.size() <= taken) {
      throw new IOException(
          "the nodes and the generator need more than " + cores.size() + " cores");
    }
    for (int i = 0; i < nodes.size(); i++) {
      pin(nodes.get(i).process().pid(), List.of(cores.get(i / nodesPerCore)));
    }
    pin(self, cores.subList(taken, cores.size()));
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
    String list = cores.stream().map(String::valueOf).collect(Collectors.joining(","));
    Poll.until(
        TIMEOUT,
        () -> {
          try {
            var _ = Commands.run(List.of("taskset", "-a", "-p", "-c", list, Long.toString(pid)));
            return Optional.empty();
          } catch (IOException e) {
            return Optional.of(e.toString());
          }
        });
  }
}
