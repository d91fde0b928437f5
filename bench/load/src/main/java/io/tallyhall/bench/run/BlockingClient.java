package io.tallyhall.bench.run;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.transport.LinkSettings;
import io.tallyhall.transport.LoopClient;
import io.tallyhall.transport.socket.BestTransport;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** For calls beside the load. Each is resent until it has an answer, or its time is over. */
final class BlockingClient implements AutoCloseable {
  private final EventLoopGroup thread =
      new MultiThreadIoEventLoopGroup(1, BestTransport.POLLERS_OF_ALL_SOCKETS);
  private final LoopClient link;
  private final long timeoutMs;

  BlockingClient(LinkSettings settings, long timeoutMs) {
    link = new LoopClient(thread.next(), BestTransport.CHANNEL_TYPE, settings);
    this.timeoutMs = timeoutMs;
  }

  Answer ask(Request request) {
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    thread.execute(() -> link.resender().send(request, timeoutMs, answer::complete));
    return answer.join();
  }

  @Override
  public void close() {
    thread.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
