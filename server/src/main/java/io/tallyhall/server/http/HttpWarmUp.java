package io.tallyhall.server.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslContext;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.server.net.Address;
import io.tallyhall.server.net.Sockets;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads the classes of the HTTP port when a node starts. Otherwise the first scrape or admin call
 * would load them on an I/O thread, while that thread's other callers wait.
 */
public final class HttpWarmUp {
  private HttpWarmUp() {}

  /** Reads a body and writes these replies. */
  public static void json(List<AdminReply> replies) {
    JsonFields.parse("{\"ways\": 2}".getBytes(StandardCharsets.UTF_8)).only("ways").whole("ways");
    replies.forEach(reply -> AdminEndpoints.response(reply).release());
  }

  /** Asks this node's own port for its metrics, and drops the answer. */
  public static void scrape(EventLoop loop, Address own, @Nullable SslContext tls, String token) {
    String request =
        "GET /metrics HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nConnection: close\r\n\r\n"
            .formatted(token);
    Sockets.dial(loop, own, tls, channel -> send(channel, request), _ -> {});
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failure costs only the warmth.
  private static void send(Channel channel, String request) {
    channel
        .pipeline()
        .addLast(
            new SimpleChannelInboundHandler<Object>() {
              @Override
              public void channelActive(ChannelHandlerContext context) {
                context.writeAndFlush(Unpooled.copiedBuffer(request, StandardCharsets.US_ASCII));
              }

              @Override
              protected void channelRead0(ChannelHandlerContext context, Object answer) {}

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                context.close();
              }
            });
  }
}
