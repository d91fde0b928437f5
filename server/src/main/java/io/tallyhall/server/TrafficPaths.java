package io.tallyhall.server;

import io.netty.channel.Channel;
import io.tallyhall.platform.Network;
import io.tallyhall.server.http.Forwarder;
import io.tallyhall.server.http.HttpApi;
import io.tallyhall.server.runtime.NodeLink;
import java.util.function.Consumer;

/** The points at which {@link FaultyPaths} wraps a node's traffic. By default nothing is added. */
interface TrafficPaths {
  TrafficPaths DIRECT = new TrafficPaths() {};

  default void addControls(HttpApi http) {}

  default Network toPeers(Network network) {
    return network;
  }

  default <T> Consumer<T> fromPeers(Consumer<T> receiver) {
    return receiver;
  }

  default Forwarder forwarder(Forwarder forwarder, NodeLink local) {
    return forwarder;
  }

  default void binaryOpened(Channel channel) {}

  default void httpOpened(Channel channel) {}
}
