package io.tallyhall.cluster.directory;

import static java.util.stream.Collectors.toCollection;

import io.tallyhall.cluster.directory.DirectoryProtocol.Ids;
import io.tallyhall.cluster.directory.DirectoryProtocol.Report;
import io.tallyhall.cluster.directory.DirectoryProtocol.StuckReplica;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.platform.Peers;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.replication.host.ReplicaHost;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks a range's voters whether any of them knows a leader. Their reports cannot tell: those are of
 * different ages, and a voter that has lost its replica reports no trouble.
 */
public final class LeaderInquiry {
  private static final RpcMethod<Ids, Ids> KNOWS_LEADERS =
      new RpcMethod<>("knows-leaders", Ids.class, Ids.class);
  private static final long TIMEOUT_MILLIS = 200;

  private final RpcEndpoint rpc;

  LeaderInquiry(RpcEndpoint rpc, ReplicaHost host) {
    this.rpc = rpc;
    rpc.serve(
        KNOWS_LEADERS,
        asked -> new Ids(asked.ids().stream().filter(id -> hasLeader(host.view(id))).toList()));
  }

  /**
   * The ranges of which some replica has reported that it knows no leader, and none that it leads.
   */
  public static Set<Long> doubtedIn(Collection<Report> reports) {
    Set<Long> doubted =
        reports.stream()
            .flatMap(report -> report.stuck().stream())
            .filter(stuck -> stuck.waitsFor() == ReplicaView.Wait.LEADER)
            .map(StuckReplica::group)
            .collect(toCollection(TreeSet::new));
    doubted.remove(Groups.DIRECTORY);
    reports.forEach(report -> report.led().forEach(range -> doubted.remove(range.group())));
    return doubted;
  }

  /**
   * Up to a page of the doubted ranges. A split's child is not listed until it has had a leader.
   *
   * @param orphans those whose listed leader is down
   */
  static List<RangeDescriptor> rangesToAskAbout(
      Collection<Report> reports,
      Stream<RangeDescriptor> orphans,
      LongFunction<@Nullable RangeDescriptor> listed) {
    Set<Long> doubted = doubtedIn(reports);
    orphans.forEach(range -> doubted.add(range.group()));
    Stream<@Nullable RangeDescriptor> reported =
        reports.stream()
            .flatMap(report -> report.stuck().stream())
            .filter(stuck -> doubted.contains(stuck.group()))
            .map(StuckReplica::descriptor);
    Map<Long, RangeDescriptor> newest = new TreeMap<>();
    Stream.concat(doubted.stream().map(listed::apply), reported)
        .filter(Objects::nonNull)
        .forEach(
            range ->
                newest.merge(
                    range.group(),
                    range,
                    (old, now) -> now.generation() > old.generation() ? now : old));
    return newest.values().stream().limit(DirectoryProtocol.PAGE).toList();
  }

  /** Gives those of the ranges whose running voters have all answered that they know no leader. */
  void ask(List<RangeDescriptor> ranges, LongPredicate isUp, Consumer<Set<Long>> done) {
    Map<Long, List<Long>> groupsByVoter = new TreeMap<>();
    Set<Long> leaderless = new TreeSet<>();
    for (RangeDescriptor range : ranges) {
      for (long voter : range.voters().stream().filter(isUp::test).toList()) {
        groupsByVoter.computeIfAbsent(voter, _ -> new ArrayList<>()).add(range.group());
        leaderless.add(range.group());
      }
    }
    Set<Long> unheard = new TreeSet<>(groupsByVoter.keySet());
    if (unheard.isEmpty()) {
      done.accept(leaderless);
    }
    groupsByVoter.forEach(
        (voter, groups) ->
            rpc.call(
                voter,
                KNOWS_LEADERS,
                new Ids(groups),
                TIMEOUT_MILLIS,
                known -> {
                  (known == null ? groups : known.ids()).forEach(leaderless::remove);
                  if (unheard.remove(voter) && unheard.isEmpty()) {
                    done.accept(leaderless);
                  }
                }));
  }

  private static boolean hasLeader(@Nullable ReplicaView view) {
    return view != null && view.leader() != Peers.NOBODY;
  }
}
