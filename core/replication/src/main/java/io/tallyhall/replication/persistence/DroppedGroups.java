package io.tallyhall.replication.persistence;

import io.tallyhall.raft.Membership;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.BiConsumer;

/**
 * A node's tombstones: why it dropped each replica. They keep an old disk from reviving a group
 * among its former voters. Merges end groups without limit, so the oldest are forgotten; see
 * journal/tombstones.md.
 */
public final class DroppedGroups {
  /** Oldest first. */
  final SequencedMap<Long, Membership> tombstones = new LinkedHashMap<>();

  boolean hasForgotten;

  public void put(long group, Membership removedBy) {
    tombstones.putLast(group, removedBy);
  }

  public void remove(long group) {
    tombstones.remove(group);
  }

  public boolean has(long group) {
    return tombstones.containsKey(group);
  }

  /** {@link Membership#NONE} if no removal is known. */
  public Membership removedBy(long group) {
    return tombstones.getOrDefault(group, Membership.NONE);
  }

  /** Whether this node may have been removed from the group, and no longer know it. */
  public boolean mayHaveForgotten(long group) {
    return hasForgotten && removedBy(group).equals(Membership.NONE);
  }

  public int size() {
    return tombstones.size();
  }

  public void forEach(BiConsumer<Long, Membership> action) {
    tombstones.forEach(action);
  }

  public void keepNewest(int count) {
    while (tombstones.size() > count) {
      tombstones.pollFirstEntry();
      hasForgotten = true;
    }
  }

  public DroppedGroups copy() {
    DroppedGroups copy = new DroppedGroups();
    copy.addAll(this);
    return copy;
  }

  void addAll(DroppedGroups other) {
    tombstones.putAll(other.tombstones);
    hasForgotten |= other.hasForgotten;
  }
}
