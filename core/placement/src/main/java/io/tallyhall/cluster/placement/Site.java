package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.LocalRanges;
import io.tallyhall.cluster.load.NodeLoadMeter;
import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.platform.Timers;
import io.tallyhall.replication.host.ReplicaHost;

/** What every part of placement may see and use of the node that it runs on. */
public record Site(
    Timers timers,
    AddressBook book,
    RpcEndpoint rpc,
    RouteCache routes,
    LocalReplicas replicas,
    ReplicaHost host,
    LocalRanges ranges,
    NodeLoadMeter meter,
    PeerLoads peerLoads) {
  /** Whether that node, which may be this one, takes replicas only as repairs. */
  boolean standsIn(long node) {
    return node == book.selfId() ? meter.actual().standsIn() : peerLoads.standsIn(node);
  }

  long nowMillis() {
    return timers.nowMillis();
  }
}
