package io.tallyhall.cluster.operations;

import io.tallyhall.api.Bounds;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.directory.DirectoryProtocol.ListedNode;
import io.tallyhall.cluster.directory.DirectoryProtocol.NodeListing;
import io.tallyhall.cluster.directory.FailureDomains;
import io.tallyhall.cluster.directory.HealthCheck;
import io.tallyhall.cluster.directory.LeaderInquiry;
import io.tallyhall.cluster.directory.NodeReports;
import io.tallyhall.cluster.directory.RoomCheck;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.AsyncSteps;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.ReplicationPolicy;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.platform.Timers;
import io.tallyhall.replication.Groups;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What operators are shown. When the directory cannot confirm its figures, this node asks the nodes
 * themselves, so that an outage that takes the directory too does not look smaller for it.
 */
public final class SurveyedListings {
  /**
   * In a larger cluster only this node's peers are asked. Each stranger costs two handshakes, and a
   * monitor that asks node after node would keep a busy cluster from ever catching up.
   */
  static final int MAX_ASKED = 128;

  /** A larger cluster's status takes no longer than these two, however late its nodes answer. */
  private static final long DIRECTORY_MILLIS = 3_500;

  private static final long PEERS_MILLIS = 1_000;

  private static final AdminReply.Wait UNHEARD_DIRECTORY =
      new AdminReply.Wait(
          Groups.DIRECTORY,
          "an answer from the directory, without which this node knows too little: ask another node",
          List.of(),
          null);

  private final Timers timers;
  private final AddressBook book;
  private final RpcEndpoint rpc;
  private final LocalReplicas replicas;
  private final RouteCache routes;
  private final ClusterListings listings;
  private final PeerRoutes peerRoutes;
  private final ReplicationPolicy policy;

  public SurveyedListings(
      Timers timers,
      AddressBook book,
      RpcEndpoint rpc,
      LocalReplicas replicas,
      RouteCache routes,
      ClusterListings listings,
      ReplicationPolicy policy) {
    this.timers = timers;
    this.book = book;
    this.rpc = rpc;
    this.replicas = replicas;
    this.routes = routes;
    this.listings = listings;
    this.policy = policy;
    peerRoutes = new PeerRoutes(book, rpc, replicas, routes);
  }

  void ranges(Bounds bounds, Consumer<AdminReply> reply) {
    listings.ranges(
        bounds,
        listed -> {
          if (!listed.stale()) {
            reply.accept(listed);
          } else if (isWhole(listed.ranges(), bounds)) {
            surveyRanges(listed.ranges(), bounds, reply);
          } else {
            peerRoutes.fill(
                bounds, () -> surveyRanges(listings.knownRanges(bounds), bounds, reply));
          }
        });
  }

  private void surveyRanges(
      List<AdminReply.RangeInfo> ranges, Bounds bounds, Consumer<AdminReply> reply) {
    survey(
        listings.knownMembers(),
        survey ->
            reply.accept(
                new AdminReply.Ranges(
                    ranges.stream().map(survey::correct).toList(),
                    true,
                    !isWhole(ranges, bounds) || mayMissRanges(survey))));
  }

  /** By the listing itself, since a long one is more than the routes can hold. */
  private static boolean isWhole(List<AdminReply.RangeInfo> ranges, Bounds bounds) {
    BigInteger next = number(bounds.first().toString());
    for (AdminReply.RangeInfo range : ranges) {
      if (number(range.first()).compareTo(next) > 0) {
        return false;
      }
      next = number(range.last()).add(BigInteger.ONE);
    }
    return next.compareTo(number(bounds.last().toString())) > 0;
  }

  private static BigInteger number(String position) {
    return new BigInteger(position, 16);
  }

  void nodes(Consumer<AdminReply> reply) {
    listings.nodes(
        listed -> {
          if (!listed.stale()) {
            reply.accept(describe(listed.nodes().stream(), listed));
            return;
          }
          survey(
              membersOf(listed),
              survey ->
                  reply.accept(describe(listed.nodes().stream().map(survey::correct), listed)));
        });
  }

  void health(Consumer<AdminReply> reply) {
    if (listings.lastCountOfMembers() <= MAX_ASKED) {
      listings.health(listed -> confirm(listed, reply));
      return;
    }
    AdminReply.Health lastHeard = lastHeardHealth();
    AsyncSteps.within(
        timers,
        DIRECTORY_MILLIS,
        done -> listings.health(listed -> done.accept(listed == null ? lastHeard : listed)),
        lastHeard,
        listed -> confirm(listed, reply));
  }

  private void confirm(AdminReply.@Nullable Health listed, Consumer<AdminReply> reply) {
    if (listed == null) {
      peerRoutes.fill(Bounds.ALL, () -> surveyHealth(listings.knownMembers(), null, reply));
    } else if (!listed.stale()) {
      reply.accept(listed);
    } else if (listed.nodes() <= MAX_ASKED) {
      // Listing the ranges brings this node's routes up to date.
      listings.ranges(
          Bounds.ALL, _ -> listings.nodes(nodes -> surveyHealth(membersOf(nodes), listed, reply)));
    } else if (listed.directoryLeader() != null) {
      reply.accept(listed.unconfirmed(true));
    } else {
      AsyncSteps.within(
          timers,
          PEERS_MILLIS,
          done -> surveyHealth(listings.knownMembers(), listed, done),
          listed.unconfirmed(true),
          reply);
    }
  }

