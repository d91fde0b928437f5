package io.tallyhall.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.internal.logging.InternalLoggerFactory;
import io.netty.util.internal.logging.JdkLoggerFactory;
import io.tallyhall.api.Answer;
import io.tallyhall.routing.Resender;
import io.tallyhall.transport.LinkSettings;
import io.tallyhall.transport.LoopClient;
import io.tallyhall.transport.socket.BestTransport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/**
 * A client's one thread, with its connections and timers. Nothing here is shared with the rest of
 * the JVM. It ends when its last user releases it, and starts again if work outlives the client.
 */
final class ClientThread {
  static {
    // These reach only the jar's own Netty. The flight recorder never lets go of an event's class,
    // and the JVM warns of a mere look for native libraries.
    System.setProperty("tallyhall.shaded.io.netty.jfr.enabled", "false");
    System.setProperty("tallyhall.shaded.io.netty.transport.noNative", "true");
    InternalLoggerFactory.setDefaultFactory(JdkLoggerFactory.INSTANCE);
  }

  interface Call {
    void start(Resender resender, Consumer<Answer> done);
  }

  private record Run(EventLoop loop, LoopClient client) {}

  private volatile Run run;
  private int users = 1;

  /** Whoever makes it is its first user. */
  ClientThread(ClientSettings settings, int maxCalls) {
    var tls = settings.tls() == null ? null : new HostCheckingTls(settings.tls());
    var link =
        new LinkSettings(settings.seeds(), settings.token(), tls, maxCalls, /* wantsWaits= */ true);
    EventLoop loop = newLoop();
    run = new Run(loop, new LoopClient(loop, BestTransport.CHANNEL_TYPE, link));
    leaveCallersThread();
  }

  /** Netty's TLS leaves buffers on a thread, with which a pooled one would keep these classes. */
  static void leaveCallersThread() {
    FastThreadLocal.removeAll();
  }

  /** Never goes back. */
  static long nowMs() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }

  /** Waits that long at most, and through interrupts. {@code orTimeout} has a JVM-wide timer. */
  static void await(List<CompletableFuture<Void>> all, long ms) {
    await(CompletableFuture.allOf(all.toArray(CompletableFuture<?>[]::new)), ms);
  }

  private static void await(Future<?> future, long ms) {
    boolean interrupted = false;
    for (long untilMs = nowMs() + ms; !future.isDone() && nowMs() < untilMs; ) {
      try {
        future.get(untilMs - nowMs(), MILLISECONDS);
      } catch (InterruptedException e) {
        interrupted = true;
      } catch (ExecutionException | TimeoutException e) {
        break;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  synchronized void retain() {
    if (users++ == 0) {
      EventLoop loop = newLoop();
      run = new Run(loop, new LoopClient(loop, BestTransport.CHANNEL_TYPE, run.client));
    }
  }

  synchronized void release() {
    if (--users == 0) {
      run.loop.execute(run.client::close);
      var unused = run.loop.shutdownGracefully(0, 1, SECONDS);
    }
  }

  /** Returns at once if it still has a user. */
  void awaitEnd(long ms) {
    EventLoop loop = run.loop;
    if (loop.isShuttingDown()) {
      await(loop.terminationFuture(), ms);
    }
  }

  boolean isCurrent() {
    return run.loop.inEventLoop();
  }

  /** {@code answered} runs before whatever is chained to the result. */
  CompletableFuture<Answer> call(Call call, Runnable answered) {
    CompletableFuture<Answer> future = new CompletableFuture<>();
    Run now = run;
    Consumer<Answer> done =
        answer -> {
          answered.run();
          future.complete(answer);
        };
    now.loop.execute(() -> call.start(now.client.resender(), done));
    return future;
  }

  /** On a thread of its own if this one has ended, since work may outlive its client. */
  synchronized void runSoon(Runnable task) {
    if (users > 0) {
      run.loop.execute(task);
    } else {
      new Thread(task, "tallyhall-client").start();
    }
  }

  Future<?> after(long ms, Runnable task) {
    return run.loop.schedule(task, Math.max(1, ms), MILLISECONDS);
  }

  CompletableFuture<Void> after(long ms) {
    CompletableFuture<Void> passed = new CompletableFuture<>();
    var unused = after(ms, () -> passed.complete(null));
    return passed;
  }

  private static EventLoop newLoop() {
    var threads = new DefaultThreadFactory("tallyhall-client", true);
    return new SingleThreadIoEventLoop(null, threads, BestTransport.POLLERS);
  }
}
