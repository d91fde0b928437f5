package io.tallyhall.cluster;

import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.platform.Peers;
import io.tallyhall.replication.ReplicaView;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * Asks peers which groups count on this node's vote. Its own disk cannot tell: it may have missed a
 * split, or be old or damaged.
 *
 * <p>Only a leader knows for sure, since a follower may have missed this node's removal. A replica
 * that has no leader is believed for as long as an election may take.
 */
final class MissingReplicas {
  private record VotesIn(List<Long> led, List<Long> leaderless) {}

  private static final RpcMethod<RpcMethod.Nothing, VotesIn> VOTES_IN =
      new RpcMethod<>("votes-in", RpcMethod.Nothing.class, VotesIn.class);
  private static final long TIMEOUT_MILLIS = 900;

  /** At least 5 s, at the pace at which {@link Readiness} asks. */
  private static final int ROUNDS_FOR_ELECTIONS = 20;

  private final AddressBook book;
  private final RpcEndpoint rpc;
  private final LocalReplicas replicas;
  private long rounds;

  MissingReplicas(AddressBook book, RpcEndpoint rpc, LocalReplicas replicas) {
    this.book = book;
    this.rpc = rpc;
    this.replicas = replicas;
    rpc.serve(VOTES_IN, (caller, _, reply) -> reply.accept(votesOf(caller.id())));
  }

  /**
   * Gives the groups that have no replica here, though a peer has this node as their voter. A peer
   * that is silent names none.
   *
   * @param returns this node has served before, so its disk may have forgotten all its peers
   */
  void find(boolean returns, Consumer<List<Long>> done) {
    boolean awaitsElections = rounds++ < ROUNDS_FOR_ELECTIONS;
    Set<Long> unheard = new TreeSet<>(replicas.peers());
    if (returns && unheard.isEmpty()) {
      book.membersHeard().forEach(member -> unheard.add(member.id()));
    }
    unheard.removeIf(peer -> !book.isReachable(peer));
    if (unheard.isEmpty()) {
      done.accept(List.of());
    }
    Set<Long> named = new TreeSet<>();
    for (long peer : List.copyOf(unheard)) {
      rpc.call(
          peer,
          VOTES_IN,
          RpcMethod.NOTHING,
          TIMEOUT_MILLIS,
          reply -> {
            if (reply != null) {
              named.addAll(reply.led());
              named.addAll(awaitsElections ? reply.leaderless() : List.of());
            }
            unheard.remove(peer);
            if (unheard.isEmpty()) {
              done.accept(named.stream().filter(group -> replicas.view(group) == null).toList());
            }
          });
    }
  }

  /** A group that the asker seems to lead, though it has no replica, is about to elect. */
  private VotesIn votesOf(long asker) {
    return new VotesIn(
        groupsWith(asker, leader -> leader == book.selfId()),
        groupsWith(asker, leader -> leader == Peers.NOBODY || leader == asker));
  }

  private List<Long> groupsWith(long voter, LongPredicate leader) {
    return replicas.all().stream()
        .filter(view -> leader.test(view.leader()) && view.voters().contains(voter))
        .map(ReplicaView::group)
        .toList();
  }
}
