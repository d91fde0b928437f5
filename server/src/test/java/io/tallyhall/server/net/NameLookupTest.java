package io.tallyhall.server.net;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.platform.Network;
import io.tallyhall.transport.LinkSettings;
import io.tallyhall.transport.LoopClient;
import io.tallyhall.transport.socket.BestTransport;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An event loop goes on with its other work while a name is being looked up. */
class NameLookupTest {
  private final Sockets sockets = Sockets.onThreads("look-up", 1);
  private final EventLoop loop = sockets.loops().getFirst();

  @AfterEach
  void close() {
    sockets.close();
  }

  @Test
  void whileAPeersNameIsLookedUp() throws Exception {
    SlowNames.Lookup lookup = SlowNames.hold("peer.test");
    try (ServerSocket peer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Network network = new PeerNetwork(loop, loop, "self:1", null, _ -> {}, _ -> {}, _ -> {});
      String address = "peer.test:" + peer.getLocalPort();
      loop.execute(() -> network.send(address, Network.Lane.URGENT, new byte[1]));
      assertLoopRunsDuring(lookup, true);
      peer.setSoTimeout(60_000);
      try (Socket link = peer.accept()) {
        assertThat(link.getInputStream().readNBytes(6)).asString().isEqualTo("TALLYP");
      }
    }
  }

  @Test
  void whileTheClientLooksUpANameThatIsUnknown() throws Exception {
    SlowNames.Lookup lookup = SlowNames.hold("node.test");
    var client =
        new LoopClient(
            loop, BestTransport.CHANNEL_TYPE, LinkSettings.of(List.of("node.test:8699")));
    var answer = new CompletableFuture<Answer>();
    Request request = new Request.FindRoutes(Position.MIN);
    loop.execute(() -> client.router().attempt(request, Position.MIN, 60_000, answer::complete));
    assertLoopRunsDuring(lookup, false);
    assertThat(answer.get(1, MINUTES))
        .isInstanceOfSatisfying(
            Answer.Retry.class,
            refusal -> {
              assertThat(refusal.status()).isEqualTo(Status.BUSY);
              assertThat(refusal.message()).contains("node.test");
            });
  }

  private void assertLoopRunsDuring(SlowNames.Lookup lookup, boolean resolves) throws Exception {
    try {
      lookup.asked().get(1, MINUTES);
      assertThat(loop.submit(() -> "ran").get(1, MINUTES)).isEqualTo("ran");
    } finally {
      lookup.resolves().complete(resolves);
    }
  }
}
