package io.tallyhall.cluster.gossip;

import io.tallyhall.cluster.directory.DirectoryClient;
import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.directory.DirectoryProtocol.Ids;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RangePage;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.platform.Peers;
import io.tallyhall.platform.Timers;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the addresses of peers that are unknown or silent. A node that has moved greets its
 * peers itself, so silent ones are mostly looked up just after a start, when both may have.
 */
public final class AddressDiscovery {
  public static final RpcMethod<Ids, RangePage> WHO_IS =
      new RpcMethod<>("who-is", Ids.class, RangePage.class);
  private static final long TIMEOUT_MILLIS = 500;
  private static final long EAGER_MILLIS = 20_000;
  private static final long EAGER_GAP_MILLIS = 1_000;
  private static final long LAZY_GAP_MILLIS = 20_000;

  private final Timers timers;
  private final RandomGenerator random;
  private final AddressBook book;
  private final RpcEndpoint rpc;
  private final LocalReplicas replicas;
  private final RouteCache routes;
  private final DirectoryClient directory;
  private final List<String> seeds;
  private final Supplier<List<Member>> ownLanes;
  private final BooleanSupplier isMoving;
  private final long startedMillis;
  private long nextSearchMillis;
  private boolean asking;

  public AddressDiscovery(
      Timers timers,
      RandomGenerator random,
      AddressBook book,
      RpcEndpoint rpc,
      LocalReplicas replicas,
      RouteCache routes,
      DirectoryClient directory,
      List<String> seeds,
      Supplier<List<Member>> ownLanes,
      BooleanSupplier isMoving) {
    this.ownLanes = ownLanes;
    this.isMoving = isMoving;
    this.timers = timers;
    this.random = random;
    this.book = book;
    this.rpc = rpc;
    this.replicas = replicas;
    this.routes = routes;
    this.directory = directory;
    this.seeds = seeds;
    this.startedMillis = timers.nowMillis();
    this.nextSearchMillis = startedMillis + EAGER_GAP_MILLIS;
    rpc.serveGuests(WHO_IS, (_, asked, reply) -> reply.accept(whoIs(asked)));
  }

  /** Also says where the directory is, since all the replicas that the asker knows may be gone. */
  private RangePage whoIs(Ids asked) {
    book.learn(ownLanes.get().stream().filter(lane -> asked.ids().contains(lane.id())).toList());
    RangePage known = routes.pageOf(Groups.DIRECTORY);
    return new RangePage(
        known.ranges(),
        Stream.concat(known.members().stream(), book.members(asked.ids()).stream())
            .distinct()
            .toList());
  }

  /** Asks a group's leader about the members that this node has no address for. */
  public void changed(ReplicaView view) {
    RangeDescriptor range = RangeDescriptor.of(view);
    if (range == null || asking || view.leader() == Peers.NOBODY) {
      return;
    }
    List<Long> unknown = range.nodes().stream().filter(id -> book.member(id) == null).toList();
    if (!unknown.isEmpty()) {
      asking = true;
      rpc.call(
          view.leader(),
          WHO_IS,
          new Ids(unknown),
          TIMEOUT_MILLIS,
          page -> {
            asking = false;
            learn(page);
          });
    }
  }

  public void tick() {
    if (replicas.peers().stream().anyMatch(peer -> book.member(peer) == null)) {
      replicas.all().forEach(this::changed);
    }
    long now = timers.nowMillis();
    if (now < nextSearchMillis) {
      return;
    }
    nextSearchMillis = now + (isStarting() ? EAGER_GAP_MILLIS : LAZY_GAP_MILLIS);
    askPeersAboutStrangers();
    Set<Long> wanted = new TreeSet<>(replicas.peers());
    RangeDescriptor directoryGroup = routes.get(Groups.DIRECTORY);
    wanted.addAll(directoryGroup == null ? List.of() : directoryGroup.voters());
    wanted.removeIf(book::isReachable);
    boolean knowsNobody = replicas.all().isEmpty() && directory.firstHop() == Peers.NOBODY;
    if (!wanted.isEmpty() || knowsNobody) {
      search(new Ids(List.copyOf(wanted)));
    }
  }

  private void search(Ids ids) {
    directory.call(
        DirectoryProtocol.FIND_MEMBERS,
        ids,
        page -> {
          learn(page);
          boolean alone = replicas.peers().stream().noneMatch(book::isReachable);
          boolean starting = isStarting();
          // In a large cluster, one partition would send every node to the seeds.
          boolean needsSeed =
              directory.relays().isEmpty()
                  ? page == null || alone || starting
                  : page == null && alone && isMoving.getAsBoolean();
          if (needsSeed && !seeds.isEmpty()) {
            String seed = seeds.get(random.nextInt(seeds.size()));
            rpc.callAddress(seed, WHO_IS, ids, TIMEOUT_MILLIS, this::learn);
          }
        });
  }

  /** After a power cut, only its own node may know of a lane that had just become a learner. */
  private void askPeersAboutStrangers() {
    Set<Long> strangers = new TreeSet<>();
    Set<Long> voters = new TreeSet<>();
    for (ReplicaView view : replicas.waiting()) {
      for (long awaited : view.unheard()) {
        if (book.member(awaited) == null) {
          strangers.add(awaited);
          voters.addAll(view.voters());
        }
      }
    }
    Ids asked = new Ids(List.copyOf(strangers));
    voters.forEach(voter -> rpc.call(voter, WHO_IS, asked, TIMEOUT_MILLIS, this::learn));
  }

  /** A move may wait for an operator for any time. */
  private boolean isStarting() {
    return isMoving.getAsBoolean() || timers.nowMillis() - startedMillis < EAGER_MILLIS;
  }

  private void learn(@Nullable RangePage page) {
    if (page != null) {
      routes.learn(page);
    }
  }
}
