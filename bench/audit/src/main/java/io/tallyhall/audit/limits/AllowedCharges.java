package io.tallyhall.audit.limits;

import io.tallyhall.api.bytes.Prefetch;
import io.tallyhall.audit.keys.KeyOutcome;

/**
 * Gathers allowed charges, whose effects are noted together. A workspace's limits lie in a chain of
 * objects, and the cache misses of many chains can overlap.
 */
public final class AllowedCharges {
  private static final int GROUP = 32;

  private final BudgetEffects effects;
  private final AuditedWorkspace[] workspaces = new AuditedWorkspace[GROUP];
  private final KeyOutcome[] keys = new KeyOutcome[GROUP];
  private int count;

  public AllowedCharges(BudgetEffects effects) {
    this.effects = effects;
  }

  public void add(AuditedWorkspace workspace, KeyOutcome key) {
    workspaces[count] = workspace;
    keys[count++] = key;
    if (count == GROUP) {
      noteEffects();
    }
  }

  public void noteEffects() {
    long touched = 0;
    for (int i = 0; i < count; i++) {
      touched += workspaces[i].limits.size();
    }
    for (int i = 0; i < count; i++) {
      for (AuditedLimit limit : workspaces[i].limits) {
        touched += limit.spec().meter().length() + (limit.changes().wasPutBy(0) ? 1 : 0);
      }
    }
    Prefetch.keep(touched);
    for (int i = 0; i < count; i++) {
      effects.decided(workspaces[i], keys[i]);
    }
    count = 0;
  }
}
