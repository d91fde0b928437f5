package io.tallyhall.server.runtime;

import static java.util.Objects.requireNonNull;
import java.util.function.Consumer;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import java.util.concurrent.TimeUnit;
import io.tallyhall.platform.Workers;

import java.util.EnumMap;
import java.util.concurrent.*;

/** A thread or a few for each lane, which exist only while there is work. */
public final class WorkerThreads implements Workers {
  private static final int READ_THREADS = 8;
  private static final long IDLE_SECONDS = 30;

  private final Map<Lane, Executor> lanes = new EnumMap<>(Lane.class);
  private final Executor decisionThread;

  public WorkerThreads(Executor decisionThread) {
    this.decisionThread = decisionThread;
    for (Lane lane : Lane.values()) {
      int threads = lane == Lane.READ ? READ_THREADS : 1;
      ThreadFactory factory =
          Thread.ofPlatform()
              .name(lane.name().toLowerCase(Locale.ROOT) + "-", 0)
              .daemon()
              .uncaughtExceptionHandler(Halt::because)
              .factory();
      // The logic bounds how many jobs it has outstanding, so the queue needs no bound.
      var pool =
          new ThreadPoolExecutor(
              threads, threads, IDLE_SECONDS, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), factory);
      pool.allowCoreThreadTimeOut(true);
      lanes.put(lane, pool);
    }
  }

  @Override
  public <T extends @Nullable Object> void submit(
      Lane lane, Job<T> job, Consumer<T> done, Consumer<IOException> failed) {
    requireNonNull(lanes.get(lane))
        .execute(
            () -> {
              try {
                T result = job.run();
                decisionThread.execute(() -> done.accept(result));
              } catch (IOException e) {
                decisionThread.execute(() -> failed.accept(e));
              }
            });
  }
}
