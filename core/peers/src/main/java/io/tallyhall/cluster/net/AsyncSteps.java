package io.tallyhall.cluster.net;

import java.util.Collection;
import java.util.function.BiConsumer;

/** Joins steps that end later. */
public final class AsyncSteps {
  private AsyncSteps() {}

  /** Starts a step for every item at once. Each runs what it is given when it has ended. */
  public static <T> void forAll(Collection<T> items, BiConsumer<T, Runnable> step, Runnable done) {
    int[] left = {items.size() + 1};
    Runnable ended =
        () -> {
          if (--left[0] == 0) {
            done.run();
          }
        };
    items.forEach(item -> step.accept(item, ended));
    ended.run();
  }
}
