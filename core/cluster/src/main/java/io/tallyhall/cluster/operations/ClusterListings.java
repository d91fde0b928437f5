package io.tallyhall.cluster.operations;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.directory.DirectoryProtocol.ListedNode;
import io.tallyhall.cluster.directory.DirectoryProtocol.NodeListing;
import io.tallyhall.cluster.directory.DirectoryProtocol.NodesFrom;
import io.tallyhall.cluster.directory.HealthCheck;
import io.tallyhall.cluster.gossip.NodeReporter;
import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.NodeLoadMeter;
import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.load.RangeLoad;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.wiring.Wiring;
import io.tallyhall.platform.Peers;
import io.tallyhall.replication.ReplicaHost;
import io.tallyhall.replication.ReplicaView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists ranges, nodes and troubles. The directory's word is joined with this node's own knowledge,
 * which is all there is when the directory does not answer.
 */
final class ClusterListings {
  private static final long PATIENCE_MILLIS = 1_000;
  private static final long ASK_TIMEOUT_MILLIS = 500;

  private final Wiring node;
  private final NodeLoadMeter meter;
  private final PeerLoads peerLoads;

  ClusterListings(Wiring node, NodeLoadMeter meter, PeerLoads peerLoads) {
    this.node = node;
    this.meter = meter;
    this.peerLoads = peerLoads;
  }

  void ranges(Bounds bounds, Consumer<AdminReply.Ranges> done) {
    rangesFrom(bounds, new ArrayList<>(), false, done);
  }

  void nodes(Consumer<NodeListing> done) {
    nodesFrom("", new TreeMap<>(), done);
  }

  /** Gives null if no such node is known. */
  void member(String name, Consumer<@Nullable Member> done) {
    node.directory()
        .insist(
            DirectoryProtocol.LIST_NODES,
            new NodesFrom(name, 1),
            PATIENCE_MILLIS,
            listing -> {
              List<Member> known = new ArrayList<>();
              if (listing != null) {
                listing.nodes().forEach(listed -> known.add(listed.member()));
                node.book().learn(known);
              }
              if (listing == null || listing.leader() == null) {
                known.addAll(nearby());
              }
              done.accept(
                  known.stream().filter(m -> m.name().equals(name)).findFirst().orElse(null));
            });
  }

  void health(Consumer<AdminReply.Health> done) {
    node.directory()
        .insist(
            DirectoryProtocol.HEALTH,
            RpcMethod.NOTHING,
            PATIENCE_MILLIS,
            health -> {
              if (health != null && health.directoryLeader() != null) {
                done.accept(health);
              } else {
                healthNearby(health, done);
              }
            });
  }

  AdminReply.RangeInfo describe(RangeDescriptor range, @Nullable RangeLoad load) {
    return describe(range, load, range.leader() != Peers.NOBODY);
  }

  /** A descriptor keeps its last leader until there is a new one. A replica here knows better. */
  private boolean hasLeader(RangeDescriptor range, List<Long> listedLeaderless) {
    ReplicaView local = node.replicas().view(range.group());
    return range.leader() != Peers.NOBODY
        && ((local != null && local.term() >= range.term())
            ? local.leader() != Peers.NOBODY
            : !listedLeaderless.contains(range.group()));
  }

  private AdminReply.RangeInfo describe(
      RangeDescriptor range, @Nullable RangeLoad load, boolean led) {
    double rate =
        load == null || node.replicas().leads(range.group())
            ? Math.rint(meter.rate(range.group()))
            : load.rate();
    return new AdminReply.RangeInfo(
        range.group(),
        led ? node.nameOf(range.leader()) : null,
        range.voters().stream().map(node::nameOf).toList(),
        range.learners().stream().map(node::nameOf).toList(),
        range.bounds().first().toString(),
        range.bounds().last().toString(),
        range.generation(),
        led ? rate : 0,
        load == null ? 0 : load.bytes(),
        node.settings().isPinned(range.bounds()));
  }

