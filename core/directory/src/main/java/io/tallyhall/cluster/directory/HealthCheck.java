package io.tallyhall.cluster.directory;

import static io.tallyhall.cluster.directory.NodeReports.MAX_WAITS;
import static io.tallyhall.cluster.directory.NodeReports.nodesOf;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.directory.DirectoryProtocol.StuckReplica;
import io.tallyhall.cluster.directory.NodeReports.StuckOn;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out which ranges cannot decide, and what each waits for, from what their nodes say. */
public final class HealthCheck {
  private final NodeReports reports;
  private final WaitAdvice advice;
  private final FailureDomains domains;
  private final Set<Long> leaderless;

  /** The {@code leaderless} ranges are those that a {@link LeaderInquiry} has just found. */
  public HealthCheck(NodeReports reports, FailureDomains domains, Set<Long> leaderless) {
    this.reports = reports;
    this.advice = new WaitAdvice(reports);
    this.domains = domains;
    this.leaderless = leaderless;
  }

  public AdminReply.Health health(
      int nodes,
      List<RangeDescriptor> groups,
      int wantedReplicas,
      @Nullable String directoryLeader) {
    int ranges = 0;
    int underReplicated = 0;
    boolean directoryUnderReplicated = false;
    int moving = 0;
    int unavailable = 0;
    List<AdminReply.Wait> waits = new ArrayList<>();
    List<AdminReply.Wait> recovering = new ArrayList<>();
    groups = groups.stream().map(this::withEachDeadNodeOnce).toList();
    Set<Long> stopped = withoutMajority(groups);
    for (RangeDescriptor group : groups) {
      int live = reports.liveVoters(group);
      List<StuckOn> stuck = reports.stuckAmong(group, group.voters());
      boolean isRange = group.group() != Groups.DIRECTORY;
      List<Long> lacking = reports.votersLackingRecords(group);
      long missing =
          Stream.of(
                  lacking,
                  reports.stoppedVoters(group),
                  nodesOf(stuck, HealthCheck::isRecovering),
                  reports.liveVotersBehind(group))
              .flatMap(List::stream)
              .distinct()
              .count();
      boolean isShort =
          live - missing < Math.max(wantedReplicas, group.voters().size())
              || domains.endanger(group);
      ranges += isRange ? 1 : 0;
      underReplicated += isRange && isShort ? 1 : 0;
      directoryUnderReplicated |= !isRange && isShort;
      moving += group.learners().isEmpty() ? 0 : 1;
      Supplier<AdminReply.Wait> wait = whyUnavailable(group, stopped);
      if (wait != null) {
        unavailable += isRange ? 1 : 0;
        if (waits.size() < MAX_WAITS) {
          waits.add(wait.get());
        }
      } else if (recovering.size() < MAX_WAITS) {
        advice.waitOfARecoveringVoter(group, stuck).ifPresent(recovering::add);
      }
    }
    for (long child : reports.stalledOutside(groups)) {
      ranges++;
      underReplicated++;
      unavailable++;
      if (waits.size() < MAX_WAITS) {
        waits.add(advice.waitForAMajorityToStore(child));
      }
    }
    return new AdminReply.Health(
        nodes,
        reports.nodesUp(),
        ranges,
        underReplicated,
        directoryUnderReplicated,
        moving,
        reports.merging(),
        unavailable,
        directoryLeader,
        waits,
        recovering,
        reports.slow(),
        reports.expiredNames(),
        Stream.concat(domains.risksTo(groups), reports.risks()).limit(MAX_WAITS).toList());
  }

  /** Two lanes share their node's vote while one replaces the other, so the rest are a majority. */
  private RangeDescriptor withEachDeadNodeOnce(RangeDescriptor group) {
    if (group.voters().size() % 2 == 1) {
      return group;
    }
    Set<String> dead = new HashSet<>();
    List<Long> voters =
        group.voters().stream()
            .filter(voter -> reports.isUp(voter) || dead.add(reports.name(voter)))
            .toList();
    return new RangeDescriptor(
        group.group(),
        group.bounds(),
        group.generation(),
        group.term(),
        group.leader(),
        voters,
        group.learners());
  }

