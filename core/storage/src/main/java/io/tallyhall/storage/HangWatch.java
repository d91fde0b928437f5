package io.tallyhall.storage;

import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Workers;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Workers that notice a disk call that does not return. It counts the looks for which one job stays
 * the oldest, so neither a long queue nor a pause of the process passes for that.
 */
public final class HangWatch implements Workers {
  public static final long INTERVAL_MS = 1_000;
  public static final int LOOKS = 4;

  private static final Logger LOG = LoggerFactory.getLogger(HangWatch.class);

  private final Workers workers;
  private final String job;

  /** By their numbers. The callers bound how many there are. */
  private final Queue<Long> running = new ArrayDeque<>();

  private long submitted;
  private int looksAtOldest;

  /** {@code job} names the work for the operator. */
  public HangWatch(Environment environment, String job) {
    this.job = job;
    workers = environment.workers();
    environment.timers().every(INTERVAL_MS, this::look);
  }

  public boolean hangs() {
    return looksAtOldest >= LOOKS;
  }

  @Override
  public <T extends @Nullable Object> void submit(
      Lane lane, Job<T> work, Consumer<T> done, Consumer<IOException> failed) {
    long number = submitted++;
    running.add(number);
    workers.submit(
        lane,
        work,
        result -> {
          ended(number);
          done.accept(result);
        },
        failure -> {
          ended(number);
          failed.accept(failure);
        });
  }

  private void ended(long number) {
    if (running.element() == number) {
      looksAtOldest = 0;
    }
    running.remove(number);
  }

  private void look() {
    if (!running.isEmpty() && ++looksAtOldest == LOOKS) {
      LOG.error("{} hangs; until it ends, the disk counts as having no room", job);
    }
  }
}
