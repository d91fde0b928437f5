package io.tallyhall.server.net;

import io.netty.channel.Channel;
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
 * Sends frames to peers over one link for each peer and lane, made on first use, and takes theirs.
 *
 * <p>TCP answers each frame on a one-way connection with a packet of its own. So two peers send
 * their urgent frames over the same connection: the one that the lower address dialled.
 */
public final class PeerNetwork implements Network {
  private final Map<Lane, Map<String, PeerLink>> links = new EnumMap<>(Lane.class);
  private final EventLoop loop;
  private final EventLoop bulkLoop;
  private final String ownAddress;
  private final @Nullable SslContext tls;
  private final Consumer<Channel> prepare;
  private final Consumer<byte[]> frames;
  private final Consumer<Loss> connectionLost;
  private final List<PeerLink> everyLink = new CopyOnWriteArrayList<>();

  /**
   * The listeners run on {@code loop}, and so must every call of {@link #send}. Bulk frames are
   * encrypted and written on {@code bulkLoop}. {@code prepare} sees each connection before it is
   * dialled.
   */
  public PeerNetwork(
      EventLoop loop,
      EventLoop bulkLoop,
      String ownAddress,
      @Nullable SslContext tls,
      Consumer<Channel> prepare,
      Consumer<byte[]> frames,
      Consumer<Loss> connectionLost) {
    this.loop = loop;
    this.bulkLoop = bulkLoop;
    this.ownAddress = ownAddress;
    this.frames = frames;
    this.tls = tls;
    this.prepare = prepare;
    this.connectionLost = connectionLost;
  }

  @Override
  public void send(String address, Lane lane, byte[] frame) {
    Map<String, PeerLink> ofLane = links.computeIfAbsent(lane, _ -> new HashMap<>());
    PeerLink link = ofLane.get(address);
    if (link == null) {
      link = newLink(address, lane);
      ofLane.put(address, link);
      everyLink.add(link);
    }
    link.send(frame);
  }

  /**
   * Serves a connection that this network's loop runs. Until it has shown a node's certificate it
   * counts as a caller's.
   */
  public void serve(Channel accepted, @Nullable SslContext acceptingTls, CallerMemory memory) {
    var _ =
        new PeerReceiver(accepted, acceptingTls, memory.open(accepted), frames, this::linkToInvite);
  }

  /** From any thread: the frames that wait for all peers. */
  public long unsentBytes() {
    return everyLink.stream().mapToLong(PeerLink::unsentBytes).sum();
  }

  private @Nullable PeerLink linkToInvite(String address) {
    return address.compareTo(ownAddress) < 0
        ? links.getOrDefault(Lane.URGENT, Map.of()).get(address)
        : null;
  }

  private PeerLink newLink(String address, Lane lane) {
    return switch (lane) {
      case URGENT -> new PeerLink(loop, address, ownAddress, tls, prepare, frames, connectionLost);
      // It invites nobody, so no frame comes back, and only the urgent link's end means a loss.
      case BULK -> new PeerLink(bulkLoop, address, "", tls, prepare, _ -> {}, _ -> {});
    };
  }
}
