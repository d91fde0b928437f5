package io.tallyhall.cluster.routes;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.Route;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.platform.Clock;
import io.tallyhall.platform.Peers;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where ranges are, as far as this node knows: from its own replicas, from the directory and from
 * other nodes' corrections. A dropped replica's last descriptor stays as a forwarding address.
 * Beyond {@link #CAPACITY} ranges that have no replica here, those confirmed longest ago are
 * forgotten.
 */
public final class RouteCache {
  static final int CAPACITY = 4_096;

  private static final class Hint {
    long confirmedMillis;
    @Nullable Route route;
    long routeBookChanges;
  }

  private final Clock clock;
  private final AddressBook book;
  private final LocalReplicas replicas;
  private final RangeIndex index = new RangeIndex();
  private final Map<Long, Hint> hints = new HashMap<>();
  private final SequencedSet<Long> forgettable = new LinkedHashSet<>();
  private BooleanSupplier isWithheld = () -> false;

  public RouteCache(Clock clock, AddressBook book, LocalReplicas replicas) {
    this.clock = clock;
    this.book = book;
    this.replicas = replicas;
  }

  public void withholdWhile(BooleanSupplier condition) {
    isWithheld = condition;
  }

  /**
   * Whether this node must tell others of no range. They keep whichever descriptor has the latest
   * generation and term, even one of another history.
   */
  public boolean isWithheld() {
    return isWithheld.getAsBoolean();
  }

  /** As {@link #within}, for others. */
  public List<RangeDescriptor> offered(Bounds bounds, int max) {
    return isWithheld() ? List.of() : within(bounds, max);
  }

  /** Within its term, a local replica's view of the leader wins, even if it knows of none. */
  public void observe(ReplicaView view) {
    RangeDescriptor range = RangeDescriptor.of(view);
    if (range != null) {
      RangeDescriptor known = index.get(range.group());
      boolean behind =
          known != null && (known.generation() > range.generation() || known.term() > range.term());
      confirm(range, !behind || range.isNewerThan(known));
    } else if (hints.containsKey(view.group())) {
      queueForForgetting(view.group());
    }
  }

  public void learn(RangePage page) {
    book.learn(page.members());
    for (RangeDescriptor range : page.ranges()) {
      confirm(range, range.isNewerThan(index.get(range.group())));
    }
  }

  public @Nullable RangeDescriptor get(long group) {
    return index.get(group);
  }

  public @Nullable RangeDescriptor owner(Position position) {
    return index.owner(position);
  }

  /** Whether a known range begins there. */
  public boolean isBoundary(Position point) {
    RangeDescriptor owner = owner(point);
    return owner != null && owner.bounds().first().equals(point);
  }

  /**
   * The position's owner, or else a range before it whose nodes may know the owner. Those with a
   * replica here are passed over, since their nodes may lack the same routes as this one.
   */
  public @Nullable RangeDescriptor nearest(Position position) {
    RangeDescriptor owner = index.owner(position);
    return owner != null
        ? owner
        : index
            .before(position)
            .limit(Groups.MAX_SPLIT_CHILDREN)
            .filter(range -> replicas.view(range.group()) == null)
            .findFirst()
            .orElseGet(() -> index.nearest(position));
  }

  public List<RangeDescriptor> within(Bounds bounds, int max) {
    return index.within(bounds, max);
  }

  /** With the directory's. */
  public Collection<RangeDescriptor> all() {
    return index.all();
  }

  /** Whether every position has a route. */
  public boolean isWhole() {
    return index.isWhole();
  }

  public RangePage page(List<RangeDescriptor> ranges) {
    return RangePage.of(ranges, book::member);
  }

  /** A page with that group, or an empty one. */
  public RangePage pageOf(long group) {
    return page(Stream.ofNullable(index.get(group)).toList());
  }

  /** Whether the owner is a replica here that has a leader, or was confirmed at or after then. */
  public boolean isConfirmedSince(Position position, long sinceMillis) {
    RangeDescriptor range = index.owner(position);
    if (range == null) {
      return false;
    }
    ReplicaView local = replicas.view(range.group());
    return (local != null && local.bounds() != null && local.leader() != Peers.NOBODY)
        || requireNonNull(hints.get(range.group())).confirmedMillis >= sinceMillis;
  }

  /**
   * A descriptor from this cache, with addresses for clients. Learners are named, so that clients
   * can connect to them. A leader that is handing over names its successor, in its own term, so
   * that it can take that back.
   */
  public Route route(RangeDescriptor range) {
    Hint hint = requireNonNull(hints.get(range.group()));
    if (hint.route != null && hint.routeBookChanges == book.changes()) {
      return hint.route;
    }
    ReplicaView local = replicas.view(range.group());
    long successor = local != null && local.serving() ? local.successor() : Peers.NOBODY;
    Member leader = book.member(successor != Peers.NOBODY ? successor : range.leader());
    List<Member> known = book.members(range.nodes());
    List<String> addresses = known.stream().map(Member::binary).distinct().toList();
    Route route =
        new Route(
            range.group(),
            range.bounds(),
            range.generation(),
            range.term(),
            leader == null ? null : leader.binary(),
            addresses);
    hint.route = known.size() == range.nodes().size() ? route : null;
    hint.routeBookChanges = book.changes();
    return route;
  }

  private void confirm(RangeDescriptor range, boolean replace) {
    if (index.isAbsorbed(range)) {
      return;
    }
    Hint hint = hints.computeIfAbsent(range.group(), _ -> new Hint());
    hint.confirmedMillis = clock.monotonicMillis();
    if (replace) {
      index.put(range).forEach(this::forgetAbsorbed);
      hint.route = null;
    }
    queueForForgetting(range.group());
  }

  private void queueForForgetting(long group) {
    if (group == Groups.DIRECTORY || replicas.view(group) != null) {
      forgettable.remove(group);
    } else {
      forgettable.addLast(group);
    }
    if (forgettable.size() > CAPACITY) {
      forget(forgettable.removeFirst());
    }
  }

  private void forgetAbsorbed(RangeDescriptor range) {
    hints.remove(range.group());
    forgettable.remove(range.group());
  }

  private void forget(long group) {
    hints.remove(group);
    index.remove(group);
  }
}
