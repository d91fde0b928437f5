package io.tallyhall.replication.local;

import io.tallyhall.api.Bounds;
import io.tallyhall.platform.Clock;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.RangeRoom;
import io.tallyhall.replication.persistence.ReplicaLog;
import io.tallyhall.storage.Shortage;
import io.tallyhall.storage.Shortage.Level;
import io.tallyhall.storage.Shortage.Resource;
import io.tallyhall.storage.records.RecordStore;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** This node's room for key records, what its peers say of theirs, and what follows for a range. */
public final class NodeRoom {
  /** Three heartbeats. */
  private static final long SILENT_MILLIS = 3_000;

  private static final long LEAST_COPY_PAUSE_MILLIS = 5_000;
  private static final long MOST_COPY_PAUSE_MILLIS = 300_000;
  private static final int PAUSE_PER_TRY = 10;

  /** Long enough for a move that has ended here to find another taker. */
  private static final long REFUSAL_MEMORY_MILLIS = 60_000;

  private record Word(@Nullable Shortage shortage, boolean rations, long atMillis) {}

  private record RefusedCopy(Resource resource, long applied, long atMillis, long pauseMillis) {}

  private final long self;
  private final Clock clock;
  private final ReplicaLog log;
  private final RecordStore records;
  private final long startMillis;
  private final Map<Long, Word> peers = new HashMap<>();
  private final Map<LocalReplica, RefusedCopy> refusedCopies = new LinkedHashMap<>();
  private boolean somePeerIsShort;
  private boolean draining;

  public NodeRoom(long self, Clock clock, ReplicaLog log, RecordStore records) {
    this.self = self;
    this.clock = clock;
    this.log = log;
    this.records = records;
    this.startMillis = clock.monotonicMillis();
  }

  public @Nullable Shortage shortage() {
    return log.hasRoom() ? records.shortage() : Shortage.UNUSABLE_DISK;
  }

  /** For operators: also while a replica stays behind because its records would not fit. */
  public @Nullable Shortage reportedShortage() {
    Shortage own = shortage();
    return own != null
        ? own
        : refusedCopies.entrySet().stream()
            .filter(each -> !each.getKey().isRetired())
            .map(each -> new Shortage(each.getValue().resource(), Level.SHORT))
            .findFirst()
            .orElse(null);
  }

  /** Whether that group's records did not fit when a copy was last tried, not long ago. */
  public boolean hasRefusedCopy(long group) {
    return refusedCopies.keySet().stream().anyMatch(replica -> replica.group() == group);
  }

  public boolean rations() {
    return records.rations();
  }

  /** Whether this node would refuse a large workspace's keys that some peer would take. */
  public boolean rationsNeedlessly() {
    return rations() && peers.keySet().stream().anyMatch(this::hasPlenty);
  }

  public void hear(long peer, @Nullable Shortage shortage, boolean rations) {
    peers.put(peer, new Word(shortage, rations, clock.monotonicMillis()));
    somePeerIsShort |= shortage != null;
  }

  /** Call now and then. */
  public void forgetOldNews() {
    peers.values().removeIf(word -> clock.monotonicMillis() - word.atMillis() > SILENT_MILLIS);
    somePeerIsShort = peers.values().stream().anyMatch(word -> word.shortage() != null);
    refusedCopies
        .entrySet()
        .removeIf(
            each ->
                each.getKey().isRetired()
                    ? clock.monotonicMillis() - each.getValue().atMillis() > REFUSAL_MEMORY_MILLIS
                    : needsNoCopy(each.getKey(), each.getValue()));
  }

  /** A replica with damaged records goes on applying entries. */
  private boolean needsNoCopy(LocalReplica replica, RefusedCopy refused) {
    Bounds positions = replica.positions();
    return replica.raft().applied().index() > refused.applied()
        && (positions == null || !records.isDamaged(positions));
  }

  boolean somePeerIsShort() {
    return somePeerIsShort;
  }

  /**
   * A full node is left behind, unless the range cannot do without it. Its leader then decides no
   * new keys, and the entries are for resends, reads and settlements.
   */
  boolean takesEntries(@Nullable LocalReplica replica) {
    return log.hasRoom()
        && (replica == null || replica.positions() == null || !isFull() || isStarved(replica));
  }

  public boolean takesCopy(LocalReplica replica) {
    RefusedCopy refused = refusedCopies.get(replica);
    return log.hasRoom()
        && (replica.group() == Groups.DIRECTORY || !isFull())
        && (refused == null
            || clock.monotonicMillis() - refused.atMillis() >= refused.pauseMillis());
  }

  public void setDraining(boolean isDraining) {
    draining = isDraining;
  }

  /** It then takes no new replica, since it may be listed as drained already, and be stopped. */
  public boolean isDraining() {
    return draining;
  }

  public void copyRefused(LocalReplica replica, Resource resource, long triedNanos) {
    long applied = replica.raft().applied().index();
    refusedCopies.put(
        replica,
        new RefusedCopy(resource, applied, clock.monotonicMillis(), pauseMillisAfter(triedNanos)));
  }

  /** That a copy does not fit may show only near its end, so a long try is repeated seldom. */
  public static long pauseMillisAfter(long triedNanos) {
    return Math.clamp(
        PAUSE_PER_TRY * TimeUnit.NANOSECONDS.toMillis(triedNanos),
        LEAST_COPY_PAUSE_MILLIS,
        MOST_COPY_PAUSE_MILLIS);
  }

  /** Whether that peer is less short than this node, as far as it has said. */
  public boolean hasMoreRoom(long peer) {
    Shortage own = shortage();
    Shortage theirs = shortageOf(peer);
    return own == null
        ? rations() && hasPlenty(peer)
        : theirs == null || theirs.level().compareTo(own.level()) < 0;
  }

  private boolean hasPlenty(long peer) {
    Word word = peers.get(peer);
    return word != null && word.shortage() == null && !word.rations();
  }

  private boolean isFull() {
    Shortage own = shortage();
    return own != null && own.isFull();
  }

  boolean isStarved(LocalReplica replica) {
    return RangeRoom.isStarved(
        replica.raft().membership().voters(), this::shortageOf, this::isSilent);
  }

  private @Nullable Shortage shortageOf(long node) {
    Word word = peers.get(node);
    return node == self ? shortage() : word == null ? null : word.shortage();
  }

  private boolean isSilent(long node) {
    return node != self
        && !peers.containsKey(node)
        && clock.monotonicMillis() - startMillis > SILENT_MILLIS;
  }
}