  private void rangesFrom(
      Bounds rest,
      List<AdminReply.RangeInfo> found,
      boolean staleSoFar,
      Consumer<AdminReply.Ranges> done) {
    node.directory()
        .insist(
            DirectoryProtocol.LIST_RANGES,
            rest,
            PATIENCE_MILLIS,
            listing -> {
              Map<Long, RangeLoad> loads = new HashMap<>();
              Position next = null;
              boolean stale = staleSoFar || listing == null || listing.stale();
              List<Long> leaderless = listing == null ? List.of() : listing.leaderless();
              if (listing != null) {
                List<RangeDescriptor> page = listing.page().ranges();
                node.routes().learn(listing.page());
                listing.loads().forEach(load -> loads.put(load.group(), load));
                next =
                    page.size() < DirectoryProtocol.PAGE ? null : page.getLast().bounds().first();
              }
              Bounds covered = next == null ? rest : new Bounds(rest.first(), next.previous());
              for (RangeDescriptor range : node.routes().within(covered, Integer.MAX_VALUE)) {
                found.add(describe(range, loads.get(range.group()), hasLeader(range, leaderless)));
              }
              if (next == null) {
                done.accept(new AdminReply.Ranges(found, stale));
              } else {
                rangesFrom(new Bounds(next, rest.last()), found, stale, done);
              }
            });
  }

  private void nodesFrom(String name, Map<String, ListedNode> found, Consumer<NodeListing> done) {
    node.directory()
        .insist(
            DirectoryProtocol.LIST_NODES,
            new NodesFrom(name, DirectoryProtocol.PAGE),
            PATIENCE_MILLIS,
            listing -> {
              List<ListedNode> page = listing == null ? List.of() : listing.nodes();
              page.forEach(listed -> found.put(listed.member().name(), listed));
              if (page.size() == DirectoryProtocol.PAGE) {
                nodesFrom(page.getLast().member().name(), found, done);
                return;
              }
              String leader = listing == null ? null : listing.leader();
              if (leader == null) {
                nearby().forEach(member -> found.put(member.name(), describe(member)));
              }
              done.accept(new NodeListing(List.copyOf(found.values()), leader));
            });
  }

  private ListedNode describe(Member member) {
    PeerLoads.Neighbour neighbour = peerLoads.all().get(member.id());
    boolean up = node.book().isReachable(member.id());
    Load load = neighbour == null || !up ? Load.NONE : neighbour.load();
    return ListedNode.of(
        member, up ? "up" : "down", member.id() == node.self() ? meter.actual() : load);
  }

  private List<Member> nearby() {
    List<Member> members = new ArrayList<>(node.book().members(node.replicas().peers()));
    members.add(node.book().self());
    return members;
  }

  /** Without a directory leader reports may be missing, so this node asks its companions itself. */
  private void healthNearby(AdminReply.@Nullable Health listed, Consumer<AdminReply.Health> done) {
    HealthCheck healthCheck = new HealthCheck(node::nameOf);
    RangeDescriptor directory = node.routes().get(ReplicaHost.DIRECTORY);
    Map<Long, RangeDescriptor> groups = new TreeMap<>();
    Stream.concat(
            Stream.ofNullable(directory), node.replicas().all().stream().map(RangeDescriptor::of))
        .filter(Objects::nonNull)
        .forEach(group -> groups.put(group.group(), group));
    Set<Long> asked = new TreeSet<>(List.of(node.self()));
    groups.values().forEach(group -> asked.addAll(group.nodes()));
    Set<Long> waiting = new HashSet<>(asked);
    for (long id : asked) {
      node.calls()
          .call(
              id,
              NodeReporter.NUDGE,
              RpcMethod.NOTHING,
              ASK_TIMEOUT_MILLIS,
              report -> {
                if (report != null) {
                  healthCheck.up(id, report);
                }
                if (waiting.remove(id) && waiting.isEmpty()) {
                  done.accept(
                      join(
                          healthCheck.health(asked.size(), List.copyOf(groups.values()), 1, null),
                          listed));
                }
              });
    }
  }

  private static AdminReply.Health join(
      AdminReply.Health near, AdminReply.@Nullable Health listed) {
    if (listed == null || listed.nodes() <= near.nodes()) {
      return near;
    }
    Map<Long, AdminReply.Wait> waits = new TreeMap<>();
    listed.unavailable().forEach(wait -> waits.put(wait.range(), wait));
    near.unavailable().forEach(wait -> waits.put(wait.range(), wait));
    return new AdminReply.Health(
        listed.nodes(),
        listed.nodesUp(),
        listed.ranges(),
        listed.underReplicated(),
        listed.moving(),
        Math.max(listed.unavailableRanges(), near.unavailableRanges()),
        null,
        List.copyOf(waits.values()),
        near.recovering());
  }
}
