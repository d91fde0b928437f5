package io.tallyhall.cluster.operations;

import java.util.List;
import java.util.function.BiConsumer;

/** Joins steps that end later. */
final class AsyncSteps {
  private AsyncSteps() {}

  /** Starts a step for every item at once. Each runs what it is given when it has ended. */
  static <T> void forAll(List<T> items, BiConsumer<T, Runnable> step, Runnable done) {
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
