package io.tallyhall.node;

import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Rules;
import io.tallyhall.cluster.ClusterSettings;
import io.tallyhall.cluster.clock.JumpLimit;
import io.tallyhall.cluster.membership.BootstrapSettings;
import io.tallyhall.cluster.net.ClusterFormat;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.placement.PlacementSettings;
import io.tallyhall.storage.records.RecordStore;
import java.util.List;
import java.util.stream.Stream;

/**
 * How a node is started. The same settings serve an empty data folder and a used one.
 *
 * @param name unique in the cluster; an empty node takes over the name of the one that it replaces
 * @param http the advertised {@code host:port}, as are {@code binary} and {@code peer}
 * @param host nodes with the same host share a machine
 * @param seeds peer addresses to found or join through; may include this node's own
 * @param founders how many empty nodes a founding waits for; 0 if that is not said
 * @param foundsUnasked whether they found a cluster with no operator's order, as in tests
 * @param replicas 3 or 5; fixed when the cluster is founded
 * @param testing whether {@code stall_ms} is accepted
 * @param maxClockJumpMs how far ahead all clocks may jump and be believed
 * @param moveIsVouchedFor if the folder last ran at another address, that run is gone for good
 */
public record NodeSettings(
    String name,
    String http,
    String binary,
    String peer,
    String zone,
    String host,
    List<String> seeds,
    int founders,
    boolean foundsUnasked,
    int replicas,
    long retentionMs,
    boolean testing,
    long maxClockJumpMs,
    boolean moveIsVouchedFor) {
  public static final long MIN_RETENTION_MS = 24 * 3_600_000L;

  /** Throws {@link InvalidRequestException}, naming the setting. */
  public NodeSettings {
    Rules.checkText("name", name);
    Rules.checkText("zone", zone);
    Rules.checkText("host", host);
    seeds = List.copyOf(seeds);
    Rules.check(replicas == 3 || replicas == 5, "replicas must be 3 or 5");
    Rules.check(retentionMs >= MIN_RETENTION_MS, "retention must be at least 24 hours");
    Rules.check(founders >= 0, "founders cannot be negative");
    Rules.check(founders <= 1 || !seeds.isEmpty(), "seeds are needed unless founders is 1");
  }

  /** For a cluster that founds itself, with the default limit on jumps of the clocks. */
  public NodeSettings(
      String name,
      String http,
      String binary,
      String peer,
      String zone,
      String host,
      List<String> seeds,
      int founders,
      int replicas,
      long retentionMs,
      boolean testing) {
    this(
        name,
        http,
        binary,
        peer,
        zone,
        host,
        seeds,
        founders,
        true,
        replicas,
        retentionMs,
        testing,
        defaultClockJumpMs(testing),
        false);
  }

  /** A smaller jump makes no key be forgotten early. Tests step through months. */
  public static long defaultClockJumpMs(boolean testing) {
    return testing ? JumpLimit.DOWNTIME_MILLIS : RecordStore.MARGIN_MS;
  }

  /** The node as its peers will know it, before it has an identity. */
  public Member profile() {
    return new Member(
        0, 0, name, http, binary, peer, zone, host, ClusterFormat.NEWEST, retentionMs, 1);
  }

  ClusterSettings forCluster(PlacementSettings placement, int lane, int lanes) {
    // After a move, the first lane's is the one address that the others are sure of.
    List<String> known =
        lane == 0 ? seeds : Stream.concat(seeds.stream(), Stream.of(peer)).toList();
    return new ClusterSettings(
        profile().inLane(lane, lanes),
        new BootstrapSettings(
            known, founders, foundsUnasked, replicas, placement.rangesPerFounder()),
        maxClockJumpMs,
        testing,
        moveIsVouchedFor,
        placement);
  }
}
