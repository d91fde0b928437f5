package io.tallyhall.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.tallyhall.platform.Network;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PeerNetworkTest {
  private final Sockets senders = Sockets.onThreads("sender", 2);
  private final Sockets receivers = Sockets.onThreads("receiver", 1);
  private final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
  private final BlockingQueue<byte[]> replies = new LinkedBlockingQueue<>();
  private final BlockingQueue<Network.Loss> lost = new LinkedBlockingQueue<>();
  private final EventLoop loop = senders.loops().getFirst();
  private final BlockingQueue<byte[]> overOwnConnection = new LinkedBlockingQueue<>();
  private final EventLoop farLoop = receivers.loops().getFirst();
  private final CallerMemory memory = new CallerMemory(1 << 20, System::nanoTime);
  private Network network;
  private PeerNetwork far;
  private String nearAddress;
  private String address;

  @BeforeEach
  void findPorts() throws IOException {
    try (ServerSocket one = freePort();
        ServerSocket other = freePort()) {
      List<String> sorted = Stream.of(one, other).map(PeerNetworkTest::addressOf).sorted().toList();
      nearAddress = sorted.getFirst();
      address = sorted.getLast();
    }
    Network near =
        new PeerNetwork(
            loop, senders.loops().getLast(), nearAddress, null, _ -> {}, replies::add, lost::add);
    network = (to, lane, frame) -> loop.execute(() -> near.send(to, lane, frame));
    far = new PeerNetwork(farLoop, farLoop, address, null, _ -> {}, frames::add, lost::add);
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
  void bulkFramesLeaveWhileTheSendersThreadIsHeldUp() throws Exception {
    listen();
    var near =
        new PeerNetwork(
            loop, senders.loops().getLast(), nearAddress, null, _ -> {}, _ -> {}, _ -> {});
    Callable<byte[]> sendAndBlock =
        () -> {
          near.send(address, Network.Lane.BULK, new byte[200_000]);
          return frames.poll(1, TimeUnit.MINUTES);
        };
    assertThat(loop.submit(sendAndBlock).get()).hasSize(200_000);
  }

  @Test
  void aRefusalAndAResetAreReportedAndTheLinkComesBack() throws Exception {
    network.send(address, Network.Lane.URGENT, new byte[1]);
    assertThat(lost.poll(1, TimeUnit.MINUTES)).isEqualTo(new Network.Loss(address, false));
    listen();
    for (int i = 0; i < 3_000 && frames.isEmpty(); i++) {
      network.send(address, Network.Lane.URGENT, new byte[2]);
      Thread.sleep(20);
    }
    assertThat(frames.poll()).hasSize(2);
    receivers.close();
    assertThat(lost.poll(1, TimeUnit.MINUTES).address()).isEqualTo(address);
  }

  @Test
  void aConnectionThatIsAcceptedAndClosedIsReported() throws Exception {
    try (ServerSocket proxy = freePort()) {
      network.send(addressOf(proxy), Network.Lane.URGENT, new byte[1]);
      proxy.accept().close();
      assertThat(lost.poll(1, TimeUnit.MINUTES))
          .isEqualTo(new Network.Loss(addressOf(proxy), false));
    }
  }

  @Test
  void twoPeersComeToShareAConnectionAndStillNoticeALoss() throws Exception {
    listen();
    var accepting =
        new PeerNetwork(loop, loop, nearAddress, null, _ -> {}, overOwnConnection::add, _ -> {});
    senders.listen(
        Address.parse(nearAddress).resolve(),
        null,
        channel -> accepting.serve(channel, null, memory));

    for (int i = 0; i < 3_000 && replies.isEmpty(); i++) {
      network.send(address, Network.Lane.URGENT, new byte[1]);
      farLoop.execute(() -> far.send(nearAddress, Network.Lane.URGENT, new byte[2]));
      Thread.sleep(20);
    }
    assertThat(overOwnConnection.poll()).hasSize(2);
    assertThat(replies.poll()).hasSize(2);
    assertThat(frames).isNotEmpty().allMatch(frame -> frame.length == 1);

    senders.close();
    assertThat(lost.poll(1, TimeUnit.MINUTES).address()).isIn(address, nearAddress);
    assertThat(lost.poll(1, TimeUnit.MINUTES).address()).isIn(address, nearAddress);
  }

  private static ServerSocket freePort() throws IOException {
    return new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  }

  private static String addressOf(ServerSocket socket) {
    return "127.0.0.1:" + socket.getLocalPort();
  }

  private void listen() throws IOException {
    receivers.listen(
        Address.parse(address).resolve(), null, channel -> far.serve(channel, null, memory));
  }
}
