package io.tallyhall.cluster.directory;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.directory.DirectoryProtocol.Report;
import io.tallyhall.cluster.directory.DirectoryProtocol.Stuck;
import io.tallyhall.cluster.routes.Descriptor;
import io.tallyhall.replication.ReplicaHost;
import io.tallyhall.replication.ReplicaView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Works out which ranges cannot decide, and what each waits for, from what their nodes say. */
public final class Diagnosis {
  private static final int MAX_WAITS = 100;

  private record StuckOn(long node, Stuck stuck) {}

  private final LongFunction<String> names;
  private final Set<Long> up = new HashSet<>();
  private final Set<Long> timeless = new HashSet<>();
  private final Map<Long, List<StuckOn>> stuckByGroup = new HashMap<>();

  public Diagnosis(LongFunction<String> names) {
    this.names = names;
  }

  /** Notes a running node. All others count as down. */
  public void up(long node, @Nullable Report report) {
    up.add(node);
    if (report == null) {
      return;
    }
    if (!report.knowsTime()) {
      timeless.add(node);
    }
    for (Stuck each : report.stuck()) {
      stuckByGroup
          .computeIfAbsent(each.group(), _ -> new ArrayList<>())
          .add(new StuckOn(node, each));
    }
  }

  public AdminReply.Health health(
      int nodes, List<Descriptor> groups, int wantedReplicas, @Nullable String directoryLeader) {
    int ranges = 0;
    int underReplicated = 0;
    int moving = 0;
    int unavailable = 0;
    List<AdminReply.Wait> waits = new ArrayList<>();
    for (Descriptor group : groups) {
      int live = 0;
      for (long voter : group.voters()) {
        live += up.contains(voter) ? 1 : 0;
      }
      List<StuckOn> stuck = new ArrayList<>(stuckByGroup.getOrDefault(group.group(), List.of()));
      stuck.removeIf(each -> !group.voters().contains(each.node()));
      ranges += group.group() == ReplicaHost.DIRECTORY ? 0 : 1;
      underReplicated += live < Math.max(wantedReplicas, group.voters().size()) ? 1 : 0;
      moving += group.learners().isEmpty() ? 0 : 1;
      boolean isRange = group.group() != ReplicaHost.DIRECTORY;
      boolean noMajority = 2 * (live - stuck.size()) <= group.voters().size();
      if (noMajority || (isRange && timeless.contains(group.leader()))) {
        unavailable += isRange ? 1 : 0;
        if (waits.size() < MAX_WAITS) {
          waits.add(noMajority ? explain(group, stuck) : waitForTime(group));
        }
      }
    }
    return new AdminReply.Health(
        nodes, up.size(), ranges, underReplicated, moving, unavailable, directoryLeader, waits);
  }

  private AdminReply.Wait waitForTime(Descriptor group) {
    return waitOf(
        group,
        List.of(group.leader()),
        "an agreed time: most of the clocks around %s disagree, are silent or have jumped ahead",
        "");
  }

  private AdminReply.Wait explain(Descriptor group, List<StuckOn> stuck) {
    List<Long> down = group.voters().stream().filter(voter -> !up.contains(voter)).toList();
    if (group.voters().size() == 2 && down.size() == 1) {
      long survivor = group.voters().stream().filter(up::contains).findAny().orElseThrow();
      return waitOf(
          group,
          down,
          "its other replica: start %1$s or, if that disk is lost for good, vouch for %2$s alone",
          names.apply(survivor));
    }
    if (2 * down.size() >= group.voters().size()) {
      return waitOf(group, down, "a majority of its replicas: start %s", "");
    }
    for (StuckOn each : stuck) {
      String restarted = names.apply(each.node());
      if (each.stuck().waitsFor() == ReplicaView.Wait.PEERS) {
        return waitOf(
            group,
            each.stuck().unheard(),
            "%1$s, unheard since %2$s restarted: start %1$s, or vouch for %2$s",
            restarted);
      }
      if (each.stuck().waitsFor() == ReplicaView.Wait.BEST_LOG && !down.isEmpty()) {
        return waitOf(
            group,
            down,
            "a newer log than %2$s restarted with: start %1$s, or vouch for %2$s",
            restarted);
      }
    }
    for (StuckOn each : stuck) {
      if (each.stuck().waitsFor() == ReplicaView.Wait.SNAPSHOT && !down.isEmpty()) {
        return waitOf(
            group,
            down,
            "a copy of its data on %2$s, which needs a leader: start %1$s, or vouch for %2$s",
            names.apply(each.node()));
      }
    }
    List<Long> waiting = stuck.stream().map(StuckOn::node).toList();
    return waitOf(group, waiting, "an election or a copy of its data, on %s", "");
  }

  private AdminReply.Wait waitOf(Descriptor group, List<Long> nodes, String text, String other) {
    List<String> named = nodes.stream().map(names::apply).toList();
    return new AdminReply.Wait(
        group.group(), text.formatted(String.join(", ", named), other), named);
  }
}
