package io.tallyhall.cluster.directory;

import io.tallyhall.cluster.directory.DirectoryProtocol.Report;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** What makes it unsafe to stop a node, though every replica runs and is up to date. */
final class NodeRisks {
  private final Set<String> unready = new TreeSet<>();
  private final Map<String, Set<String>> unreached = new TreeMap<>();

  void note(Report report) {
    String name = report.member().name();
    if (report.unready()) {
      unready.add(
          name
              + (report.knowsTime()
                  ? " is not ready; see its log"
                  : " is not ready, and has no agreed time; check the clocks"));
    }
    for (String other : report.unreached()) {
      unreached.computeIfAbsent(name, _ -> new TreeSet<>()).add(other);
    }
  }

  Stream<String> sentences() {
    return Stream.concat(
        unready.stream(), unreached.keySet().stream().flatMap(this::brokenLinksOf));
  }

  /**
   * A cut in one direction stops both nodes' calls. One node's word may be from before a restart.
   */
  private Stream<String> brokenLinksOf(String node) {
    return unreachedBy(node).stream()
        .filter(other -> node.compareTo(other) < 0 && unreachedBy(other).contains(node))
        .map(
            other ->
                "%s and %s cannot reach each other; check the network between their peer ports"
                    .formatted(node, other));
  }

  private Set<String> unreachedBy(String node) {
    return unreached.getOrDefault(node, Set.of());
  }
}
