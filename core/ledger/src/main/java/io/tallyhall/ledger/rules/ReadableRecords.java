package io.tallyhall.ledger.rules;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.state.Accounts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Tells which of a restore's records a range can read, by a copy that a worker may use. */
public final class ReadableRecords {
  private final Map<Long, List<LimitSet>> limitsByWorkspace = new HashMap<>();
  private final long timeMs;
  private long lastWorkspace;
  private List<LimitSet> lastLimits = List.of();

  /** For the workspaces within those bounds. No record may be later than the range's time. */
  public ReadableRecords(Accounts accounts, Bounds bounds, long timeMs) {
    this.timeMs = timeMs;
    accounts.scan(
        bounds.first(),
        account -> {
          limitsByWorkspace
              .computeIfAbsent(account.slot().workspace(), _ -> new ArrayList<>())
              .add(account.limitSet());
          return account.slot().compareTo(bounds.last().lastOfWorkspace()) <= 0;
        });
  }

  public boolean has(long workspace, long endedAtMs, ByteReader payload) {
    KeyRecord record = KeyRecord.read(endedAtMs, payload);
    if (lastLimits.isEmpty() || workspace != lastWorkspace) {
      lastWorkspace = workspace;
      lastLimits = limitsByWorkspace.getOrDefault(workspace, List.of(LimitSet.EMPTY));
    }
    for (int i = 0; i < lastLimits.size() && endedAtMs <= timeMs; i++) {
      if (RestoreSteps.isReadable(record, lastLimits.get(i))) {
        return true;
      }
    }
    return false;
  }
}
