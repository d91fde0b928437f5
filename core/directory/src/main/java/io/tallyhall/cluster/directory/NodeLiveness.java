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

  /**
   * @param relay the one that passed it on in a batch, or nobody
   * @param toldToDrain the reply to this report says so
   * @param knowsOfDrain so did the reply to the one before
   */
  private record Received(
      Report report, long atMillis, long relay, boolean toldToDrain, boolean knowsOfDrain) {}

  private record Named(RangeLoad load, long byNode, long atMillis) {}

  private final Clock clock;
  private final RandomGenerator random;
  private final Map<Long, Received> reports = new LinkedHashMap<>();

  /** Those that a peer has called silent since their own last report. */
  private final Set<Long> missedByAPeer = new HashSet<>();

  private final Map<Long, Named> lastNamed = new HashMap<>();
  private final Map<Long, List<Member>> relaysGiven = new HashMap<>();
  private final Map<Long, Long> lastBatchMillis = new HashMap<>();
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
    reports.put(node, new Received(report.spelledOut(), now, relay, drains, knows));
    if (relay != Peers.NOBODY) {
      lastBatchMillis.put(relay, now);
    }
    missedByAPeer.addAll(report.silent());
    missedByAPeer.remove(node);
    if (now - surveyedMillis >= SURVEY_MILLIS || (before == null && members <= NODES_PER_RELAY)) {
      surveyedMillis = now;
      survey(state);
    }
  }

  void hearOfAbsent(List<Long> nodes) {
    absentByLastLeader = Set.copyOf(nodes);
    toldOfAbsentMillis = clock.monotonicMillis();
  }

  /** Null if it is overdue. */
  @Nullable Report report(long node) {
    Received received = reports.get(node);
    return received == null || isOverdue(node, received) ? null : received.report();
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
    return !wasAbsent && now - sinceMillis <= overdueMillis(node);
  }

  /** Whether that member counts as up only because its report cannot be expected yet. */
  boolean isPresumedUp(long node) {
    return reports.containsKey(node) ? isBehindASilentRelay(node) : isUp(node);
  }

  @Nullable List<Member> relaysFor(long node) {
    List<Member> given = relays.of(node);
    if (given != null) {
      relaysGiven.put(node, given);
    }
    return given;
  }

  /** Whether its silence may be that of its relay, which it has not had the time to go round. */
  boolean isBehindASilentRelay(long node) {
    Received last = reports.get(node);
    return last != null
        && clock.monotonicMillis() - last.atMillis() > overdueMillis()
        && !isOverdue(node, last);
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
        nodes, outageMillis(), meanLed, meanApplied, meanCost, List.copyOf(sample), gone);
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
  private boolean isOverdue(long node, Received last) {
    long silence = clock.monotonicMillis() - last.atMillis();
    if (silence <= overdueMillis(node)) {
      return false;
    } else if (!hasRelays() || silence > LONGEST_DETOUR_MILLIS + 2 * overdueMillis()) {
      return true;
    }
    long openUntilMillis =
        missedByAPeer.contains(node) ? lastReportMillis : relayHeardMillis(node, last);
    return openUntilMillis - last.atMillis() > overdueMillis(node);
  }

  private long relayHeardMillis(long node, Received last) {
    List<Member> given = relaysGiven.getOrDefault(node, List.of());
    long relay =
        last.relay() != Peers.NOBODY || given.isEmpty() ? last.relay() : given.getFirst().id();
    Received own = reports.get(relay);
    return own == null || relay == node
        ? lastReportMillis
        : Math.max(own.atMillis(), lastBatchMillis.getOrDefault(relay, own.atMillis()));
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
    relaysGiven.keySet().retainAll(reports.keySet());
    lastBatchMillis.keySet().retainAll(reports.keySet());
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
        if (report.load().open() && !listed.draining()) {
          open.add(new MemberLoad(listed.member(), report.load()));
        }
      }
    }
    noteOutage(state);
    open.sort(Comparator.comparingDouble(peer -> peer.load().fullnessWithStandby()));
    lightestFirst = open;
    meanLed = led / Math.max(1, serving);
    meanApplied = applied / Math.max(1, serving);
    meanCost = cost / Math.max(1, serving);
  }
}
