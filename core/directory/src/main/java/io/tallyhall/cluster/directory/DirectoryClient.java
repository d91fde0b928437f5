package io.tallyhall.cluster.directory;

import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.Retry;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RangePage;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Peers;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Gets a call to the directory from anywhere. Every node passes such calls on, so a node whose idea
 * of the directory is out of date can ask through any peer, and in a large cluster most nodes ask
 * through a relay, which bounds the directory's connections.
 */
public final class DirectoryClient {
  private static final int MAX_HOPS = 2;
  private static final Retry.Policy RETRY = Retry.Policy.every(100);
  private static final long TIMEOUT_MILLIS = 900;
  private static final long HOP_MILLIS = 200;

  /**
   * How long a node's routine calls stay with a relay that does not answer. If all left one that
   * had only stalled, their handshakes would stall the spares in turn.
   */
  static final long RELAY_PATIENCE_MILLIS = 3_000;

  private static final long BATCH_TIMEOUT_MILLIS = 1_700;

  /** A node whose relays are all silent waits one to two times this before each try without. */
  static final long BYPASS_GAP_MILLIS = 20_000;

  private static final RpcMethod<RangePage, RpcMethod.Nothing> REMIND =
      new RpcMethod<>("directory.remind", RangePage.class, RpcMethod.Nothing.class);

  /** Who may answer. */
  enum From {
    ANY_REPLICA,
    /** Or, while there is none, a replica that stands in for it. */
    LEADER,
    ONLY_LEADER
  }

  /** What a node without a replica does with a call that has made some hops. */
  interface Forwarder<Q, R> {
    void pass(Q question, int hops, Consumer<@Nullable R> reply);
  }

  private final RpcEndpoint rpc;
  private final AddressBook book;
  private final RouteCache routes;
  private final LocalReplicas replicas;
  private final Environment environment;
  private final Set<RpcMethod<?, ?>> needQuorum = new HashSet<>();

  /** When each relay was first called after it had last been heard. */
  private final Map<Long, Long> awaitedSinceMillis = new HashMap<>();

  private List<Long> relays = List.of();
  private long bypassMillis;

  /** From the last ticket that came to this node or through it. */
  private long changeSlackMillis;

  public DirectoryClient(
      RpcEndpoint rpc,
      AddressBook book,
      RouteCache routes,
      LocalReplicas replicas,
      Environment environment) {
    this.rpc = rpc;
    this.book = book;
    this.routes = routes;
    this.replicas = replicas;
    this.environment = environment;
    rpc.serve(
        REMIND,
        page -> {
          routes.learn(page);
          return RpcMethod.NOTHING;
        });
  }

  /** Tries once; null means that no replica answered. */
  public <Q, R> void call(RpcMethod<Q, R> method, Q question, Consumer<@Nullable R> done) {
    call(method, question, RELAY_PATIENCE_MILLIS, done);
  }

  private <Q, R> void call(
      RpcMethod<Q, R> method, Q question, long patienceMillis, Consumer<@Nullable R> done) {
    long first = hasReplica() || isRelay() ? book.selfId() : firstHop(patienceMillis);
    if (relays.contains(first) && book.silenceMillis(first) <= awaitedForMillis(first)) {
      awaitedSinceMillis.put(first, environment.clock().monotonicMillis());
    }
    boolean waitsForABatch =
        isRelayed() && !hasReplica() && method.equals(DirectoryProtocol.REPORT);
    rpc.call(
        first,
        method,
        question,
        timeout(first, method, waitsForABatch ? RELAY_PATIENCE_MILLIS : TIMEOUT_MILLIS),
        reply -> {
          if (reply == null && !relays.contains(first)) {
            postponeBypass(BYPASS_GAP_MILLIS);
          }
          noteSlack(reply);
          done.accept(reply);
        });
  }

  /** A wait, given as for near nodes, that includes a trip to the leader and one to its quorum. */
  public long stretch(long nearMillis) {
    RangeDescriptor directory = routes.get(Groups.DIRECTORY);
    return directory == null ? nearMillis : rpc.stretch(directory.voters(), 2, nearMillis);
  }

  /** The link to that node says too little if it is this one, or if it waits for a quorum. */
  private long timeout(long node, RpcMethod<?, ?> method, long nearMillis) {
    long measured =
        node == book.selfId() || needQuorum.contains(method) ? stretch(nearMillis) : nearMillis;
    return method.equals(ChangeOrder.CHANGE)
        ? Math.max(measured, nearMillis / 2 + changeSlackMillis)
        : measured;
  }

