package io.tallyhall.server.faults;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.tallyhall.platform.Workers;
import io.tallyhall.transport.socket.DirectSocket;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes this node slow in what it sends, in its event loops or on its disk. */
public final class Slowdown {
  /**
   * @param lossPercent of sends, each of which holds up its connection for a retransmission
   * @param cpuPercent of each tenth of a second in which the event loops run; 0 freezes them
   * @param diskMs added to each piece of disk work
   * @param forMs how long a freeze lasts, since a frozen node cannot be told to end it
   */
  public record Settings(long delayMs, long lossPercent, long cpuPercent, long diskMs, long forMs) {
    public static final Settings NONE = new Settings(0, 0, 100, 0, 0);
  }

  /** Linux's shortest retransmission timeout. */
  private static final long RETRANSMIT_MS = 200;

  private static final long CPU_PERIOD_MS = 100;

  private final List<EventLoop> loops = new CopyOnWriteArrayList<>();
  private final AtomicLong changes = new AtomicLong();
  private volatile Settings settings = Settings.NONE;

  public void set(Settings next) {
    settings = next;
    long change = changes.incrementAndGet();
    if (next.cpuPercent() < 100) {
      loops.forEach(loop -> loop.execute(() -> starve(loop, next, change)));
    }
  }

  /** Adds a loop to those that {@code cpuPercent} stops. */
  public void watch(EventLoop loop) {
    loops.add(loop);
  }

  /** Delays bytes below TLS, so handshakes are slow too. Call before other handlers are added. */
  @SuppressWarnings("FutureReturnValueIgnored") // The promise is the writer's.
  public void delayWrites(Channel channel) {
    DelayLine line = new DelayLine(channel.eventLoop());
    channel.attr(DirectSocket.DETOUR).set(() -> settings.delayMs() + settings.lossPercent() > 0);
    channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(
                  ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
                line.after(drawDelayNanos(), () -> context.write(bytes, promise));
              }

              @Override
              public void flush(ChannelHandlerContext context) {
                line.after(0, context::flush);
              }
            });
  }

  public Workers onDisk(Workers workers) {
    return new Workers() {
      @Override
      public <T extends @Nullable Object> void submit(
          Lane lane, Job<T> job, Consumer<T> done, Consumer<IOException> failed) {
        workers.submit(
            lane,
            () -> {
              block(settings.diskMs());
              return job.run();
            },
            done,
            failed);
      }

      @Override
      public void pace(Lane lane, double restPerWork) {
        workers.pace(lane, restPerWork);
      }
    };
  }

  private long drawDelayNanos() {
    Settings now = settings;
    boolean lost = ThreadLocalRandom.current().nextInt(100) < now.lossPercent();
    return TimeUnit.MILLISECONDS.toNanos(now.delayMs() + (lost ? RETRANSMIT_MS : 0));
  }

  /** All loops run in the same part of each period, as they would under a CPU quota. */
  private void starve(EventLoop loop, Settings starved, long change) {
    if (starved.cpuPercent() == 0) {
      block(starved.forMs());
    } else if (changes.get() == change) {
      block(CPU_PERIOD_MS - Math.floorMod(System.nanoTime() / 1_000_000, CPU_PERIOD_MS));
      long runMs = CPU_PERIOD_MS * starved.cpuPercent() / 100;
      var _ = loop.schedule(() -> starve(loop, starved, change), runMs, TimeUnit.MILLISECONDS);
    }
  }

  private static void block(long millis) {
    long end = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
    while (end - System.nanoTime() > 0) {
      LockSupport.parkNanos(end - System.nanoTime());
    }
  }
}