  /** Null if it decides. Only the first waits are put into words. */
  private @Nullable Supplier<AdminReply.Wait> whyUnavailable(
      RangeDescriptor group, Set<Long> withoutMajority) {
    List<Long> lacking = reports.votersLackingRecords(group);
    boolean isRange = group.group() != Groups.DIRECTORY;
    if (hasStopped(group, withoutMajority)) {
      return () -> advice.waitForAMendedRelease(group);
    } else if (isSealed(group)) {
      return () -> advice.waitForAMerge(group);
    } else if (withoutMajority.contains(group.group())) {
      return () -> advice.waitForAMajority(group, withoutMajority.contains(Groups.DIRECTORY));
    } else if (!lacking.isEmpty() && lacking.size() == reports.liveVoters(group)) {
      return () -> advice.waitForRecords(group, lacking);
    } else if (isRange && reports.lacksTime(group.leader())) {
      return () -> advice.waitForTime(group);
    } else if (isRange && reports.isUp(group.leader()) && reports.isExpired(group.leader())) {
      return () -> advice.waitForALeadersRenewal(group);
    } else if (reports.stalledLeader(group.group()) != null) {
      return () -> advice.waitForAMajorityToStore(group.group());
    } else if (leaderless.contains(group.group())) {
      return () -> advice.waitForALeader(group);
    }
    return null;
  }

  /** Too few voters that run and may vote are told of first, since no release would mend that. */
  private boolean hasStopped(RangeDescriptor group, Set<Long> withoutMajority) {
    if (reports.stoppedVoters(group).isEmpty() || !withoutMajority.contains(group.group())) {
      return false;
    }
    List<StuckOn> stuck = reports.stuckAmong(group, group.voters());
    int voting = reports.liveVoters(group) - nodesOf(stuck, HealthCheck::isRecovering).size();
    return 2 * voting > group.voters().size();
  }

  /** By the word of its leader. */
  private boolean isSealed(RangeDescriptor group) {
    for (StuckOn each : reports.stuckAmong(group, group.voters())) {
      RangeDescriptor known = each.stuck().descriptor();
      if (each.stuck().waitsFor() == ReplicaView.Wait.MERGE
          && known != null
          && known.leader() == each.node()
          && known.generation() >= group.generation()) {
        return true;
      }
    }
    return false;
  }

  /** A leader without a majority steps down within a second, so its own report outweighs theirs. */
  private Set<Long> withoutMajority(List<RangeDescriptor> groups) {
    Set<Long> led = reports.led(groups);
    Set<Long> without = new HashSet<>();
    for (RangeDescriptor group : groups) {
      List<StuckOn> stuck = reports.stuckAmong(group, group.voters());
      int unable =
          led.contains(group.group())
              ? nodesOf(stuck, HealthCheck::isRecovering).size()
              : stuck.size() + unheardAfterARestart(group, stuck);
      if (2 * (reports.liveVoters(group) - unable) <= group.voters().size()) {
        without.add(group.group());
      }
    }
    return without;
  }

  /** Running voters that report no trouble, yet do not answer: they may have no replica. */
  private int unheardAfterARestart(RangeDescriptor group, List<StuckOn> stuck) {
    List<Long> reported = nodesOf(stuck, _ -> true);
    return (int)
        stuck.stream()
            .filter(
                each ->
                    each.node() == group.leader()
                        || each.stuck().waitsFor() == ReplicaView.Wait.PEERS)
            .flatMap(each -> each.stuck().unheard().stream())
            .distinct()
            .filter(node -> reports.isUp(node) && !reported.contains(node))
            .filter(group.voters()::contains)
            .count();
  }

  private static boolean isRecovering(StuckReplica stuck) {
    return stuck.waitsFor().isRecovery();
  }
}
