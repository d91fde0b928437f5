package io.tallyhall.replication;

import java.util.List;

/**
 * What only a leader can tell of its groups: a replica may not know that it is behind, or exist.
 *
 * @param stalled the groups whose entries have long waited for a majority
 * @param stopped the node's own replicas that have stopped, whether or not they lead
 */
public record Arrears(List<Voter> behind, List<Long> stalled, List<ReplicaStop> stopped) {
  public Arrears(List<Voter> behind, List<Long> stalled) {
    this(behind, stalled, List.of());
  }

  /** A node that has long lacked committed entries of these groups. */
  public record Voter(long node, List<Long> groups) {}
}
