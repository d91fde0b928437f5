package io.tallyhall.cluster.directory;

import io.tallyhall.cluster.net.AddressBook;
import java.util.ArrayList;
import io.tallyhall.api.Bounds;
import io.tallyhall.cluster.routes.Descriptor;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import io.tallyhall.cluster.load.Load;
import java.util.Map;
import io.tallyhall.cluster.net.Member;
import org.jspecify.annotations.Nullable;
import java.util.Objects;
import io.tallyhall.platform.Peers;
import io.tallyhall.cluster.load.RangeLoad;
import io.tallyhall.cluster.routes.RangePage;
import io.tallyhall.replication.ReplicaHost;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.cluster.routes.Replicas;
import java.util.Set;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.directory.DirectoryProtocol.ListedNode;
import io.tallyhall.cluster.directory.DirectoryProtocol.NodeListing;
import io.tallyhall.cluster.directory.DirectoryProtocol.NodesFrom;
import io.tallyhall.cluster.directory.DirectoryProtocol.RangeListing;
import io.tallyhall.cluster.directory.DirectoryProtocol.Report;
import io.tallyhall.cluster.directory.DirectoryProtocol.Stuck;
import io.tallyhall.cluster.directory.DirectoryState.Listed;

/** Reads of one directory replica, joining what is agreed with what was lately reported. */
record Listings(
    DirectoryState state, Attendance attendance, AddressBook book, @Nullable Descriptor directory) {
  private static final int MAX_WAITS = 100;

  private record StuckOn(long node, Stuck stuck) {}

  RangePage page(Bounds bounds) {
    return RangePage.of(state.ranges().within(bounds, DirectoryProtocol.PAGE), this::member);
  }

  RangePage page(List<Long> groups) {
    return RangePage.of(
        groups.stream()
            .distinct()
            .map(group -> group == ReplicaHost.DIRECTORY ? directory : state.ranges().get(group))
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
        page, page.ranges().stream().map(this::load).filter(Objects::nonNull).toList());
  }

  NodeListing nodes(NodesFrom from) {
    List<ListedNode> nodes = new ArrayList<>();
    Iterator<Listed> rest = state.byName().tailMap(from.name()).values().iterator();
    while (rest.hasNext() && nodes.size() < Math.min(from.max(), DirectoryProtocol.PAGE)) {
      Listed listed = rest.next();
      nodes.add(new ListedNode(listed.member(), info(listed)));
    }
    return new NodeListing(nodes, leaderName());
  }

  boolean isDrained(long node) {
    Listed listed = state.listed(node);
    return listed != null && listed.draining() && state.replicasOn(node) == 0;
  }

  AdminReply.Health health(int configuredReplicas) {
    Map<Long, List<StuckOn>> stuck = new HashMap<>();
    Set<Long> up = new HashSet<>();
    for (Listed listed : state.members()) {
      long node = listed.member().id();
      Report report = attendance.report(node);
      if (attendance.isUp(node)) {
        up.add(node);
      }
      for (Stuck each : report == null ? List.<Stuck>of() : report.stuck()) {
        stuck.computeIfAbsent(each.group(), _ -> new ArrayList<>()).add(new StuckOn(node, each));
      }
    }
    int wanted = Replicas.wanted(state.members().size(), configuredReplicas);
    int underReplicated = 0;
    int moving = 0;
    List<AdminReply.Wait> waits = new ArrayList<>();
    for (Descriptor listed : state.ranges().all()) {
      Descriptor range =
          listed.group() == ReplicaHost.DIRECTORY && directory != null ? directory : listed;
      int live = 0;
      for (long voter : range.voters()) {
        live += up.contains(voter) ? 1 : 0;
      }
      underReplicated += live < Math.max(wanted, range.voters().size()) ? 1 : 0;
      moving += range.learners().isEmpty() ? 0 : 1;
      List<StuckOn> reported = stuck.getOrDefault(range.group(), List.of());
      if (2 * (live - reported.size()) <= range.voters().size() && waits.size() < MAX_WAITS) {
        waits.add(explain(range, reported, up));
      }
    }
    return new AdminReply.Health(
        state.members().size(),
        up.size(),
        state.ranges().size(),
        underReplicated,
        moving,
        leaderName(),
        waits);
  }

  private AdminReply.Wait explain(Descriptor range, List<StuckOn> reported, Set<Long> up) {
    List<Long> down = range.voters().stream().filter(voter -> !up.contains(voter)).toList();
    if (2 * down.size() >= range.voters().size()) {
      return waitOf(range, down, "a majority of its replicas: start %s", "");
    }
    for (StuckOn each : reported) {
      String restarted = name(each.node());
      if (each.stuck().waitsFor() == ReplicaView.Wait.PEERS) {
        return waitOf(
            range,
            each.stuck().unheard(),
            "%s, which %2$s must hear from since it restarted: start it, or vouch for %2$s",
            restarted);
      }
      if (each.stuck().waitsFor() == ReplicaView.Wait.BEST_LOG) {
        return waitOf(
            range,
            down,
            "the best log that %2$s has heard of, on [%1$s]: start it, or vouch for %2$s",
            restarted);
      }
    }
    List<Long> waiting = reported.stream().map(StuckOn::node).toList();
    return waitOf(range, waiting, "an election or a copy of its data, on %s", "");
  }

  private AdminReply.Wait waitOf(Descriptor range, List<Long> nodes, String text, String other) {
    List<String> names = nodes.stream().map(this::name).toList();
    return new AdminReply.Wait(
        range.group(), text.formatted(String.join(", ", names), other), names);
  }

  private AdminReply.NodeInfo info(Listed listed) {
    Member member = listed.member();
    Report report = attendance.report(member.id());
    Load load = report == null ? Load.NONE : report.load();
    String running = !listed.draining() ? "up" : isDrained(member.id()) ? "drained" : "draining";
    return new AdminReply.NodeInfo(
        member.name(),
        attendance.isUp(member.id()) ? running : "down",
        member.http(),
        member.binary(),
        member.peer(),
        member.zone(),
        member.host(),
        load.replicas(),
        load.leaders(),
        Math.rint(load.led()),
        Math.rint(load.applied()));
  }

  private @Nullable RangeLoad load(Descriptor range) {
    return range.voters().stream()
        .map(attendance::report)
        .filter(Objects::nonNull)
        .flatMap(report -> report.led().stream())
        .filter(load -> load.group() == range.group())
        .findFirst()
        .orElse(null);
  }

  private @Nullable Member member(long id) {
    Member listed = state.member(id);
    return listed != null ? listed : book.member(id);
  }

  private String name(long id) {
    return Member.nameOf(state.isGone(id) ? null : member(id), id);
  }

  private @Nullable String leaderName() {
    return directory == null || directory.leader() == Peers.NOBODY ? null : name(directory.leader());
  }
}
