package io.tallyhall.bench.audit;

import io.tallyhall.api.LimitSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * A workspace under audit, and what was done to its limits. A limit must be declared before
 * anything is charged on its meter. Changes may come from any thread.
 */
public final class Account {
  /** A resize or a grant, which took effect between being sent and being acknowledged, if ever. */
  public static final class Change {
    public long amount;
    public long sentAt;
    public volatile long acknowledgedAt = AuditSettings.NEVER;

    /** For a grant, the period that got it. */
    public long periodStartMs;

    public void acknowledge(long now) {
      acknowledgedAt = Math.min(acknowledgedAt, now);
    }

    private static Change of(long amount, long sentAt) {
      Change change = new Change();
      change.amount = amount;
      change.sentAt = sentAt;
      return change;
    }
  }

  record Limit(String name, LimitSpec spec, List<Change> sizes, List<Change> grants) {}

  final int id;
  final String label;
  final boolean shared;
  final List<Limit> limits = new CopyOnWriteArrayList<>();
  private final String workspace;

  Account(int id, String workspace, String label, boolean shared) {
    this.id = id;
    this.workspace = workspace;
    this.label = label;
    this.shared = shared;
  }

  public String workspace() {
    return workspace;
  }

  /** Notes that a limit is being created or resized. */
  public synchronized Change put(String name, LimitSpec spec, long size, long now) {
    if (indexOf(name) < 0) {
      limits.add(new Limit(name, spec, new ArrayList<>(), new ArrayList<>()));
    }
    Change change = Change.of(size, now);
    limits.get(indexOf(name)).sizes().add(change);
    return change;
  }

  /** Notes the first sending of a grant's key. */
  public synchronized Change grant(String name, long amount, long now) {
    Change change = Change.of(amount, now);
    if (indexOf(name) >= 0) {
      limits.get(indexOf(name)).grants().add(change);
    }
    return change;
  }

  int indexOf(String name) {
    for (int i = 0; i < limits.size(); i++) {
      if (limits.get(i).name().equals(name)) {
        return i;
      }
    }
    return -1;
  }
}
