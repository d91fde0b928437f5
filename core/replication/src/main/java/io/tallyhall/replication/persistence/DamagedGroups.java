package io.tallyhall.replication.persistence;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;

/**
 * Which of a node's replicas may have lost what they acknowledged. A damaged disk cannot list the
 * groups that it has forgotten, so every group counts as damaged, known or not, until its replica
 * here has recovered from its peers. A group that is split from a recovered one later is sound.
 */
public final class DamagedGroups {
  private static final int MAX_GIVEN_UP = 4_096;

  /** Positions that repaired replicas have lost without applying the splits. */
  private final Queue<Bounds> givenUp = new ArrayDeque<>();

  private final Set<Long> repaired = new TreeSet<>();
  private boolean everFound;
  private boolean onlyRecalled;

  void load(Checkpoint checkpoint) {
    onlyRecalled = checkpoint.onlyRecalled();
    everFound = checkpoint.lostState();
    repaired.addAll(checkpoint.repaired());
    givenUp.addAll(checkpoint.givenUp());
  }

  /**
   * Earlier repairs may be among what was lost.
   *
   * @param recalled the evidence is only that a restarted peer's disk tells of a newer one here
   */
  public void found(boolean recalled) {
    onlyRecalled = recalled && (onlyRecalled || !everFound);
    everFound = true;
    repaired.clear();
    givenUp.clear();
  }

  public void repaired(long group) {
    repaired.add(group);
  }

  /** The group's replica here no longer has these positions. */
  public void gaveUp(long group, Bounds positions) {
    if (everFound && !affects(group)) {
      if (givenUp.size() == MAX_GIVEN_UP) {
        givenUp.remove();
      }
      givenUp.add(positions);
    }
  }

  public boolean wasGivenUpAfterRepair(Position position) {
    return givenUp.stream().anyMatch(bounds -> bounds.contains(position));
  }

  public boolean affects(long group) {
    return everFound && !repaired.contains(group);
  }

  /** Whether that is true of all the damage that was ever found. */
  public boolean isOnlyRecalled() {
    return onlyRecalled;
  }

  public boolean wasEverFound() {
    return everFound;
  }

  public List<Long> repairedGroups() {
    return List.copyOf(repaired);
  }

  public List<Bounds> givenUp() {
    return List.copyOf(givenUp);
  }
}
