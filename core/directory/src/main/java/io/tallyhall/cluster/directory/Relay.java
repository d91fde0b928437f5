package io.tallyhall.cluster.directory;

import io.tallyhall.api.Bounds;
import io.tallyhall.cluster.directory.DirectoryProtocol.Cursor;
import io.tallyhall.cluster.directory.DirectoryProtocol.Ids;
import io.tallyhall.cluster.directory.DirectoryProtocol.Outcome;
import io.tallyhall.cluster.directory.DirectoryProtocol.Proposal;
import io.tallyhall.cluster.directory.DirectoryProtocol.RangeChanges;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RangePage;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.platform.Peers;
import io.tallyhall.platform.Timers;
import io.tallyhall.replication.Groups;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What a node does while it is a relay: it answers look-ups from a {@link RelayRouteCache}, and
 * passes on publications in batches. The cache follows a replica of the directory, other relays and
 * those publications, so it stays current while the directory does not answer.
 */
final class Relay {
  private static final long FOLLOW_MILLIS = 1_000;
  private static final long NEXT_PAGE_MILLIS = 500;
  private static final long TIMEOUT_MILLIS = 900;
  private static final long GATHER_MILLIS = 150;
  private static final int MISSES_AT_ONCE = 2;

  private record Batch(
      List<RangeDescriptor> ranges,
      Set<Member> members,
      List<Consumer<@Nullable Outcome>> replies) {}

  private final Timers timers;
  private final RandomGenerator random;
  private final AddressBook book;
  private final RpcEndpoint rpc;
  private final RouteCache routes;
  private final DirectoryClient directory;
  private final Map<Long, Cursor> cursors = new HashMap<>();
  private final Set<Long> reading = new HashSet<>();
  private @Nullable RelayRouteCache routeCache;
  private @Nullable Batch batch;
  private long replica = Peers.NOBODY;
  private int misses;
  private boolean isPublishing;

  Relay(
      Timers timers,
      RandomGenerator random,
      AddressBook book,
      RpcEndpoint rpc,
      RouteCache routes,
      DirectoryClient directory) {
    this.timers = timers;
    this.random = random;
    this.book = book;
    this.rpc = rpc;
    this.routes = routes;
    this.directory = directory;
    timers.every(FOLLOW_MILLIS, this::follow);
  }

  @Nullable RangeChanges changes(Cursor cursor) {
    return routeCache == null ? null : routeCache.after(cursor, random);
  }

  void findRanges(Bounds bounds, int hops, Consumer<@Nullable RangePage> reply) {
    RangePage known = routeCache == null ? null : routeCache.within(bounds);
    lookUp(known, DirectoryProtocol.FIND_RANGES, bounds, hops, reply);
  }

  void findMembers(Ids ids, int hops, Consumer<@Nullable RangePage> reply) {
    RangePage known = routeCache == null ? null : routeCache.members(ids.ids());
    lookUp(known, DirectoryProtocol.FIND_MEMBERS, ids, hops, reply);
  }

  void change(Proposal proposal, int hops, Consumer<@Nullable Outcome> reply) {
    if (hops > 0
        || !directory.mayBeTakenForARelay()
        || !(proposal.change() instanceof DirectoryCommand.Publish(List<RangeDescriptor> ranges))) {
      directory.passOn(DirectoryProtocol.CHANGE, proposal, hops, reply);
      return;
    }
    if (routeCache != null) {
      routeCache.learn(new RangePage(ranges, proposal.members()));
    }
    if (batch == null) {
      batch = new Batch(new ArrayList<>(), new LinkedHashSet<>(), new ArrayList<>());
      publishSoon();
    }
    if (batch.ranges().size() >= DirectoryProtocol.PAGE) {
      reply.accept(null);
    } else {
      batch.ranges().addAll(ranges);
      batch.members().addAll(proposal.members());
      batch.replies().add(reply);
    }
  }

  /** One batch at a time, or the retries of late ones would keep the directory behind. */
  private void publishSoon() {
    Batch next = batch;
    if (next != null && !isPublishing) {
      isPublishing = true;
      timers.after(GATHER_MILLIS, () -> publish(next));
    }
  }

  private void publish(Batch gathered) {
    batch = null;
    directory.passOn(
        DirectoryProtocol.CHANGE,
        new Proposal(
            new DirectoryCommand.Publish(gathered.ranges()), List.copyOf(gathered.members())),
        0,
        outcome -> {
          isPublishing = false;
          publishSoon();
          gathered.replies().forEach(reply -> reply.accept(outcome));
        });
  }

  /** Few misses reach the directory, since the cache will soon have their answers. */
  private <Q> void lookUp(
      @Nullable RangePage known,
      RpcMethod<Q, RangePage> method,
      Q question,
      int hops,
      Consumer<@Nullable RangePage> reply) {
    if (known != null || (directory.mayBeTakenForARelay() && misses >= MISSES_AT_ONCE)) {
      reply.accept(known);
      return;
    }
    misses++;
    Consumer<@Nullable RangePage> done =
        page -> {
          misses--;
          if (page != null && routeCache != null) {
            routeCache.learn(page);
          }
          reply.accept(page);
        };
    directory.passOn(method, question, hops, done);
  }

  private void follow() {
    if (!directory.isRelay()) {
      routeCache = null;
      cursors.clear();
      return;
    }
    routeCache = routeCache == null ? new RelayRouteCache() : routeCache;
    List<Long> sources = new ArrayList<>(directory.relays());
    sources.add(chooseReplica());
    sources.removeAll(List.of(book.selfId(), Peers.NOBODY));
    // A replica that has only stalled may be chosen again, and need not send every range anew.
    RangeDescriptor group = routes.get(Groups.DIRECTORY);
    List<Long> replicas = group == null ? List.of() : group.voters();
    cursors.keySet().removeIf(node -> !sources.contains(node) && !replicas.contains(node));
    for (long source : sources) {
      if (reading.add(source)) {
        read(source, routeCache);
      }
    }
  }

  /** A follower, to spare the leader; and the same one, since another would start again. */
  private long chooseReplica() {
    RangeDescriptor directoryGroup = routes.get(Groups.DIRECTORY);
    if (directoryGroup == null) {
      return Peers.NOBODY;
    }
    if (!directoryGroup.voters().contains(replica) || !book.isReachable(replica)) {
      List<Long> followers =
          directoryGroup.voters().stream()
              .filter(voter -> voter != directoryGroup.leader())
              .toList();
      List<Long> choices = followers.isEmpty() ? directoryGroup.voters() : followers;
      replica = choices.get(random.nextInt(choices.size()));
    }
    return replica;
  }

  private void read(long source, RelayRouteCache into) {
    rpc.call(
        source,
        DirectoryProtocol.RANGE_CHANGES,
        cursors.getOrDefault(source, Cursor.START),
        TIMEOUT_MILLIS,
        changes -> {
          if (changes != null && into.equals(routeCache)) {
            into.learn(changes.page());
            routes.learn(into.directory());
            cursors.put(source, changes.next());
            if (changes.more()) {
              timers.after(NEXT_PAGE_MILLIS, () -> read(source, into));
              return;
            }
          }
          reading.remove(source);
        });
  }
}
