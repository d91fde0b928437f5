package io.tallyhall.bench.run;

import io.tallyhall.bench.cluster.Admin;
import io.tallyhall.bench.cluster.TargetCluster;
import io.tallyhall.bench.cluster.TargetCluster.Range;
import io.tallyhall.bench.cluster.TargetNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;

/**
 * Takes a shard to other servers one replica at a time, the leader's first and with the stall. With
 * no spare server it moves the leadership alone. The cluster's own balancing may move the same
 * shard meanwhile, so each step is planned from a fresh listing.
 */
final class ShardMove {
  private static final int MOST_CONFLICTS = 20;

  private record Step(String from, String to, boolean leaderOnly) {}

  private final TargetCluster cluster;
  private final Range origin;
  private final double stallS;
  private final List<String> preferred;
  private volatile String destination;

  ShardMove(TargetCluster cluster, Range origin, double stallS, long seed) throws IOException {
    this.cluster = cluster;
    this.origin = origin;
    this.stallS = stallS;
    preferred =
        new ArrayList<>(
            cluster.servers.stream().filter(TargetNode::isRunning).map(it -> it.name).toList());
    Collections.shuffle(preferred, new Random(seed));
    destination =
        first(origin)
            .orElseThrow(() -> new IOException("there is no other server to move to"))
            .to();
  }

  String destination() {
    return destination;
  }

  void run() throws IOException, InterruptedException {
    int done = 0;
    int conflicts = 0;
    for (Range range = origin; done < origin.replicas().size(); range = look()) {
      Optional<Step> step = done == 0 ? first(range) : replica(range, origin.replicas());
      if (step.isEmpty() && done > 0) {
        return;
      }
      try {
        take(
            step.orElseThrow(() -> new Admin.RefusedException("the shard has no leader")),
            done == 0 ? stallS : 0);
        done++;
      } catch (Admin.RefusedException e) {
        if (++conflicts > MOST_CONFLICTS) {
          throw e;
        }
        Thread.sleep(250);
      }
    }
  }

  private void take(Step step, double stall) throws IOException, InterruptedException {
    destination = step.to();
    cluster.post(
        "/v1/admin/move",
        Map.of(
            "range",
            origin.id(),
            "from",
            step.from(),
            "to",
            step.to(),
            "leader_only",
            step.leaderOnly(),
            "stall_ms",
            Math.round(stall * 1_000)));
  }

  private Optional<Step> first(Range range) {
    if (range.leader().isEmpty()) {
      return Optional.empty();
    }
    return replica(range, List.of(range.leader()))
        .or(
            () ->
                preferred.stream()
                    .filter(it -> range.replicas().contains(it) && !it.equals(range.leader()))
                    .findFirst()
                    .map(to -> new Step(range.leader(), to, true)));
  }

  /** Moves one of those replicas to a server that has none, and had none at first. */
  private Optional<Step> replica(Range range, List<String> sources) {
    Optional<String> target =
        preferred.stream()
            .filter(it -> !range.replicas().contains(it) && !origin.replicas().contains(it))
            .findFirst();
    return sources.stream()
        .filter(range.replicas()::contains)
        .findFirst()
        .flatMap(from -> target.map(to -> new Step(from, to, false)));
  }

  /** Among all ranges, since a split may have left this one outside the workspace. */
  private Range look() throws IOException, InterruptedException {
    return cluster.allRanges().stream()
        .filter(it -> it.id() == origin.id())
        .findFirst()
        .orElse(origin);
  }
}
