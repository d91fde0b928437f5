package io.tallyhall.cluster.operations;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.messaging.RouteFinder;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RouteCache;
import java.util.List;

/** Fills the gaps in this node's routes from its peers'. After a restart it knows only its own. */
record PeerRoutes(AddressBook book, RpcEndpoint rpc, LocalReplicas replicas, RouteCache routes) {
  private static final int MAX_ASKED = 3;
  private static final long TIMEOUT_MILLIS = 300;

  /** Whether every position within the bounds has a route. */
  boolean cover(Bounds bounds) {
    RangeDescriptor range = routes.owner(bounds.first());
    while (range != null && range.bounds().last().compareTo(bounds.last()) < 0) {
      range = routes.owner(range.bounds().last().next());
    }
    return range != null;
  }

  void fill(Bounds bounds, Runnable done) {
    fill(
        bounds,
        replicas.peers().stream().filter(book::isReachable).limit(MAX_ASKED).toList(),
        done);
  }

  private void fill(Bounds bounds, List<Long> peers, Runnable done) {
    if (peers.isEmpty() || cover(bounds)) {
      done.run();
    } else {
      copy(peers.getFirst(), bounds, () -> fill(bounds, peers.subList(1, peers.size()), done));
    }
  }

  private void copy(long peer, Bounds rest, Runnable done) {
    rpc.call(
        peer,
        RouteFinder.ASK_NODE,
        rest,
        TIMEOUT_MILLIS,
        page -> {
          if (page == null) {
            done.run();
            return;
          }
          routes.learn(page);
          Position reached =
              page.ranges().size() < DirectoryProtocol.PAGE
                  ? rest.last()
                  : page.ranges().getLast().bounds().last();
          if (reached.compareTo(rest.last()) < 0) {
            copy(peer, new Bounds(reached.next(), rest.last()), done);
          } else {
            done.run();
          }
        });
  }
}
