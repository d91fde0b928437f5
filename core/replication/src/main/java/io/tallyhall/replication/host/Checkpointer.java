package io.tallyhall.replication.host;

import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Workers;
import io.tallyhall.replication.local.HostContext;
import io.tallyhall.replication.local.ReplicaRegistry;
import io.tallyhall.replication.local.StateMemory;
import io.tallyhall.replication.persistence.Checkpoint;
import io.tallyhall.replication.persistence.ReplicaLogRecord.StoreSaved;
import io.tallyhall.replication.persistence.SnapshotFiles;
import io.tallyhall.replication.persistence.StartupReplay;
import io.tallyhall.storage.DiskFailures;
import io.tallyhall.storage.FileWatch;
import io.tallyhall.storage.Shortage;
import io.tallyhall.storage.log.LogPosition;
import io.tallyhall.storage.log.SharedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when to take a {@link Checkpoint}, and drops the log that it replaces. */
public final class Checkpointer {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);
  private static final long RETRY_MILLIS = 1_000;

  /**
   * A log that grows faster is left to grow several times longer: after each checkpoint every
   * account in use is copied, however little has been logged.
   */
  private static final long FAST_BYTES_PER_MILLI = 6_000;

  private static final int MOST_EXTRA_INTERVALS = 3;

  private final HostContext host;
  private final SharedLog log;
  private final ReplicaRegistry replicas;
  private final StateMemory memory;
  private final LoggedLives lives;
  private final SnapshotFiles snapshotFiles;
  private final SpoiledStates spoiled;
  private boolean heldUp;
  private long dueAtBytes;
  private long fastUntilNanos;
  private long oldDataReplaced;
  private long lastBytes;
  private boolean busy;
  private boolean logHasGap;
  private boolean hasFile;
  private boolean filesVanished;

  Checkpointer(
      HostContext host,
      SharedLog log,
      ReplicaRegistry replicas,
      StateMemory memory,
      LoggedLives lives,
      SnapshotFiles snapshotFiles,
      StartupReplay replay) {
    this.host = host;
    this.log = log;
    this.replicas = replicas;
    this.memory = memory;
    this.lives = lives;
    this.snapshotFiles = snapshotFiles;
    this.spoiled = new SpoiledStates(host, log, replicas);
    this.fastUntilNanos = host.environment().clock().nanos();
    this.logHasGap = log.isDamaged();
    // Until a checkpoint, every restart would find the same damage again.
    this.dueAtBytes = logHasGap || replay.lostState() ? 0 : interval(0) - log.bytes();
    this.hasFile = replay.hasCheckpoint();
    FileWatch.start(host.environment(), this::files, this::replace);
  }

  /** Until a checkpoint replaces a damaged log, a restart would not replay what is written now. */
  public boolean logHasGap() {
    return logHasGap;
  }

  /**
   * If so, stopped replicas must take no snapshot, unless the disk fails to give their states. One
   * that stopped again after each would put the checkpoint off for good.
   */
  boolean awaitsLastGoodStates() {
    return heldUp && !spoiled.haveFailed();
  }

  public void tick() {
    if (busy) {
      return;
    }
    long grown = host.replicaLog().bytesWritten() + snapshotFiles.bytesInUse();
    long now = host.environment().clock().nanos();
    long usual = host.settings().checkpointBytes();
    long due = dueAtBytes + (now < fastUntilNanos ? MOST_EXTRA_INTERVALS * usual : 0);
    boolean isDue =
        grown >= due || filesVanished || wouldFreeNeededDisk() || oldDataRead() > oldDataReplaced;
    heldUp = isDue && spoiled.exist();
    if (spoiled.exist()) {
      busy = true;
      spoiled.replace(() -> busy = false);
    } else if (isDue) {
      fastUntilNanos = now + TimeUnit.MILLISECONDS.toNanos(usual / FAST_BYTES_PER_MILLI);
      begin();
    }
  }

  /** A node without room logs too little for the next checkpoint ever to fall due. */
  private boolean wouldFreeNeededDisk() {
    Shortage shortage = host.records().shortage();
    return shortage != null
        && shortage.resource() == Shortage.Resource.DISK
        && log.droppableBytes() > lastBytes;
  }

  private long oldDataRead() {
    return host.machines().ranges().oldDataRead() + replicas.absorbed().mergesWithoutRecords();
  }

  private List<String> files() {
    List<String> names = new ArrayList<>(log.files());
    names.addAll(snapshotFiles.namesInUse());
    if (hasFile) {
      names.add(Checkpoint.FILE);
    }
    return names;
  }

  private void replace(Set<String> vanished) {
    log.filesVanished(vanished);
    filesVanished = true;
  }

  private void begin() {
    busy = true;
    if (filesVanished) {
      // An idle log moves on to a new file only with a write.
      host.replicaLog().write(new StoreSaved(host.records().version()));
      filesVanished = false;
    }
    long bytesAtFreeze = host.replicaLog().bytesWritten();
    List<Long> replaced = snapshotFiles.inUse();
    Checkpoint checkpoint = replicas.freeze();
    LogPosition logStart = log.position();
    lives.logAgain();
    replicas.logMarksAgain();
    long oldData = oldDataRead();
    Runnable write = () -> write(checkpoint, logStart, bytesAtFreeze, oldData, replaced);
    // The log is the only copy of its records until they are in synced files.
    host.records().flush(() -> host.replicaLog().whenDurable(write));
  }

  private void write(
      Checkpoint checkpoint,
      LogPosition logStart,
      long bytesAtFreeze,
      long oldDataAtFreeze,
      List<Long> replacedSnapshots) {
    Environment environment = host.environment();
    var stamp = new Checkpoint.Stamp(host.self(), logStart, host.records().version());
    environment
        .workers()
        .submit(
            Workers.Lane.FLUSH,
            () -> checkpoint.write(environment.disk(), stamp),
            size -> {
              log.dropBefore(logStart.number());
              hasFile = true;
              lastBytes = size;
              logHasGap = false;
              oldDataReplaced = oldDataAtFreeze;
              replacedSnapshots.forEach(snapshotFiles::delete);
              dueAtBytes = bytesAtFreeze + interval(size);
              busy = false;
            },
            failure -> {
              DiskFailures.stopUnlessFull(failure);
              LOG.warn("No room for a checkpoint: {}", failure.getMessage());
              environment.timers().after(RETRY_MILLIS, () -> busy = false);
            });
  }

  /** Varies, so that the replicas of a range do not all write their checkpoints together. */
  private long interval(long lastSize) {
    // A restart holds this much log in memory, beside the state.
    long forSize = Math.min(2 * lastSize, memory.use().budgetBytes() / 2);
    long longest = Math.max(host.settings().checkpointBytes(), forSize);
    return longest - host.environment().random().nextLong(longest / 4 + 1);
  }
}
