package io.tallyhall.cluster.operations;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import io.tallyhall.cluster.identity.OnlyVoters;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.AsyncSteps;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.platform.Peers;
import io.tallyhall.raft.VouchOutcome;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.replication.host.ReplicaHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies an operator's vouch to this node's replicas. The vouch is tied to one run of the node, so
 * a copy that lingers in the network cannot vouch for whatever disk the node starts with next.
 */
public final class VouchService {
  /** A null {@code range} means all of the node's. */
  record Scope(@Nullable Long range, boolean alone) {}

  /**
   * The other members of the replicas in scope, and where to reach those that are known.
   *
   * @param ranges those replicas' ranges
   * @param voters the names of their other voters
   * @param marksLosses always true; release 0.7.0 vouches only for a node that says so
   */
  record Prepared(
      long run,
      List<Long> ids,
      List<Member> members,
      List<Long> ranges,
      List<String> voters,
      boolean marksLosses) {}

  record Nodes(List<Long> ids) {}

  /** {@code silent} has the peers that the node which the operator called takes for lost. */
  record Statement(long run, Scope scope, List<Long> silent) {}

  /** {@code detail} says what changed, or else why the replica refused. */
  record Result(long range, boolean changed, String detail) {}

  /** Leaves out the replicas that waited for nothing. */
  record Results(List<Result> results) {}

  static final String LACKS_SEVERAL =
      "lacks different voters in different ranges, so name the range";

  private static final String OUTDATED =
      "and the voters that remain have missed a split, merge or change of members; bring a silent node back, or salvage";

  static final RpcMethod<Scope, Prepared> PREPARE =
      new RpcMethod<>("vouch.prepare", Scope.class, Prepared.class);
  static final RpcMethod<Statement, Results> VOUCH =
      new RpcMethod<>("vouch", Statement.class, Results.class);

  /** Which of these nodes the receiver is in touch with. */
  static final RpcMethod<Nodes, Nodes> HEARD =
      new RpcMethod<>("vouch.heard", Nodes.class, Nodes.class);

  /** Nodes that share a range speak several times in this long. */
  private static final long HEARD_MILLIS = 500;

  private static final Logger LOG = LoggerFactory.getLogger(VouchService.class);

  private final AddressBook book;
  private final RpcEndpoint rpc;
  private final RouteCache routes;
  private final ReplicaHost host;
  private final OnlyVoters onlyVoters;
  private final PairArbiter arbiter;
  private final LostGenerations lostGenerations;
  private final long run;

  public VouchService(
      RandomGenerator random,
      AddressBook book,
      RpcEndpoint rpc,
      RouteCache routes,
      ReplicaHost host,
      OnlyVoters onlyVoters,
      PairArbiter arbiter) {
    this.arbiter = arbiter;
    this.onlyVoters = onlyVoters;
    this.book = book;
    this.rpc = rpc;
    this.routes = routes;
    this.host = host;
    this.run = random.nextLong();
    lostGenerations = new LostGenerations(book, rpc, routes, host);
  }

  public void serve() {
    arbiter.serve();
    lostGenerations.serve();
    rpc.serve(PREPARE, this::peers);
    rpc.serve(HEARD, this::heard);
    rpc.serve(VOUCH, (_, statement, reply) -> check(statement, reply));
  }

  private Prepared peers(Scope scope) {
    List<ReplicaView> replicas = within(scope);
    List<Long> ids = replicas.stream().flatMap(this::others).distinct().toList();
    return new Prepared(
        run,
        ids,
        book.members(ids),
        replicas.stream().map(ReplicaView::group).toList(),
        replicas.stream().flatMap(this::otherVoters).distinct().map(book::nameOf).toList(),
        true);
  }

  private Nodes heard(Nodes asked) {
    return new Nodes(
        asked.ids().stream()
            .filter(id -> book.isReachable(id) && book.silenceMillis(id) < HEARD_MILLIS)
            .toList());
  }

  private void check(Statement statement, Consumer<@Nullable Results> reply) {
    if (statement.run() != run) {
      reply.accept(null);
      return;
    }
    List<ReplicaView> checked = within(statement.scope());
    Set<Long> groups = checked.stream().map(ReplicaView::group).collect(toSet());
    lostGenerations.find(
        checked,
        statement.silent(),
        lost ->
            apply(
                statement,
                within(statement.scope()).stream()
                    .filter(view -> groups.contains(view.group()))
                    .toList(),
                lost,
                reply));
  }

  private void apply(
      Statement statement,
      List<ReplicaView> replicas,
      Set<Long> lost,
      Consumer<@Nullable Results> reply) {
    Long range = statement.scope().range();
    if (range != null && replicas.isEmpty()) {
      reply.accept(new Results(List.of(new Result(range, false, "has no such replica"))));
    } else if (!statement.scope().alone()) {
      reply.accept(
          new Results(
              replicas.stream()
                  .flatMap(
                      view -> isOutdated(view, lost) ? refusalOf(view) : vouch(view, statement))
                  .toList()));
    } else if (range == null
        && replicas.stream().flatMap(this::otherVoters).distinct().count() > 1) {

      reply.accept(
          new Results(
              replicas.stream()
                  .map(view -> new Result(view.group(), false, LACKS_SEVERAL))
                  .toList()));
    } else {
      List<Result> results = new ArrayList<>();
      AsyncSteps.forAll(
          replicas,
          (view, next) -> {
            if (isOutdated(view, lost)) {
              refusalOf(view).forEach(results::add);
              next.run();
            } else {
              goOnAlone(view, statement, results, next);
            }
          },
          () -> reply.accept(new Results(results)));
    }
  }

