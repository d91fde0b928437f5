package io.tallyhall.cluster.health;

import io.tallyhall.cluster.health.LatencyProbes.NodeLatency;
import io.tallyhall.cluster.health.LatencyProbes.Sample;
import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.load.ResourceMeter;
import io.tallyhall.cluster.load.SlowResource;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.platform.Clock;
import io.tallyhall.platform.Timers;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node is slow. Its figure is the latency that it reached in four of the last
 * six intervals, so a single pause does not count. The figure is judged against its peers' figures,
 * so a slow network or a general overload makes no node slow.
 */
public final class SlowNodeDetector {
  private static final Logger LOG = LoggerFactory.getLogger(SlowNodeDetector.class);
  private static final long INTERVAL_MILLIS = 250;
  private static final int INTERVALS = 6;
  private static final int SLOW_INTERVALS = 4;

  /** Peers are told a figure that rises sooner and falls later, in case all slow down together. */
  private static final int PUBLISHED_INTERVALS = 2;

  private static final int PEERS_PROBED = 4;
  private static final double TIMES_THE_PEERS = 3;
  private static final double TIMES_THE_MEAN_LOAD = 1.5;

  /** A smaller difference is not worth a handover. */
  private static final double MARGIN_MILLIS = 15;

  private static final double RECOVERY_MARGIN_MILLIS = 8;

  /** Round trips up to this long are usual on a machine that is nearly full. */
  private static final double HEAVY_NODE_MILLIS = 80;

  private static final double SHORT_OF_TIME = 0.7;
  private static final int CONFIRMATIONS = 2;

  /** With fewer requests a second a node does not probe, so that an idle cluster stays quiet. */
  private static final double LEAST_RATE = 10;

  /** A slow node may look well only because it has no load, so each relapse doubles the wait. */
  private static final long FIRST_PROBATION_MILLIS = 5_000;

  private static final long LONGEST_PROBATION_MILLIS = 10 * 60_000;

  /** A relapse counts as one if it comes within this many probations of the recovery. */
  private static final int RELAPSE_PROBATIONS = 6;

  private final Timers timers;
  private final AddressBook book;
  private final LocalReplicas replicas;
  private final PeerLoads peerLoads;
  private final ResourceMeter resources;
  private final LatencyProbes probes;
  private final Queue<Sample> samples = new ArrayDeque<>();
  private @Nullable SlowResource slow;
  private int lagging;
  private long slowSinceMillis;
  private long laggedMillis;
  private long probationMillis;
  private long relapseUntilMillis = Long.MIN_VALUE;

  public SlowNodeDetector(
      Clock clock,
      Timers timers,
      AddressBook book,
      RpcEndpoint rpc,
      LocalReplicas replicas,
      PeerLoads peerLoads,
      ResourceMeter resources) {
    this.timers = timers;
    this.book = book;
    this.replicas = replicas;
    this.peerLoads = peerLoads;
    this.resources = resources;
    this.probes = new LatencyProbes(clock, timers, rpc, resources);
  }

  /** Null while this node is well. */
  public @Nullable SlowResource slow() {
    return slow;
  }

  /** For how long it has shown itself slow, not counting the probation since. */
  public long slowForMillis() {
    return slow == null ? 0 : laggedMillis - slowSinceMillis;
  }

  /** Call four times a second. Returns whether {@link #slow} has changed. */
  public boolean tick(Load own) {
    SlowResource before = slow;
    boolean needed = own.applied() >= LEAST_RATE || slow != null;
    List<Long> peers = needed || probes.isWantedByAPeer() ? peersToProbe() : List.of();
    measure(peers.size() >= 2);
    Sample figure = reachedIn(SLOW_INTERVALS);
    probes.aimAt(peers, needed);
    lagging =
        needed && figure != null && !isDueToItsLoad(figure, own) && lagsPeers(figure)
            ? lagging + 1
            : 0;
    if (figure != null && lagging >= CONFIRMATIONS) {
      lagged(figure);
    } else if (slow != null && timers.nowMillis() - laggedMillis >= probationMillis) {
      slow = null;
      relapseUntilMillis = timers.nowMillis() + RELAPSE_PROBATIONS * probationMillis;
      LOG.info("This node keeps up with its peers again");
    }
    Sample published = reachedIn(PUBLISHED_INTERVALS);
    probes.publish(
        published == null
            ? NodeLatency.UNKNOWN
            : new NodeLatency(published.millis(), slow != null));
    return slow != before;
  }

