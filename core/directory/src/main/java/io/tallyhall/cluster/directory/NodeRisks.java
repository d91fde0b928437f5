package io.tallyhall.cluster.directory;

import io.tallyhall.cluster.clock.MajorityClock;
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

  /** By node, one that cannot reach its binary port. */
  private final Map<String, String> closedPorts = new TreeMap<>();

  /** The nodes that run with a certificate that holds. */
  private final Set<String> shouldGreet = new TreeSet<>();

  /** By node, those whose time of day is wrong. */
  private final Map<String, Report> wrongClocks = new TreeMap<>();

  void note(Report report) {
    String name = report.member().name();
    if (report.unready()) {
      unready.add(
          name
              + (report.knowsTime()
                  ? " is not ready; see its log"
                  : " is not ready, and has no agreed time; check the clocks"));
    }
    report.closedPorts().forEach(other -> closedPorts.putIfAbsent(other, name));
    if (!report.expired()) {
      shouldGreet.add(name);
    }
    if (report.clockErrorMillis() != 0) {
      wrongClocks.put(name, report);
    }
    for (String other : report.unreached()) {
      unreached.computeIfAbsent(name, _ -> new TreeSet<>()).add(other);
    }
  }

  Stream<String> sentences() {
    return Stream.of(
            unready.stream(),
            unreached.keySet().stream().flatMap(this::brokenLinksOf),
            closedPorts.entrySet().stream()
                .filter(port -> shouldGreet.contains(port.getKey()))
                .map(
                    port ->
                        "%s cannot forward calls to %s; check the way to its binary port, and the address that it advertises"
                            .formatted(port.getValue(), port.getKey())),
            wrongClocks.values().stream().flatMap(this::sharedErrorOf))
        .flatMap(sentences -> sentences);
  }

  /** One wrong clock is outvoted. Several that agree hold up repairs and drains. */
  private Stream<String> sharedErrorOf(Report report) {
    return wrongClocks.values().stream()
        .filter(other -> other.member().name().compareTo(report.member().name()) > 0)
        .filter(
            other -> MajorityClock.areAlike(other.clockErrorMillis(), report.clockErrorMillis()))
        .limit(1)
        .map(
            other ->
                "%s and %s have the same wrong time, so no repair or drain puts a range on both; set their clocks"
                    .formatted(report.member().name(), other.member().name()));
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
