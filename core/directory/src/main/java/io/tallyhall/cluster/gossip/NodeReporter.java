package io.tallyhall.cluster.gossip;

import io.tallyhall.cluster.clock.MajorityClock;
import io.tallyhall.cluster.directory.DirectoryClient;
import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.directory.DirectoryProtocol.MemberStatus;
import io.tallyhall.cluster.directory.DirectoryProtocol.Report;
import io.tallyhall.cluster.directory.DirectoryProtocol.ReportReply;
import io.tallyhall.cluster.directory.DirectoryProtocol.StuckAlike;
import io.tallyhall.cluster.directory.DirectoryProtocol.StuckReplica;
import io.tallyhall.cluster.directory.SharedSettingsCache;
import io.tallyhall.cluster.load.NodeLoadMeter;
import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.load.RangeLoad;
import io.tallyhall.cluster.messaging.RouteFinder;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.Retry;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.platform.Timers;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.replication.host.ReplicaHost;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports to the directory at the interval that it asks for, and acts on each reply. */
public final class NodeReporter {
  /** Asks a node to report now, and is answered with the report too. */
  public static final RpcMethod<RpcMethod.Nothing, Report> REPORT_NOW =
      new RpcMethod<>("report-now", RpcMethod.Nothing.class, Report.class);

  private static final Logger LOG = LoggerFactory.getLogger(NodeReporter.class);
  private static final long SILENT_MILLIS = 1_500;
  private static final Retry.Policy RETRY = Retry.Policy.backingOff(200, 0.5, 4_000);
  private static final long SOONEST_MILLIS = 1_000;
  private static final int MAX_SPEED_UP = 3;
  private static final int IDLE_RANGES_NAMED = 64;
  private static final int STUCK_IN_FULL = 256;

  /** Up to this many ranges, every node keeps all their routes. */
  private static final int SWEPT_RANGES = 512;

  private static final int REPORTS_PER_SWEEP = 10;

  private final Timers timers;
  private final RandomGenerator random;
  private final AddressBook book;
  private final RpcEndpoint rpc;
  private final MajorityClock agreedClock;
  private final LocalReplicas replicas;
  private final RouteCache routes;
  private final DirectoryClient directory;
  private final RouteFinder finder;
  private final SharedSettingsCache sharedSettings;
  private final ReplicaHost host;
  private final NodeLoadMeter meter;
  private final PeerLoads peerLoads;
  private final Heartbeats heartbeats;
  private final BooleanSupplier isReady;
  private @Nullable ReportReply latest;
  private long sentMillis;
  private long soughtMillis = Long.MIN_VALUE;
  private long pauseMillis;
  private long pausedSinceReplyMillis;
  private boolean reporting;
  private boolean answered;
  private boolean isWell;
  private boolean reportedTrouble;
  private long reports;
  private int namedUpTo;

  public NodeReporter(
      Timers timers,
      RandomGenerator random,
      AddressBook book,
      RpcEndpoint rpc,
      MajorityClock agreedClock,
      LocalReplicas replicas,
      RouteCache routes,
      DirectoryClient directory,
      RouteFinder finder,
      SharedSettingsCache sharedSettings,
      ReplicaHost host,
      NodeLoadMeter meter,
      PeerLoads peerLoads,
      Heartbeats heartbeats,
      BooleanSupplier isReady) {
    this.timers = timers;
    this.random = random;
    this.book = book;
    this.rpc = rpc;
    this.agreedClock = agreedClock;
    this.replicas = replicas;
    this.routes = routes;
    this.directory = directory;
    this.finder = finder;
    this.sharedSettings = sharedSettings;
    this.host = host;
    this.meter = meter;
    this.peerLoads = peerLoads;
    this.heartbeats = heartbeats;
    this.isReady = isReady;
    this.sentMillis = timers.nowMillis();
    rpc.serve(
        REPORT_NOW,
        _ -> {
          pauseMillis = 0;
          return report(replicas.led().stream(), Integer.MAX_VALUE);
        });
  }

