package io.tallyhall.cluster.gossip;

import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.directory.DirectoryProtocol.Ids;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RangePage;
import io.tallyhall.cluster.wiring.Wiring;
import io.tallyhall.platform.Peers;
import io.tallyhall.replication.ReplicaHost;
import io.tallyhall.replication.ReplicaView;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the addresses of companions that are unknown or silent. A node that has moved greets its
 * companions itself, so silent ones are mostly looked up just after a start, when both may have.
 */
public final class AddressDiscovery {
  private static final RpcMethod<Ids, RangePage> WHO_IS =
      new RpcMethod<>("who-is", Ids.class, RangePage.class);
  private static final long TIMEOUT_MILLIS = 500;
  private static final long EAGER_MILLIS = 20_000;
  private static final long EAGER_GAP_MILLIS = 1_000;
  private static final long LAZY_GAP_MILLIS = 20_000;

  private final Wiring node;
  private final List<String> seeds;
  private final boolean mayHaveMoved;
  private final long startedMillis;
  private long nextSearchMillis;
  private boolean asking;

  public AddressDiscovery(Wiring node, List<String> seeds, boolean mayHaveMoved) {
    this.mayHaveMoved = mayHaveMoved;
    this.node = node;
    this.seeds = seeds;
    this.startedMillis = node.nowMillis();
    this.nextSearchMillis = startedMillis + EAGER_GAP_MILLIS;
    node.calls()
        .serveGuests(
            WHO_IS,
            (_, asked, reply) ->
                reply.accept(new RangePage(List.of(), node.book().members(asked.ids()))));
  }

  /** Asks a group's leader about the members that this node has no address for. */
  public void changed(ReplicaView view) {
    RangeDescriptor range = RangeDescriptor.of(view);
    if (range == null || asking || view.leader() == Peers.NOBODY) {
      return;
    }
    List<Long> unknown =
        range.nodes().stream().filter(id -> node.book().member(id) == null).toList();
    if (!unknown.isEmpty()) {
      asking = true;
      node.calls()
          .call(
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
    node.replicas().all().forEach(this::changed);
    long now = node.nowMillis();
    if (now < nextSearchMillis) {
      return;
    }
    nextSearchMillis =
        now + (now - startedMillis < EAGER_MILLIS ? EAGER_GAP_MILLIS : LAZY_GAP_MILLIS);
    Set<Long> wanted = new TreeSet<>(node.replicas().peers());
    RangeDescriptor directory = node.routes().get(ReplicaHost.DIRECTORY);
    wanted.addAll(directory == null ? List.of() : directory.voters());
    wanted.removeIf(node.book()::isReachable);
    if (!wanted.isEmpty()) {
      search(new Ids(List.copyOf(wanted)));
    }
  }

  private void search(Ids ids) {
    node.directory()
        .call(
            DirectoryProtocol.FIND_MEMBERS,
            ids,
            page -> {
              learn(page);
              boolean alone = node.replicas().peers().stream().noneMatch(node.book()::isReachable);
              boolean starting = node.nowMillis() - startedMillis < EAGER_MILLIS;
              // In a large cluster, one partition would send every node to the seeds.
              boolean needsSeed =
                  node.directory().relays().isEmpty()
                      ? page == null || alone || starting
                      : page == null && alone && starting && mayHaveMoved;
              if (needsSeed && !seeds.isEmpty()) {
                String seed = seeds.get(node.environment().random().nextInt(seeds.size()));
                node.calls().callAddress(seed, WHO_IS, ids, TIMEOUT_MILLIS, this::learn);
              }
            });
  }

  private void learn(@Nullable RangePage page) {
    if (page != null) {
      node.routes().learn(page);
    }
  }
}
