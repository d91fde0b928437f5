package io.tallyhall.server;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.tallyhall.platform.Network;
import io.tallyhall.platform.Workers;
import io.tallyhall.server.faults.Partition;
import io.tallyhall.server.faults.Slowdown;
import io.tallyhall.server.http.HttpApi;
import io.tallyhall.server.http.TestingEndpoints;
import io.tallyhall.server.net.FrameFilter;
import io.tallyhall.server.runtime.SystemClock;
import io.tallyhall.server.security.Tokens;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What {@code --testing} installs: the fault endpoints, and faults on every path. */
final class FaultyPaths implements TrafficPaths {
  private static final Logger log = LoggerFactory.getLogger(FaultyPaths.class);

  private final Partition partition = new Partition();
  private final Slowdown slowdown = new Slowdown();
  private final SystemClock clock;

  FaultyPaths(SystemClock clock) {
    this.clock = clock;
  }

  @Override
  public void addControls(HttpApi http, List<EventLoop> ioThreads) {
    ioThreads.forEach(slowdown::watch);
    TestingEndpoints.addTo(http, partition, slowdown, clock);
    log.warn(
        "Started for testing: callers can stall ranges, cut links, slow the node and skew the clock");
  }

  @Override
  public Workers workers(Workers workers) {
    return slowdown.onDisk(workers);
  }

  @Override
  public Network toPeers(Network network, EventLoop decisionThread) {
    slowdown.watch(decisionThread);
    return partition.toPeers(network);
  }

  @Override
  public <T> Consumer<T> fromPeers(Consumer<T> receiver) {
    return partition.fromPeers(receiver);
  }

  /** A node that is cut off from the servers can only try a request itself. */
  @Override
  public boolean reachOtherNodes() {
    return !partition.cutsServers();
  }

  @Override
  public void opened(Channel channel) {
    slowdown.delayWrites(channel);
  }

  @Override
  public FrameFilter binaryFilter(Tokens tokens) {
    return partition.binaryFilter(tokens.forwardingToken());
  }

  @Override
  public void httpOpened(Channel channel) {
    partition.filterHttp(channel, TestingEndpoints.PREFIX);
  }
}
