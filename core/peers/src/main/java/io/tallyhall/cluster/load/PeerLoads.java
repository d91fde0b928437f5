package io.tallyhall.cluster.load;

import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.platform.Clock;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/**
 * The few other nodes whose load this node knows: its peers, from their heartbeats, and the latest
 * sample from the directory. Placement chooses only among these.
 */
public final class PeerLoads {
  /** A node and its load. */
  public record MemberLoad(Member member, Load load) {}

  /**
   * The directory's view of the whole cluster.
   *
   * @param members how many nodes it has, whatever their lanes
   * @param down how many of those it counts as down
   * @param able how many of them are up and {@linkplain Load#canLead can lead}
   * @param outageMillis how long ago many members may have fallen silent together; 0 if none did
   * @param gone silent peers that were removed, or replaced by an empty node of their name
   */
  public record Overview(
      int members,
      int down,
      int able,
      long outageMillis,
      double meanLed,
      double meanApplied,
      double meanCost,
      List<MemberLoad> sample,
      List<Long> gone) {
    static final Overview NONE = new Overview(0, 0, 0, 0, 0, 0, 0, List.of(), List.of());

    /** The same for another node, since {@code gone} is each node's own. */
    public Overview withGone(List<Long> peers) {
      return new Overview(
          members, down, able, outageMillis, meanLed, meanApplied, meanCost, sample, peers);
    }
  }

  /** A mean node. */
  public record Mean(double led, double cost) {}

  private static final long FIRST_HAND_MILLIS = 2_500;

  private record Heard(Load load, long atMillis) {}

  private final Clock clock;
  private final AddressBook book;
  private final Map<Long, Heard> firstHand = new TreeMap<>();
  private final Set<Long> needingHelp = new HashSet<>();
  private Overview overview = Overview.NONE;
  private long overviewMillis;

  public PeerLoads(Clock clock, AddressBook book) {
    this.clock = clock;
    this.book = book;
  }

  public void hear(long node, Load load) {
    firstHand.put(node, new Heard(load, clock.monotonicMillis()));
  }

  public void hearOfLeaving(long node, boolean needsHelp) {
    if (needsHelp) {
      needingHelp.retainAll(firstHand.keySet());
      needingHelp.add(node);
    } else {
      needingHelp.remove(node);
    }
  }

  /** That peer drains, but is too full to keep up with its ranges, so it may not know them all. */
  public boolean needsHelpToLeave(long node) {
    return needingHelp.contains(node);
  }

  /** See {@link Load#standsIn}. False if its load is unknown. */
  public boolean standsIn(long node) {
    MemberLoad known = all().get(node);
    return known != null && known.load().standsIn();
  }

  public void hear(Overview latest) {
    overview = latest;
    overviewMillis = clock.monotonicMillis();
    book.learn(latest.sample().stream().map(MemberLoad::member).toList());
  }

  public Overview overview() {
    return overview;
  }

  /** When the wide outage that the directory last told of began. */
  public OptionalLong outageBeganMillis() {
    return overview.outageMillis() == 0
        ? OptionalLong.empty()
        : OptionalLong.of(overviewMillis - overview.outageMillis());
  }

  /** The known nodes that answer, by id. */
  public Map<Long, MemberLoad> all() {
    long now = clock.monotonicMillis();
    firstHand.values().removeIf(heard -> now - heard.atMillis() > FIRST_HAND_MILLIS);
    Map<Long, MemberLoad> nearby = new TreeMap<>();
    overview.sample().forEach(peer -> nearby.put(peer.member().id(), peer));
    firstHand.forEach(
        (id, heard) -> {
          Member member = book.member(id);
          if (member != null) {
            nearby.put(id, new MemberLoad(member, heard.load()));
          }
        });
    nearby.keySet().removeIf(id -> id == book.selfId() || !book.isReachable(id));
    return nearby;
  }

  /**
   * The directory's means lag when load sets in, and are missing while it is down, so the known
   * nodes' stand in when they are higher.
   */
  public Mean mean(Load own) {
    double led = own.led();
    double cost = own.cost();
    Collection<MemberLoad> nearby =
        all().values().stream().filter(each -> !each.load().spare()).toList();
    for (MemberLoad each : nearby) {
      led += each.load().led();
      cost += each.load().cost();
    }
    int count = nearby.size() + 1;
    return new Mean(
        Math.max(overview.meanLed(), led / count), Math.max(overview.meanCost(), cost / count));
  }

  /** Of this node and the known ones, with what they must be ready to lead. */
  double mostWork(Load own) {
    return Stream.concat(Stream.of(own), all().values().stream().map(MemberLoad::load))
        .mapToDouble(load -> load.cost() / load.price() + load.standby())
        .max()
        .orElseThrow();
  }

  int ownLanes() {
    return book.self().lanes();
  }

  /** The geometric mean of this node's price and those that the known nodes have measured. */
  double meanPrice(double own) {
    DoubleStream others =
        all().values().stream().map(MemberLoad::load).filter(Load::priced).mapToDouble(Load::price);
    return StrictMath.exp(
        DoubleStream.concat(DoubleStream.of(own), others)
            .map(StrictMath::log)
            .average()
            .orElseThrow());
  }

  /** The median of the prices that the known nodes have measured, if any has. */
  public double usualPrice(double otherwise) {
    double[] prices =
        all().values().stream()
            .map(MemberLoad::load)
            .filter(Load::priced)
            .mapToDouble(Load::price)
            .sorted()
            .toArray();
    return prices.length == 0 ? otherwise : prices[(prices.length - 1) / 2];
  }
}
