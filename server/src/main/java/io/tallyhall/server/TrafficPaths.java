package io.tallyhall.server;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.tallyhall.platform.Network;
import io.tallyhall.platform.Workers;
import io.tallyhall.server.http.HttpApi;
import io.tallyhall.server.net.FrameFilter;
import io.tallyhall.server.security.Tokens;
import java.util.List;
import java.util.function.Consumer;

/**
 * The points at which {@link FaultyPaths} wraps a node's traffic and disk work. By default nothing
 * is added.
 */
interface TrafficPaths {
  TrafficPaths DIRECT = new TrafficPaths() {};

  default void addControls(HttpApi http, List<EventLoop> ioThreads) {}

  default Workers workers(Workers workers) {
    return workers;
  }

  default Network toPeers(Network network, EventLoop decisionThread) {
    return network;
  }

  default <T> Consumer<T> fromPeers(Consumer<T> receiver) {
    return receiver;
  }

  default boolean reachOtherNodes() {
    return true;
  }

  /** Sees each accepted connection, and each one to a peer, before it has any handler. */
  default void opened(Channel channel) {}

  default FrameFilter binaryFilter(Tokens tokens) {
    return FrameFilter.NONE;
  }

  default void httpOpened(Channel channel) {}
}