  /** Null until the directory has answered. */
  public @Nullable ReportReply lastReply() {
    return latest;
  }

  /** Whether the directory answered the last report. */
  public boolean wasAnswered() {
    return answered;
  }

  public MemberStatus status() {
    return latest == null ? MemberStatus.UNLISTED : latest.status();
  }

  /**
   * A node with replicas to place needs fresh candidates sooner than a large cluster's interval.
   * Its relay has them, and many nodes want them just when the directory is busiest.
   */
  public void seekCandidates() {
    if (!directory.isRelayed() || !rpc.allReadFormat6()) {
      reportSooner();
    } else if (timers.nowMillis() - Math.max(sentMillis, soughtMillis) >= SOONEST_MILLIS) {
      soughtMillis = timers.nowMillis();
      rpc.call(
          directory.relays().getFirst(),
          DirectoryProtocol.LATEST_OVERVIEW,
          RpcMethod.NOTHING,
          SOONEST_MILLIS,
          overview -> {
            if (overview != null) {
              peerLoads.hear(overview.withGone(peerLoads.overview().gone()));
            }
          });
    }
  }

  public void reportSooner() {
    pauseMillis = Math.min(pauseMillis, Math.max(SOONEST_MILLIS, intervalMillis() / MAX_SPEED_UP));
  }

  /**
   * A report stands for seconds, while a new replica waits, or a node with new peers lacks the
   * time, for a few round trips. So new trouble is left out for one tick, and its end is told at
   * once.
   */
  public void tick() {
    boolean wasWell = isWell;
    isWell = agreedClock.isKnown() && replicas.waiting().isEmpty();
    boolean hasRecovered = reportedTrouble && isWell && replicas.hasRanges();
    boolean isDue = hasRecovered || timers.nowMillis() - sentMillis >= pauseMillis;
    // A far node that waited for each reply would be overdue in between.
    boolean awaitsReply =
        reporting
            && timers.nowMillis() - sentMillis < 2 * Math.max(SOONEST_MILLIS, intervalMillis());
    if (isDue && !awaitsReply && (isWell || !wasWell)) {
      reporting = true;
      reportedTrouble = !isWell;
      sentMillis = timers.nowMillis();
      directory.call(
          DirectoryProtocol.REPORT, report(rangesToName(), STUCK_IN_FULL), this::receive);
    }
  }

  private long intervalMillis() {
    return latest == null ? 0 : latest.reportIntervalMillis();
  }

  /** The active ranges, and a few of the rest in turn, so that the directory knows their sizes. */
  private Stream<RangeDescriptor> rangesToName() {
    List<RangeDescriptor> led = replicas.led();
    int from = namedUpTo < led.size() ? namedUpTo : 0;
    namedUpTo = Math.min(from + IDLE_RANGES_NAMED, led.size());
    return Stream.concat(meter.activeLed(), led.subList(from, namedUpTo).stream()).distinct();
  }