  private void noteSlack(@Nullable Object reply) {
    if (reply instanceof ChangeOrder.Ticket ticket) {
      changeSlackMillis = ticket.slackMillis();
    }
  }

  /** The node through which this one hears from the directory. */
  public long firstHop() {
    return firstHop(RELAY_PATIENCE_MILLIS);
  }

  private long firstHop(long patienceMillis) {
    if (relays.isEmpty() || isRelay() || hasReplica()) {
      return nextHop();
    }
    for (long relay : relays) {
      if (book.isReachable(relay)) {
        // A spare seems reachable until it has been tried.
        if (book.silenceMillis(relay) < RELAY_PATIENCE_MILLIS || relay == relays.getFirst()) {
          postponeBypass(BYPASS_GAP_MILLIS);
        }
        return relay;
      } else if (awaitedForMillis(relay) < patienceMillis) {
        return relay;
      }
    }
    return mayBypassRelays() ? nextHop() : relays.get(environment.random().nextInt(relays.size()));
  }

  private long awaitedForMillis(long relay) {
    Long since = awaitedSinceMillis.get(relay);
    return since == null ? Long.MAX_VALUE : environment.clock().monotonicMillis() - since;
  }

  /**
   * Tries again until a replica answers or the time is up. Somebody waits for this call, so it
   * turns to a spare relay at once, and has more time for that.
   */
  public <Q, R> void callUntilAnswered(
      RpcMethod<Q, R> method, Q question, long timeoutMillis, Consumer<@Nullable R> done) {
    Retry.run(
        environment.timers(),
        RETRY.within(stretch(timeoutMillis) + (isRelayed() ? RELAY_PATIENCE_MILLIS : 0)),
        retry ->
            call(
                method,
                question,
                0,
                reply -> {
                  if (reply == null) {
                    retry.again();
                  } else {
                    done.accept(reply);
                  }
                }),
        () -> done.accept(null));
  }

  /** Best first. A node that is first itself is a relay, and with none it calls directly. */
  public void useRelays(List<Member> members) {
    book.learn(members);
    List<Long> offered = members.stream().map(Member::id).toList();
    // A directory that has heard from nobody for a while takes every member for up at first.
    boolean sameSilentOnes = offered.equals(relays) && relays.stream().noneMatch(book::isReachable);
    relays = offered;
    awaitedSinceMillis.keySet().retainAll(relays);
    relays.forEach(this::recheck);
    postponeBypass(sameSilentOnes ? BYPASS_GAP_MILLIS / 5 : BYPASS_GAP_MILLIS);
  }

  public List<Long> relays() {
    return relays;
  }

  /** Whether the directory has given this node relays, as it does in a large cluster. */
  public boolean isRelayed() {
    return relays.size() > 1;
  }

  boolean isRelay() {
    return !relays.isEmpty() && relays.getFirst() == book.selfId();
  }

  /** Callers and relays hear of a change at different times, so any node may be taken for one. */
  boolean mayBeTakenForARelay() {
    return isRelay() || isRelayed();
  }

  /** The directory has named that node as live, so it is probed again if it seemed silent. */
  public void recheck(long node) {
    if (book.member(node) != null && !book.isReachable(node)) {
      rpc.probe(node, HOP_MILLIS);
    }
  }

  /** Tells a member where the directory is, in case that is why it does not report. */
  void remind(Member absent) {
    book.learn(List.of(absent));
    rpc.call(absent.id(), REMIND, routes.pageOf(Groups.DIRECTORY), TIMEOUT_MILLIS, _ -> {});
  }

  /** Answers with the handler where that is allowed, and passes the call on everywhere else. */
  <Q, R> void serve(
      RpcMethod<Q, R> method, From from, BiConsumer<Q, Consumer<@Nullable R>> handler) {
    serve(method, from, handler, (question, hops, reply) -> passOn(method, question, hops, reply));
  }

