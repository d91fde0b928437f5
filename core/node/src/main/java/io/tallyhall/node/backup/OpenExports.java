package io.tallyhall.node.backup;

import io.tallyhall.platform.Environment;
import io.tallyhall.storage.records.RecordStore;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The few exports that a node keeps open. None outlasts its command, or waits for a full disk. */
final class OpenExports {
  static final int MOST = 4;
  private static final long TICK_MS = 1_000;
  private static final int MOST_IDLE_TICKS = 45;

  /** So long at least, and so many times its longest pause yet, before another takes its place. */
  private static final int ABANDONED_TICKS = 3;

  private static final class Open {
    final long id;
    final ReplicaExport export;
    int idleTicks;
    int longestPause = 1;

    Open(long id, ReplicaExport export) {
      this.id = id;
      this.export = export;
    }

    boolean isAbandoned() {
      return !export.isAnswering() && idleTicks >= ABANDONED_TICKS * longestPause;
    }
  }

  private final Environment environment;
  private final RecordStore records;
  private final Map<Long, Open> byId = new HashMap<>();

  OpenExports(Environment environment, RecordStore records) {
    this.environment = environment;
    this.records = records;
  }

  /** Whether another may be added. A command that was killed has not closed its own. */
  boolean makeRoom() {
    if (byId.size() == MOST) {
      byId.values().stream()
          .filter(Open::isAbandoned)
          .max(Comparator.comparingInt((Open it) -> it.idleTicks).thenComparingLong(it -> it.id))
          .ifPresent(it -> close(it.id));
    }
    return byId.size() < MOST;
  }

  void add(long id, ReplicaExport export) {
    Open open = new Open(id, export);
    byId.put(id, open);
    tickLater(open);
  }

  /** For a call on it. */
  @Nullable ReplicaExport use(long id) {
    Open open = byId.get(id);
    if (open == null) {
      return null;
    }
    open.longestPause = Math.max(open.longestPause, open.idleTicks);
    open.idleTicks = 0;
    return open.export;
  }

  void close(long id) {
    Open open = byId.remove(id);
    if (open != null) {
      open.export.close();
    }
  }

  /** An interrupted backup must not keep an image in memory and merged files on disk. */
  private void tickLater(Open open) {
    environment
        .timers()
        .after(
            TICK_MS,
            () -> {
              if (!open.equals(byId.get(open.id))) {
                return;
              }
              open.idleTicks++;
              boolean isStuck =
                  open.idleTicks > 1 && open.export.isAnswering() && !records.canFile();
              if (isStuck || open.idleTicks >= MOST_IDLE_TICKS) {
                close(open.id);
              } else {
                tickLater(open);
              }
            });
  }
}
