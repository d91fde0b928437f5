package io.tallyhall.cluster.clock;

import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The nodes whose clocks count, and which of them are enough. The nodes of one machine have one
 * clock, and the machines of one zone may have one source of time. Either may be most of the nodes
 * and still a minority of every range, so a majority must be one of machines and of zones too.
 *
 * @param places of every voter by its address, this node included, whether or not it answers
 * @param witnessARange whether those nodes can vouch for the time of a range that is here
 */
public record Electorate(
    String self, Map<String, Place> places, Predicate<Set<String>> witnessARange) {
  /** With fewer zones, most of each range is in one of them anyway. */
  private static final int FEWEST_ZONES = 3;

  /** Where a node runs. */
  public record Place(String zone, String host) {}

  /** What a cluster of one node goes by. */
  Electorate onlySelf() {
    return new Electorate(self, Map.of(self, Objects.requireNonNull(places.get(self))), _ -> false);
  }

  int size() {
    return places.size();
  }

  boolean isMajority(Set<String> nodes) {
    return 2 * nodes.size() > size() && leastLead(nodes) > 0;
  }

  /** One machine of two is not. */
  boolean isHalfOrMore(Set<String> nodes) {
    return 2 * nodes.size() >= size() && leastLead(nodes) >= (machines(nodes) > 1 ? 0 : 1);
  }

  /** As one machine of two is, if it has most of the nodes. */
  boolean isNearlyAMajority(Set<String> nodes) {
    return 2 * nodes.size() > size() && leastLead(nodes) >= 0;
  }

  long machines(Set<String> nodes) {
    return count(nodes, Place::host);
  }

  /** By how many machines or zones they outnumber those that have none of them. */
  private long leastLead(Set<String> nodes) {
    long lead = 2 * machines(nodes) - machines(places.keySet());
    long zones = count(places.keySet(), Place::zone);
    return zones < FEWEST_ZONES ? lead : Math.min(lead, 2 * count(nodes, Place::zone) - zones);
  }

  private long count(Collection<String> nodes, Function<Place, String> domain) {
    return nodes.stream().map(places::get).map(domain).distinct().count();
  }
}
