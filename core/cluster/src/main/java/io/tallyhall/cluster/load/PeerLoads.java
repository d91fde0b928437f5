package io.tallyhall.cluster.load;

import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.Millis;
import io.tallyhall.platform.Clock;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The few other nodes whose load this node knows: its companions, from their own word, and the
 * latest sample from the directory. Placement chooses only among these.
 */
public final class PeerLoads {
  /** A node and its load. */
  public record Neighbour(Member member, Load load) {}

  /**
   * The directory's view of the whole cluster.
   *
   * @param gone silent companions that were removed, or replaced by an empty node of their name
   */
  public record Overview(
      int members, double meanLed, double meanApplied, List<Neighbour> sample, List<Long> gone) {
    static final Overview NONE = new Overview(0, 0, 0, List.of(), List.of());
  }

  private static final long FIRST_HAND_MILLIS = 2_500;

  private record Heard(Load load, long atMillis) {}

  private final Clock clock;
  private final AddressBook book;
  private final Map<Long, Heard> firstHand = new TreeMap<>();
  private Overview overview = Overview.NONE;

  public PeerLoads(Clock clock, AddressBook book) {
    this.clock = clock;
    this.book = book;
  }

  public void hear(long node, Load load) {
    firstHand.put(node, new Heard(load, Millis.now(clock)));
  }

  public void hear(Overview latest) {
    overview = latest;
    book.learn(latest.sample().stream().map(Neighbour::member).toList());
  }

  public Overview overview() {
    return overview;
  }

  /** The neighbours that answer, by id. */
  public Map<Long, Neighbour> all() {
    long now = Millis.now(clock);
    firstHand.values().removeIf(heard -> now - heard.atMillis() > FIRST_HAND_MILLIS);
    Map<Long, Neighbour> neighbours = new TreeMap<>();
    overview.sample().forEach(neighbour -> neighbours.put(neighbour.member().id(), neighbour));
    firstHand.forEach(
        (id, heard) -> {
          Member member = book.member(id);
          if (member != null) {
            neighbours.put(id, new Neighbour(member, heard.load()));
          }
        });
    neighbours.keySet().removeIf(id -> id == book.self().id() || !book.isReachable(id));
    return neighbours;
  }

  /**
   * The led rate of a mean node. The directory's figure lags when load sets in, and is missing
   * while it is down, so the neighbours' mean stands in when it is higher.
   */
  public double meanLed(Load own) {
    Collection<Neighbour> neighbours = all().values();
    double total = own.led() + neighbours.stream().mapToDouble(each -> each.load().led()).sum();
    return Math.max(overview.meanLed(), total / (neighbours.size() + 1));
  }
}
