package io.tallyhall.cluster;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.replication.LedRange;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Requests a second and bytes of records per workspace, spread evenly over its keys. */
final class FakeDemand {
  private record Use(String name, double rate, long bytes) {}

  /** The connections that send a workspace's requests; those of "" send all the others'. */
  record Callers(String workspace, int count) {}

  Callers shared = new Callers("", 528);

  long nodeCapacityBytes = 1L << 50;

  private final Map<Long, Callers> ownCallers = new HashMap<>();
  private final NavigableMap<Position, Use> workspaces = new TreeMap<>();
  private final Map<Position, Double> checkRates = new TreeMap<>();
  private final Map<Bounds, Double> rates = new HashMap<>();

  private final Set<Position> scarce = new HashSet<>();
  private final Map<Position, Long> subjectBytes = new TreeMap<>();

  /** Records of one subject, which lie together there and outweigh those around them. */
  void setSubject(Position position, long bytes) {
    subjectBytes.put(position, bytes);
  }

  void set(String workspace, double rate, long bytes) {
    workspaces.put(Position.home(workspace), new Use(workspace, rate, bytes));
    rates.clear();
  }

  /** Requests that all go to the workspace's first position, and no others. */
  void setChecks(String workspace, double rate) {
    checkRates.put(Position.home(workspace), rate);
    set(workspace, 0, 0);
  }

  /** Workspaces named by rank, with Zipf weights. */
  void setSkewed(int count, double totalRate) {
    double sum = IntStream.rangeClosed(1, count).mapToDouble(rank -> Math.pow(rank, -0.8)).sum();
    for (int rank = 1; rank <= count; rank++) {
      set("w" + rank, totalRate * Math.pow(rank, -0.8) / sum, 0);
    }
  }

  /** Each of its requests becomes a claim. */
  void makeScarce(String workspace) {
    scarce.add(Position.home(workspace));
  }

  boolean isScarce(Bounds bounds) {
    return bounds.withinOneWorkspace() && scarce.contains(bounds.first().firstOfWorkspace());
  }

  void giveOwnCallers(String workspace, int count) {
    ownCallers.put(Position.home(workspace).workspace(), new Callers(workspace, count));
  }

  Callers callers(Bounds bounds) {
    long workspace = bounds.first().workspace();
    return workspace == bounds.last().workspace()
        ? ownCallers.getOrDefault(workspace, shared)
        : shared;
  }

  double rate(Bounds bounds) {
    return rates.computeIfAbsent(
        bounds,
        _ ->
            sum(bounds, Use::rate)
                + checkRates.keySet().stream().mapToDouble(home -> checkRate(bounds, home)).sum());
  }

  private double checkRate(Bounds bounds, Position home) {
    return bounds.contains(home) ? checkRates.getOrDefault(home, 0.0) : 0;
  }

  long bytes(Bounds bounds) {
    return (long) sum(bounds, Use::bytes)
        + subjectBytes.entrySet().stream()
            .filter(subject -> bounds.contains(subject.getKey()))
            .mapToLong(Map.Entry::getValue)
            .sum();
  }

  List<LedRange.HotWorkspace> hottest(Bounds bounds) {
    return within(bounds).entrySet().stream()
        .map(
            e ->
                new LedRange.HotWorkspace(
                    e.getValue().name(),
                    e.getKey(),
                    (e.getValue().rate() + checkRate(bounds, e.getKey())) / rate(bounds),
                    checkRate(bounds, e.getKey()) / rate(bounds)))
        .sorted(Comparator.comparingDouble(LedRange.HotWorkspace::share).reversed())
        .limit(4)
        .toList();
  }

  Optional<Position> midpoint(Bounds bounds, boolean byBytes) {
    Optional<Position> subject =
        subjectBytes.keySet().stream().filter(bounds::contains).findFirst();
    if (byBytes && subject.isPresent()) {
      return subject;
    }
    ToDoubleFunction<Use> weight = byBytes ? Use::bytes : Use::rate;
    double left = sum(bounds, weight) / 2;
    for (Map.Entry<Position, Use> entry : within(bounds).entrySet()) {
      left -= weight.applyAsDouble(entry.getValue());
      if (left <= 0) {
        return Optional.of(entry.getKey());
      }
    }
    return Optional.empty();
  }

  private double sum(Bounds bounds, ToDoubleFunction<Use> weight) {
    double width = Math.min(1, bounds.width());
    return width * within(bounds).values().stream().mapToDouble(weight).sum();
  }

  private NavigableMap<Position, Use> within(Bounds bounds) {
    return workspaces.subMap(bounds.first().firstOfWorkspace(), true, bounds.last(), true);
  }
}
