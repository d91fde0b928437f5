package io.tallyhall.cluster.directory;

import static io.tallyhall.cluster.directory.NodeReports.nodesOf;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.directory.DirectoryProtocol.StuckReplica;
import io.tallyhall.cluster.directory.NodeReports.StuckOn;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts into words what a range waits for, and what an operator can do about it. */
public final class WaitAdvice {
  private static final String ELECTION = "an election or a copy of its data, on %s";

  private final NodeReports reports;

  WaitAdvice(NodeReports reports) {
    this.reports = reports;
  }

  /** The one of the directory's two voters that may go on alone if they have no learner. */
  public static long tieBreaker(List<Long> pair) {
    return Collections.min(pair);
  }

  AdminReply.Wait waitForAMajority(RangeDescriptor group, boolean isDirectoryDown) {
    List<StuckOn> stuck = reports.stuckAmong(group, group.voters());
    return waitForAChoice(group, stuck)
        .or(() -> waitForAChoiceOfAVoter(group, stuck))
        .or(() -> waitForRenewal(group, group.voters(), stuck))
        .orElseGet(() -> explain(group, stuck, isDirectoryDown));
  }

  /** For a group that decides meanwhile. */
  Optional<AdminReply.Wait> waitOfARecoveringVoter(RangeDescriptor group, List<StuckOn> stuck) {
    return waitForAChoice(group, stuck)
        .or(() -> waitOfAStoppedVoter(group))
        .or(() -> waitForRenewal(group, List.of(), awaitingMembers(group, stuck)))
        .or(() -> waitForSilentNode(group, awaitingMembers(group, stuck)));
  }

  AdminReply.Wait waitForAMendedRelease(RangeDescriptor group) {
    return waitAfterAStop(group, "a mended release");
  }

  private Optional<AdminReply.Wait> waitOfAStoppedVoter(RangeDescriptor group) {
    return reports.stoppedVoters(group).isEmpty()
        ? Optional.empty()
        : Optional.of(waitAfterAStop(group, "a copy from another replica"));
  }

  private AdminReply.Wait waitAfterAStop(RangeDescriptor group, String remedy) {
    List<String> nodes = reports.stoppedVoters(group).stream().map(reports::name).sorted().toList();
    String text =
        "%s, since it has stopped on %s: %s"
            .formatted(remedy, String.join(", ", nodes), reports.lastStop(group).describe());
    return new AdminReply.Wait(group.group(), text, nodes, null);
  }

  AdminReply.Wait waitForAMerge(RangeDescriptor group) {
    String text = "the range before it, to finish or call off their merge on %s";
    return waitOf(group, group.voters(), text);
  }

  AdminReply.Wait waitForALeadersRenewal(RangeDescriptor group) {
    String text = "a leader that new callers can connect to: renew the certificate of %s";
    return waitOf(group, List.of(group.leader()), text);
  }

  AdminReply.Wait waitForALeader(RangeDescriptor group) {
    List<Long> down = reports.downAmong(group.voters());
    String text = "a new leader or, if its other nodes have no replica of it, for %1$s: %3$s";
    return down.isEmpty() ? waitOf(group, group.voters(), ELECTION) : waitOf(group, down, text);
  }

  AdminReply.Wait waitForAMajorityToStore(long group) {
    String leader = reports.name(requireNonNull(reports.stalledLeader(group)));
    String text =
        "a majority to store what %s has logged: its replicas are being copied, or their disks are slow or full"
            .formatted(leader);
    return new AdminReply.Wait(group, text, List.of(leader), null);
  }

  /** A report that names any other node is out of date: a leader has since told of its removal. */
  private static List<StuckOn> awaitingMembers(RangeDescriptor group, List<StuckOn> stuck) {
    return stuck.stream()
        .filter(each -> group.nodes().containsAll(each.stuck().unheard()))
        .toList();
  }

  AdminReply.Wait waitForRecords(RangeDescriptor group, List<Long> lacking) {
    return waitOf(
        group,
        lacking,
        "key records that are lost or unreadable on %s: mend the disk, start any other replica, or salvage");
  }

  AdminReply.Wait waitForTime(RangeDescriptor group) {
    return waitOf(
        group,
        List.of(group.leader()),
        "an agreed time: most of the clocks around %s disagree, are silent or have jumped ahead");
  }

