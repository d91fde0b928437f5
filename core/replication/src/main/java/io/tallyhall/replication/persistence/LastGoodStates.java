package io.tallyhall.replication.persistence;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.platform.Disk;
import io.tallyhall.raft.RaftStart;
import io.tallyhall.replication.persistence.ReplicaLogRecord.Appended;
import io.tallyhall.replication.persistence.ReplicaLogRecord.SplitApplied;
import io.tallyhall.replication.persistence.ReplicaLogRecord.Started;
import io.tallyhall.replication.state.AppliedState;
import io.tallyhall.replication.state.GroupConfig;
import io.tallyhall.replication.state.StateMachineFactories;
import io.tallyhall.storage.log.LogPosition;
import io.tallyhall.storage.log.LogRecovery;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Makes the states of a few replicas again from the checkpoint and the log, in a worker, while the
 * node runs. No checkpoint may be written meanwhile.
 */
public final class LastGoodStates {
  private final Disk disk;
  private final long self;
  private final List<String> logFiles;
  private final StateMachineFactories machines;
  private final StateMachineFactories aside;

  /** Those asked for, and the ranges that they were split from since the checkpoint. */
  private final Set<Long> needed = new HashSet<>();

  private final Map<Long, RecoveredReplica> replicas = new HashMap<>();

  public LastGoodStates(
      Disk disk, long self, List<String> logFiles, StateMachineFactories machines) {
    this.disk = disk;
    this.self = self;
    this.logFiles = logFiles;
    this.machines = machines;
    this.aside = machines.aside();
  }

  /**
   * Blocks. Leaves out a group whose state the disk does not lead to.
   *
   * @param lastApplied by group, the entry after which its state is wanted
   */
  public Map<Long, AppliedState> read(Map<Long, Long> lastApplied) throws IOException {
    Optional<Checkpoint.Stored> stored = Checkpoint.read(disk);
    LogPosition from = stored.map(it -> it.stamp().logStart()).orElse(LogPosition.start(self));
    findAncestors(from, lastApplied.keySet());
    stored.ifPresent(it -> it.checkpoint().parts().forEach(this::load));
    readLog(from, this::replay);
    Map<Long, AppliedState> states = new HashMap<>();
    lastApplied.forEach(
        (group, index) -> {
          RecoveredReplica replica = replicas.get(group);
          if (replica != null && replica.reaches(index)) {
            replica.applyThrough(index);
            AppliedState state = requireNonNull(replica.state());
            List<byte[]> image = new ArrayList<>();
            state.machine().freeze().encode(image::add);
            states.put(group, machines.restoreOrKeep(group, state.config(), image));
          }
        });
    return states;
  }

  private void findAncestors(LogPosition from, Set<Long> groups) throws IOException {
    List<SplitApplied> splits = new ArrayList<>();
    readLog(
        from,
        record -> {
          if (record instanceof SplitApplied split) {
            splits.add(split);
          }
        });
    needed.addAll(groups);
    for (SplitApplied split : splits.reversed()) {
      if (split.children().stream().anyMatch(needed::contains)) {
        needed.add(split.group());
      }
    }
  }

  private void readLog(LogPosition from, Consumer<ReplicaLogRecord> reader) throws IOException {
    LogRecovery.readAgain(
        disk,
        self,
        from,
        logFiles,
        (_, record) -> reader.accept(ReplicaLogRecord.read(new ByteReader(record))));
  }

  private void load(Checkpoint.Part part) {
    SavedReplica saved = part.replica();
    GroupConfig config = saved.config();
    if (config != null && needed.contains(saved.group())) {
      List<byte[]> image = new ArrayList<>();
      part.image().encode(image::add);
      put(saved.group(), saved.start(), aside.restore(saved.group(), config, image));
    }
  }

  private void replay(ReplicaLogRecord record) {
    RecoveredReplica replica = replicas.get(record.group());
    switch (record) {
      case Started r when needed.contains(r.group()) -> start(r);
      case Appended r when replica != null -> replica.append(r.entry(), r.committed());
      case SplitApplied r when replica != null -> split(replica, r);
      default -> {}
    }
  }

  private void start(Started started) {
    long group = started.group();
    GroupConfig config = requireNonNull(started.replica().config());
    try {
      put(
          group,
          started.replica().start(),
          started.snapshot() == Started.FOUNDED
              ? aside.empty(group, config)
              : aside.restore(group, config, SnapshotFiles.piecesOf(disk, started.snapshot())));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void split(RecoveredReplica parent, SplitApplied split) {
    for (AppliedState.Child child : parent.applyThrough(split.index())) {
      if (needed.contains(child.group()) && split.children().contains(child.group())) {
        RaftStart start = RaftStart.ofChild(parent.appliedMembership(), child.firstLeader());
        put(child.group(), start, child.state());
      }
    }
  }

  private void put(long group, RaftStart start, AppliedState state) {
    replicas.put(group, new RecoveredReplica(group, start, state));
  }
}
