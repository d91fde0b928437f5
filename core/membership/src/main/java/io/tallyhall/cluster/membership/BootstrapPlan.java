package io.tallyhall.cluster.membership;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.routes.ClusterKind;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RangePage;
import io.tallyhall.cluster.routes.ReplicationPolicy;
import io.tallyhall.platform.Peers;
import io.tallyhall.replication.Groups;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A new cluster: its founders in a ring, and the ranges that follow from that. Each founder leads a
 * few equal stretches of workspaces. Consecutive founders form a replica set, and follow each
 * other's ranges, so a founder has only two or four peers.
 *
 * @param kind null in a plan of an earlier release
 * @param firstGroup the ranges are numbered up from here
 * @param ring the first lane of each founder
 * @param lanes by founder, all its lanes if it has several. They take its ranges in turn.
 */
record BootstrapPlan(
    long cluster,
    @Nullable ClusterKind kind,
    int replicas,
    int rangesPerFounder,
    long firstGroup,
    List<Member> ring,
    @Nullable Purpose purpose,
    Map<Long, List<Member>> lanes) {
  /** How far along the ring a leader looks for followers. */
  private static final int REACH = 12;

  /** A plan grows with its founders, so not all of a large founding get one. */
  private static final int MAX_KEEPERS = 9;

  static BootstrapPlan draw(
      Collection<Member> founders,
      Purpose purpose,
      BootstrapSettings bootstrap,
      RandomGenerator random) {
    List<Member> sorted = founders.stream().sorted(Comparator.comparing(Member::name)).toList();
    return new BootstrapPlan(
        random.nextLong(1, Long.MAX_VALUE),
        ClusterKind.foundedBy(founders.size()),
        bootstrap.replicas(),
        bootstrap.rangesPerFounder(),
        random.nextLong(1, 1L << 52),
        interleave(interleave(sorted, Member::host), Member::zone),
        purpose,
        Map.of());
  }

  /** The lanes of a pair would have no way to hear the other node after a restart. */
  BootstrapPlan withLanes(Collection<List<Member>> ofEachFounder) {
    Map<Long, List<Member>> several = new TreeMap<>();
    ofEachFounder.stream()
        .filter(each -> each.size() > 1 && ring.size() != 2)
        .forEach(each -> several.put(each.getFirst().id(), each));
    return new BootstrapPlan(
        cluster, kind, replicas, rangesPerFounder, firstGroup, ring, purpose, several);
  }

  boolean includes(long node) {
    return ring.stream().anyMatch(founder -> founder.id() == node);
  }

  /** The founders that store the plan. Neighbours in the ring lie in different zones. */
  List<Member> keepers() {
    return ring.subList(0, Math.min(ring.size(), MAX_KEEPERS));
  }

  /** By lane. The work grows with the cluster, so it is not for the decision thread. */
  Map<Long, JoinResponse> responses() {
    boolean large = ring.size() > DirectoryProtocol.NODES_PER_RELAY;
    // The first names tend to be the seeds, which a large founding keeps busy.
    RangeDescriptor directory =
        group(Groups.DIRECTORY, Bounds.ALL, voters(large ? ring.size() / 3 : 0, 0));
    List<RangeDescriptor> groups = new ArrayList<>(List.of(directory));
    int rounds = rounds();
    int ranges = rounds * ring.size();
    for (int round = 0; round < rounds; round++) {
      for (int leader = 0; leader < ring.size(); leader++) {
        groups.add(range(round, leader, ranges));
      }
    }
    Map<Long, List<RangeDescriptor>> groupsByVoter = new HashMap<>();
    for (RangeDescriptor group : groups) {
      group
          .voters()
          .forEach(id -> groupsByVoter.computeIfAbsent(id, _ -> new ArrayList<>()).add(group));
    }
    List<Member> members = ring.stream().flatMap(founder -> lanesOf(founder).stream()).toList();
    Map<Long, JoinResponse> responses = new HashMap<>();
    for (int at = 0; at < ring.size(); at++) {
      for (Member lane : lanesOf(ring.get(at))) {
        List<RangeDescriptor> own = requireNonNull(groupsByVoter.get(lane.id()));
        RangePage contacts = contacts(directory, own, members);
        boolean recordsAll = ring.size() == 1 && lane.lane() == 0;
        responses.put(lane.id(), responseAt(at, recordsAll ? groups : own, contacts, ranges));
      }
    }
    return responses;
  }

  private RangePage contacts(
      RangeDescriptor directory, List<RangeDescriptor> founded, Collection<Member> all) {
    Set<Long> named = new HashSet<>(directory.voters());
    founded.forEach(group -> named.addAll(group.voters()));
    // Two founders share no range, but each must hear from the other after a restart.
    return new RangePage(
        List.of(directory),
        all.stream().filter(member -> ring.size() == 2 || named.contains(member.id())).toList());
  }

  private JoinResponse responseAt(
      int at, List<RangeDescriptor> founded, RangePage contacts, int ranges) {
    boolean large = ring.size() > DirectoryProtocol.NODES_PER_RELAY;
    int blockEnd = at - at % DirectoryProtocol.NODES_PER_RELAY + DirectoryProtocol.NODES_PER_RELAY;
    Member relay = ring.get(Math.min(blockEnd, ring.size()) - 1);
    return new JoinResponse(
        cluster,
        kind,
        replicas,
        founded,
        contacts,
        ranges,
        large ? List.of(relay) : List.of(),
        List.of(),
        purpose);
  }

  private List<Member> lanesOf(Member founder) {
    return lanes.getOrDefault(founder.id(), List.of(founder));
  }

  /** How many ranges each founder leads: as many in each lane of the largest. */
  private int rounds() {
    int most = lanes.values().stream().mapToInt(List::size).max().orElse(1);
    return Math.ceilDiv(rangesPerFounder, most) * most;
  }

  private RangeDescriptor range(int round, int leader, int ranges) {
    int index = round * ring.size() + leader;
    Position last = index + 1 == ranges ? Position.MAX : start(index + 1, ranges).previous();
    return group(firstGroup + index, new Bounds(start(index, ranges), last), voters(leader, round));
  }

  private static Position start(int index, int ranges) {
    return new Position(Long.divideUnsigned(-1, ranges) * index, 0, 0);
  }

  /** From the leader's own set, unless other founders lie further apart. The last set is larger. */
  private List<Long> voters(int leader, int round) {
    int direction = round % 2 == 0 ? 1 : -1;
    int size =
        new ReplicationPolicy(replicas, () -> ClusterKind.foundedBy(ring.size()))
            .wanted(ring.size());
    int lastSet = (ring.size() / size - 1) * size;
    int first = Math.min(leader - leader % size, lastSet);
    List<Member> set = ring.subList(first, first == lastSet ? ring.size() : first + size);
    List<Member> inSet = nearestApart(set, leader - first, direction, size);
    List<Member> anywhere = nearestApart(ring, leader, direction, size);
    return (overlap(inSet) <= overlap(anywhere) ? inSet : anywhere)
        .stream().map(this::lanesOf).map(all -> all.get(round % all.size()).id()).toList();
  }

  private static List<Member> nearestApart(
      List<Member> among, int leader, int direction, int size) {
    List<Member> chosen = new ArrayList<>(List.of(among.get(leader)));
    while (chosen.size() < size) {
      chosen.add(
          IntStream.rangeClosed(1, REACH)
              .mapToObj(step -> among.get(Math.floorMod(leader + direction * step, among.size())))
              .filter(member -> !chosen.contains(member))
              .min(Comparator.comparingInt(member -> ReplicationPolicy.overlap(member, chosen)))
              .orElseThrow());
    }
    return chosen;
  }

  private static int overlap(List<Member> members) {
    return members.stream().mapToInt(member -> ReplicationPolicy.overlap(member, members)).sum();
  }

  private static RangeDescriptor group(long id, Bounds bounds, List<Long> voters) {
    return new RangeDescriptor(id, bounds, 1, 0, Peers.NOBODY, voters, List.of());
  }

  /** Spaces the members with the same label evenly, keeping their order. */
  private static List<Member> interleave(List<Member> members, Function<Member, String> label) {
    Map<String, Long> totals =
        members.stream().collect(Collectors.groupingBy(label, Collectors.counting()));
    Map<String, Integer> seen = new HashMap<>();
    Map<Long, Double> places = new HashMap<>();
    for (Member member : members) {
      int rank = seen.merge(label.apply(member), 1, Integer::sum);
      places.put(member.id(), (rank - 0.5) / totals.getOrDefault(label.apply(member), 1L));
    }
    Comparator<Member> byPlace =
        Comparator.comparing(member -> requireNonNull(places.get(member.id())));
    return members.stream().sorted(byPlace.thenComparing(label)).toList();
  }
}