  /** The counts of nodes that came with the last reply to this node's reports. */
  private AdminReply.Health lastHeardHealth() {
    int nodes = listings.lastCountOfMembers();
    int up = nodes - listings.lastCountOfDown();
    int ranges = Math.max(1, routes.within(Bounds.ALL, Integer.MAX_VALUE).size());
    List<AdminReply.Wait> waits = List.of(UNHEARD_DIRECTORY);
    return new AdminReply.Health(
        nodes, up, ranges, 0, false, 0, 0, 0, null, waits, List.of(), List.of(), List.of(),
        List.of());
  }

  private void surveyHealth(
      List<Member> members, AdminReply.@Nullable Health listed, Consumer<AdminReply> reply) {
    survey(
        members,
        survey -> {
          var reports = new NodeReports(book::nameOf);
          survey.reports().forEach(reports::up);
          members.stream().filter(survey::isSilent).forEach(reports::silent);
          LeaderInquiry.ask(
              rpc,
              LeaderInquiry.doubted(reports.withReported(knownGroups()), reports),
              reports,
              leaderless -> reply.accept(healthBy(survey, reports, leaderless, members, listed)));
        });
  }

  private AdminReply.Health healthBy(
      Survey survey,
      NodeReports reports,
      Set<Long> leaderless,
      List<Member> members,
      AdminReply.@Nullable Health listed) {
    RoomCheck roomCheck = new RoomCheck();
    survey.reports().forEach(roomCheck::up);
    List<RangeDescriptor> known = reports.withReported(knownGroups());
    // A replica of the directory that does not lead may be old, and lack members.
    boolean isConfirmed = listed != null && listed.directoryLeader() != null;
    int named = (int) members.stream().map(Member::name).distinct().count();
    int nodes = Math.max(named, isConfirmed ? survey.nodesHeard() : survey.size());
    boolean whole =
        routes.isWhole()
            && members.stream().allMatch(member -> survey.asked(member.id()))
            && (listed == null || listed.nodes() <= nodes);
    List<RangeDescriptor> judged =
        known.stream()
            .filter(group -> whole || group.voters().stream().allMatch(survey::asked))
            .toList();
    AdminReply.Health found =
        new HealthCheck(reports, new FailureDomains(members), leaderless)
            .health(
                whole ? nodes : survey.size(),
                judged,
                policy.wanted(nodes),
                listed == null ? null : listed.directoryLeader());
    if (listed == null && judged.stream().noneMatch(it -> it.group() == Groups.DIRECTORY)) {
      found = found.withDirectory(UNHEARD_DIRECTORY);
    }
    boolean partial =
        !whole || mayMissRanges(survey) || (!isConfirmed && nodes < listings.lastCountOfMembers());
    return roomCheck.addTo(whole ? found : worseOf(found, listed), judged).unconfirmed(partial);
  }

  private boolean mayMissRanges(Survey survey) {
    return !survey.heardFromWorking(routes.get(Groups.DIRECTORY))
        && !survey.accountsFor(knownGroups());
  }

  private List<RangeDescriptor> knownGroups() {
    List<RangeDescriptor> groups =
        new ArrayList<>(Stream.ofNullable(routes.get(Groups.DIRECTORY)).toList());
    groups.addAll(routes.within(Bounds.ALL, Integer.MAX_VALUE));
    return groups;
  }

  private void survey(Collection<Member> members, Consumer<Survey> done) {
    Set<Long> asked = new TreeSet<>(replicas.peers());
    asked.add(book.selfId());
    long named = members.stream().map(Member::name).distinct().count();
    if (Math.max(named, listings.lastCountOfMembers()) <= MAX_ASKED) {
      Stream.ofNullable(routes.get(Groups.DIRECTORY)).forEach(group -> asked.addAll(group.nodes()));
      for (Member member : members) {
        if (asked.size() < MAX_ASKED && asked.add(member.id())) {
          book.learn(List.of(member));
        }
      }
    }
    // A node that was wiped runs under a new identity, which no range may name yet.
    book.members(List.copyOf(asked)).forEach(member -> asked.addAll(book.idsAt(member.peer())));
    Survey.ask(rpc, book, asked, done);
  }

  private static List<Member> membersOf(NodeListing listing) {
    return listing.nodes().stream().map(ListedNode::member).toList();
  }

  private static AdminReply describe(Stream<ListedNode> nodes, NodeListing listing) {
    Map<String, List<ListedNode>> lanes =
        nodes.collect(
            Collectors.groupingBy(lane -> lane.member().name(), TreeMap::new, Collectors.toList()));
    return new AdminReply.Nodes(
        lanes.values().stream().map(ListedNode::merge).toList(), listing.leader());
  }

  /** A survey of part of the cluster, joined with a directory replica's doubtful view of all. */
  private static AdminReply.Health worseOf(
      AdminReply.Health near, AdminReply.@Nullable Health listed) {
    if (listed == null) {
      return near;
    }
    Map<Long, AdminReply.Wait> waits = new TreeMap<>();
    listed.unavailable().forEach(wait -> waits.put(wait.range(), wait));
    near.unavailable().forEach(wait -> waits.put(wait.range(), wait));
    int nodes = Math.max(listed.nodes(), near.nodes());
    int down = Math.max(listed.nodes() - listed.nodesUp(), near.nodes() - near.nodesUp());
    return new AdminReply.Health(
        nodes,
        Math.max(near.nodesUp(), nodes - down),
        Math.max(listed.ranges(), near.ranges()),
        Math.max(listed.underReplicated(), near.underReplicated()),
        listed.directoryUnderReplicated() || near.directoryUnderReplicated(),
        listed.moving(),
        listed.merging(),
        Math.max(listed.unavailableRanges(), near.unavailableRanges()),
        listed.directoryLeader(),
        List.copyOf(waits.values()),
        near.recovering(),
        near.slow(),
        near.expired(),
        near.risks());
  }
}
