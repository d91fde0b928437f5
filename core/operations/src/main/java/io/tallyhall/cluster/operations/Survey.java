package io.tallyhall.cluster.operations;

import io.tallyhall.cluster.admin.AdminReply.RangeInfo;
import io.tallyhall.cluster.directory.DirectoryProtocol.ListedNode;
import io.tallyhall.cluster.directory.DirectoryProtocol.Report;
import io.tallyhall.cluster.gossip.NodeReporter;
import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.RangeLoad;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.replication.Groups;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What some nodes have just said of themselves. One that was asked and is silent is down. */
final class Survey {
  private static final long TIMEOUT_MILLIS = 500;

  private record Lead(String node, RangeLoad load) {}

  private final Set<Long> asked;
  private final Set<String> askedNames = new HashSet<>();
  private final Map<Long, Report> reports = new TreeMap<>();
  private final Map<Seat, Report> bySeat = new HashMap<>();
  private final Map<Long, Lead> leads = new HashMap<>();

  private Survey(Set<Long> asked) {
    this.asked = asked;
  }

  static void ask(RpcEndpoint rpc, AddressBook book, Set<Long> nodes, Consumer<Survey> done) {
    Survey survey = new Survey(nodes);
    nodes.forEach(node -> survey.askedNames.add(book.nameOf(node)));
    rpc.callAll(
        nodes,
        NodeReporter.REPORT_NOW,
        RpcMethod.NOTHING,
        TIMEOUT_MILLIS,
        survey::hear,
        () -> done.accept(survey));
  }

  boolean asked(long node) {
    return asked.contains(node);
  }

  int size() {
    return askedNames.size();
  }

  Map<Long, Report> reports() {
    return reports;
  }

  /**
   * Whether these can be all the ranges. One without a working majority may have been split, and
   * one that is led here but not among them has been.
   */
  boolean accountsFor(List<RangeDescriptor> groups) {
    Set<Long> ids = groups.stream().map(RangeDescriptor::group).collect(Collectors.toSet());
    return ids.containsAll(leads.keySet())
        && groups.stream()
            .filter(group -> group.group() != Groups.DIRECTORY)
            .allMatch(this::heardFromWorking);
  }

  /**
   * Whether the group has a leader and a majority. Such a directory hears of splits as they happen.
   */
  boolean heardFromWorking(@Nullable RangeDescriptor group) {
    if (group == null) {
      return false;
    }
    long working =
        group.voters().stream()
            .map(reports::get)
            .filter(report -> report != null && !isStuckIn(report, group))
            .count();
    return 2 * working > group.voters().size();
  }

  /** Whether it was asked, and neither it nor an identity in its place has answered. */
  boolean isSilent(Member member) {
    return asked(member.id()) && !bySeat.containsKey(Seat.of(member));
  }

  int nodesHeard() {
    return (int) bySeat.keySet().stream().map(Seat::name).distinct().count();
  }

  ListedNode correct(ListedNode listed) {
    Report report = bySeat.get(Seat.of(listed.member()));
    if (report == null) {
      return asked(listed.member().id())
          ? ListedNode.of(listed.member(), "down", Load.NONE)
          : listed;
    }
    String state = listed.info().state();
    return ListedNode.of(listed.member(), state.equals("down") ? "up" : state, report.load());
  }

  /** Only a node that says so leads, unless the listed leader was not asked. */
  RangeInfo correct(RangeInfo range) {
    Lead lead = leads.get(range.id());
    if (lead != null) {
      return range.ledBy(lead.node(), lead.load().rate(), lead.load().bytes());
    }
    return askedNames.contains(range.leader()) ? range.ledBy(null, 0, range.bytes()) : range;
  }

  private static boolean isStuckIn(Report report, RangeDescriptor group) {
    return report.stuck().stream().anyMatch(each -> each.group() == group.group());
  }

  private void hear(long node, Report report) {
    reports.put(node, report);
    bySeat.put(Seat.of(report.member()), report);
    report.led().forEach(load -> leads.put(load.group(), new Lead(report.member().name(), load)));
  }
}
