package io.tallyhall.cluster.net;

import io.tallyhall.platform.Timers;
import java.util.Collection;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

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

  /** Gives the step's result, or {@code otherwise} if that has not come in time. */
  public static <T> void within(
      Timers timers, long millis, Consumer<Consumer<T>> step, T otherwise, Consumer<T> done) {
    boolean[] isOver = {false};
    Consumer<T> first =
        result -> {
          if (!isOver[0]) {
            isOver[0] = true;
            done.accept(result);
          }
        };
    timers.after(millis, () -> first.accept(otherwise));
    step.accept(first);
  }
}
