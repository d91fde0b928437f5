package io.tallyhall.cluster.directory;

import io.tallyhall.api.Bounds;
import io.tallyhall.cluster.directory.DirectoryProtocol.Cursor;
import io.tallyhall.cluster.directory.DirectoryProtocol.Ids;
import io.tallyhall.cluster.directory.DirectoryProtocol.News;
import io.tallyhall.cluster.directory.DirectoryProtocol.Outcome;
import io.tallyhall.cluster.directory.DirectoryProtocol.Proposal;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RangePage;
import io.tallyhall.cluster.wiring.Wiring;
import io.tallyhall.platform.Peers;
import io.tallyhall.replication.ReplicaHost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a node does while it is a relay: it answers look-ups from an {@link RelayRouteCache}, and
 * passes on publications in batches. The atlas follows a replica of the directory, other relays and
 * those publications, so it stays current while the directory does not answer.
 */
final class Relay {
  private static final long FOLLOW_MILLIS = 1_000;
  private static final long NEXT_PAGE_MILLIS = 500;
  private static final long TIMEOUT_MILLIS = 900;
  private static final long GATHER_MILLIS = 150;
  private static final int MISSES_AT_ONCE = 2;

  private record Batch(List<RangeDescriptor> ranges, List<Consumer<@Nullable Outcome>> replies) {}

  private final Wiring node;
  private final Map<Long, Cursor> cursors = new HashMap<>();
  private final Set<Long> reading = new HashSet<>();
  private @Nullable RelayRouteCache routeCache;
  private @Nullable Batch batch;
  private long replica = Peers.NOBODY;
  private int misses;

  Relay(Wiring node) {
    this.node = node;
    node.environment().timers().every(FOLLOW_MILLIS, this::follow);
  }

  @Nullable News news(Cursor cursor) {
    return routeCache == null ? null : routeCache.after(cursor, node.environment().random());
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
    if (routeCache == null
        || !(proposal.change() instanceof DirectoryCommand.Publish(List<RangeDescriptor> ranges))) {
      node.directory().passOn(DirectoryProtocol.CHANGE, proposal, hops, reply);
      return;
    }
    routeCache.learn(new RangePage(ranges, proposal.members()));
    if (batch == null) {
      Batch next = new Batch(new ArrayList<>(), new ArrayList<>());
      batch = next;
      node.after(GATHER_MILLIS, () -> publish(next));
    }
    if (batch.ranges().size() >= DirectoryProtocol.PAGE) {
      reply.accept(null);
    } else {
      batch.ranges().addAll(ranges);
      batch.replies().add(reply);
    }
  }

  private void publish(Batch gathered) {
    batch = null;
    node.directory()
        .passOn(
            DirectoryProtocol.CHANGE,
            new Proposal(new DirectoryCommand.Publish(gathered.ranges())),
            0,
            outcome -> gathered.replies().forEach(reply -> reply.accept(outcome)));
  }

  /** Few misses reach the directory, since the atlas is about to have their answers. */
  private <Q> void lookUp(
      @Nullable RangePage known,
      RpcMethod<Q, RangePage> method,
      Q question,
      int hops,
      Consumer<@Nullable RangePage> reply) {
    if (known != null || (node.directory().isRelay() && misses >= MISSES_AT_ONCE)) {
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
    node.directory().passOn(method, question, hops, done);
  }

  private void follow() {
    if (!node.directory().isRelay()) {
      routeCache = null;
      cursors.clear();
      return;
    }
    routeCache = routeCache == null ? new RelayRouteCache() : routeCache;
    List<Long> sources = new ArrayList<>(node.directory().relays());
    sources.add(chooseReplica());
    sources.removeAll(List.of(node.self(), Peers.NOBODY));
    cursors.keySet().retainAll(sources);
    for (long source : sources) {
      if (reading.add(source)) {
        read(source, routeCache);
      }
    }
  }

  /** A follower, to spare the leader; and the same one, since another would start again. */
  private long chooseReplica() {
    RangeDescriptor directory = node.routes().get(ReplicaHost.DIRECTORY);
    if (directory == null) {
      return Peers.NOBODY;
    }
    if (!directory.voters().contains(replica) || !node.book().isReachable(replica)) {
      List<Long> followers =
          directory.voters().stream().filter(voter -> voter != directory.leader()).toList();
      List<Long> choices = followers.isEmpty() ? directory.voters() : followers;
      replica = choices.get(node.environment().random().nextInt(choices.size()));
    }
    return replica;
  }

  private void read(long source, RelayRouteCache into) {
    node.calls()
        .call(
            source,
            DirectoryProtocol.NEWS,
            cursors.getOrDefault(source, Cursor.START),
            TIMEOUT_MILLIS,
            news -> {
              if (news != null && into.equals(routeCache)) {
                into.learn(news.page());
                node.routes().learn(into.directory());
                cursors.put(source, news.next());
                if (news.more()) {
                  node.after(NEXT_PAGE_MILLIS, () -> read(source, into));
                  return;
                }
              }
              reading.remove(source);
            });
  }
}