  /** {@code stuckInFull}: how many of the stuck replicas, in turn, come with their descriptors. */
  private Report report(Stream<RangeDescriptor> named, int stuckInFull) {
    List<ReplicaView> waiting = new ArrayList<>(replicas.waiting());
    if (waiting.size() > stuckInFull) {
      Collections.rotate(waiting, random.nextInt(waiting.size()));
    }
    List<StuckReplica> stuck = new ArrayList<>();
    Map<StuckReplica, List<Long>> alike = new LinkedHashMap<>();
    for (ReplicaView view : waiting) {
      var one =
          new StuckReplica(
              view.group(),
              view.waitsFor(),
              view.unheard(),
              view.damaged(),
              RangeDescriptor.of(view),
              view.electors());
      if (stuck.size() < stuckInFull) {
        stuck.add(one);
      } else {
        alike.computeIfAbsent(one.inBriefAs(0), _ -> new ArrayList<>()).add(view.group());
      }
    }
    List<Long> silent =
        replicas.peers().stream()
            .filter(id -> !book.isReachable(id) || book.silenceMillis(id) > SILENT_MILLIS)
            .toList();
    List<RangeLoad> led =
        named
            .filter(range -> range.group() != Groups.DIRECTORY)
            .map(range -> meter.loadOf(range, true))
            .toList();
    return new Report(
        book.self(),
        meter.actual(),
        led,
        stuck,
        alike.entrySet().stream()
            .map(each -> new StuckAlike(each.getKey(), each.getValue()))
            .toList(),
        silent,
        agreedClock.isKnown(),
        host.room().reportedShortage(),
        host.groupsLackingRecords(),
        host.arrears(),
        meter.isExpired(),
        book.seenExpired(),
        meter.isMerging(),
        !isReady.getAsBoolean(),
        heartbeats.unreached(),
        heartbeats.closedPorts(),
        agreedClock.isOwnClockWrong() ? agreedClock.errorMillis() : 0,
        !silent.isEmpty() && !agreedClock.isKnown() && !agreedClock.hasADispute(),
        host.memory().hasLatelyRefusedAWorkspace(),
        host.peersOfAnotherHistory().stream().map(book::nameOf).distinct().toList());
  }

  private void receive(@Nullable ReportReply reply) {
    reporting = false;
    answered = reply != null;
    if (reply != null) {
      act(reply);
    }
    // With no reply too: after a partition, the last sample may be all that a repair can choose
    // from.
    peerLoads.overview().sample().forEach(sampled -> directory.recheck(sampled.member().id()));
    if (reply == null || reply.status() == MemberStatus.UNLISTED) {
      // A large cluster must not ask more of a directory that has stopped answering.
      long retryMillis = RETRY.pauseMillis(0, pausedSinceReplyMillis);
      pausedSinceReplyMillis += retryMillis;
      pauseMillis = Math.max(retryMillis, intervalMillis() - SOONEST_MILLIS);
    } else {
      pausedSinceReplyMillis = 0;
      long interval = reply.reportIntervalMillis();
      pauseMillis = interval - random.nextLong(interval / 5);
    }
  }

  private void act(ReportReply reply) {
    if (reply.status() != status() && reply.status() == MemberStatus.REMOVED) {
      LOG.error(
          "This node was removed from the cluster; to rejoin, start it on a new data folder. Keep this one, which a salvage may need");
    } else if (reply.status() != status() && reply.status() == MemberStatus.NAME_TAKEN) {
      LOG.warn(
          "Another running node is named {}; waiting for it to stop", book.nameOf(book.selfId()));
    }
    latest = reply;
    routes.learn(reply.page());
    List<Member> relays = reply.relays();
    if (relays != null) {
      directory.useRelays(relays);
    }
    finder.keepHintsFor(reply.reportIntervalMillis());
    peerLoads.hear(reply.overview());
    sharedSettings.hear(reply.settingsVersion(), directory.firstHop());
    List<RangeDescriptor> stuck =
        replicas.waiting().stream()
            .limit(STUCK_IN_FULL)
            .map(RangeDescriptor::of)
            .filter(Objects::nonNull)
            .toList();
    for (RangeDescriptor range : reply.page().ranges()) {
      if (replicas.view(range.group()) != null && !range.nodes().contains(book.selfId())) {
        host.dropIfOlder(range.group(), range.generation(), range.voters());
      }
      if (stuck.stream().anyMatch(range::supersedes)) {
        host.merges()
            .dropAbsorbedBy(range.group(), range.bounds(), range.generation(), range.voters());
      }
    }
    if (reply.ranges() <= SWEPT_RANGES
        && (reports++ % REPORTS_PER_SWEEP == 1 || (reports > 2 && sweptTooSoon()))) {
      finder.sweep();
    }
  }

  /** During a founding the directory may lack ranges, or members that its ranges name. */
  private boolean sweptTooSoon() {
    return !routes.isWhole()
        || routes.all().stream()
            .anyMatch(range -> range.nodes().stream().anyMatch(id -> book.member(id) == null));
  }
}
