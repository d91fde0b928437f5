package io.tallyhall.platform;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * What each lane of a node has found by comparing its history with its peers'. A folder that
 * differs in one lane is of another history in all. Any lane's thread may use this.
 */
public final class LaneVerdicts {
  private record Verdict(Set<Long> uncompared, Set<Long> rivals) {}

  private final Map<Long, Verdict> byLane = new ConcurrentSkipListMap<>();

  private final FolderAge folderAge = new FolderAge();
  private volatile boolean hadData;

  public FolderAge folderAge() {
    return folderAge;
  }

  public void noteDataAtStart() {
    hadData = true;
  }

  /** A node that starts empty has no history but the one that it is given. */
  public boolean comparesFirst() {
    return hadData;
  }

  /** Each lane calls this before any takes its first turn, and after every change. */
  public void tell(long lane, Collection<Long> uncompared, Collection<Long> rivals) {
    byLane.put(lane, new Verdict(Set.copyOf(uncompared), Set.copyOf(rivals)));
  }

  /** The identities of this node's lanes. */
  public List<Long> lanes() {
    return List.copyOf(byLane.keySet());
  }

  public boolean anyAwaits(List<Long> peers) {
    return byLane.values().stream()
        .anyMatch(each -> !Collections.disjoint(each.uncompared(), peers));
  }

  public boolean anyIsARivalOf(List<Long> peers) {
    return byLane.values().stream().anyMatch(each -> !Collections.disjoint(each.rivals(), peers));
  }
}
