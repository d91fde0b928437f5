package io.tallyhall.cluster.directory;

import io.tallyhall.api.Bounds;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.directory.DirectoryProtocol.ListedNode;
import io.tallyhall.cluster.directory.DirectoryProtocol.NodeListing;
import io.tallyhall.cluster.directory.DirectoryProtocol.NodesFrom;
import io.tallyhall.cluster.directory.DirectoryProtocol.RangeListing;
import io.tallyhall.cluster.directory.DirectoryProtocol.Report;
import io.tallyhall.cluster.directory.DirectoryProtocol.Seats;
import io.tallyhall.cluster.directory.DirectoryProtocol.SeatsOf;
import io.tallyhall.cluster.directory.DirectoryState.Listed;
import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.RangeLoad;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RangePage;
import io.tallyhall.cluster.routes.ReplicationPolicy;
import io.tallyhall.platform.Peers;
import io.tallyhall.replication.Groups;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads of one directory replica, joining what is agreed with what was lately reported. */
record DirectoryQueries(
    DirectoryState state,
    NodeLiveness liveness,
    AddressBook book,
    @Nullable RangeDescriptor directory) {
  private static final int DOUBTED_AMONG_STRANGERS = 1;

  record Leaderless(Set<Long> found, boolean askedAboutAll) {}

  RangePage page(Bounds bounds) {
    return RangePage.of(state.ranges().within(bounds, DirectoryProtocol.PAGE), this::member);
  }

  RangePage page(List<Long> groups) {
    return RangePage.of(
        groups.stream()
            .distinct()
            .map(group -> group == Groups.DIRECTORY ? directory : state.ranges().get(group))
            .filter(Objects::nonNull)
            .toList(),
        this::member);
  }

  RangePage members(List<Long> ids) {
    return new RangePage(
        List.of(), ids.stream().map(this::member).filter(Objects::nonNull).toList());
  }

  RangeListing ranges(Bounds bounds) {
    RangePage page = page(bounds);
    return new RangeListing(
        page,
        page.ranges().stream().map(this::load).filter(Objects::nonNull).toList(),
        page.ranges().stream().filter(this::hasLostItsLeader).map(RangeDescriptor::group).toList(),
        isStale());
  }

  NodeListing nodes(NodesFrom from) {
    List<ListedNode> nodes = new ArrayList<>();
    Iterator<String> rest = state.names().tailSet(from.name()).iterator();
    while (rest.hasNext() && nodes.size() < Math.min(from.max(), DirectoryProtocol.PAGE)) {
      state.lanesOf(rest.next()).forEach(lane -> nodes.add(describe(lane)));
    }
    return new NodeListing(nodes, leaderName(), isStale());
  }

  /**
   * Descriptors lag, so the node too must say that it has nothing and takes nothing. One that is
   * only starting says that too, and then opens.
   */
  boolean isDrained(long node) {
    Listed listed = state.listed(node);
    Report report = liveness.report(node);
    return listed != null
        && listed.draining()
        && !hasReplicas(node)
        && report != null
        && liveness.knowsOfDrain(node)
        && !report.load().open()
        && report.load().replicas() == 0;
  }

  Seats seats(SeatsOf asked) {
    return new Seats(
        Stream.concat(Stream.ofNullable(directory), state.ranges().all().stream())
            .filter(group -> group.voters().contains(asked.node()))
            .map(RangeDescriptor::group)
            .toList(),
        page(asked.described().stream().limit(DirectoryProtocol.PAGE).toList()),
        asked.witnesses().stream().filter(this::isGone).toList());
  }

  /** A lost machine stays a member until it is removed, though nothing counts on it any more. */
  private boolean isGone(long node) {
    return state.listed(node) == null || (!isStale() && !liveness.isUp(node) && !hasReplicas(node));
  }

  private boolean hasReplicas(long node) {
    return state.replicasOn(node) > 0 || (directory != null && directory.nodes().contains(node));
  }

  /** Some of the ranges that may have no leader. In a large cluster, each costs new connections. */
  void findLeaderless(RpcEndpoint rpc, Consumer<Leaderless> done) {
    NodeReports reports = reports();
    List<RangeDescriptor> withAMajority =
        withReported(listedGroups(), reports).stream()
            .filter(
                range ->
                    !liveness.hasRelays() || 2 * reports.liveVoters(range) > range.voters().size())
            .toList();
    List<RangeDescriptor> doubted = LeaderInquiry.doubted(withAMajority, reports);
    int most = liveness.hasRelays() ? DOUBTED_AMONG_STRANGERS : doubted.size();
    LeaderInquiry.ask(
        rpc,
        doubted.stream().limit(most).toList(),
        reports,
        found -> done.accept(new Leaderless(found, doubted.size() <= most)));
  }

  AdminReply.Health health(ReplicationPolicy policy, Leaderless leaderless) {
    // First, since a presumption may run out while a large cluster's ranges are checked.
    boolean stale = isStale() || !leaderless.askedAboutAll();
    List<Member> staying =
        state.members().stream().filter(listed -> !listed.draining()).map(Listed::member).toList();
    NodeReports reports = reports();
    RoomCheck roomCheck = new RoomCheck();
    state.members().stream()
        .map(listed -> listed.member().id())
        .filter(reports::isUp)
        .forEach(node -> roomCheck.up(node, liveness.report(node)));
    List<RangeDescriptor> ranges = listedGroups();
    AdminReply.Health health =
        new HealthCheck(reports, new FailureDomains(staying), leaderless.found())
            .health(
                state.names().size(),
                withReported(ranges, reports),
                policy.wanted(state.names().size()),
                leaderName());
    health = roomCheck.addTo(health, ranges);
    return stale ? health.unconfirmed(false) : health;
  }

  private NodeReports reports() {
    var reports = new NodeReports(this::name);
    for (Listed listed : state.members()) {
      long node = listed.member().id();
      if (liveness.isUp(node)) {
        reports.up(node, liveness.report(node));
      } else {
        reports.silent(listed.member());
      }
    }
    return reports;
  }

  private List<RangeDescriptor> listedGroups() {
    List<RangeDescriptor> groups = new ArrayList<>(Stream.ofNullable(directory).toList());
    groups.addAll(state.ranges().within(Bounds.ALL, Integer.MAX_VALUE));
    return groups;
  }

  private List<RangeDescriptor> withReported(List<RangeDescriptor> listed, NodeReports reports) {
    return reports.withReported(listed).stream()
        .filter(range -> !state.ranges().isAbsorbed(range))
        .toList();
  }

  private boolean isStale() {
    return !state.isLeading()
        || state.members().stream().anyMatch(listed -> liveness.isPresumedUp(listed.member().id()));
  }

  private ListedNode describe(Listed listed) {
    Member member = listed.member();
    Report report = liveness.report(member.id());
    Load load = report == null ? Load.NONE : report.load();
    String running = !listed.draining() ? "up" : isDrained(member.id()) ? "drained" : "draining";
    return ListedNode.of(member, liveness.isUp(member.id()) ? running : "down", load);
  }

  private boolean hasLostItsLeader(RangeDescriptor range) {
    Report report = liveness.report(range.leader());
    return state.isLeading()
        && (report == null
            ? !liveness.isUp(range.leader())
            : report.stuck().stream().anyMatch(stuck -> stuck.group() == range.group()));
  }

  private @Nullable RangeLoad load(RangeDescriptor range) {
    return liveness.load(range.group());
  }

  private @Nullable Member member(long id) {
    Member listed = state.member(id);
    return listed != null ? listed : book.member(id);
  }

  private String name(long id) {
    String former = state.formerName(id);
    return former.isEmpty() ? Member.nameOf(state.isGone(id) ? null : member(id), id) : former;
  }

  /** Null on a follower, whose routes may name a leader that it is far behind, or that is gone. */
  private @Nullable String leaderName() {
    return !state.isLeading() || directory == null || directory.leader() == Peers.NOBODY
        ? null
        : name(directory.leader());
  }
}
