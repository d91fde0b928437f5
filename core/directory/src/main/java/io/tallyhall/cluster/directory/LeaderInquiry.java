package io.tallyhall.cluster.directory;

import io.tallyhall.cluster.directory.DirectoryProtocol.Ids;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.platform.Peers;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.replication.host.ReplicaHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks a range's voters whether any of them knows a leader. Their reports cannot tell: those are of
 * different ages, and a voter that has lost its replica reports no trouble.
 */
public final class LeaderInquiry {
  private static final RpcMethod<Ids, Ids> KNOWS_LEADERS =
      new RpcMethod<>("knows-leaders", Ids.class, Ids.class);
  private static final long TIMEOUT_MILLIS = 200;

  private LeaderInquiry() {}

  static void serve(RpcEndpoint rpc, ReplicaHost host) {
    rpc.serve(
        KNOWS_LEADERS,
        asked -> new Ids(asked.ids().stream().filter(id -> hasLeader(host.view(id))).toList()));
  }

  /** The ranges that may have no leader, by the reports of the running nodes. */
  public static List<RangeDescriptor> doubted(List<RangeDescriptor> ranges, NodeReports reports) {
    return ranges.stream()
        .filter(range -> range.group() != Groups.DIRECTORY && reports.doubtTheLeaderOf(range))
        .limit(DirectoryProtocol.PAGE)
        .toList();
  }

  /**
   * Gives those of the ranges for which a voter answers, and none knows a leader. A voter that does
   * not answer may know the listed one, unless that is down.
   */
  public static void ask(
      RpcEndpoint rpc,
      List<RangeDescriptor> ranges,
      NodeReports reports,
      Consumer<Set<Long>> done) {
    Map<Long, List<RangeDescriptor>> byVoter = new TreeMap<>();
    for (RangeDescriptor range : ranges) {
      for (long voter : range.voters().stream().filter(reports::isUp).toList()) {
        byVoter.computeIfAbsent(voter, _ -> new ArrayList<>()).add(range);
      }
    }
    Set<Long> answered = new TreeSet<>();
    Set<Long> led = new TreeSet<>();
    Set<Long> unheard = new TreeSet<>(byVoter.keySet());
    if (unheard.isEmpty()) {
      done.accept(Set.of());
    }
    byVoter.forEach(
        (voter, asked) ->
            rpc.call(
                voter,
                KNOWS_LEADERS,
                new Ids(asked.stream().map(RangeDescriptor::group).toList()),
                TIMEOUT_MILLIS,
                known -> {
                  for (RangeDescriptor range : asked) {
                    if (known == null
                        ? reports.isUp(range.leader())
                        : known.ids().contains(range.group())) {
                      led.add(range.group());
                    } else if (known != null) {
                      answered.add(range.group());
                    }
                  }
                  if (unheard.remove(voter) && unheard.isEmpty()) {
                    answered.removeAll(led);
                    done.accept(answered);
                  }
                }));
  }

  private static boolean hasLeader(@Nullable ReplicaView view) {
    return view != null && view.leader() != Peers.NOBODY;
  }
}