  private AdminReply.Wait explain(
      RangeDescriptor group, List<StuckOn> stuck, boolean isDirectoryDown) {
    List<Long> down = reports.downAmong(group.voters());
    if (group.voters().size() == 2 && down.size() == 1) {
      long survivor = group.voters().stream().filter(reports::isUp).findAny().orElseThrow();
      return explainPair(group, down, survivor, isDirectoryDown);
    }
    if (2 * down.size() >= group.voters().size()) {
      return waitOf(group, down, "a majority of its replicas: %3$s or, if lost for good, salvage");
    }
    List<Long> cut =
        nodesOf(stuck, each -> each.damaged() && each.waitsFor() != ReplicaView.Wait.BEST_LOG);
    if (group.voters().size() == 1 && !cut.isEmpty()) {
      String text =
          "the newest data folder of %s, which runs on an old copy: put that back or, if it is lost for good, run backup --salvage";
      return waitOf(group, cut, text);
    }
    if (2 * cut.size() > group.voters().size()) {
      String text =
          "a salvage, since the disks of %s were damaged or old, and may all lack acknowledged decisions: run backup --salvage";
      return waitOf(group, cut.stream().sorted().toList(), text);
    }
    if (group.voters().size() == 1 && !nodesOf(stuck, WaitAdvice::awaitsWitnesses).isEmpty()) {
      String text =
          "word that the disk of %2$s, its only voter, is not an old copy: start the other nodes or, if the range has had no other voter since, vouch for %2$s";
      return advise(group, List.of(), text, group.voters().getFirst(), false);
    }
    boolean hasDamage =
        !nodesOf(stuck, StuckReplica::damaged).isEmpty()
            || !reports.votersLackingRecords(group).isEmpty();
    return waitForSilentNode(group, stuck)
        // A learner's vote is needed if its promotion is in the logs but not yet committed.
        .or(() -> waitForSilentNode(group, reports.stuckAmong(group, group.learners())))
        .or(() -> explainUncommittedPair(group, stuck, isDirectoryDown))
        .orElseGet(
            () ->
                down.isEmpty() || !hasDamage
                    ? waitOf(group, nodesOf(stuck, _ -> true), ELECTION)
                    : waitOf(
                        group,
                        down,
                        "%1$s, since another replica's disk was damaged or old: %3$s or, if lost for good, salvage"));
  }

  /** A group's only voter waits for nodes that are not members of it. */
  private static boolean awaitsWitnesses(StuckReplica stuck) {
    return stuck.waitsFor() == ReplicaView.Wait.PEERS && stuck.unheard().isEmpty();
  }

  /** It advises no vouch, since only the operator knows which folder ran in a trial. */
  private Optional<AdminReply.Wait> waitForAChoice(RangeDescriptor group, List<StuckOn> stuck) {
    return stuck.stream()
        .filter(each -> each.stuck().waitsFor() == ReplicaView.Wait.RIVALS)
        .max(Comparator.comparingInt(each -> each.stuck().unheard().size()))
        .map(
            each ->
                waitForAChoice(
                    group,
                    stuck,
                    each.node(),
                    each.stuck().unheard().stream().map(reports::name).toList()));
  }

  /** A trial's range may have members that never were, and advice on those would mislead. */
  private Optional<AdminReply.Wait> waitForAChoiceOfAVoter(
      RangeDescriptor group, List<StuckOn> stuck) {
    return group.voters().stream()
        .filter(voter -> !reports.rivalsOf(voter).isEmpty())
        .findFirst()
        .map(voter -> waitForAChoice(group, stuck, voter, reports.rivalsOf(voter)));
  }

  private AdminReply.Wait waitForAChoice(
      RangeDescriptor group, List<StuckOn> stuck, long node, List<String> rivals) {
    String remedy =
        nodesOf(stuck, StuckReplica::damaged).isEmpty()
            ? "stop the side that ran in a trial, keep its folders, and vouch for any node that still waits"
            : "one is also damaged or old, so put back the real, newest folders or, if those are lost for good, stop one side and run backup --salvage";
    String text =
        "a choice between the folders of %s on one side and %s on the other, which have different histories: %s"
            .formatted(reports.name(node), rivals.stream().sorted().collect(joining(", ")), remedy);
    List<String> both =
        Stream.concat(Stream.of(reports.name(node)), rivals.stream()).sorted().toList();
    return new AdminReply.Wait(group.group(), text, both, null);
  }

  /** Such a node runs and has its disk, so neither a vouch nor a salvage is called for. */
  private Optional<AdminReply.Wait> waitForRenewal(
      RangeDescriptor group, List<Long> needed, List<StuckOn> stuck) {
    Stream<Long> unheard = stuck.stream().flatMap(each -> each.stuck().unheard().stream());
    List<Long> nodes =
        Stream.concat(needed.stream(), unheard).distinct().filter(reports::isExpired).toList();
    String text =
        "a connection that an expired certificate prevents: restart %s with a renewed one";
    long gone =
        reports.downAmong(group.voters()).stream().filter(node -> !reports.isExpired(node)).count();
    boolean helps = !nodes.isEmpty() && 2 * gone < group.voters().size();
    return helps ? Optional.of(waitOf(group, nodes, text)) : Optional.empty();
  }

