package io.tallyhall.ledger.backup;

import io.tallyhall.api.Window;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A sliding limit's window: that of home's last image, with the logged work that it lacks. That
 * image is later than the holders' images, so it already counts some work whose keys they lack.
 */
final class MergedWindow {
  private record Work(long timeMs, long amount, boolean wasHeld) {}

  private final long windowMs;
  private final List<Work> lacking = new ArrayList<>();
  private final List<Work> inBackup = new ArrayList<>();
  private Window first = Window.EMPTY;
  private Window last = Window.EMPTY;
  private long firstMs = Long.MIN_VALUE;
  private long lastMs = Long.MIN_VALUE;

  /** {@code windowMs} is 0 for a limit that has no window. */
  MergedWindow(long windowMs) {
    this.windowMs = windowMs;
  }

  /** For each image of home, in order. */
  void take(Window imaged, long imageMs, long firstImageMs) {
    first = imageMs == firstImageMs && imageMs > lastMs ? imaged : first;
    firstMs = firstImageMs;
    last = imaged;
    lastMs = imageMs;
  }

  /** For a line whose key the backup lacks. That of a hold has the time at which the hold began. */
  void bill(long amount, long timeMs, boolean wasHeld) {
    if (windowMs > 0) {
      lacking.add(new Work(timeMs, amount, wasHeld));
    }
  }

  /** For a line whose key the backup has. */
  void noteBilled(long amount, long endedAtMs) {
    inBackup.add(new Work(endedAtMs, amount, false));
  }

  Window merged() {
    // In a salvage, a holder's image may be the later one.
    Window window = plus(last, inBackup.stream().filter(work -> work.timeMs > lastMs));
    long counted = lacking.isEmpty() || firstMs == lastMs ? 0 : countedWithoutKeys();
    // A hold that began before the last image may have ended after it, so the others go first.
    for (Work work : lacking.stream().sorted(Comparator.comparing(Work::wasHeld)).toList()) {
      boolean mayBeCounted =
          work.timeMs <= lastMs && (work.wasHeld || work.timeMs + windowMs > lastMs);
      long part = mayBeCounted ? Math.clamp(counted, 0, work.amount) : 0;
      counted -= part;
      window = window.plus(work.amount - part, work.timeMs, windowMs);
    }
    return window;
  }

  /**
   * All such work came after the first image, so it is at most what the backup's keys leave
   * unexplained since then, or since any earlier slot began.
   */
  private long countedWithoutKeys() {
    Window known = plus(Window.EMPTY, inBackup.stream());
    long least =
        last.totalAt(lastMs)
            - first.totalAt(lastMs)
            - plus(Window.EMPTY, inBackup.stream().filter(work -> work.timeMs > firstMs))
                .totalAt(lastMs);
    for (Window slot = first; slot != null; slot = slot.older()) {
      long atMs = Math.max(lastMs, slot.leavesAtMs() - 1);
      least = Math.min(least, last.totalAt(atMs) - known.totalAt(atMs));
    }
    return least;
  }

  private Window plus(Window start, Stream<Work> some) {
    Window window = start;
    for (Work work : some.toList()) {
      window = window.plus(work.amount, work.timeMs, windowMs);
    }
    return window;
  }
}
