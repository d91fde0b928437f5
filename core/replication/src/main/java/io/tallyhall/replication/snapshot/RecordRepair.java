package io.tallyhall.replication.snapshot;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.raft.Raft;
import io.tallyhall.replication.local.HostContext;
import io.tallyhall.replication.local.LocalReplica;
import io.tallyhall.replication.local.ReplicaRegistry;
import io.tallyhall.replication.state.GroupConfig;
import io.tallyhall.storage.records.RecordSpan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Fetches records that the store has lost. The replica keeps its log and its vote, which are sound,
 * and meanwhile the store answers no miss in the damaged bounds.
 *
 * <p>A block or a file is {@link Mend mended} from any replica. A snapshot replaces more, and
 * whatever is not mended soon.
 */
public final class RecordRepair {
  private static final long MEND_ALONE_MILLIS = 2_000;
  private static final int MOST_MENDED_ALONE = 4;

  private final HostContext host;
  private final ReplicaRegistry replicas;

  /** By group: no lost record came from a later entry than this. */
  private final Map<Long, Long> lostThrough = new HashMap<>();

  private @Nullable Mend mend;
  private long damagedNanos;
  private int mendsBegun;

  public RecordRepair(HostContext host, ReplicaRegistry replicas) {
    this.host = host;
    this.replicas = replicas;
    damagedNanos = host.nanos();
  }

  public void recordsDamaged() {
    if (lostThrough.isEmpty()) {
      damagedNanos = host.nanos();
    }
    // What is mended may be left out as present in a file from before the marks.
    replicas.all().stream().filter(this::isNeededBy).forEach(each -> each.recordMarks().clear());
    forget();
  }

  public void receive(SnapshotMessage reply) {
    if (mend != null) {
      mend.receive(reply);
    }
  }

  public boolean isNeededBy(LocalReplica replica) {
    Bounds positions = replica.positions();
    return positions != null && host.records().isDamaged(positions);
  }

  /** Whether the records of a snapshot at that index include all that the replica has lost. */
  boolean isRepairedBy(LocalReplica replica, long index) {
    return isNeededBy(replica) && index >= lostThrough(replica);
  }

  /** What was lost of an absorbed range counts as of its merge. */
  private long lostThrough(LocalReplica replica) {
    return Math.max(
        lostThrough.getOrDefault(replica.group(), Long.MAX_VALUE), replica.widenedIndex());
  }

  public boolean isNeeded() {
    return host.records().isDamaged(Bounds.ALL);
  }

  public void askPeers() {
    if (!isNeeded()) {
      forget();
      return;
    }
    boolean needsSnapshots =
        Math.min(mendable().size(), MOST_MENDED_ALONE) < host.records().losses().size()
            || host.hasPassed(MEND_ALONE_MILLIS, damagedNanos);
    for (LocalReplica replica : replicas.all()) {
      if (!isNeededBy(replica)) {
        lostThrough.remove(replica.group());
        continue;
      }
      lostThrough.putIfAbsent(replica.group(), replica.raft().applied().index());
      tellVoters(replica, needsSnapshots);
    }
    mendNext();
  }

  /** Takes a peer's word that it has lost records. True if it asks for a snapshot. */
  public boolean hear(long from, SnapshotMessage wanted) {
    LocalReplica replica = replicas.get(wanted.group());
    if (replica != null) {
      replica.hearOfLostRecords(from);
    }
    return wanted.number() == SnapshotMessage.LOST_RECORDS;
  }

  /** All of them, so that one which comes to lead does not hand the range to this replica. */
  private void tellVoters(LocalReplica replica, boolean needsSnapshot) {
    long leader = replica.raft().leader();
    for (long voter : replica.raft().membership().voters()) {
      if (voter != host.self() && voter != leader) {
        SnapshotMessage.wanted(replica.group(), SnapshotMessage.BEING_MENDED)
            .send(host.peers(), voter);
      }
    }
    // A leader of an earlier release takes any such message for a request.
    if (leader != Raft.NOBODY
        && leader != host.self()
        && (needsSnapshot || host.peers().allReadFormat9())) {
      long why = needsSnapshot ? SnapshotMessage.LOST_RECORDS : SnapshotMessage.BEING_MENDED;
      SnapshotMessage.wanted(replica.group(), why).send(host.peers(), leader);
    }
  }

  private void mendNext() {
    if (mend == null || mend.isOver()) {
      mend = anyOf(mendable()).flatMap(this::beginMend).orElse(null);
    }
    if (mend != null) {
      mend.ask();
    }
  }

  private List<RecordSpan> mendable() {
    return host.records().losses().stream()
        .filter(lost -> host.peers().allReadFormat6() && !lost.isOfAllTimes())
        .toList();
  }

  private Optional<Mend> beginMend(RecordSpan loss) {
    List<LocalReplica> owners =
        replicas.all().stream()
            .filter(each -> lostThrough.containsKey(each.group()) && each.overlaps(loss.bounds()))
            .toList();
    return anyOf(owners).flatMap(owner -> beginMend(loss, owner));
  }

  private Optional<Mend> beginMend(RecordSpan loss, LocalReplica replica) {
    GroupConfig config = requireNonNull(replica.state()).config();
    RecordSpan lost = loss.intersect(RecordSpan.of(config.bounds()));
    List<Long> peers =
        replica.raft().membership().voters().stream().filter(node -> node != host.self()).toList();
    if (peers.isEmpty() || replicas.hasLaterOwner(lost.bounds(), config.generation())) {
      return Optional.empty();
    }
    long peer = peers.get(Math.floorMod(mendsBegun++, peers.size()));
    long index = lostThrough(replica);
    return Optional.of(new Mend(host, replica, lost, index, peer, this::mendNext));
  }

  /** At random, so that what nobody can mend does not hold up the rest. */
  private <T> Optional<T> anyOf(List<T> choices) {
    return choices.isEmpty()
        ? Optional.empty()
        : Optional.of(choices.get(host.environment().random().nextInt(choices.size())));
  }

  private void forget() {
    lostThrough.clear();
    if (mend != null) {
      mend.close();
      mend = null;
    }
  }
}
