package io.tallyhall.replication.host;

import io.tallyhall.platform.KnownLives;
import io.tallyhall.raft.Raft;
import io.tallyhall.replication.local.HostContext;
import io.tallyhall.replication.local.LocalReplica;
import io.tallyhall.replication.local.ReplicaRegistry;
import io.tallyhall.replication.persistence.ReplicaLog;
import io.tallyhall.replication.persistence.ReplicaLogRecord.LifeKnown;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps lives in the shared log, so that they are as durable as the promises that follow them, and
 * the boot note answers for both. Beyond {@link #CAPACITY} the least recently used are forgotten.
 */
final class LoggedLives implements KnownLives {
  private static final int CAPACITY = 4_096;

  /** No lineage has this number. */
  private static final long RECALLED = 0;

  /** Longer than the longest timeout of an election. */
  private static final long SHUNNED_AFTER_MILLIS = 10_000;

  private record Row(Known known, long ticket) {}

  private record Shunning(long sinceNanos, long lookedNanos) {}

  private final HostContext host;
  private final ReplicaLog log;
  private final ReplicaRegistry replicas;
  private final LinkedHashMap<Long, Row> rows = new LinkedHashMap<>(64, 0.75f, true);
  private final Map<Long, Shunning> shunnings = new HashMap<>();
  private long changes;

  LoggedLives(HostContext host, ReplicaRegistry replicas, Collection<LifeKnown> stored) {
    this.host = host;
    this.log = host.replicaLog();
    this.replicas = replicas;
    for (LifeKnown row : stored) {
      keep(row.node(), new Row(new Known(row.life(), row.lineage() != log.lineage()), 0));
    }
  }

  @Override
  public @Nullable Known of(long node) {
    Row row = rows.get(node);
    return row == null ? null : row.known();
  }

  @Override
  public void put(long node, Known known) {
    Row before = rows.get(node);
    long ticket = write(node, known);
    changes++;
    if (before != null && before.known().life().equals(known.life())) {
      keep(node, new Row(known, before.ticket()));
      return;
    }
    keep(node, new Row(known, ticket));
    voidAnswersOf(node);
  }

  @Override
  public void voidAnswersOf(long node) {
    replicas.voidAnswersOf(node);
  }

  /**
   * A disk that cannot write must not hold up a peer's restart. Until it has written, the boot note
   * does not count.
   */
  @Override
  public boolean isKept(long node) {
    Row row = rows.get(node);
    if (row == null || row.ticket() <= log.durable()) {
      return row != null;
    }
    if (!log.hasRoom()) {
      log.withholdNoteUntil(row.ticket());
    }
    return !log.hasRoom();
  }

  @Override
  public long changes() {
    return changes;
  }

  @Override
  public boolean isAsking() {
    return replicas.any(replica -> replica.raft().isAsking());
  }

  @Override
  public boolean mayBeFromATrial() {
    return replicas.histories().mayBeFromATrial();
  }

  @Override
  public boolean isFromNoTrial() {
    return replicas.histories().isWhollyConfirmed();
  }

  @Override
  public boolean isShunnedBy(long node) {
    shunnings.values().removeIf(it -> host.hasPassed(SHUNNED_AFTER_MILLIS / 2, it.lookedNanos()));
    Shunning before = shunnings.remove(node);
    Predicate<LocalReplica> isShared = replica -> replica.raft().membership().contains(node);
    if (!replicas.any(isShared)
        || replicas.any(isShared.and(replica -> replica.raft().leader() != Raft.NOBODY))
        || !replicas.histories().allMembersHaveJustAgreed()) {
      return false;
    }
    long sinceNanos = before == null ? host.nanos() : before.sinceNanos();
    shunnings.put(node, new Shunning(sinceNanos, host.nanos()));
    return host.hasPassed(SHUNNED_AFTER_MILLIS, sinceNanos);
  }

  @Override
  public boolean compareHistoryWith(long node) {
    return replicas.histories().admits(node);
  }

  /** For a checkpoint, which drops the log. */
  void logAgain() {
    rows.forEach((node, row) -> write(node, row.known()));
  }

  private long write(long node, Known known) {
    return log.write(
        new LifeKnown(node, known.life(), known.recalled() ? RECALLED : log.lineage()));
  }

  private void keep(long node, Row row) {
    rows.put(node, row);
    if (rows.size() > CAPACITY) {
      rows.pollFirstEntry();
    }
  }
}
