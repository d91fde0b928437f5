package io.tallyhall.cluster.gossip;

import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.directory.DirectoryProtocol.Bulletin;
import io.tallyhall.cluster.directory.DirectoryProtocol.Report;
import io.tallyhall.cluster.directory.DirectoryProtocol.Standing;
import io.tallyhall.cluster.directory.DirectoryProtocol.Stuck;
import io.tallyhall.cluster.load.NodeLoadMeter;
import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.wiring.Wiring;
import io.tallyhall.replication.ReplicaHost;
import io.tallyhall.replication.ReplicaView;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports to the directory at the pace that it asks for, and acts on each bulletin. */
public final class NodeReporter {
  /** Asks a node to report now, and is answered with the report too. */
  public static final RpcMethod<RpcMethod.Nothing, Report> NUDGE =
      new RpcMethod<>("nudge", RpcMethod.Nothing.class, Report.class);

  private static final Logger LOG = LoggerFactory.getLogger(NodeReporter.class);
  private static final long SILENT_MILLIS = 1_500;
  private static final long FIRST_RETRY_MILLIS = 200;
  private static final long LAST_RETRY_MILLIS = 4_000;
  private static final long HURRIED_MILLIS = 1_000;
  private static final int MOST_HURRY = 3;

  /** Up to this many ranges, every node keeps all their routes. */
  private static final int SWEPT_RANGES = 512;

  private static final int REPORTS_PER_SWEEP = 10;

  private final Wiring node;
  private final ReplicaHost host;
  private final NodeLoadMeter meter;
  private final PeerLoads peerLoads;
  private @Nullable Bulletin latest;
  private long sentMillis;
  private long pauseMillis;
  private long retryMillis = FIRST_RETRY_MILLIS;
  private boolean reporting;
  private boolean answered;
  private long reports;

  public NodeReporter(Wiring node, ReplicaHost host, NodeLoadMeter meter, PeerLoads peerLoads) {
    this.node = node;
    this.host = host;
    this.meter = meter;
    this.peerLoads = peerLoads;
    this.sentMillis = node.nowMillis();
    node.calls()
        .serve(
            NUDGE,
            _ -> {
              pauseMillis = 0;
              return report();
            });
  }

  /** Null until the directory has answered. */
  public @Nullable Bulletin bulletin() {
    return latest;
  }

  /** Whether the directory answered the last report. */
  public boolean wasAnswered() {
    return answered;
  }

  public Standing standing() {
    return latest == null ? Standing.UNLISTED : latest.standing();
  }

  /** A node with replicas to place needs fresh candidates sooner than a large cluster's pace. */
  public void hurry() {
    pauseMillis = Math.min(pauseMillis, Math.max(HURRIED_MILLIS, intervalMillis() / MOST_HURRY));
  }

  public void tick() {
    if (!reporting && node.nowMillis() - sentMillis >= pauseMillis) {
      reporting = true;
      sentMillis = node.nowMillis();
      node.directory().call(DirectoryProtocol.REPORT, report(), this::receive);
    }
  }

  private long intervalMillis() {
    return latest == null ? 0 : latest.reportIntervalMillis();
  }

  private Report report() {
    List<Stuck> stuck =
        node.replicas().all().stream()
            .filter(view -> view.waitsFor() != ReplicaView.Wait.NOTHING)
            .map(
                view ->
                    new Stuck(
                        view.group(),
                        view.waitsFor(),
                        view.unheard(),
                        view.damaged(),
                        RangeDescriptor.of(view)))
            .toList();
    List<Long> silent =
        node.replicas().peers().stream()
            .filter(
                id -> !node.book().isReachable(id) || node.book().silenceMillis(id) > SILENT_MILLIS)
            .toList();
    return new Report(
        node.book().self(),
        meter.actual(),
        meter.ledRanges(),
        stuck,
        silent,
        node.clock().isKnown());
  }

  private void receive(@Nullable Bulletin bulletin) {
    reporting = false;
    answered = bulletin != null;
    if (bulletin != null) {
      act(bulletin);
    }
    if (bulletin == null || bulletin.standing() == Standing.UNLISTED) {
      // A large cluster must not ask more of a directory that has stopped answering.
      pauseMillis = Math.max(retryMillis, intervalMillis() - HURRIED_MILLIS);
      retryMillis = Math.min(retryMillis * 3 / 2, LAST_RETRY_MILLIS);
    } else {
      retryMillis = FIRST_RETRY_MILLIS;
      long interval = bulletin.reportIntervalMillis();
      pauseMillis = interval - node.environment().random().nextLong(interval / 5);
    }
  }

  private void act(Bulletin bulletin) {
    if (bulletin.standing() != standing() && bulletin.standing() == Standing.REMOVED) {
      LOG.error("This node was removed from the cluster; empty its data folder to rejoin");
    } else if (bulletin.standing() != standing() && bulletin.standing() == Standing.NAME_TAKEN) {
      LOG.warn(
          "Another running node is named {}; waiting for it to stop", node.nameOf(node.self()));
    }
    latest = bulletin;
    node.routes().learn(bulletin.page());
    List<Member> relays = bulletin.relays();
    if (relays != null) {
      node.directory().useRelays(relays);
    }
    node.finder().keepHintsFor(bulletin.reportIntervalMillis());
    peerLoads.hear(bulletin.overview());
    bulletin
        .overview()
        .sample()
        .forEach(sampled -> node.directory().recheck(sampled.member().id()));
    node.settings().hear(bulletin.settingsVersion(), node.directory().firstHop());
    for (RangeDescriptor range : bulletin.page().ranges()) {
      if (node.replicas().view(range.group()) != null && !range.nodes().contains(node.self())) {
        host.dropIfOlder(range.group(), range.generation());
      }
    }
    if (bulletin.ranges() <= SWEPT_RANGES && reports++ % REPORTS_PER_SWEEP == 1) {
      node.finder().sweep();
    }
  }
}
