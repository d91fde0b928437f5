package io.tallyhall.cluster;

import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.replication.ReplicaView;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Asks peers which groups count on this node's vote. Its own disk cannot tell: it may have missed a
 * split, or be old or damaged.
 */
final class MissingReplicas {
  private record VotesIn(List<Long> groups) {}

  private static final RpcMethod<RpcMethod.Nothing, VotesIn> VOTES_IN =
      new RpcMethod<>("votes-in", RpcMethod.Nothing.class, VotesIn.class);
  private static final long TIMEOUT_MILLIS = 900;

  private final AddressBook book;
  private final RpcEndpoint rpc;
  private final LocalReplicas replicas;

  MissingReplicas(AddressBook book, RpcEndpoint rpc, LocalReplicas replicas) {
    this.book = book;
    this.rpc = rpc;
    this.replicas = replicas;
    rpc.serve(VOTES_IN, (caller, _, reply) -> reply.accept(votesOf(caller.id())));
  }

  /**
   * Gives the groups that have no replica here, though a peer has this node as their voter. A peer
   * that is silent, or of release 0.4.0, names none.
   */
  void find(Consumer<List<Long>> done) {
    Set<Long> unheard = new TreeSet<>(replicas.peers());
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
              named.addAll(reply.groups());
            }
            unheard.remove(peer);
            if (unheard.isEmpty()) {
              done.accept(named.stream().filter(group -> replicas.view(group) == null).toList());
            }
          });
    }
  }

  private VotesIn votesOf(long node) {
    return new VotesIn(
        replicas.all().stream()
            .filter(view -> view.voters().contains(node))
            .map(ReplicaView::group)
            .toList());
  }
}
