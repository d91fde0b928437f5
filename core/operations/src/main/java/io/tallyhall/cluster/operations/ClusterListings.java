package io.tallyhall.cluster.operations;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.directory.DirectoryClient;
import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.directory.DirectoryProtocol.ListedNode;
import io.tallyhall.cluster.directory.DirectoryProtocol.NodeListing;
import io.tallyhall.cluster.directory.DirectoryProtocol.NodesFrom;
import io.tallyhall.cluster.directory.SharedSettingsCache;
import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.NodeLoadMeter;
import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.load.RangeLoad;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.platform.Peers;
import io.tallyhall.replication.ReplicaView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lists ranges, nodes and health. The directory's answer is joined with this node's own knowledge,
 * which is all there is when the directory does not answer. See also {@link SurveyedListings}.
 */
public final class ClusterListings {
  private static final long TIMEOUT_MILLIS = 1_000;

  private final AddressBook book;
  private final LocalReplicas replicas;
  private final RouteCache routes;
  private final DirectoryClient directory;
  private final SharedSettingsCache sharedSettings;
  private final NodeLoadMeter meter;
  private final PeerLoads peerLoads;

  public ClusterListings(
      AddressBook book,
      LocalReplicas replicas,
      RouteCache routes,
      DirectoryClient directory,
      SharedSettingsCache sharedSettings,
      NodeLoadMeter meter,
      PeerLoads peerLoads) {
    this.book = book;
    this.replicas = replicas;
    this.routes = routes;
    this.directory = directory;
    this.sharedSettings = sharedSettings;
    this.meter = meter;
    this.peerLoads = peerLoads;
  }

  void ranges(Bounds bounds, Consumer<AdminReply.Ranges> done) {
    rangesFrom(bounds, new ArrayList<>(), false, done);
  }

  /** Those that this node has routes to, with what it knows of them itself. */
  List<AdminReply.RangeInfo> knownRanges(Bounds bounds) {
    return routes.within(bounds, Integer.MAX_VALUE).stream()
        .map(range -> describe(range, null, hasLeader(range, List.of())))
        .toList();
  }

  void nodes(Consumer<NodeListing> done) {
    nodesFrom("", new TreeMap<>(), done);
  }

  /** Gives the lanes of the node of that name, in order, or replies that there is none. */
  void named(String name, Consumer<AdminReply> reply, Consumer<List<Member>> then) {
    lanesOf(
        name,
        lanes -> {
          if (lanes.isEmpty()) {
            reply.accept(new AdminReply.Failed(Status.NOT_FOUND, "no node is named " + name));
          } else {
            then.accept(lanes);
          }
        });
  }

  private void lanesOf(String name, Consumer<List<Member>> done) {
    directory.callUntilAnswered(
        DirectoryProtocol.LIST_NODES,
        new NodesFrom(name, 1),
        TIMEOUT_MILLIS,
        listing -> {
          List<Member> known = new ArrayList<>();
          if (listing != null) {
            listing.nodes().forEach(listed -> known.add(listed.member()));
            book.learn(known);
          }
          if (listing == null || listing.leader() == null) {
            known.addAll(knownMembers());
          }
          Map<Integer, Member> lanes = new TreeMap<>();
          known.stream()
              .filter(member -> member.name().equals(name))
              .forEach(member -> lanes.putIfAbsent(member.lane(), member));
          done.accept(List.copyOf(lanes.values()));
        });
  }

  /** Gives null if no replica of the directory answers. */
  void health(Consumer<AdminReply.@Nullable Health> done) {
    directory.callUntilAnswered(DirectoryProtocol.HEALTH, RpcMethod.NOTHING, TIMEOUT_MILLIS, done);
  }

  /** As the directory last gave it; 0 if it has not answered since this node started. */
  int lastCountOfMembers() {
    return peerLoads.overview().members();
  }

  int lastCountOfDown() {
    return peerLoads.overview().down();
  }

  /**
   * This node and those that its routes name; of two with one name and lane, the one heard last.
   */
  List<Member> knownMembers() {
    Set<Long> ids = new TreeSet<>(replicas.peers());
    routes.all().forEach(range -> ids.addAll(range.nodes()));
    ids.add(book.selfId());
    Map<Seat, Member> byName = new TreeMap<>();
    for (Member member : book.members(ids)) {
      byName.merge(
          Seat.of(member),
          member,
          BinaryOperator.minBy(Comparator.comparingLong(it -> book.silenceMillis(it.id()))));
    }
    return byName.values().stream()
        .filter(
            member ->
                member.lane() < byName.getOrDefault(new Seat(member.name(), 0), member).lanes())
        .toList();
  }

