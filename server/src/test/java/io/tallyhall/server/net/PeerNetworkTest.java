package io.tallyhall.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.tallyhall.platform.Network;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PeerNetworkTest {
  private final Sockets senders = Sockets.onThreads("sender", 1);
  private final Sockets receivers = Sockets.onThreads("receiver", 1);
  private final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> lost = new LinkedBlockingQueue<>();
  private final EventLoop loop = senders.loops().getFirst();
  private final Network links = new PeerNetwork(loop, null, lost::add);
  private final Network network =
      (to, lane, frame) -> loop.execute(() -> links.send(to, lane, frame));
  private String address;

  @BeforeEach
  void findPort() throws IOException {
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = "127.0.0.1:" + free.getLocalPort();
    }
  }

  @AfterEach
  void close() {
    senders.close();
    receivers.close();
  }

  @Test
  void framesOfAnySizeArriveWholeAndInOrder() throws Exception {
    listen();
    List<Integer> sizes = List.of(0, 1, Network.MAX_FRAME_BYTES, 70_000, 3);
    sizes.forEach(size -> network.send(address, Network.Lane.BULK, new byte[size]));
    for (int size : sizes) {
      assertThat(frames.poll(1, TimeUnit.MINUTES)).hasSize(size);
    }
  }

  @Test
  void aRefusalAndAResetAreReportedAndTheLinkComesBack() throws Exception {
    network.send(address, Network.Lane.URGENT, new byte[1]);
    assertThat(lost.poll(1, TimeUnit.MINUTES)).isEqualTo(address);
    listen();
    for (int i = 0; i < 3_000 && frames.isEmpty(); i++) {
      network.send(address, Network.Lane.URGENT, new byte[2]);
      Thread.sleep(20);
    }
    assertThat(frames.poll()).hasSize(2);
    receivers.close();
    assertThat(lost.poll(1, TimeUnit.MINUTES)).isEqualTo(address);
  }

  private void listen() throws IOException {
    receivers.listen(
        Address.parse(address).resolve(),
        null,
        channel -> PeerReceiver.serve(channel, frames::add));
  }
}
