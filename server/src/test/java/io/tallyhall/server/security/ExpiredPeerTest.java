package io.tallyhall.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslProvider;
import io.tallyhall.platform.Network;
import io.tallyhall.server.net.Address;
import io.tallyhall.server.net.CallerMemory;
import io.tallyhall.server.net.PeerNetwork;
import io.tallyhall.server.net.Sockets;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpiredPeerTest {
  private final Sockets sockets = Sockets.onThreads("peer", 1);
  private final EventLoop loop = sockets.loops().getFirst();
  private final BlockingQueue<Network.Loss> lost = new LinkedBlockingQueue<>();
  @TempDir Path folder;

  @AfterEach
  void close() {
    sockets.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theLossSaysThatTheCertificateHasExpired(boolean jdk) throws Exception {
    Instant longAgo = Instant.now().minus(Duration.ofDays(900));
    CertificateAuthority.issue(folder, List.of(), List.of(), longAgo);
    SslProvider provider = jdk ? SslProvider.JDK : SslContext.defaultServerProvider();
    Credentials old = Credentials.read(folder.resolve("node"), provider);
    String address = freeAddress();
    var network = new PeerNetwork(loop, loop, address, old.toNodes(), _ -> {}, _ -> {}, lost::add);
    var memory = new CallerMemory(1 << 20, System::nanoTime);
    sockets.listen(
        Address.parse(address).resolve(),
        null,
        channel -> network.serve(channel, old.forPeers(), memory));

    loop.execute(() -> network.send(address, Network.Lane.URGENT, new byte[1]));

    assertThat(lost.poll(1, TimeUnit.MINUTES)).isEqualTo(new Network.Loss(address, true));
  }

  private static String freeAddress() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return "127.0.0.1:" + socket.getLocalPort();
    }
  }
}
