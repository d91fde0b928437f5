package io.tallyhall.cluster.directory;

import static io.tallyhall.cluster.directory.DirectoryProtocol.NODES_PER_RELAY;

import io.tallyhall.cluster.directory.DirectoryProtocol.Report;
import io.tallyhall.cluster.directory.DirectoryState.Listed;
import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.load.PeerLoads.MemberLoad;
import io.tallyhall.cluster.load.RangeLoad;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.platform.Clock;
import io.tallyhall.platform.Peers;
import io.tallyhall.replication.Groups;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The latest report from each node. This is not replicated: a new directory leader starts with
 * none, and counts a member as up until its report is overdue, unless the last leader missed it.
 */
final class NodeLiveness {
  /** Nodes report less often as the cluster grows, so that the directory's work does not. */
  private static final int REPORTS_PER_SECOND = 200;

  /** Up to this rate, they still report often enough for a death to show within 10 s. */
  private static final int MOST_REPORTS_PER_SECOND = 500;

  private static final long TIMELY_INTERVAL_MILLIS = 6_000;

  /** For a node to find its relays dead, and call the directory itself. */
  private static final long LONGEST_DETOUR_MILLIS =
      DirectoryClient.RELAY_PATIENCE_MILLIS + 2 * DirectoryClient.BYPASS_GAP_MILLIS;

  /** Time for a relay to find a new leader. Replacing one costs each of its callers a handshake. */
  private static final long RELAYED_OVERDUE_MILLIS = 8_000;

  private static final long ABSENCE_BELIEVED_MILLIS = 30_000;
  private static final int SAMPLE = 12;
  private static final long SURVEY_MILLIS = 500;
  private static final long REMINDER_MILLIS = 1_000;

  /** An outage is wide if at least this many members are absent, and this share of all. */
  private static final int WIDE_NODES = 3;

  private static final double WIDE_SHARE = 1 / 8.0;

  /** The directory may have needed an election before it could miss anybody. */
  private static final long NOTICE_MILLIS = 4_000;

  /** The way that stands for all reports, through any relay or none. */
  private static final long ANY_WAY = Peers.NOBODY;

  /**
   * When a node's silence began, by the clock and by the {@link Listening} to its way and to all.
   */
  private record Silence(long sinceMillis, long way, long wayOpenMillis, long anyOpenMillis) {}

  /**
   * @param toldToDrain the reply to this report says so
   * @param knowsOfDrain so did the reply to the one before
   */
  private record Received(
      Report report, Silence silence, boolean toldToDrain, boolean knowsOfDrain) {
    long atMillis() {
      return silence.sinceMillis();
    }
  }

  private record Named(RangeLoad load, long byNode, long atMillis) {}

  private final Clock clock;
  private final RandomGenerator random;
  private final Map<Long, Received> reports = new LinkedHashMap<>();

  /** Those that a peer has called silent since their own last report. */
  private final Set<Long> missedByAPeer = new HashSet<>();

  private final Map<Long, Named> lastNamed = new HashMap<>();
  private final Listening listening = new Listening();
  private final List<Member> absent = new ArrayList<>();
  private Set<Long> absentByLastLeader = Set.of();
  private long toldOfAbsentMillis;
  private List<MemberLoad> lightestFirst = List.of();
  private Relays relays = new Relays(List.of(), _ -> true, _ -> true);
  private double meanLed;
  private double meanApplied;
  private double meanCost;
  private int members;
  private int nodes;
  private int down;
  private int able;
  private long sinceMillis;
  private long lastReportMillis;
  private long surveyedMillis;
  private long remindedMillis;
  private boolean wideOutage;
  private long outageBeganMillis;

  NodeLiveness(Clock clock, RandomGenerator random) {
    this.clock = clock;
    this.random = random;
    this.sinceMillis = clock.monotonicMillis();
    this.lastReportMillis = sinceMillis;
    this.remindedMillis = sinceMillis;
    this.surveyedMillis = sinceMillis;
  }

  long reportIntervalMillis() {
    return Math.max(
        Math.clamp(members * 1_000L / REPORTS_PER_SECOND, 1_000, TIMELY_INTERVAL_MILLIS),
        members * 1_000L / MOST_REPORTS_PER_SECOND);
  }

  boolean hasRelays() {
    return members > NODES_PER_RELAY;
  }

  /** Forgets everything, because the reports have been going to another replica. */
  void restart() {
    reports.clear();
    missedByAPeer.clear();
    lastNamed.clear();
    listening.forget(_ -> true);
    sinceMillis = clock.monotonicMillis();
    lastReportMillis = sinceMillis;
  }

