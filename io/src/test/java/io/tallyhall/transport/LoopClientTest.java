package io.tallyhall.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.Request;
import io.tallyhall.api.Route;
import io.tallyhall.api.Status;
import io.tallyhall.transport.socket.BestTransport;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class LoopClientTest {
  private static final String LOCAL = "local.invalid:1";

  @Test
  void aLocalNodeIsNotAskedToRelayToALeaderThatIsOutOfReach() throws Exception {
    String leader;
    try (var closed = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      leader = "127.0.0.1:" + closed.getLocalPort();
    }
    Route route = new Route(1, Bounds.ALL, 1, 1, leader, List.of(LOCAL, leader));
    Queue<Request> asked = new ConcurrentLinkedQueue<>();
    EventLoop loop =
        new SingleThreadIoEventLoop(null, Executors.defaultThreadFactory(), BestTransport.POLLERS);
    var client = new LoopClient(loop, BestTransport.CHANNEL_TYPE, LinkSettings.of(List.of(LOCAL)));
    client.linkLocally(
        LOCAL,
        (request, position, timeoutMs, answer) -> {
          asked.add(request);
          Answer reply =
              request instanceof Request.FindRoutes
                  ? new Answer.Routes(List.of(route))
                  : new Answer.Retry(Status.MOVING, "moving", 0, route);
          loop.execute(() -> answer.accept(reply));
        });
    try {
      var ended = new CompletableFuture<Answer>();
      Request charge = Request.Decide.charge("w", "k", Amounts.of("tokens", 1));
      loop.execute(() -> client.resender().send(charge, 3_000, ended::complete));
      ended.get(30, SECONDS);
    } finally {
      loop.shutdownGracefully(0, 1, SECONDS).sync();
    }
    assertThat(asked).anyMatch(Request.Decide.class::isInstance);
    assertThat(asked).noneMatch(Request.Relay.class::isInstance);
  }
}
