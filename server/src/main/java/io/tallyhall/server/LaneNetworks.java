package io.tallyhall.server;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.tallyhall.cluster.net.LaneAddress;
import io.tallyhall.platform.Network;
import io.tallyhall.server.net.CallerMemory;
import io.tallyhall.server.net.PeerDoor;
import io.tallyhall.server.net.PeerNetwork;
import io.tallyhall.server.runtime.DecisionThread;
import io.tallyhall.server.runtime.Meanwhile;
import io.tallyhall.server.runtime.RunningLane;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Each lane's links to its peers. Frames between the lanes of this node stay in the process. */
final class LaneNetworks {
  private static final int MAX_UNREAD_BYTES = 2 * Network.MAX_FRAME_BYTES;

  private final String address;
  private final List<DecisionThread> threads;
  private final TrafficPaths paths;
  private final IntFunction<RunningLane> lanes;
  private final Map<String, Consumer<byte[]>> siblings = new HashMap<>();
  private final Meanwhile<List<PeerNetwork>> links;

  /** {@code tls} may block. {@code lanes} is asked only on a decision thread. */
  LaneNetworks(
      String address,
      List<DecisionThread> threads,
      EventLoop bulk,
      Supplier<@Nullable SslContext> tls,
      TrafficPaths paths,
      IntFunction<RunningLane> lanes) {
    this.address = address;
    this.threads = threads;
    this.paths = paths;
    this.lanes = lanes;
    for (int lane = 0; lane < threads.size(); lane++) {
      siblings.put(new LaneAddress(address, lane).toString(), inboxOf(lane));
    }
    links =
        Meanwhile.begin(
            "open-peers",
            () ->
                IntStream.range(0, threads.size())
                    .mapToObj(lane -> open(lane, bulk, tls.get()))
                    .toList());
  }

  Network of(int lane) {
    Network others =
        paths.toPeers(
            (to, kind, frame) -> links.await().get(lane).send(to, kind, frame),
            threads.get(lane).sockets());
    return (to, kind, frame) -> {
      Consumer<byte[]> sibling = siblings.get(to);
      if (sibling == null) {
        others.send(to, kind, frame);
      } else {
        sibling.accept(frame);
      }
    };
  }

  /** Takes a connection that the peer port has accepted. */
  void serve(Channel accepted, @Nullable SslContext tls, CallerMemory memory) {
    PeerDoor.open(
        accepted,
        threads.stream().map(DecisionThread::sockets).toList(),
        (channel, lane) -> {
          paths.opened(channel);
          links.await().get(lane).serve(channel, tls, memory);
        });
  }

  long unsentBytes() {
    return links.await().stream().mapToLong(PeerNetwork::unsentBytes).sum();
  }

  private PeerNetwork open(int lane, EventLoop bulk, @Nullable SslContext tls) {
    return new PeerNetwork(
        threads.get(lane).sockets(),
        bulk,
        new LaneAddress(address, lane).toString(),
        tls,
        paths::opened,
        paths.fromPeers(frame -> lanes.apply(lane).receive(frame)),
        paths.fromPeers(loss -> lanes.apply(lane).connectionLost(loss)));
  }

  private Consumer<byte[]> inboxOf(int lane) {
    Semaphore room = new Semaphore(MAX_UNREAD_BYTES);
    return frame -> {
      if (room.tryAcquire(frame.length)) {
        threads
            .get(lane)
            .execute(
                () -> {
                  room.release(frame.length);
                  lanes.apply(lane).receive(frame);
                });
      }
    };
  }
}
