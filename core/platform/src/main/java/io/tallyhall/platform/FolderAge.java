package io.tallyhall.platform;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Whether a node's data folder is an old copy. That belongs to the node and not to a lane: a lane
 * that was idle when its peers last heard it shows no sign of its own. Any lane's thread may use
 * it.
 */
public final class FolderAge {
  /** That the folder is old, from the weakest to the strongest. */
  public enum Evidence {
    NONE,
    /** It may be one of a set of snapshots of all nodes, which are never of one instant. */
    RECALLED,
    SEEN
  }

  /** How often lanes have found each kind of evidence since the process started. */
  public record Findings(int recalled, int seen) {
    public static final Findings NONE = new Findings(0, 0);

    public Evidence strongestSince(Findings earlier) {
      if (seen > earlier.seen) {
        return Evidence.SEEN;
      }
      return recalled > earlier.recalled ? Evidence.RECALLED : Evidence.NONE;
    }

    private Findings with(Evidence evidence) {
      return evidence == Evidence.SEEN
          ? new Findings(recalled, seen + 1)
          : new Findings(recalled + 1, seen);
    }
  }

  private volatile Findings findings = Findings.NONE;
  private final Map<Long, Findings> storedByLane = new ConcurrentHashMap<>();
  private final Map<Long, Set<Long>> awaitedByLane = new ConcurrentHashMap<>();

  public synchronized void foundOld(Evidence evidence) {
    findings = findings.with(evidence);
  }

  public Findings findings() {
    return findings;
  }

  /** A restart would find those on that lane's disk. */
  public void noteStored(long lane, Findings stored) {
    storedByLane.put(lane, stored);
  }

  public boolean isStoredByEveryLane() {
    return storedByLane.values().stream().allMatch(findings()::equals);
  }

  /** Those peers have yet to say what they remember of that lane. It tells its findings first. */
  public void noteAwaited(long lane, Collection<Long> witnesses) {
    awaitedByLane.put(lane, Set.copyOf(witnesses));
  }

  public boolean anyLaneAwaits(List<Long> witnesses) {
    return awaitedByLane.values().stream()
        .anyMatch(awaited -> !Collections.disjoint(awaited, witnesses));
  }
}