  private Optional<AdminReply.Wait> waitForSilentNode(RangeDescriptor group, List<StuckOn> stuck) {
    String text = "%1$s, which %2$s has to hear from: %3$s or, if lost for good, vouch for %2$s";
    return stuck.stream()
        .filter(each -> !reports.downAmong(each.stuck().unheard()).isEmpty())
        .filter(each -> !each.stuck().damaged() || hasSoundMajority(group))
        .min(Comparator.comparing(each -> each.stuck().damaged()))
        .map(
            each ->
                advise(group, reports.downAmong(each.stuck().unheard()), text, each.node(), false));
  }

  private boolean hasSoundMajority(RangeDescriptor group) {
    List<Long> voters = group.voters();
    int damaged = nodesOf(reports.stuckAmong(group, voters), StuckReplica::damaged).size();
    return 2 * (reports.downAmong(voters).size() + damaged) < voters.size();
  }

  /**
   * A change of voters counts from when it is logged, and the descriptor has only those applied.
   */
  private Optional<AdminReply.Wait> explainUncommittedPair(
      RangeDescriptor group, List<StuckOn> stuck, boolean isDirectoryDown) {
    for (StuckOn each : stuck) {
      List<Long> pair = each.stuck().electors();
      if (pair.size() == 2 && pair.contains(each.node()) && !reports.downAmong(pair).isEmpty()) {
        return Optional.of(
            explainPair(group, reports.downAmong(pair), each.node(), isDirectoryDown));
      }
    }
    return Optional.empty();
  }

  private AdminReply.Wait explainPair(
      RangeDescriptor group, List<Long> down, long survivor, boolean isDirectoryDown) {
    if (!nodesOf(reports.stuckAmong(group, group.nodes()), StuckReplica::damaged).isEmpty()) {
      return waitOf(group, down, "its other replica, since a disk was damaged or old: %3$s");
    }
    if (!down.containsAll(reports.downAmong(group.learners()))) {
      String text =
          "its other replica, or the learner that may have been given a vote, since the two may have decided without the third: %3$s or, if lost for good, salvage";
      return waitOf(group, reports.downAmong(group.nodes()), text);
    }
    if (group.learners().isEmpty()) {
      boolean isDirectory = group.group() == Groups.DIRECTORY;
      if (isDirectory && survivor != tieBreaker(List.of(survivor, down.getFirst()))) {
        String text =
            "its other replica, the only one that may go on alone: %3$s or, if lost for good, salvage";
        return waitOf(group, down, text);
      } else if (!isDirectory && isDirectoryDown) {
        return waitOf(
            group, down, "its other replica: %3$s, or first bring back the directory (range 0)");
      }
    }
    String text = "its other replica: %3$s or, if lost for good, vouch for %2$s alone";
    return advise(group, down, text, survivor, true);
  }

  private AdminReply.Wait waitOf(RangeDescriptor group, List<Long> nodes, String text) {
    return waitOf(group, nodes, text, null);
  }

  private AdminReply.Wait advise(
      RangeDescriptor group, List<Long> nodes, String text, long vouchFor, boolean alone) {
    var advice = new AdminReply.Advice(reports.name(vouchFor), alone);
    return waitOf(group, nodes, text + ", which can lose charges", advice);
  }

  /** The text may name the nodes, the one to vouch for, and how to bring the nodes back. */
  private AdminReply.Wait waitOf(
      RangeDescriptor group, List<Long> nodes, String text, AdminReply.@Nullable Advice advice) {
    String awaited = nodes.stream().map(this::describe).collect(joining(", "));
    String vouchFor = advice == null ? "" : advice.node();
    return new AdminReply.Wait(
        group.group(),
        text.formatted(awaited, vouchFor, howToBringBack(nodes)),
        nodes.stream().map(reports::name).toList(),
        advice);
  }

  private String howToBringBack(List<Long> nodes) {
    return nodes.stream()
        .collect(
            groupingBy(
                node ->
                    reports.isReplaced(node)
                        ? "put back %s (not a copy; keep the new folder too)"
                        : "start %s",
                TreeMap::new,
                mapping(this::describe, joining(", "))))
        .entrySet()
        .stream()
        .map(same -> same.getKey().formatted(same.getValue()))
        .collect(joining(", "));
  }

  private String describe(long node) {
    return (reports.isReplaced(node) ? "the former disk of " : "") + reports.name(node);
  }
}
