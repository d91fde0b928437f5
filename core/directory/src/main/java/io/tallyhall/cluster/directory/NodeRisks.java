package io.tallyhall.cluster.directory;

import io.tallyhall.cluster.clock.MajorityClock;
import io.tallyhall.cluster.directory.DirectoryProtocol.Report;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** What an operator must see to, though every replica may run and be up to date. */
final class NodeRisks {
  private final Set<String> unready = new TreeSet<>();
  private final Set<String> refusingWorkspaces = new TreeSet<>();
  private final Set<String> rivalries = new TreeSet<>();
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
      unready.add(name + " is not ready" + whyUnready(report));
    }
    if (report.refusesWorkspaces()) {
      refusingWorkspaces.add(name);
    }
    for (String rival : report.rivals()) {
      rivalries.add(name.compareTo(rival) < 0 ? name + " and " + rival : rival + " and " + name);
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

  private static String whyUnready(Report report) {
    if (report.knowsTime()) {
      return "; see its log";
    }
    return report.hearsTooFewClocks()
        ? ", since it hears too few of its peers; start them, or check the network"
        : ", and has no agreed time; see its log, and check the clocks";
  }

  Stream<String> sentences() {
    return Stream.of(
            rivalries.stream()
                .map(
                    "the folders of %s have different histories; stop the node whose folder ran in a trial, and keep that folder"
                        ::formatted),
            unready.stream(),
            refusingWorkspaces.stream()
                .map(
                    "%s has refused new workspaces in the last minute, since its memory or a peer's has no room for them; give the nodes more heap, or add nodes"
                        ::formatted),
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