  AdminReply.RangeInfo describe(RangeDescriptor range, @Nullable RangeLoad load) {
    return describe(range, load, range.leader() != Peers.NOBODY);
  }

  /** A descriptor keeps its last leader until there is a new one. A replica here knows better. */
  private boolean hasLeader(RangeDescriptor range, List<Long> listedLeaderless) {
    ReplicaView local = replicas.view(range.group());
    return range.leader() != Peers.NOBODY
        && ((local != null && local.term() >= range.term())
            ? local.leader() != Peers.NOBODY
            : !listedLeaderless.contains(range.group()));
  }

  private AdminReply.RangeInfo describe(
      RangeDescriptor range, @Nullable RangeLoad load, boolean led) {
    double rate =
        load == null || replicas.leads(range.group())
            ? Math.rint(meter.traffic(range.group()).rate())
            : load.rate();
    return new AdminReply.RangeInfo(
        range.group(),
        led ? book.nameOf(range.leader()) : null,
        range.voters().stream().map(book::nameOf).toList(),
        range.learners().stream().map(book::nameOf).toList(),
        range.bounds().first().toString(),
        range.bounds().last().toString(),
        range.generation(),
        led ? rate : 0,
        load == null ? 0 : load.bytes(),
        sharedSettings.isPinned(range.bounds()),
        range.bounds().withinOneWorkspace() && sharedSettings.keepsItsCuts(range.bounds().first()),
        range.bounds().withinOneWorkspace() ? sharedSettings.serversOf(range.bounds().first()) : 0);
  }

  private void rangesFrom(
      Bounds rest,
      List<AdminReply.RangeInfo> found,
      boolean staleSoFar,
      Consumer<AdminReply.Ranges> done) {
    directory.callUntilAnswered(
        DirectoryProtocol.LIST_RANGES,
        rest,
        TIMEOUT_MILLIS,
        listing -> {
          Map<Long, RangeLoad> loads = new HashMap<>();
          Position next = null;
          boolean stale = staleSoFar || listing == null || listing.stale();
          List<Long> leaderless = listing == null ? List.of() : listing.leaderless();
          if (listing != null) {
            List<RangeDescriptor> page = listing.page().ranges();
            routes.learn(listing.page());
            listing.loads().forEach(load -> loads.put(load.group(), load));
            next = page.size() < DirectoryProtocol.PAGE ? null : page.getLast().bounds().first();
          }
          Bounds covered = next == null ? rest : new Bounds(rest.first(), next.previous());
          for (RangeDescriptor range : routes.within(covered, Integer.MAX_VALUE)) {
            found.add(describe(range, loads.get(range.group()), hasLeader(range, leaderless)));
          }
          if (next == null) {
            done.accept(new AdminReply.Ranges(found, stale, false));
          } else {
            rangesFrom(new Bounds(next, rest.last()), found, stale, done);
          }
        });
  }

  private void nodesFrom(String name, Map<Seat, ListedNode> found, Consumer<NodeListing> done) {
    directory.callUntilAnswered(
        DirectoryProtocol.LIST_NODES,
        new NodesFrom(name, DirectoryProtocol.PAGE),
        TIMEOUT_MILLIS,
        listing -> {
          List<ListedNode> page = listing == null ? List.of() : listing.nodes();
          page.forEach(listed -> found.put(Seat.of(listed.member()), listed));
          if (page.size() == DirectoryProtocol.PAGE) {
            nodesFrom(page.getLast().member().name(), found, done);
            return;
          }
          String leader = listing == null ? null : listing.leader();
          if (leader == null) {
            knownMembers().stream()
                .filter(
                    member ->
                        listing == null
                            || replicas.peers().contains(member.id())
                            || member.id() == book.selfId())
                .forEach(member -> found.put(Seat.of(member), describe(member)));
          }
          boolean stale = leader == null || (listing != null && listing.stale());
          done.accept(new NodeListing(List.copyOf(found.values()), leader, stale));
        });
  }

  private ListedNode describe(Member member) {
    PeerLoads.MemberLoad peer = peerLoads.all().get(member.id());
    boolean up = book.isReachable(member.id());
    Load load = peer == null || !up ? Load.NONE : peer.load();
    return ListedNode.of(
        member, up ? "up" : "down", member.id() == book.selfId() ? meter.actual() : load);
  }
}
