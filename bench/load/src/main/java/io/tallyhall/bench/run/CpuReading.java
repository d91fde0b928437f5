package io.tallyhall.bench.run;

import io.tallyhall.bench.cluster.TargetCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The CPU time of the nodes at one moment.
 *
 * @param seconds by node, of those that answered
 * @param silent the other nodes, apart from those that the cluster lists as down
 */
record CpuReading(Map<String, Double> seconds, Set<String> silent) {
  /** What each node used, and the nodes for which that is not known. */
  record Used(List<Double> seconds, List<String> lacking) {}

  static CpuReading of(TargetCluster cluster) throws InterruptedException {
    Map<String, Double> seconds = cluster.cpuSeconds();
    Set<String> silent =
        cluster.servers.stream()
            .map(node -> node.name)
            .filter(name -> !seconds.containsKey(name))
            .collect(Collectors.toCollection(TreeSet::new));
    if (!silent.isEmpty()) {
      try {
        silent.removeAll(cluster.listedDown());
      } catch (IOException noListing) {
        // They stay among the silent.
      }
    }
    return new CpuReading(seconds, silent);
  }

  /**
   * A node that was down both times used nothing, and one that started in between used all that it
   * shows. A remote one that died or restarted took its count with it.
   */
  Used since(CpuReading before) {
    List<Double> used = new ArrayList<>();
    Set<String> lacking = new TreeSet<>(silent);
    lacking.addAll(before.silent);
    before.seconds.keySet().stream().filter(it -> !seconds.containsKey(it)).forEach(lacking::add);
    seconds.forEach(
        (node, total) -> {
          double more = total - before.seconds.getOrDefault(node, 0.0);
          if (more < 0) {
            lacking.add(node);
          } else if (!lacking.contains(node)) {
            used.add(more);
          }
        });
    return new Used(used, List.copyOf(lacking));
  }
}
