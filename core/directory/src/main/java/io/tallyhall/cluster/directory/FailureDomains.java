package io.tallyhall.cluster.directory;

import static java.util.stream.Collectors.toMap;

import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.routes.RangeDescriptor;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** The zones and the hosts of a cluster's nodes, each of which may fail as one. */
public final class FailureDomains {
  /** With fewer, no placement outlives the loss of every one. */
  private static final int FEWEST = 3;

  private final List<Map<Long, String>> levels;
  private final Map<Long, String> names;
  private final Map<Long, String> zones;

  /** The members are those that may keep replicas. */
  public FailureDomains(Collection<Member> members) {
    names = members.stream().collect(toMap(Member::id, Member::name));
    zones = members.stream().collect(toMap(Member::id, Member::zone));
    Map<Long, String> hosts = members.stream().collect(toMap(Member::id, Member::host));
    levels = Stream.of(zones, hosts).filter(FailureDomains::areEnough).toList();
  }

  /** Whether the loss of one zone or host would stop the group, which a better placement avoids. */
  boolean endanger(RangeDescriptor group) {
    return levels.stream().flatMap(domains -> neededBy(group, domains)).findAny().isPresent();
  }

  /** A sentence for each named zone that may not go, where no placement could change that. */
  Stream<String> risksTo(List<RangeDescriptor> groups) {
    if (areEnough(zones) || zones.values().stream().allMatch(Member.UNNAMED_ZONE::equals)) {
      return Stream.empty();
    }
    return groups.stream()
        .flatMap(group -> neededBy(group, zones))
        .filter(zone -> !zone.equals(Member.UNNAMED_ZONE))
        .distinct()
        .sorted()
        .map(
            "zone %s has most of some ranges' replicas; run nodes in three zones, or name no zones"
                ::formatted);
  }

  private static boolean areEnough(Map<Long, String> domains) {
    return Set.copyOf(domains.values()).size() >= FEWEST;
  }

  private Stream<String> neededBy(RangeDescriptor group, Map<Long, String> domains) {
    // Two lanes of one node share its vote.
    Collection<Long> nodes =
        group.voters().stream()
            .collect(toMap(id -> names.getOrDefault(id, "gone " + id), id -> id, (one, _) -> one))
            .values();
    int voters = nodes.size();
    List<String> used = nodes.stream().map(domains::get).filter(Objects::nonNull).toList();
    return used.stream()
        .filter(one -> voters >= FEWEST && 2 * Collections.frequency(used, one) >= voters);
  }
}