  /** A range's voters come together, so the first few lie in several zones. */
  private List<Long> peersToProbe() {
    return Stream.concat(replicas.peersByRange(), peerLoads.all().keySet().stream())
        .filter(node -> node != book.selfId() && book.isReachable(node))
        .distinct()
        .limit(PEERS_PROBED)
        .toList();
  }

  private void measure(boolean hasPeers) {
    // If it hears nobody, the fault is likelier to be this node's.
    boolean hearsAPeer = replicas.peers().stream().anyMatch(this::wasJustHeard);
    samples.add(probes.takeSample(node -> hearsAPeer && !wasJustHeard(node)));
    if (!hasPeers) {
      samples.clear();
    } else if (samples.size() > INTERVALS) {
      samples.remove();
    }
  }

  private boolean wasJustHeard(long node) {
    return book.silenceMillis(node) <= INTERVAL_MILLIS;
  }

  private @Nullable Sample reachedIn(int intervals) {
    return samples.size() < INTERVALS
        ? null
        : samples.stream()
            .sorted(Comparator.comparingDouble(Sample::millis))
            .toList()
            .get(INTERVALS - intervals);
  }

  /**
   * On a node with far more load than the others, waits for a core or for the disk come from that
   * load, and so do round trips once it is short of time. A successor would be as slow, and cold
   * too.
   */
  private boolean isDueToItsLoad(Sample figure, Load own) {
    boolean heavy =
        own.led() > TIMES_THE_MEAN_LOAD * peerLoads.mean(own).led()
            || own.applied() > TIMES_THE_MEAN_LOAD * meanApplied(own);
    return heavy
        && (figure.resource() != SlowResource.NETWORK
            || resources.busy() > SHORT_OF_TIME
            || figure.millis() < HEAVY_NODE_MILLIS);
  }

  private double meanApplied(Load own) {
    return peerLoads.overview().members() == 0 ? own.applied() : peerLoads.overview().meanApplied();
  }

  /** By the upper median, so that only a minority of nodes can be slow. */
  private boolean lagsPeers(Sample figure) {
    List<NodeLatency> peers = probes.peerLatencies();
    if (peers.size() < 2) {
      return false;
    }
    // Too much load looks like a slow CPU, and would pass from each node to the next.
    boolean othersSteppedAside =
        2 * peers.stream().filter(NodeLatency::slow).count() >= peers.size();
    if (figure.resource() == SlowResource.CPU && othersSteppedAside) {
      return false;
    }
    double[] figures = peers.stream().mapToDouble(NodeLatency::latencyMillis).sorted().toArray();
    double margin = slow == null ? MARGIN_MILLIS : RECOVERY_MARGIN_MILLIS;
    return figure.millis() > TIMES_THE_PEERS * figures[figures.length / 2] + margin;
  }

  private void lagged(Sample figure) {
    laggedMillis = timers.nowMillis();
    if (slow == null) {
      slow = figure.resource();
      slowSinceMillis = laggedMillis;
      probationMillis =
          laggedMillis < relapseUntilMillis
              ? Math.min(2 * probationMillis, LONGEST_PROBATION_MILLIS)
              : FIRST_PROBATION_MILLIS;
      LOG.warn(
          "This node's {} is slow: it takes {} ms, far more than on its peers. Handing over"
              + " leadership",
          slow.label(),
          Math.round(figure.millis()));
    }
  }
}
