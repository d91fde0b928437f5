package io.tallyhall.cluster.identity;

import static java.util.Objects.requireNonNull;

import io.tallyhall.cluster.membership.JoinResponse;
import io.tallyhall.cluster.membership.NodeFile;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.platform.Timers;
import io.tallyhall.replication.ReplicaView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * When a node may be replaced unaided. It may be running behind a partition or a firewall, so each
 * of its groups, and the directory, needs a majority on this side, of voters that are not moving
 * themselves.
 */
final class SettledVoters {
  private final Timers timers;
  private final AddressBook book;
  private final RollCall rollCall;
  private final LocalReplicas replicas;
  private final NodeFile file;
  private final Map<Long, Long> answeredMillis = new HashMap<>();
  private final Map<Long, List<List<Long>>> ownGroupsByWitness = new HashMap<>();

  /** Where the witnesses have this node's fellow voters. The book takes no move on hearsay. */
  private final Map<Long, Member> reported = new HashMap<>();

  SettledVoters(
      Timers timers, AddressBook book, RollCall rollCall, LocalReplicas replicas, NodeFile file) {
    this.timers = timers;
    this.book = book;
    this.rollCall = rollCall;
    this.replicas = replicas;
    this.file = file;
  }

  /** The voters of each group here in which that node votes. */
  List<List<Long>> groupsOf(long node) {
    return replicas.all().stream()
        .map(ReplicaView::voters)
        .filter(voters -> voters.contains(node))
        .distinct()
        .toList();
  }

  /** This node's disk may be older than some of its groups, and than its fellow voters' moves. */
  void learnFrom(String address, RollCall.Answer witness) {
    ownGroupsByWitness.put(witness.self().id(), witness.askersGroups());
    List<Long> missing = othersBeside(book.selfId()).filter(id -> !isHere(id)).toList();
    if (!missing.isEmpty()) {
      rollCall.ask(
          address,
          missing,
          null,
          answer ->
              answer.known().forEach(one -> reported.merge(one.id(), one, SettledVoters::later)),
          () -> {});
    }
  }

  /** Calls the voters that {@link #outvote} counts. */
  void ask(long silent) {
    answeredMillis
        .values()
        .removeIf(answered -> timers.nowMillis() - answered >= RollCall.TIMEOUT_MILLIS);
    for (Member voter : othersBeside(silent).flatMap(this::find).toList()) {
      rollCall.ask(
          voter.peer(),
          List.of(),
          null,
          answer -> {
            if (answer.self().id() == voter.id() && answer.isFromASettledMember()) {
              answeredMillis.put(voter.id(), timers.nowMillis());
            }
          },
          () -> answeredMillis.put(voter.id(), timers.nowMillis()));
    }
  }

  /** By the recent answers to {@link #ask}. */
  boolean outvote(long silent) {
    return votersBeside(silent)
        .allMatch(
            voters ->
                2 * voters.stream().filter(id -> id != silent && isHere(id)).count()
                    > voters.size());
  }

  private Stream<Member> find(long id) {
    return Stream.concat(Stream.ofNullable(book.member(id)), Stream.ofNullable(reported.get(id)))
        .reduce(SettledVoters::later)
        .stream();
  }

  private static Member later(Member known, Member other) {
    return other.revision() > known.revision() ? other : known;
  }

  private Stream<Long> othersBeside(long node) {
    return votersBeside(node)
        .flatMap(List::stream)
        .distinct()
        .filter(id -> id != node && id != book.selfId());
  }

  private boolean isHere(long voter) {
    if (voter == book.selfId()) {
      return file.content().holdsItsPlace();
    }
    Long answered = answeredMillis.get(voter);
    return answered != null && timers.nowMillis() - answered < RollCall.TIMEOUT_MILLIS;
  }

  private Stream<List<Long>> votersBeside(long node) {
    JoinResponse admission = requireNonNull(file.content().admission());
    Stream<List<Long>> directory =
        admission.contacts().ranges().stream().map(RangeDescriptor::voters);
    Stream<List<Long>> newer =
        node == book.selfId()
            ? ownGroupsByWitness.values().stream().flatMap(List::stream)
            : Stream.empty();
    return Stream.concat(groupsOf(node).stream(), Stream.concat(directory, newer));
  }
}