  void receive(Report report, long relay, DirectoryState state) {
    long now = clock.monotonicMillis();
    if (now - lastReportMillis > overdueMillis()) {
      restart();
    }
    lastReportMillis = now;
    report
        .led()
        .forEach(led -> lastNamed.put(led.group(), new Named(led, report.member().id(), now)));
    long node = report.member().id();
    Received before = reports.get(node);
    Listed listed = state.listed(node);
    boolean drains = listed != null && listed.draining();
    boolean knows = drains && before != null && before.toldToDrain();
    listening.heard(ANY_WAY, now);
    listening.heard(relay == Peers.NOBODY ? node : relay, now);
    // A node that has used a spare goes back to its own relay.
    long way = relays.relayOf(node) == node ? ANY_WAY : relays.relayOf(node);
    var silence = new Silence(now, way, listening.openMillis(way), listening.openMillis(ANY_WAY));
    reports.put(node, new Received(report.spelledOut(), silence, drains, knows));
    // A relay that falls behind misses just those peers whose reports it holds up.
    report.silent().stream()
        .filter(peer -> relays.relayOf(peer) != node)
        .forEach(missedByAPeer::add);
    missedByAPeer.remove(node);
    if (now - surveyedMillis >= SURVEY_MILLIS || (before == null && members <= NODES_PER_RELAY)) {
      surveyedMillis = now;
      survey(state);
    }
  }

  /** The leader has just heard all the others, so a follower counts their silence from now. */
  void hearOfAbsent(List<Long> nodes, DirectoryState state) {
    absentByLastLeader = Set.copyOf(nodes);
    toldOfAbsentMillis = clock.monotonicMillis();
    if (!state.isLeading()) {
      restart();
      survey(state);
    }
  }

  /** Null if it is overdue. */
  @Nullable Report report(long node) {
    Received received = reports.get(node);
    return received == null || isOverdue(node, received.silence()) ? null : received.report();
  }

  /** Whether its last report came after it had been told to drain. */
  boolean knowsOfDrain(long node) {
    Received received = reports.get(node);
    return received != null && received.knowsOfDrain();
  }

  /** Null unless a node that is up has named it. One that its last report left out is idle. */
  @Nullable RangeLoad load(long group) {
    Named named = lastNamed.get(group);
    Received latest = named == null ? null : reports.get(named.byNode());
    if (named == null || latest == null || report(named.byNode()) == null) {
      return null;
    }
    return latest.atMillis() == named.atMillis()
        ? named.load()
        : new RangeLoad(group, 0, 0, 0, named.load().bytes());
  }

  boolean isUp(long node) {
    if (reports.containsKey(node)) {
      return report(node) != null;
    }
    long now = clock.monotonicMillis();
    boolean wasAbsent =
        absentByLastLeader.contains(node) && now - toldOfAbsentMillis < ABSENCE_BELIEVED_MILLIS;
    return !wasAbsent && !isOverdue(node, new Silence(sinceMillis, relays.relayOf(node), 0, 0));
  }

  /** Whether that member counts as up only because its report cannot be expected yet. */
  boolean isPresumedUp(long node) {
    return reports.containsKey(node) ? isBehindASilentRelay(node) : isUp(node);
  }

  @Nullable List<Member> relaysFor(long node) {
    return relays.of(node);
  }

  /** Whether its silence may be that of its relay, which it has not had the time to go round. */
  boolean isBehindASilentRelay(long node) {
    Received last = reports.get(node);
    return last != null
        && clock.monotonicMillis() - last.atMillis() > overdueMillis()
        && !isOverdue(node, last.silence());
  }

  /** Now and then, one member whose report is overdue. */
  Optional<Member> pickOverdue() {
    long now = clock.monotonicMillis();
    if (absent.isEmpty() || now - remindedMillis < REMINDER_MILLIS) {
      return Optional.empty();
    }
    remindedMillis = now;
    return Optional.of(absent.get(random.nextInt(absent.size())));
  }

  /** Half of the sample is drawn from the lightest quarter, and half from all, for their zones. */
  PeerLoads.Overview overview(List<Long> gone) {
    Set<MemberLoad> sample = new LinkedHashSet<>();
    if (lightestFirst.size() <= SAMPLE) {
      sample.addAll(lightestFirst);
    } else {
      // A lone empty node must be found, but not by the whole cluster at once.
      if (random.nextInt(lightestFirst.size()) < NODES_PER_RELAY) {
        sample.add(lightestFirst.getFirst());
      }
      for (int i = 1; i < SAMPLE; i++) {
        sample.add(lightestFirst.get(random.nextInt(lightestFirst.size() / (i % 2 == 0 ? 1 : 4))));
      }
    }
    return new PeerLoads.Overview(
        nodes,
        down,
        able,
        outageMillis(),
        meanLed,
        meanApplied,
        meanCost,
        List.copyOf(sample),
        gone);
  }

