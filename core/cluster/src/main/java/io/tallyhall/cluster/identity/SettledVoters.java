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
 * When a node may be replaced although it is only silent. It may be running behind a partition, so
 * each of its groups, and the directory, needs a majority on this side, of voters that are not
 * moving themselves.
 */
final class SettledVoters {
  private final Timers timers;
  private final AddressBook book;
  private final RollCall rollCall;
  private final LocalReplicas replicas;
  private final NodeFile file;
  private final Map<Long, Long> answeredMillis = new HashMap<>();
  private final Map<Long, List<List<Long>>> ownGroupsByWitness = new HashMap<>();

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

  /** This node's disk may be older than some of its groups. */
  void learnOwnGroups(RollCall.Answer answer) {
    ownGroupsByWitness.put(answer.self().id(), answer.askersGroups());
  }

  /** Calls the voters that {@link #outvote} counts. */
  void ask(long silent) {
    answeredMillis
        .values()
        .removeIf(answered -> timers.nowMillis() - answered >= RollCall.TIMEOUT_MILLIS);
    List<Long> others =
        votersBeside(silent)
            .flatMap(List::stream)
            .distinct()
            .filter(id -> id != silent && id != book.selfId())
            .toList();
    for (Member voter : book.members(others)) {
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
    Stream<List<Long>> reported =
        node == book.selfId()
            ? ownGroupsByWitness.values().stream().flatMap(List::stream)
            : Stream.empty();
    return Stream.concat(groupsOf(node).stream(), Stream.concat(directory, reported));
  }
}
