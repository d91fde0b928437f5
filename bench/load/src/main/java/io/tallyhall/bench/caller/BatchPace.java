package io.tallyhall.bench.caller;

import java.util.HashSet;
import java.util.Set;

/** When a {@link BatchingCaller} may send for the workspaces that a full node has refused. */
final class BatchPace {
  private static final long LONGEST_PAUSE_MS = 2_000;

  private final Set<String> workspaces = new HashSet<>();
  private final int mostCalls;
  private int batchSize;
  private long dueAt = System.nanoTime();

  BatchPace(int mostCalls) {
    this.mostCalls = mostCalls;
    batchSize = mostCalls;
  }

  int batchSize() {
    return batchSize;
  }

  long dueAt() {
    return dueAt;
  }

  boolean holds(String workspace) {
    return !workspaces.isEmpty() && workspaces.contains(workspace);
  }

  void refused(String workspace, long pauseMs) {
    workspaces.add(workspace);
    dueAt = System.nanoTime() + Math.min(pauseMs, LONGEST_PAUSE_MS) * 1_000_000;
  }

  void nodeTakes(int calls) {
    batchSize = Math.min(calls, mostCalls);
  }

  void end() {
    workspaces.clear();
    batchSize = mostCalls;
  }
}
