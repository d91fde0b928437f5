package io.tallyhall.range.leader;

import io.tallyhall.api.Position;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The heap that {@link MemoryGuard} has admitted in one range, and its ledger does not show yet.
 */
public final class PromisedMemory {
  /** By workspace: what a split logged now would copy beyond what the ledger shows. */
  private final Map<Long, Long> limitBytes = new HashMap<>();

  /** By each holder's first position, what its nodes last had free. A merge begins a new term. */
  private final NavigableMap<Position, Long> freeAtHolders = new TreeMap<>();

  /** For commands that are in no entry yet. */
  private long unloggedBytes;

  PromisedMemory() {}

  public long limitBytes(Position position) {
    return limitBytes.getOrDefault(position.workspace(), 0L);
  }

  public void noteFreeAt(Position holder, long bytes) {
    freeAtHolders.put(holder, bytes);
  }

  long leastFreeAtHolders(Position home) {
    return freeAtHolders.subMap(home, true, home.lastOfWorkspace(), true).values().stream()
        .reduce(Long.MAX_VALUE, Math::min);
  }

  void add(long bytes) {
    unloggedBytes += bytes;
  }

  /** The next entry takes over what was promised so far. */
  long take() {
    long bytes = unloggedBytes;
    unloggedBytes = 0;
    return bytes;
  }

  /** Counts a new limit until the returned step has run. */
  LogStep addLimit(Position home, long bytes) {
    limitBytes.merge(home.workspace(), bytes, Long::sum);
    return _ ->
        limitBytes.computeIfPresent(
            home.workspace(), (_, sum) -> sum == bytes ? null : sum - bytes);
  }
}