  /** One that has a leader may only be behind it. */
  private static boolean isOutdated(ReplicaView view, Set<Long> lost) {
    return lost.contains(view.group()) && view.leader() == Peers.NOBODY;
  }

  private static Stream<Result> refusalOf(ReplicaView outdated) {
    return Stream.of(new Result(outdated.group(), false, OUTDATED));
  }

  private Stream<Result> vouch(ReplicaView view, Statement statement) {
    if (onlyVoters.waitsFor(view)) {
      return onlyVoters.mayBecomeSingle()
          ? Stream.of(new Result(view.group(), false, "waits for " + onlyVoters.describeWait()))
          : describe(view, vouchForOnlyVoter(view), "goes on as the only voter");
    }
    List<Long> gone = others(view).filter(statement.silent()::contains).toList();
    String change = "no longer waits for " + names(gone);
    return describe(view, host.vouch(view.group(), gone), change);
  }

  private VouchOutcome vouchForOnlyVoter(ReplicaView view) {
    VouchOutcome outcome = onlyVoters.vouch(view);
    if (outcome == VouchOutcome.ACCEPTED) {
      host.notePossibleLoss(view.group());
    }
    return outcome;
  }

  private void goOnAlone(
      ReplicaView view, Statement statement, List<Result> results, Runnable done) {
    String change = "goes on without " + names(otherVoters(view).toList());
    Consumer<VouchOutcome> end =
        outcome -> {
          describe(view, outcome, change).forEach(results::add);
          done.run();
        };
    VouchOutcome objection = objectionToGoingAlone(view, statement);
    if (objection == null) {
      arbiter.goOnAlone(view, end);
    } else {
      end.accept(objection);
    }
  }

  /** From what the replica cannot see for itself. */
  private @Nullable VouchOutcome objectionToGoingAlone(ReplicaView view, Statement statement) {
    RangeDescriptor listed = routes.get(view.group());
    if (view.leader() != Peers.NOBODY) {
      return VouchOutcome.NOT_WAITING;
    } else if (view.electors().size() != 2) {
      return VouchOutcome.NOT_A_PAIR;
    } else if (!otherVoters(view).allMatch(statement.silent()::contains)) {
      return VouchOutcome.PEER_ANSWERS;
    } else if (view.damaged()) {
      return VouchOutcome.DAMAGED;
    } else if (listed != null
        && listed.generation() > view.generation()
        && !listed.voters().equals(view.electors())) {
      return VouchOutcome.NEWER_MEMBERS;
    }
    return null;
  }

  private static Stream<Result> describe(ReplicaView view, VouchOutcome outcome, String change) {
    String detail =
        switch (outcome) {
          case ACCEPTED -> change;
          case TOO_SOON -> "takes no vouch in its first 30 s while an upgrade is unfinished";
          case NOT_WAITING, ASKING -> null;
          case PEER_ANSWERS -> "waits for a node that is running";
          case NO_MAJORITY -> "would have no majority without the silent nodes";
          case DAMAGED -> "had a damaged disk or an old copy, and may lack what it acknowledged";
          case LACKS_COMMITS -> "lacks decisions that a running learner has";
          case NOT_A_PAIR -> "is not one of two voters";
          case LEARNER_IN_DOUBT ->
              "has a silent or damaged learner, which may have been given a vote";
          case FORMER_VOTER_IN_DOUBT ->
              "has a silent or damaged voter, whose removal may not have been committed";
          case OTHERS_RIGHT -> "may not go on alone, since its other voter has that right";
          case NO_ARBITER -> "needs the directory, to rule out that its other voter goes on too";
          case NEWER_MEMBERS -> "has missed a change of members";
        };
    boolean changed = outcome == VouchOutcome.ACCEPTED;
    if (changed) {
      LOG.warn("On an operator's word, the replica of range {} {}", view.group(), detail);
    }
    return detail == null ? Stream.empty() : Stream.of(new Result(view.group(), changed, detail));
  }

  private List<ReplicaView> within(Scope scope) {
    Long range = scope.range();
    Stream<ReplicaView> all = host.views().stream();
    return range != null
        ? all.filter(view -> view.group() == range).toList()
        : all.filter(view -> scope.alone() ? isLeaderlessPair(view) : isRecovering(view)).toList();
  }

  private static boolean isLeaderlessPair(ReplicaView view) {
    return view.electors().size() == 2 && view.leader() == Peers.NOBODY;
  }

  private static boolean isRecovering(ReplicaView view) {
    return view.waitsFor().isRecovery();
  }

  private Stream<Long> others(ReplicaView view) {
    return Stream.of(view.voters(), view.learners(), view.unheard())
        .flatMap(List::stream)
        .filter(id -> id != book.selfId())
        .distinct();
  }

  private Stream<Long> otherVoters(ReplicaView view) {
    return view.electors().stream().filter(id -> id != book.selfId());
  }

  private String names(List<Long> ids) {
    return ids.stream().map(book::nameOf).sorted().collect(joining(", "));
  }
}
