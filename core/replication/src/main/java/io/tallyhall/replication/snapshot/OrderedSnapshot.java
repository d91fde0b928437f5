package io.tallyhall.replication.snapshot;

import io.tallyhall.platform.Peers;
import io.tallyhall.raft.Raft;
import io.tallyhall.replication.local.HostContext;
import io.tallyhall.replication.local.LocalReplica;
import io.tallyhall.replication.local.SnapshotRequests;
import io.tallyhall.replication.snapshot.OrderMessage.Order;
import io.tallyhall.replication.snapshot.OrderMessage.Report;
import io.tallyhall.replication.snapshot.OrderMessage.Stage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongToIntFunction;

/**
 * A leader's attempt to have one node sent a snapshot. It asks its followers one after another, and
 * itself last, since it has the least time to spare.
 *
 * <p>The log since the image is kept in memory for the receiver. If the records take so long that
 * too much gathers, the image is given up and they are delivered alone. The next attempt sends only
 * the newer records, so it is quicker.
 */
final class OrderedSnapshot {
  private static final long REPEAT_MILLIS = 250;

  private final HostContext host;
  private final LocalReplica replica;
  private final long node;
  private final boolean urgent;
  private final long earlierSource;
  private final long term;
  private final long index;
  private final long logBytesAllowed;
  private final List<Long> asked = new ArrayList<>();
  private long id;
  private Stage stage = Stage.FAILED;
  private long reportedNanos;
  private long repeatAtNanos;
  private boolean withImage = true;

  /** The receiver may have some files of {@code earlierSource} already, so that is asked first. */
  OrderedSnapshot(
      HostContext host, LocalReplica replica, long node, boolean urgent, long earlierSource) {
    this.earlierSource = earlierSource;
    this.host = host;
    this.replica = replica;
    this.node = node;
    this.urgent = urgent;
    this.term = replica.raft().term();
    this.index = replica.raft().applied().index();
    this.logBytesAllowed = replica.raft().logBytes() + host.settings().keptLogBytes();
  }

  SnapshotRequests.Request request() {
    return new SnapshotRequests.Request(replica.group(), node);
  }

  long source() {
    return asked.isEmpty() ? Peers.NOBODY : asked.getLast();
  }

  void receive(Report report) {
    if (report.id() == id && !stage.isFinal()) {
      stage = report.stage();
      reportedNanos = host.nanos();
    }
  }

  /** Unless it is over. {@code ordersAt} says how many of this node's orders a source has. */
  void advance(int fullPercent, LongToIntFunction ordersAt) {
    if (stage.isFinal() || sourceIsGone()) {
      asked.add(nextSource(ordersAt));
      id = host.environment().random().nextLong();
      stage = Stage.RECORDS;
      reportedNanos = host.nanos();
      repeatAtNanos = reportedNanos;
    }
    if (host.nanos() - repeatAtNanos >= 0) {
      repeatAtNanos = host.nanos() + TimeUnit.MILLISECONDS.toNanos(REPEAT_MILLIS);
      boolean heard = replica.raft().hears(node);
      new Order(id, replica.group(), node, index, withImage, urgent, heard, fullPercent)
          .send(host.peers(), source());
    }
  }

  boolean isOver() {
    Raft raft = replica.raft();
    return stage == Stage.CLOSED
        || (stage.isFinal() && source() == host.self())
        || isUnanswered()
        || replica.isRetired()
        || (stage == Stage.IMAGE
            && raft.logBytes() > logBytesAllowed + host.settings().pinnedLogBytes())
        || raft.term() != term
        || raft.leader() != host.self()
        || !raft.membership().contains(node);
  }

  /** No other source would do better. */
  boolean isUnanswered() {
    return stage == Stage.UNANSWERED && (source() == host.self() || !replica.raft().hears(node));
  }

  /** Lets the log go, and with it the image, if the records are taking too long. */
  void releaseLogIfTooLong() {
    if (!replica.isRetired()
        && stage == Stage.RECORDS
        && (!withImage || replica.raft().logBytes() > logBytesAllowed)) {
      withImage = false;
      replica.drive().snapshotEnded(node);
    }
  }

  void close() {
    if (!replica.isRetired()) {
      replica.drive().snapshotEnded(node);
    }
  }

  /** If it has died, the group may need this snapshot to keep its leader. */
  private boolean sourceIsGone() {
    boolean followsWell = replica.raft().isCaughtUp(source());
    return source() != host.self()
        && host.hasPassed(
            followsWell ? SnapshotSender.LEASE_MILLIS : 2 * REPEAT_MILLIS, reportedNanos);
  }

  private long nextSource(LongToIntFunction ordersAt) {
    if (urgent) {
      return host.self();
    }
    List<Long> voters = new ArrayList<>(replica.raft().membership().voters());
    Collections.shuffle(voters, host.environment().random());
    return voters.stream()
        .filter(voter -> voter != node && !asked.contains(voter))
        .filter(replica.raft()::isCaughtUp)
        .min(
            Comparator.comparingInt(
                voter -> voter == earlierSource ? -1 : ordersAt.applyAsInt(voter)))
        .orElse(host.self());
  }
}
