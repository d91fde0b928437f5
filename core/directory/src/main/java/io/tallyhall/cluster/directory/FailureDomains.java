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
import java.util.function.Function;
import java.util.stream.Stream;

/** The zones and the hosts of a cluster's nodes, each of which may fail as one. */
public final class FailureDomains {
  /** With fewer, no placement outlives the loss of every one. */
  private static final int FEWEST = 3;

  private final List<Map<Long, String>> levels;
  private final Map<Long, String> names;

  /** The members are those that may keep replicas. */
  public FailureDomains(Collection<Member> members) {
    names = members.stream().collect(toMap(Member::id, Member::name));
    levels =
        Stream.<Function<Member, String>>of(Member::zone, Member::host)
            .map(domain -> members.stream().collect(toMap(Member::id, domain)))
            .filter(domains -> Set.copyOf(domains.values()).size() >= FEWEST)
            .toList();
  }

  /** Whether the loss of one zone or host would stop the group, which a better placement avoids. */
  boolean endanger(RangeDescriptor group) {
    // Two lanes of one node share its vote.
    Collection<Long> nodes =
        group.voters().stream()
            .collect(toMap(id -> names.getOrDefault(id, "gone " + id), id -> id, (one, _) -> one))
            .values();
    int voters = nodes.size();
    for (Map<Long, String> domains : levels) {
      List<String> used = nodes.stream().map(domains::get).filter(Objects::nonNull).toList();
      if (used.stream().anyMatch(one -> 2 * Collections.frequency(used, one) >= voters)
          && voters >= FEWEST) {
        return true;
      }
    }
    return false;
  }
}
