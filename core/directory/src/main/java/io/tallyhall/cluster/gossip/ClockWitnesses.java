package io.tallyhall.cluster.gossip;

import static java.util.stream.Collectors.toSet;

import io.tallyhall.cluster.clock.Electorate;
import io.tallyhall.cluster.clock.Electorate.Place;
import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.host.ReplicaHost;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * Chooses the nodes whose clocks this one compares with its own. These are its peers. Where they
 * are too few, or no majority of them answers, it adds others from the directory's sample.
 */
final class ClockWitnesses {
  private static final int SPARES = 4;
  private static final long SPARE_TIMEOUT_MILLIS = 30_000;

  /**
   * @param voters count whether or not they answer
   * @param borrowed count only if they answer, so that a node which has lost a zone of its peers
   *     can still find a majority, and one that is cut off cannot
   */
  record Choice(Set<Long> voters, Set<Long> borrowed) {}

  private final AddressBook book;
  private final LocalReplicas replicas;
  private final RouteCache routes;
  private final PeerLoads peerLoads;
  private final ReplicaHost host;
  private final Set<Long> spares = new TreeSet<>();

  ClockWitnesses(
      AddressBook book,
      LocalReplicas replicas,
      RouteCache routes,
      PeerLoads peerLoads,
      ReplicaHost host) {
    this.host = host;
    this.book = book;
    this.replicas = replicas;
    this.routes = routes;
    this.peerLoads = peerLoads;
  }

  Choice choose() {
    Set<Long> voters = onePerAddress(replicas.peers());
    if (voters.size() < 2) {
      return new Choice(enoughToOutvote(voters), Set.of());
    }
    long silent = voters.stream().filter(peer -> !book.isReachable(peer)).count();
    long lacking = 2 * silent - voters.size();
    spares.removeIf(
        spare -> lacking <= 0 || sharesAClock(spare, voters) || !book.isReachable(spare));
    if (lacking > 0) {
      addSpares(lacking + 1, replicas.peers());
    }
    return new Choice(voters, new TreeSet<>(spares));
  }

  /** This node and those witnesses. */
  Electorate electorate(Set<Long> witnesses) {
    Map<String, Place> places = new HashMap<>();
    for (long witness : witnesses) {
      Member member = book.member(witness);
      String node = book.nodeAddressOf(witness);
      places.put(
          node, member == null ? new Place("", node) : new Place(member.zone(), member.host()));
    }
    Member self = book.self();
    places.put(self.nodeAddress(), new Place(self.zone(), self.host()));
    return new Electorate(self.nodeAddress(), places, this::witnessARange);
  }

  private boolean witnessARange(Set<String> nodes) {
    Set<Long> members =
        Stream.concat(Stream.of(book.selfId()), replicas.peers().stream())
            .filter(member -> nodes.contains(book.nodeAddressOf(member)))
            .collect(toSet());
    return host.anyRangeIsWitnessedBy(members::contains);
  }

  private Set<Long> enoughToOutvote(Set<Long> voters) {
    spares.removeIf(
        spare -> !book.isReachable(spare) && book.silenceMillis(spare) > SPARE_TIMEOUT_MILLIS);
    addSpares(SPARES, Set.of());
    spares.forEach(spare -> addAnotherClock(spare, voters));
    RangeDescriptor directoryGroup = routes.get(Groups.DIRECTORY);
    if (voters.size() < 2 && directoryGroup != null) {
      directoryGroup.voters().forEach(voter -> addAnotherClock(voter, voters));
    }
    return voters;
  }

  private void addSpares(long wanted, Set<Long> excluded) {
    for (long node : peerLoads.all().keySet()) {
      if (spares.size() < wanted && !sharesAClock(node, excluded)) {
        addAnotherClock(node, spares);
      }
    }
  }

  private void addAnotherClock(long node, Set<Long> chosen) {
    if (!sharesAClock(node, chosen)) {
      chosen.add(node);
    }
  }

  /** Whether it is this member or one of those, or another lane of the same node. */
  private boolean sharesAClock(long node, Set<Long> others) {
    Member member = book.member(node);
    return node == book.selfId()
        || others.contains(node)
        || (member != null
            && (member.isSiblingOf(book.self())
                || book.members(others).stream().anyMatch(member::isSiblingOf)));
  }

  /** A node that has had several identities has one vote, and is silent at most once. */
  private Set<Long> onePerAddress(Set<Long> peers) {
    Map<String, Long> lastHeard = new HashMap<>();
    for (long peer : peers) {
      Member member = book.member(peer);
      if (member != null && member.isSiblingOf(book.self())) {
        continue;
      }
      lastHeard.merge(
          book.nodeAddressOf(peer),
          peer,
          BinaryOperator.minBy(Comparator.comparingLong(book::silenceMillis)));
    }
    return new TreeSet<>(lastHeard.values());
  }
}
