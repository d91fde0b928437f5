package io.tallyhall.replication.host;

import static java.util.stream.Collectors.joining;

import io.tallyhall.raft.ElectionStatus;
import io.tallyhall.raft.Raft;
import io.tallyhall.raft.RecoveryWait;
import io.tallyhall.replication.local.HostContext;
import io.tallyhall.replication.local.LocalReplica;
import io.tallyhall.replication.local.ReplicaRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Says why ranges have no leader, in one line for all that share a reason. */
public final class LeaderlessLog {
  public static final long INTERVAL_MILLIS = 1_000;

  private static final Logger LOG = LoggerFactory.getLogger(LeaderlessLog.class);
  private static final int FIRST_AFTER_ROUNDS = 3;
  private static final int REPEAT_ROUNDS = 30;
  private static final int MAX_RANGES_NAMED = 8;

  private final HostContext host;
  private final ReplicaRegistry replicas;
  private Map<Long, Integer> roundsByGroup = Map.of();

  public LeaderlessLog(HostContext host, ReplicaRegistry replicas) {
    this.host = host;
    this.replicas = replicas;
  }

  public void run() {
    Map<Long, Integer> stillLeaderless = new HashMap<>();
    Map<String, List<Long>> byReason = new TreeMap<>();
    for (LocalReplica replica : replicas.ticks().notAsleep()) {
      Raft raft = replica.raft();
      if (raft.leader() == Raft.NOBODY && raft.membership().isVoter(host.self())) {
        int rounds = roundsByGroup.getOrDefault(replica.group(), 0) + 1;
        stillLeaderless.put(replica.group(), rounds);
        if (rounds % REPEAT_ROUNDS == FIRST_AFTER_ROUNDS) {
          byReason.computeIfAbsent(reason(raft), _ -> new ArrayList<>()).add(replica.group());
        }
      }
    }
    roundsByGroup = stillLeaderless;
    byReason.forEach((reason, groups) -> LOG.warn("No leader in {}: {}", list(groups), reason));
  }

  private String reason(Raft raft) {
    RecoveryWait wait = raft.recoveryWait();
    if (wait != null) {
      return switch (wait.reason()) {
        case SNAPSHOT -> "this node has no copy of the data yet";
        case UNHEARD_VOTERS ->
            wait.nodes().isEmpty() && raft.membership().voters().size() > 1
                ? "this node's disk was damaged, and too few voters have a sound one"
                : "this node has restarted, and has to hear from "
                    + (wait.nodes().isEmpty() ? "another node or its seeds" : names(wait.nodes()));
        case BETTER_LOG -> "this node has restarted, and lacks entries of " + names(wait.nodes());
      };
    }
    ElectionStatus status = raft.electionStatus();
    List<String> parts = new ArrayList<>(List.of("this node asks for votes"));
    if (!status.silent().isEmpty()) {
      parts.add("no answer from " + names(status.silent()));
    }
    if (!status.refusing().isEmpty()) {
      parts.add(
          "refused by " + names(status.refusing()) + " (recovering, ahead, or following another)");
    }
    if (!status.granting().isEmpty()) {
      parts.add("backed by " + names(status.granting()));
    }
    return String.join("; ", parts);
  }

  private String names(List<Long> nodes) {
    return nodes.stream().map(host.peers()::nameOf).sorted().collect(joining(", "));
  }

  private static String list(List<Long> groups) {
    int unnamed = groups.size() - MAX_RANGES_NAMED;
    return (groups.size() == 1 ? "range " : "ranges ")
        + groups.stream().limit(MAX_RANGES_NAMED).map(String::valueOf).collect(joining(", "))
        + (unnamed > 0 ? " and " + unnamed + " more" : "");
  }
}
