package io.tallyhall.replication.persistence;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Which of a node's replicas may have lost what they acknowledged. A damaged disk cannot list the
 * groups that it has forgotten, so every group counts as damaged, known or not, until its replica
 * here has recovered from its peers.
 */
public final class DamagedGroups {
  private final Set<Long> repaired = new TreeSet<>();
  private boolean everFound;

  void load(boolean everFound, Collection<Long> repaired) {
    this.everFound = everFound;
    this.repaired.addAll(repaired);
  }

  /** Earlier repairs may be among what was lost. */
  public void found() {
    everFound = true;
    repaired.clear();
  }

  public void repaired(long group) {
    repaired.add(group);
  }

  public boolean affects(long group) {
    return everFound && !repaired.contains(group);
  }

  public boolean wasEverFound() {
    return everFound;
  }

  public List<Long> repairedGroups() {
    return List.copyOf(repaired);
  }
}
