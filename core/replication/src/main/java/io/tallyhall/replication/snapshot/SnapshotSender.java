package io.tallyhall.replication.snapshot;

import io.tallyhall.api.Bounds;
import io.tallyhall.raft.Raft;
import io.tallyhall.replication.local.HostContext;
import io.tallyhall.replication.local.LocalReplica;
import io.tallyhall.replication.local.ReplicaRegistry;
import io.tallyhall.replication.local.SnapshotRequests;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/** Runs a node's outgoing snapshots, a few at a time and at a bounded rate. */
public final class SnapshotSender {
  private final HostContext host;
  private final ReplicaRegistry replicas;
  private final SnapshotRequests requests;
  private final List<OutgoingSnapshot> running = new ArrayList<>();
  private long allowance;
  private double pace = 1;

  public SnapshotSender(HostContext host, ReplicaRegistry replicas, SnapshotRequests requests) {
    this.host = host;
    this.replicas = replicas;
    this.requests = requests;
  }

  public void setPace(double share) {
    pace = share;
  }

  public void tick() {
    long perTick =
        (long) (pace * host.settings().snapshotBytesPerSecond() * Raft.TICK_MILLIS / 1_000);
    allowance = Math.min(allowance + perTick, perTick);
    // Each in turn gets the first claim on the allowance.
    Collections.rotate(running, 1);
    advance();
  }

  /** Raft keeps the log from the moment it asks. Told that an attempt has ended, it asks afresh. */
  public void releaseLogs() {
    running.forEach(OutgoingSnapshot::releaseLogIfTooLong);
    for (SnapshotRequests.Request request : requests.all()) {
      LocalReplica replica = replicas.get(request.group());
      if (replica != null && !isRunning(request)) {
        replica.drive().snapshotEnded(request.node());
      }
    }
  }

  public void receive(long from, SnapshotMessage message) {
    if (message.kind() == SnapshotMessage.Kind.WANTED) {
      requests.add(message.group(), from);
    } else {
      running.forEach(snapshot -> snapshot.receive(message));
    }
    advance();
  }

  private boolean isRunning(SnapshotRequests.Request request) {
    return running.stream().anyMatch(snapshot -> snapshot.request().equals(request));
  }

  private void advance() {
    for (Iterator<OutgoingSnapshot> each = running.iterator(); each.hasNext(); ) {
      OutgoingSnapshot snapshot = each.next();
      if (snapshot.isOver()) {
        each.remove();
        snapshot.close();
        requests.remove(snapshot.request());
        if (snapshot.isUnanswered()) {
          dropRequestsOf(snapshot.request().node());
        }
      }
    }
    fillPlaces(true);
    fillPlaces(false);
    for (OutgoingSnapshot snapshot : running) {
      allowance -= snapshot.send(allowance);
    }
  }

  private void fillPlaces(boolean urgent) {
    SnapshotRequests.Request request;
    while (running.size() < host.settings().snapshotPlaces(urgent)
        && (request = requests.poll(waiting -> !urgent || isUrgent(waiting))) != null) {
      begin(request, urgent);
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
    Bounds positions = replica.positions();
    if (replica.raft().leader() == host.self()
        && replica.state() != null
        && replica.raft().membership().contains(node)
        && (positions == null || !host.records().isDamaged(positions))) {
      running.add(new OutgoingSnapshot(host, replica, node, urgent, this::advance));
    } else {
      replica.drive().snapshotEnded(node);
    }
  }
}
