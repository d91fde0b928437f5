package io.tallyhall.raft;

import io.tallyhall.raft.Message.Question;
import io.tallyhall.raft.Message.Report;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds out when a resumed replica has all that was committed before it started, which only
 * readiness waits for. A leader's commit index would not do, since the message may be an old one.
 */
final class CatchUp {
  private final ReplicaId self;
  private final RaftLog log;
  private final Durability durability;
  private final Map<Long, LogId> firstReported = new TreeMap<>();
  private boolean over;
  private long lastIndexAtEnd;

  CatchUp(ReplicaId self, RaftLog log, Durability durability, boolean needed) {
    this.self = self;
    this.log = log;
    this.durability = durability;
    over = !needed;
  }

  /** For a replica that skips the questions of a recovery. */
  void begin() {
    over = false;
  }

  /** Whether that entry may have been committed before the start. */
  boolean mayPredate(long index) {
    return !isOver() || index <= lastIndexAtEnd;
  }

  void ask() {
    if (!isOver()) {
      log.membership().voters().stream()
          .filter(node -> node != self.node() && !firstReported.containsKey(node))
          .forEach(node -> durability.sendNow(node, new Question(self.incarnation(), 0)));
    }
  }

  /** A replica that is recovering may have an old disk, and a dropped one has no log to show. */
  void hear(long from, Report report) {
    if (!over && report.recoveringRun() == 0 && !report.last().equals(LogId.NONE)) {
      firstReported.putIfAbsent(from, report.last());
    }
  }

  /** A leader has every commit. */
  void end() {
    lastIndexAtEnd = over ? lastIndexAtEnd : log.lastIndex();
    over = true;
    firstReported.clear();
  }

  /** Some voter in any quorum had each of those commits when it answered. */
  boolean isOver() {
    if (!over && !log.isEmpty() && log.membership().isQuorum(this::isNotAhead)) {
      end();
    }
    return over;
  }

  private boolean isNotAhead(long node) {
    LogId last = firstReported.get(node);
    return node == self.node() || (last != null && !log.last().isBefore(last));
  }
}