  <Q, R> void serve(
      RpcMethod<Q, R> method,
      From from,
      BiConsumer<Q, Consumer<@Nullable R>> handler,
      Forwarder<Q, R> forwarder) {
    if (from == From.ONLY_LEADER) {
      needQuorum.add(method);
    }
    rpc.serve(
        method,
        (caller, question, reply) -> {
          if (!hasReplica()) {
            forwarder.pass(question, caller.hops(), reply);
          } else if (from == From.ONLY_LEADER && caller.hops() == 0 && !reachesLeader()) {
            // Only this node's link to the leader may be cut.
            passTo(otherVoter(), method, question, caller.hops(), reply);
          } else if (from == From.LEADER && caller.hops() == 0 && standsInThoughDamaged()) {
            // It may not hear a leader that the others have. Without one, the call comes back.
            passTo(otherVoter(), method, question, caller.hops(), reply);
          } else if (from == From.ANY_REPLICA
              || actingLeader() == book.selfId()
              || caller.hops() >= MAX_HOPS) {
            handler.accept(question, reply);
          } else {
            passOn(method, question, caller.hops(), reply);
          }
        });
  }

  <Q, R> void passOn(RpcMethod<Q, R> method, Q question, int hops, Consumer<@Nullable R> reply) {
    if (hops >= MAX_HOPS) {
      reply.accept(null);
    } else {
      // Not through this node's own relay, which may be the caller.
      passTo(hasReplica() ? actingLeader() : nextHop(), method, question, hops, reply);
    }
  }

  private <Q, R> void passTo(
      long node, RpcMethod<Q, R> method, Q question, int hops, Consumer<@Nullable R> reply) {
    // Each hop gives up before its caller does, or the caller would mark the hop as unreachable.
    long wholeMillis = method.equals(ReportBatch.METHOD) ? BATCH_TIMEOUT_MILLIS : TIMEOUT_MILLIS;
    long nearMillis = wholeMillis - HOP_MILLIS * (hops + 1);
    rpc.pass(
        node,
        hops + 1,
        method,
        question,
        timeout(node, method, nearMillis),
        answer -> {
          noteSlack(answer);
          reply.accept(answer);
        });
  }

  private boolean reachesLeader() {
    ReplicaView view = replicas.view(Groups.DIRECTORY);
    return view != null && book.isReachable(view.leader());
  }

  private boolean standsInThoughDamaged() {
    ReplicaView view = replicas.view(Groups.DIRECTORY);
    return view != null && view.damaged() && !reachesLeader() && actingLeader() == book.selfId();
  }

  /** This node, if no other answers. */
  private long otherVoter() {
    ReplicaView view = replicas.view(Groups.DIRECTORY);
    return (view == null ? List.<Long>of() : view.voters())
        .stream()
            .filter(voter -> voter != book.selfId() && book.isReachable(voter))
            .findFirst()
            .orElse(book.selfId());
  }

  private boolean mayBypassRelays() {
    return environment.clock().monotonicMillis() >= bypassMillis;
  }

  private void postponeBypass(long gapMillis) {
    bypassMillis =
        environment.clock().monotonicMillis()
            + environment.random().nextLong(gapMillis, 2 * gapMillis);
  }

  private boolean hasReplica() {
    ReplicaView view = replicas.view(Groups.DIRECTORY);
    return view != null
        && view.bounds() != null
        && view.voters().contains(book.selfId())
        && !wasLeftBehind(view);
  }

  /**
   * None of its voters may be left to tell it, and it would stand in for the directory for good.
   */
  private boolean wasLeftBehind(ReplicaView view) {
    RangeDescriptor known = routes.get(Groups.DIRECTORY);
    return view.leader() == Peers.NOBODY
        && known != null
        && known.generation() > view.generation()
        && !known.voters().contains(book.selfId());
  }

  /** The leader, or without one the first voter that answers, so that reports meet in one place. */
  private long actingLeader() {
    ReplicaView view = replicas.view(Groups.DIRECTORY);
    if (view == null || book.isReachable(view.leader())) {
      return view == null ? Peers.NOBODY : view.leader();
    }
    return view.voters().stream().filter(book::isReachable).findFirst().orElse(book.selfId());
  }

  private long nextHop() {
    RandomGenerator random = environment.random();
    RangeDescriptor directory = routes.get(Groups.DIRECTORY);
    long node = directory == null ? Peers.NOBODY : directory.contactElsewhere(book, random);
    List<Long> peers = List.copyOf(replicas.peers());
    return book.isReachable(node) || isRelay() || peers.isEmpty() || random.nextBoolean()
        ? node
        : peers.get(random.nextInt(peers.size()));
  }
}
