package io.tallyhall.replication.host;

import io.tallyhall.replication.Arrears;
import io.tallyhall.replication.local.LocalReplica;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Collects the {@link Arrears} of the groups that a node leads. */
final class ArrearsCheck {
  private ArrearsCheck() {}

  static Arrears of(Collection<LocalReplica> replicas) {
    Map<Long, List<Long>> behind = new TreeMap<>();
    List<Long> stalled = new ArrayList<>();
    for (LocalReplica replica : replicas) {
      for (long voter : replica.raft().votersBehind()) {
        behind.computeIfAbsent(voter, _ -> new ArrayList<>()).add(replica.group());
      }
      if (replica.raft().isStalled()) {
        stalled.add(replica.group());
      }
    }
    return new Arrears(
        behind.entrySet().stream().map(e -> new Arrears.Voter(e.getKey(), e.getValue())).toList(),
        stalled,
        replicas.stream().map(LocalReplica::stop).filter(Objects::nonNull).toList());
  }
}
