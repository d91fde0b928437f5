package io.tallyhall.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A connection to a Tallyhall cluster, for any number of threads. It routes, batches and resends by
 * itself. Every outcome is an {@link Answer}; go ahead only on {@link Answer.Allowed}.
 *
 * <p>Futures complete on the client's one thread, so what is chained to them must not block.
 */
public final class TallyhallClient implements AutoCloseable {
  private final EventLoopGroup threads =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("tallyhall-client", true), NioIoHandler.newFactory());
  private final EventLoop loop = threads.next();
  private final LoopClient client;

  public TallyhallClient(ClientSettings settings) {
    this.client = new LoopClient(loop, NioSocketChannel.class, settings);
    this.timeoutMs = settings.timeout().toMillis();
  }

  private final long timeoutMs;

  /** Resends the request until it is decided or the timeout has passed. */
  public CompletableFuture<Answer> sendAsync(Request request) {
    Position position = request.position();
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    loop.execute(() -> client.resender().send(request, position, timeoutMs, answer::complete));
    return answer;
  }

  /** {@link #sendAsync}, and waits. */
  public Answer send(Request request) {
    return sendAsync(request).join();
  }

  @Override
  public void close() {
    loop.execute(client::close);
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
