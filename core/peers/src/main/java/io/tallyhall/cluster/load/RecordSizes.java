package io.tallyhall.cluster.load;

import io.tallyhall.api.Bounds;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;

/**
 * The bytes of each replica's records. A few are measured in each round, however many there are.
 */
public final class RecordSizes {
  private static final int REPLICAS_A_ROUND = 8;

  private final LocalReplicas replicas;
  private final LocalRanges ranges;

  /** The stalest first. One that is still being copied has the size that it was offered with. */
  private final SequencedMap<Long, Long> bytesByGroup = new LinkedHashMap<>();

  private long bytes;
  private long capacity;

  RecordSizes(LocalReplicas replicas, LocalRanges ranges) {
    this.replicas = replicas;
    this.ranges = ranges;
  }

  public long of(long group) {
    return bytesByGroup.getOrDefault(group, 0L);
  }

  /** For a replica that this node has agreed to take. */
  public void expect(long group, long size) {
    if (group != Groups.DIRECTORY) {
      set(group, size);
    }
  }

  Storage storage() {
    return new Storage(bytes, capacity);
  }

  void measureNext(long group) {
    bytesByGroup.putFirst(group, of(group));
  }

  void dropped(long group) {
    bytes -= of(group);
    bytesByGroup.remove(group);
  }

  void measure(Set<Long> expected, int lanes) {
    for (long group : bytesByGroup.keySet().stream().limit(REPLICAS_A_ROUND).toList()) {
      ReplicaView view = replicas.view(group);
      Bounds bounds = view == null ? null : view.bounds();
      if (view == null && !expected.contains(group)) {
        dropped(group);
      } else {
        set(group, bounds == null ? of(group) : ranges.bytesWithin(bounds));
      }
    }
    // Each of a node's lanes sees all of its free room.
    capacity = Math.max(1, bytes + (ranges.capacityBytes() - bytes) / lanes);
  }

  private void set(long group, long size) {
    bytes += size - of(group);
    bytesByGroup.putLast(group, size);
  }
}
