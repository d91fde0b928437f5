package io.tallyhall.node;

import io.tallyhall.cluster.load.SlowResource;
import io.tallyhall.storage.records.RecordStore;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's gauges.
 *
 * @param sleeping replicas here that are idle, and so cost no work
 * @param leaderless replicas here that know of no leader
 * @param recovering replicas here that may not vote yet
 * @param stopped replicas here that apply nothing more, since an entry has thrown
 * @param leaderFaults exceptions that have failed calls or put off work
 * @param merges ranges that those led here have absorbed
 * @param clockErrorMs how far this machine's clock is ahead of the agreed time
 * @param price see {@link io.tallyhall.cluster.load.Load}
 * @param slow null unless this node is much slower than its peers
 */
public record NodeStats(
    int replicas,
    int leaders,
    int sleeping,
    int leaderless,
    int recovering,
    List<Stop> stopped,
    long leaderFaults,
    int peers,
    long merges,
    boolean clockKnown,
    long clockErrorMs,
    double price,
    double fullness,
    @Nullable SlowResource slow,
    StateStats state,
    RecordStore.Stats records) {

  /** {@code workspace} is empty if the entry that threw was no one workspace's. */
  public record Stop(long range, String workspace, String cause) {}

  /** Of a whole node: its lanes' counts added up, and otherwise the worst of them. */
  public NodeStats plus(NodeStats lane) {
    return new NodeStats(
        replicas + lane.replicas,
        leaders + lane.leaders,
        sleeping + lane.sleeping,
        leaderless + lane.leaderless,
        recovering + lane.recovering,
        Stream.concat(stopped.stream(), lane.stopped.stream()).toList(),
        leaderFaults + lane.leaderFaults,
        Math.max(peers, lane.peers),
        merges + lane.merges,
        clockKnown && (lane.clockKnown || lane.replicas == 0),
        clockErrorMs,
        Math.max(price, lane.price),
        Math.max(fullness, lane.fullness),
        slow == null ? lane.slow : slow,
        state.plus(lane.state),
        records.plus(lane.records));
  }
}
