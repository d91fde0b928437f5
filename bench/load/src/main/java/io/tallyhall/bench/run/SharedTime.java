package io.tallyhall.bench.run;

import io.tallyhall.bench.cluster.TargetCluster;
import io.tallyhall.bench.cluster.TargetNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The time by which the parts of a run agree: the clock of the first node, by name, that answers.
 * Two other nodes are measured as well, to show this machine's drift if that one dies.
 */
final class SharedTime {
  private static final Duration PATIENCE_IN_SET_UP = Duration.ofSeconds(60);
  private static final Duration PATIENCE_AFTERWARDS = Duration.ofSeconds(5);

  final TargetNode keeper;
  final ClusterClock clock;

  private final TargetCluster cluster;
  private final double goalMs;
  private final Map<TargetNode, Future<ClusterClock>> spares = new LinkedHashMap<>();

  SharedTime(TargetCluster cluster, double allowedErrorMs)
      throws IOException, InterruptedException {
    this.cluster = cluster;
    // The final check adds one error to the difference of two more.
    goalMs = allowedErrorMs / 4;
    List<TargetNode> live =
        cluster.live().stream().sorted(Comparator.comparing(node -> node.name)).toList();
    if (live.isEmpty()) {
      throw new IOException("no node is running");
    }
    keeper = firstThatAnswers(live.getFirst());
    clock = measure(keeper, PATIENCE_IN_SET_UP);
    Stream.of(keeper, live.get(live.size() / 2), live.getLast())
        .distinct()
        .skip(1)
        .forEach(this::measureInBackground);
  }

  /** The most that {@link #clock} can have been wrong by, up to now. */
  double errorMs() throws IOException, InterruptedException {
    try {
      return clock.errorMsUntil(measure(keeper, PATIENCE_AFTERWARDS));
    } catch (IOException keeperSilent) {
      for (var spare : spares.entrySet()) {
        try {
          ClusterClock before = spare.getValue().get();
          ClusterClock after = measure(spare.getKey(), PATIENCE_AFTERWARDS);
          return Math.max(clock.errorMs(), before.errorMsUntil(after));
        } catch (IOException | ExecutionException spareSilent) {
          keeperSilent.addSuppressed(spareSilent);
        }
      }
      throw keeperSilent;
    }
  }

  /** Each part has its own listing, which may have called a busy node down. */
  private TargetNode firstThatAnswers(TargetNode firstListedUp) throws InterruptedException {
    List<TargetNode> earlier =
        cluster.running().stream()
            .filter(node -> node.name.compareTo(firstListedUp.name) < 0)
            .sorted(Comparator.comparing(node -> node.name))
            .toList();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Long>> times =
          threads.invokeAll(
              earlier.stream()
                  .<Callable<Long>>map(node -> () -> cluster.epochSecond(node, PATIENCE_AFTERWARDS))
                  .toList());
      return IntStream.range(0, earlier.size())
          .filter(at -> times.get(at).state() == Future.State.SUCCESS)
          .mapToObj(earlier::get)
          .findFirst()
          .orElse(firstListedUp);
    }
  }

  private void measureInBackground(TargetNode node) {
    FutureTask<ClusterClock> task = new FutureTask<>(() -> measure(node, PATIENCE_AFTERWARDS));
    spares.put(node, task);
    Thread.startVirtualThread(task);
  }

  private ClusterClock measure(TargetNode node, Duration patience)
      throws IOException, InterruptedException {
    return ClusterClock.measure(() -> cluster.epochSecond(node, patience), goalMs);
  }
}
