package io.tallyhall.platform.inmemory;

import io.tallyhall.platform.Workers;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Jobs wait in their lanes until told to run; each job's callback runs right after it. */
public final class ManualWorkers implements Workers {
  private final List<Queue<Runnable>> lanes = new ArrayList<>();

  public ManualWorkers() {
    for (int i = 0; i < Lane.values().length; i++) {
      lanes.add(new ArrayDeque<>());
    }
  }

  @Override
  public <T extends @Nullable Object> void submit(
      Lane lane, Job<T> job, Consumer<T> done, Consumer<IOException> failed) {
    lanes
        .get(lane.ordinal())
        .add(
            () -> {
              T result;
              try {
                result = job.run();
              } catch (IOException e) {
                failed.accept(e);
                return;
              }
              done.accept(result);
            });
  }

  /** Runs the lane's oldest job; false if it has none. */
  public boolean runOne(Lane lane) {
    Runnable job = lanes.get(lane.ordinal()).poll();
    if (job == null) {
      return false;
    }
    job.run();
    return true;
  }

  /** Runs jobs, and those that they start, until none is left; false if there was none. */
  public boolean runAll() {
    boolean ranAny = false;
    for (boolean ran = true; ran; ranAny |= ran) {
      ran = false;
      for (Lane lane : Lane.values()) {
        ran |= runOne(lane);
      }
    }
    return ranAny;
  }
}