  private long outageMillis() {
    return wideOutage ? clock.monotonicMillis() - outageBeganMillis : 0;
  }

  /** A member that has been replaced is no part of an outage, though nobody has removed it. */
  private void noteOutage(DirectoryState state) {
    long unreplaced =
        absent.stream()
            .filter(member -> state.replicasOn(member.id()) > 0)
            .map(Member::name)
            .distinct()
            .count();
    boolean wide = unreplaced >= Math.max(WIDE_NODES, WIDE_SHARE * nodes);
    if (wide && !wideOutage) {
      outageBeganMillis = clock.monotonicMillis() - overdueMillis() - NOTICE_MILLIS;
    }
    wideOutage = wide;
  }

  /**
   * A node's silence counts only while the way of its reports is known to be open. Or a stall of
   * one relay, or of this node, would look like an outage. A peer's word needs no such proof.
   */
  private boolean isOverdue(long node, Silence silence) {
    long millis = clock.monotonicMillis() - silence.sinceMillis();
    if (millis <= overdueMillis(node)) {
      return false;
    } else if (!hasRelays() || millis > LONGEST_DETOUR_MILLIS + 2 * overdueMillis()) {
      return true;
    }
    long openMillis =
        missedByAPeer.contains(node)
            ? listening.openMillis(ANY_WAY) - silence.anyOpenMillis()
            : listening.openMillis(silence.way()) - silence.wayOpenMillis();
    return openMillis > overdueMillis(node);
  }

  private long overdueMillis() {
    return 2 * reportIntervalMillis() + 1_000;
  }

  /**
   * One report may get lost. A large cluster waits for a second only if no peer misses the node.
   */
  private long overdueMillis(long node) {
    return missedByAPeer.contains(node)
        ? reportIntervalMillis() + 2_000
        : Math.max(overdueMillis(), hasRelays() ? RELAYED_OVERDUE_MILLIS : 0);
  }

  private void survey(DirectoryState state) {
    members = state.members().size();
    nodes = state.names().size();
    if (lastNamed.size() > 2 * state.ranges().size()) {
      // Merges have ended the others.
      lastNamed.keySet().removeIf(group -> state.ranges().get(group) == null);
    }
    reports.keySet().removeIf(node -> state.listed(node) == null);
    listening.forget(way -> way != ANY_WAY && state.listed(way) == null);
    missedByAPeer.removeIf(node -> state.listed(node) == null);
    RangeDescriptor directory = state.ranges().get(Groups.DIRECTORY);
    List<Long> replicas = directory == null ? List.of() : directory.nodes();
    relays =
        new Relays(
            state.members().stream().map(Listed::member).toList(),
            member -> isUp(member.id()) && !replicas.contains(member.id()),
            member -> reports.containsKey(member.id()));
    absent.clear();
    List<MemberLoad> open = new ArrayList<>();
    double led = 0;
    double applied = 0;
    double cost = 0;
    int serving = 0;
    for (Listed listed : state.members()) {
      Report report = report(listed.member().id());
      if (!isUp(listed.member().id())) {
        absent.add(listed.member());
      }
      if (report != null) {
        led += report.load().led();
        applied += report.load().applied();
        cost += report.load().cost();
        serving += listed.draining() ? 0 : 1;
        boolean isSetApart =
            replicas.contains(listed.member().id())
                && DirectoryProtocol.takesTheWhole(listed.member(), nodes);
        if (report.load().open() && !listed.draining() && !isSetApart) {
          open.add(new MemberLoad(listed.member(), report.load()));
        }
      }
    }
    down = (int) absent.stream().map(Member::name).distinct().count();
    able =
        (int)
            open.stream()
                .filter(it -> it.load().canLead())
                .map(it -> it.member().name())
                .distinct()
                .count();
    noteOutage(state);
    open.sort(Comparator.comparingDouble(peer -> peer.load().fullnessWithStandby()));
    lightestFirst = open;
    meanLed = led / Math.max(1, serving);
    meanApplied = applied / Math.max(1, serving);
    meanCost = cost / Math.max(1, serving);
  }
}
