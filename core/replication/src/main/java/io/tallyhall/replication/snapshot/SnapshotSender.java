package io.tallyhall.replication.snapshot;

import io.tallyhall.api.Bounds;
import io.tallyhall.raft.Raft;
import io.tallyhall.replication.local.HostContext;
import io.tallyhall.replication.local.LocalReplica;
import io.tallyhall.replication.local.ReplicaRegistry;
import io.tallyhall.replication.snapshot.OrderMessage.Order;
import io.tallyhall.replication.snapshot.OrderMessage.Report;
import io.tallyhall.replication.snapshot.OrderMessage.Stage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Sends the snapshots that leaders order from this node, a few at a time and at a bounded rate. */
public final class SnapshotSender {
  /** An order lapses if it is not repeated, or not answered, for this long. */
  static final long LEASE_MILLIS = 3_000;

  /** A follower that is fuller than its leader by more than this leaves the work to it. */
  private static final int FULLER_PERCENT = 10;

  private static final int MAX_ENDED = 256;

  private final HostContext host;
  private final ReplicaRegistry replicas;
  private final List<OutgoingSnapshot> running = new ArrayList<>();

  /** By the order's id, so that a late repeat starts nothing. */
  private final SequencedMap<Long, Stage> ended = new LinkedHashMap<>();

  private long allowance;
  private int fullPercent;

  public SnapshotSender(HostContext host, ReplicaRegistry replicas) {
    this.host = host;
    this.replicas = replicas;
  }

  /** From 0 for an idle node to 1 for one with no time to spare. */
  public void setFullness(double share) {
    fullPercent = (int) (100 * share);
  }

  int fullPercent() {
    return fullPercent;
  }

  /** Whether a group cannot commit until one of this node's snapshots has arrived. */
  public boolean isUrgent() {
    return running.stream().anyMatch(snapshot -> snapshot.order().urgent());
  }

  public void tick() {
    long perTick = host.settings().snapshotBytesPerSecond() * Raft.TICK_MILLIS / 1_000;
    allowance = Math.min(allowance + perTick, perTick);
    // Each in turn gets the first claim on the allowance.
    Collections.rotate(running, 1);
    advance();
  }

  public void receive(SnapshotMessage message) {
    running.forEach(snapshot -> snapshot.receive(message));
    advance();
  }

  public void take(long leader, Order order) {
    OutgoingSnapshot snapshot =
        running.stream().filter(each -> each.order().id() == order.id()).findAny().orElse(null);
    if (snapshot == null && !ended.containsKey(order.id())) {
      snapshot = begin(leader, order);
    }
    if (snapshot == null) {
      end(leader, order, ended.getOrDefault(order.id(), Stage.FAILED));
    } else {
      snapshot.renew(order);
      new Report(order.id(), snapshot.stage()).send(host.peers(), leader);
      advance();
    }
  }

  private @Nullable OutgoingSnapshot begin(long leader, Order order) {
    LocalReplica replica = replicas.get(order.group());
    if (replica == null || replica.state() == null || replica.raft().leader() != leader) {
      return null;
    }
    // The leader makes one attempt at a time, so it has given up the one before.
    running.stream().filter(each -> each.isFor(order)).forEach(OutgoingSnapshot::close);
    advance();

    Bounds positions = replica.positions();
    // A range that only a trial has made can be compared with nothing, and must not spread.
    if (replicas.histories().hasADispute()
        || (replica.isStopped() && replica.raft().applied().index() < order.index())
        || (positions != null && host.records().isDamaged(positions))
        || (leader != host.self() && !canHelp(order))) {
      return null;
    }
    running.add(new OutgoingSnapshot(host, replica, order, this::advance));
    return running.getLast();
  }

  /** This node's own orders need no place here: {@link SnapshotOrders} bounds them. */
  private boolean canHelp(Order order) {
    return running.size() < host.settings().snapshotsAtOnce()
        && fullPercent <= order.fullPercent() + FULLER_PERCENT;
  }

  private void advance() {
    for (Iterator<OutgoingSnapshot> each = running.iterator(); each.hasNext(); ) {
      OutgoingSnapshot snapshot = each.next();
      Stage stage = snapshot.stage();
      if (stage.isFinal()) {
        each.remove();
        snapshot.close();
        end(snapshot.leader(), snapshot.order(), stage);
      } else {
        allowance -= snapshot.send(allowance);
      }
    }
  }

  private void end(long leader, Order order, Stage stage) {
    ended.put(order.id(), stage);
    if (ended.size() > MAX_ENDED) {
      ended.pollFirstEntry();
    }
    new Report(order.id(), stage).send(host.peers(), leader);
  }
}
