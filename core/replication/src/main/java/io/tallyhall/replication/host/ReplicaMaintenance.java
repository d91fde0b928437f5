package io.tallyhall.replication.host;

import io.tallyhall.raft.Raft;
import io.tallyhall.replication.local.HostContext;
import io.tallyhall.replication.local.LocalReplica;
import io.tallyhall.replication.local.ReplicaRegistry;
import io.tallyhall.replication.snapshot.RecordRepair;
import io.tallyhall.storage.Shortage;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Twice a second: trims logs, hands over what this node cannot lead, drops unused replicas. */
public final class ReplicaMaintenance {
  public static final long INTERVAL_MILLIS = 500;

  private static final Logger LOG = LoggerFactory.getLogger(ReplicaMaintenance.class);

  /** A shorter want of room may be only a slow write. */
  private static final int NO_ROOM_ROUNDS = 3;

  /** A leader with damaged records tries prompt successors first, and then slow ones too. */
  private static final int QUICK_HANDOVER_ROUNDS = 4;

  /** A stale message can make an empty replica that no leader will ever fill. */
  private static final int STRAY_ROUNDS = 60;

  /** It lacks the last seconds of the log, and a snapshot would take four more round trips. */
  private static final int ROUNDS_BESIDE_A_FAR_VOTER = 24;

  /** Longer than an election. */
  private static final int LEADERLESS_ROUNDS = 6;

  private static final class Observations {
    long appliedLastRound;
    int roundsUntrimmed;
    int leaderlessRounds;
    long roundsLedDamaged;
    boolean hasSettled;
  }

  private final HostContext host;
  private final ReplicaRegistry replicas;
  private final RecordRepair repair;
  private final Handovers handovers;
  private final Map<LocalReplica, Observations> observations = new LinkedHashMap<>();

  /** All but the replicas that sleep, have settled, and have no log left to trim. */
  private final Set<LocalReplica> tended = new LinkedHashSet<>();

  private long roundsWithoutRoom;

  ReplicaMaintenance(
      HostContext host, ReplicaRegistry replicas, RecordRepair repair, Handovers handovers) {
    this.handovers = handovers;
    this.host = host;
    this.replicas = replicas;
    this.repair = repair;
  }

  public void run() {
    host.room().forgetOldNews();
    boolean outOfRoom = checkRoom() || host.room().rationsNeedlessly();
    if (outOfRoom || repair.isNeeded()) {
      tended.addAll(replicas.all());
    }
    List<LocalReplica> all = List.copyOf(tended());
    long allowance = host.settings().keptLogBytes();
    long spare = allowance - all.stream().mapToLong(replica -> replica.raft().logBytes()).sum();
    for (LocalReplica replica : all) {
      trimLog(replica, Math.max(allowance / all.size(), replica.raft().logBytes() + spare));
      if (outOfRoom) {
        handovers.begin(replica, host.room()::hasMoreRoom);
      }
      replica.markRecords();
      stopLeadingIfDamaged(replica);
      dropIfStray(replica);
      if (replicas.ticks().isAsleep(replica)
          && replica.raft().logBytes() == 0
          && hasSettled(replica)) {
        tended.remove(replica);
      }
    }
    repair.askPeers();
    replicas.earlyMessages().expire();
  }

  /** Among them is every replica that has yet to settle. */
  Set<LocalReplica> tended() {
    for (LocalReplica replica : replicas.ticks().takeWoken()) {
      if (replica.isRetired()) {
        tended.remove(replica);
        observations.remove(replica);
      } else {
        tended.add(replica);
      }
    }
    return tended;
  }

  /** True once this node has lacked room for long enough to hand over its leadership. */
  private boolean checkRoom() {
    Shortage shortage = host.room().shortage();
    if (shortage == null) {
      if (roundsWithoutRoom >= NO_ROOM_ROUNDS) {
        LOG.info("There is room for new keys again");
      }
      roundsWithoutRoom = 0;
    } else if (++roundsWithoutRoom == NO_ROOM_ROUNDS) {
      LOG.warn("No room for new keys ({}); handing over leadership", shortage.resource().label());
    }
    return roundsWithoutRoom >= NO_ROOM_ROUNDS;
  }

  /** Whether the replica has, at some time since it started, been a full and current member. */
  public boolean hasSettled(LocalReplica replica) {
    Raft raft = replica.raft();
    Observations observed = observationsOf(replica);
    observed.hasSettled |=
        raft.leader() != Raft.NOBODY
            && raft.recoveryWait() == null
            && raft.hasCaughtUp()
            && (raft.applied().term() == raft.term() || replica.isStopped())
            && !replica.hasUnapplied()
            && !(repair.isNeededBy(replica) && raft.membership().voters().size() > 1);
    return observed.hasSettled;
  }

  boolean staysLeaderless(LocalReplica replica) {
    return observationsOf(replica).leaderlessRounds > LEADERLESS_ROUNDS;
  }

  /** Stays a round behind, so that a follower that comes to lead can serve the others. */
  private void trimLog(LocalReplica replica, long keepBytes) {
    Raft raft = replica.raft();
    Observations observed = observationsOf(replica);
    if (raft.logBytes() <= keepBytes
        && raft.membership().voters().stream().anyMatch(replica.peerNodes()::isSlow)
        && ++observed.roundsUntrimmed < ROUNDS_BESIDE_A_FAR_VOTER) {
      return;
    }
    observed.roundsUntrimmed = 0;
    raft.compact(observed.appliedLastRound, keepBytes);
    if (hasSettled(replica) || raft.logBytes() > keepBytes) {
      observed.appliedLastRound = raft.applied().index();
    }
  }

  /** It may have the best log, so it leads until another voter has that too. */
  private void stopLeadingIfDamaged(LocalReplica replica) {
    Observations observed = observationsOf(replica);
    if (!repair.isNeededBy(replica) || replica.raft().leader() != host.self()) {
      observed.roundsLedDamaged = 0;
    } else if (replica.raft().needsSnapshotsToCommit()) {
      // It cannot give them.
      replica.resignAsStranded();
    } else if (++observed.roundsLedDamaged > QUICK_HANDOVER_ROUNDS) {
      handovers.beginPatiently(replica);
    } else {
      handovers.begin(replica, _ -> true);
    }
  }

  private void dropIfStray(LocalReplica replica) {
    Observations observed = observationsOf(replica);
    boolean isLed = replica.raft().leader() != Raft.NOBODY;
    observed.leaderlessRounds = isLed ? 0 : observed.leaderlessRounds + 1;
    if (replica.state() == null && observed.leaderlessRounds > STRAY_ROUNDS) {
      replicas.drop(replica, replicas.removedBy(replica.group()));
    }
  }

  private Observations observationsOf(LocalReplica replica) {
    return observations.computeIfAbsent(replica, _ -> new Observations());
  }
}
