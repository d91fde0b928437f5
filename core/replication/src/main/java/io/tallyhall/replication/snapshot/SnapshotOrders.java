package io.tallyhall.replication.snapshot;

import io.tallyhall.platform.Peers;
import io.tallyhall.replication.local.HostContext;
import io.tallyhall.replication.local.LocalReplica;
import io.tallyhall.replication.local.ReplicaRegistry;
import io.tallyhall.replication.local.SnapshotRequests;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** Has snapshots sent to the members that need one from this leader, a few at a time. */
public final class SnapshotOrders {
  /** A longer queue is searched less often, so that waiting costs no more than sending. */
  private static final int SEARCHED_PER_TICK = 256;

  private static final int MAX_LAST_SOURCES = 256;

  private final HostContext host;
  private final ReplicaRegistry replicas;
  private final SnapshotRequests requests;
  private final SnapshotSender sender;
  private final List<OrderedSnapshot> running = new ArrayList<>();
  private final SequencedMap<SnapshotRequests.Request, Long> lastSources = new LinkedHashMap<>();
  private int ticksSinceSearch;

  public SnapshotOrders(
      HostContext host,
      ReplicaRegistry replicas,
      SnapshotRequests requests,
      SnapshotSender sender) {
    this.host = host;
    this.replicas = replicas;
    this.requests = requests;
    this.sender = sender;
  }

  /**
   * Raft keeps the log from the moment it asks. Told that an attempt has ended, it asks afresh. The
   * log of a leader that sleeps does not grow.
   */
  public void releaseLogs() {
    running.forEach(OrderedSnapshot::releaseLogIfTooLong);
    for (SnapshotRequests.Request request : requests.all()) {
      LocalReplica replica = replicas.get(request.group());
      if (replica != null && !isRunning(request) && !replicas.ticks().isAsleep(replica)) {
        replica.drive().snapshotEnded(request.node());
      }
    }
  }

  public void wanted(long group, long by) {
    requests.add(group, by);
    advance();
  }

  public void receive(OrderMessage.Report report) {
    running.forEach(snapshot -> snapshot.receive(report));
    advance();
  }

  private boolean isRunning(SnapshotRequests.Request request) {
    return running.stream().anyMatch(snapshot -> snapshot.request().equals(request));
  }

  /** Only a tick looks through all that wait for the urgent ones. */
  public void tick() {
    closeEnded();
    if (++ticksSinceSearch >= requests.size() / SEARCHED_PER_TICK) {
      ticksSinceSearch = 0;
      fillPlaces(true);
    }
    advance();
  }

  private void advance() {
    closeEnded();
    fillPlaces(false);
    running.forEach(snapshot -> snapshot.advance(sender.fullPercent(), this::ordersAt));
  }

  private void closeEnded() {
    for (Iterator<OrderedSnapshot> each = running.iterator(); each.hasNext(); ) {
      OrderedSnapshot snapshot = each.next();
      if (snapshot.isOver()) {
        each.remove();
        snapshot.close();
        requests.remove(snapshot.request());
        lastSources.putLast(snapshot.request(), snapshot.source());
        if (lastSources.size() > MAX_LAST_SOURCES) {
          lastSources.pollFirstEntry();
        }
        if (snapshot.isUnanswered()) {
          dropRequestsOf(snapshot.request().node());
        }
      }
    }
  }

  private int ordersAt(long source) {
    return (int) running.stream().filter(snapshot -> snapshot.source() == source).count();
  }

  private void fillPlaces(boolean urgent) {
    SnapshotRequests.Request request;
    while (running.size() < host.settings().snapshotPlaces(urgent)
        && (request = requests.poll(waiting -> !urgent || isUrgent(waiting))) != null) {
      begin(request, isUrgent(request));
    }
  }

  private boolean isUrgent(SnapshotRequests.Request request) {
    LocalReplica replica = replicas.get(request.group());
    return replica != null
        && replica.raft().needsSnapshotsToCommit()
        && replica.raft().membership().isVoter(request.node())
        && replica.raft().hears(request.node());
  }

  /** Each would wait out the same silence, ahead of nodes that answer. A live node asks again. */
  private void dropRequestsOf(long node) {
    for (SnapshotRequests.Request request : requests.all()) {
      if (request.node() == node && !isRunning(request)) {
        requests.remove(request);
        LocalReplica replica = replicas.get(request.group());
        if (replica != null) {
          replica.drive().snapshotEnded(node);
        }
      }
    }
  }

  private void begin(SnapshotRequests.Request request, boolean urgent) {
    long node = request.node();
    LocalReplica replica = replicas.get(request.group());
    if (replica == null || isRunning(request)) {
      return;
    }
    if (replica.raft().leader() == host.self() && replica.raft().membership().contains(node)) {
      running.add(
          new OrderedSnapshot(
              host, replica, node, urgent, lastSources.getOrDefault(request, Peers.NOBODY)));
    } else {
      replica.drive().snapshotEnded(node);
    }
  }
}
