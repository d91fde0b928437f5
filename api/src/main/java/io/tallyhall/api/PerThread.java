package io.tallyhall.api;

import java.lang.ref.WeakReference;
import java.util.function.Supplier;

/**
 * A thread's own scratch object, made anew after a collection. A plain {@link ThreadLocal} would
 * let a servlet container's pooled threads keep a closed application's classes for good.
 */
final class PerThread<T> {
  @SuppressWarnings("ThreadLocalUsage") // This object is the static one.
  private final ThreadLocal<WeakReference<T>> own = new ThreadLocal<>();

  private final Supplier<T> maker;

  PerThread(Supplier<T> maker) {
    this.maker = maker;
  }

  T get() {
    WeakReference<T> kept = own.get();
    T value = kept == null ? null : kept.get();
    if (value == null) {
      value = maker.get();
      own.set(new WeakReference<>(value));
    }
    return value;
  }
}
