package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.clock.MajorityClock;
import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.load.LocalRanges;
import io.tallyhall.cluster.load.NodeLoadMeter;
import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.platform.Peers;
import io.tallyhall.platform.Timers;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.replication.host.ReplicaHost;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
    PeerLoads peerLoads,
    MajorityClock agreedClock) {
  /** Whether that node, which may be this one, takes replicas only as repairs. */
  boolean standsIn(long node) {
    return node == book.selfId() ? meter.actual().standsIn() : peerLoads.standsIn(node);
  }

  /** Whether this node is set apart for the directory, and so should have no range. */
  boolean isSetApart() {
    return replicas.view(Groups.DIRECTORY) != null
        && DirectoryProtocol.takesTheWhole(book.self(), peerLoads.overview().members());
  }

  /** Whether that move would give doubtful clocks most of the group's votes. */
  boolean wouldTipClocks(ReplicaView view, long from, long to) {
    return agreedClock.wouldTip(clocksOf(view.voters().stream()), clocksAfter(view, from, to));
  }

  /** The same, for all that is known of the nodes that have not told their time. */
  boolean mightTipClocks(ReplicaView view, long from, long to) {
    return agreedClock.mightTip(clocksOf(view.voters().stream()), clocksAfter(view, from, to));
  }

  private Set<String> clocksAfter(ReplicaView view, long from, long to) {
    return clocksOf(
        Stream.concat(view.voters().stream(), Stream.of(to))
            .filter(node -> node != from && node != Peers.NOBODY));
  }

  private Set<String> clocksOf(Stream<Long> nodes) {
    return nodes.map(book::nodeAddressOf).collect(Collectors.toSet());
  }

  long nowMillis() {
    return timers.nowMillis();
  }
}
