package io.tallyhall.replication.persistence;

import io.tallyhall.raft.Membership;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * A node's tombstones: why it dropped each replica. They keep an old disk from reviving a group
 * among its former voters. Merges end groups without limit, so of the oldest only a filter is kept;
 * see journal/tombstones.md.
 */
public final class DroppedGroups {
  private static final int PROBES = 4;
  private static final int LEAST_FILTER_BYTES = 1 << 10;
  private static final int FILTER_BYTES_PER_KEPT = 32;

  /** Oldest first. */
  final SequencedMap<Long, Membership> tombstones = new LinkedHashMap<>();

  /** A Bloom filter of the forgotten groups, or empty. Copies share it, so it never changes. */
  byte[] forgotten = {};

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
    return forgotten.length > 0
        && removedBy(group).equals(Membership.NONE)
        && bitsOf(group).allMatch(bit -> (forgotten[bit / Byte.SIZE] & maskOf(bit)) != 0);
  }

  public int size() {
    return tombstones.size();
  }

  public void forEach(BiConsumer<Long, Membership> action) {
    tombstones.forEach(action);
  }

  public void keepNewest(int count) {
    forgotten =
        forgotten.length > 0
            ? forgotten.clone()
            : new byte[Math.max(LEAST_FILTER_BYTES, FILTER_BYTES_PER_KEPT * count)];
    while (tombstones.size() > count) {
      bitsOf(tombstones.pollFirstEntry().getKey())
          .forEach(bit -> forgotten[bit / Byte.SIZE] |= maskOf(bit));
    }
  }

  public DroppedGroups copy() {
    DroppedGroups copy = new DroppedGroups();
    copy.load(this);
    return copy;
  }

  void load(DroppedGroups other) {
    tombstones.putAll(other.tombstones);
    forgotten = other.forgotten;
  }

  /** Part of the disk format. */
  private IntStream bitsOf(long group) {
    long seed = HashCommon.murmurHash3(group);
    return IntStream.range(0, PROBES)
        .map(
            probe ->
                Math.floorMod(HashCommon.murmurHash3(seed + probe), forgotten.length * Byte.SIZE));
  }

  private static byte maskOf(int bit) {
    return (byte) (1 << (bit % Byte.SIZE));
  }
}
