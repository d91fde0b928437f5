package io.tallyhall.server.net;

import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.tallyhall.platform.Network;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends frames to peers over one connection for each peer and lane, made on first use. Connections
 * carry frames one way; {@link PeerReceiver} is the other end.
 */
public final class PeerNetwork implements Network {
  /** "TALLYP", then the version of the peer protocol. */
  static final long GREETING = 0x54414c4c5950_0001L;

  private final Map<Lane, Map<String, PeerLink>> links = new EnumMap<>(Lane.class);
  private final EventLoop loop;
  private final @Nullable SslContext tls;
  private final Consumer<String> connectionLost;
  private final List<PeerLink> everyLink = new CopyOnWriteArrayList<>();

  /** {@code connectionLost} runs on {@code loop}, and so must every call of {@link #send}. */
  public PeerNetwork(EventLoop loop, @Nullable SslContext tls, Consumer<String> connectionLost) {
    this.loop = loop;
    this.tls = tls;
    this.connectionLost = connectionLost;
  }

  @Override
  public void send(String address, Lane lane, byte[] frame) {
    Map<String, PeerLink> ofLane = links.computeIfAbsent(lane, _ -> new HashMap<>());
    PeerLink link = ofLane.get(address);
    if (link == null) {
      link = new PeerLink(loop, address, tls, () -> lost(address, lane));
      ofLane.put(address, link);
      everyLink.add(link);
    }
    link.send(frame);
  }

  /** From any thread: the frames that wait for all peers. */
  public long unsentBytes() {
    return everyLink.stream().mapToLong(PeerLink::unsentBytes).sum();
  }

  private void lost(String address, Lane lane) {
    if (lane == Lane.URGENT) {
      connectionLost.accept(address);
    }
  }
}
