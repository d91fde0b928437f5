package io.tallyhall.replication.host;

import io.tallyhall.api.Bounds;
import io.tallyhall.replication.local.HostContext;
import io.tallyhall.replication.local.LocalReplica;
import io.tallyhall.replication.local.ReplicaRegistry;
import io.tallyhall.replication.snapshot.SnapshotReceiver;
import io.tallyhall.storage.records.PositionSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/**
 * Tells the record store which ranges this node holds, and has it free the records of all others. A
 * mistake here costs only a copy: the store remembers what it has freed, and takes that for lost if
 * a replica needs it.
 */
final class RecordKeeping {
  private static final long INTERVAL_MILLIS = 2_000;

  /** So long at most, ranges that this node has yet to learn of are given to claim their files. */
  private static final int MOST_UNSETTLED_ROUNDS = 300;

  private final HostContext host;
  private final ReplicaRegistry replicas;
  private final SnapshotReceiver receiver;
  private final BooleanSupplier isCaughtUp;

  /** The ranges of the last rounds. A round counts once a restart would bring back no others. */
  private final ArrayDeque<PositionSet> lately = new ArrayDeque<>();

  private int unsettledRounds;
  private boolean awaitsLog;

  RecordKeeping(
      HostContext host,
      ReplicaRegistry replicas,
      SnapshotReceiver receiver,
      BooleanSupplier isCaughtUp) {
    this.host = host;
    this.replicas = replicas;
    this.receiver = receiver;
    this.isCaughtUp = isCaughtUp;
  }

  /** Before any replica is heard. */
  void start() {
    host.records().setRanges(ranges());
    host.environment().timers().every(INTERVAL_MILLIS, this::run);
  }

  private void run() {
    if (!host.peers().allReadFormat6()) {
      return;
    }
    replicas.forgetOldTombstones(() -> !isCaughtUp.getAsBoolean() || !receiver.copies().isEmpty());
    List<Bounds> ranges = ranges();
    host.records().useFormat6();
    host.records().setRanges(ranges);
    PositionSet held = PositionSet.of(ranges);
    host.records().free(mayFree() ? needed(held).complement() : PositionSet.NONE);
    if (!awaitsLog) {
      awaitsLog = true;
      host.replicaLog().whenDurable(() -> remember(held));
    }
  }

  private boolean mayFree() {
    unsettledRounds = isCaughtUp.getAsBoolean() ? 0 : unsettledRounds + 1;
    return lately.size() == graceRounds()
        && (unsettledRounds == 0
            || unsettledRounds > MOST_UNSETTLED_ROUNDS
            || host.room().reportedShortage() != null);
  }

  private PositionSet needed(PositionSet held) {
    return held.with(receiver.copies())
        .with(lately.stream().distinct().flatMap(round -> round.stretches().stream()).toList());
  }

  private void remember(PositionSet held) {
    awaitsLog = false;
    lately.add(held);
    if (lately.size() > graceRounds()) {
      lately.remove();
    }
  }

  private long graceRounds() {
    return Math.max(1, host.settings().keepLeftRecordsMillis() / INTERVAL_MILLIS);
  }

  private List<Bounds> ranges() {
    return replicas.all().stream().map(LocalReplica::positions).filter(Objects::nonNull).toList();
  }
}
