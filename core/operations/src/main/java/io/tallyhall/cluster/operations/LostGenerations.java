package io.tallyhall.cluster.operations;

import io.tallyhall.api.Bounds;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.replication.host.ReplicaHost;
import io.tallyhall.replication.state.GroupConfig;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Finds the ranges that a vouch would take back to before a split, merge or change of members. Such
 * a range would decide keys that another one has too, and its routes would count as stale.
 *
 * <p>A position's generation only rises, whichever range has it. So any node's route proves that a
 * log with an earlier one lacks a commit.
 */
final class LostGenerations {
  /** A range's bounds in one generation. */
  record Shape(long group, Bounds bounds, long generation) {
    boolean outdates(Shape other) {
      return generation > other.generation
          && (group == Groups.DIRECTORY) == (other.group == Groups.DIRECTORY)
          && bounds.overlaps(other.bounds);
    }
  }

  /** Each as the whole log of the asker's replica has it. */
  record Question(List<Shape> logged) {}

  /** {@code logged} has the same of the replicas here, and {@code later} the routes that are. */
  record Reply(List<Shape> logged, List<Shape> later) {}

  static final RpcMethod<Question, Reply> ASK =
      new RpcMethod<>("vouch.generations", Question.class, Reply.class);

  static final long TIMEOUT_MILLIS = 1_000;

  private final AddressBook book;
  private final RpcEndpoint rpc;
  private final RouteCache routes;
  private final ReplicaHost host;

  LostGenerations(AddressBook book, RpcEndpoint rpc, RouteCache routes, ReplicaHost host) {
    this.book = book;
    this.rpc = rpc;
    this.routes = routes;
    this.host = host;
  }

  void serve() {
    rpc.serve(
        ASK,
        question ->
            new Reply(
                question.logged.stream().flatMap(shape -> logged(shape.group)).toList(),
                routes.isWithheld() ? List.of() : later(question.logged)));
  }

  /** It asks every node that this one is in touch with, since the directory may be down too. */
  void find(List<ReplicaView> replicas, List<Long> silent, Consumer<Set<Long>> done) {
    List<Shape> own = replicas.stream().flatMap(view -> logged(view.group())).toList();
    if (own.isEmpty() || !rpc.allReadFormat9()) {
      done.accept(Set.of());
      return;
    }
    List<Shape> logs = new ArrayList<>(own);
    Set<Shape> later = new HashSet<>(later(own));
    rpc.callAll(
        Stream.concat(
                replicas.stream().flatMap(view -> view.electors().stream()),
                book.membersHeard().stream().map(Member::id).filter(book::isReachable))
            .filter(id -> id != book.selfId() && !silent.contains(id))
            .distinct()
            .toList(),
        ASK,
        new Question(own),
        TIMEOUT_MILLIS,
        (node, reply) -> {
          later.addAll(reply.later);
          reply.logged.stream()
              .filter(shape -> isAVoter(node, shape.group, replicas))
              .forEach(logs::add);
        },
        () -> {
          Set<Long> lost = new HashSet<>(own.stream().map(Shape::group).toList());
          logs.stream()
              .filter(log -> later.stream().noneMatch(route -> route.outdates(log)))
              .forEach(log -> lost.remove(log.group));
          done.accept(lost);
        });
  }

  private static boolean isAVoter(long node, long group, List<ReplicaView> replicas) {
    return replicas.stream()
        .anyMatch(view -> view.group() == group && view.electors().contains(node));
  }

  /** Nothing for a replica that is empty or not here. */
  private Stream<Shape> logged(long group) {
    GroupConfig config = host.loggedConfig(group);
    return Stream.ofNullable(config).map(it -> new Shape(group, it.bounds(), it.generation()));
  }

  private List<Shape> later(List<Shape> logs) {
    return logs.stream()
        .flatMap(
            log ->
                routesOver(log)
                    .map(route -> new Shape(route.group(), route.bounds(), route.generation()))
                    .filter(route -> route.outdates(log)))
        .distinct()
        .toList();
  }

  private Stream<RangeDescriptor> routesOver(Shape log) {
    return log.group == Groups.DIRECTORY
        ? Stream.ofNullable(routes.get(log.group))
        : routes.within(log.bounds, Groups.MAX_SPLIT_CHILDREN).stream();
  }
}
