package io.tallyhall.restore;

import io.tallyhall.api.Rules;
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
  private record Work(long timeMs, long amount, boolean wasHeld) {
    long endedByMs(long lastMs) {
      return wasHeld ? Math.max(timeMs, Math.min(lastMs, timeMs + Rules.MAX_TTL_MS)) : timeMs;
    }
  }

  /** Work enters the window when home judges it, which is at most so long after its key's time. */
  private static final long LONGEST_CLAIM_MS = 10_000;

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

  /** Whether the window may still count a commit at that time, of which no log has the instant. */
  boolean mayHaveUndatedWorkAt(long timeMs) {
    return lacking.stream()
        .anyMatch(it -> it.wasHeld && it.amount > 0 && it.endedByMs(timeMs) + windowMs > timeMs);
  }

  /**
   * @param wholeAfterMs the instant after which no work lacks its line, or has lost its key
   * @param lastLoggedMs holds are taken to have ended as late as this, so that none leaves early
   */
  Window merged(long wholeAfterMs, long lastLoggedMs) {
    // In a salvage, a holder's image may be the later one.
    Window window = plus(last, inBackup.stream().filter(work -> work.timeMs > lastMs));
    long counted = lacking.isEmpty() || firstMs == lastMs ? 0 : countedWithoutKeys(wholeAfterMs);
    // A hold that began before the last image may have ended after it, so the others go first.
    for (Work work : lacking.stream().sorted(Comparator.comparing(Work::wasHeld)).toList()) {
      boolean mayBeCounted =
          work.timeMs <= lastMs && (work.wasHeld || work.timeMs + windowMs > lastMs);
      long part = mayBeCounted ? Math.clamp(counted, 0, work.amount) : 0;
      counted -= part;
      window = window.plus(work.amount - part, work.endedByMs(lastLoggedMs), windowMs);
    }
    return window;
  }

  /**
   * No more than it truly is, so that the window never counts too little. It is what the backup's
   * keys leave unexplained of the window's growth since the first image, or of the whole window if
   * the log reaches back so far.
   */
  private long countedWithoutKeys(long wholeAfterMs) {
    long atFirst = first.totalAt(lastMs);
    long ofGrowth =
        last.totalAt(lastMs)
            - atFirst
            - mostCounted(
                inBackup.stream().filter(work -> work.timeMs + LONGEST_CLAIM_MS > firstMs));
    // Home counts work before its key ends, so the second test fails if calls were under way.
    boolean reachesBack =
        (wholeAfterMs < lastMs && mostCounted(Stream.of(new Work(wholeAfterMs, 1, false))) == 0)
            || atFirst
                <= mostCounted(
                    Stream.concat(inBackup.stream(), lacking.stream())
                        .filter(work -> work.timeMs <= firstMs));
    return reachesBack
        ? Math.max(ofGrowth, last.totalAt(lastMs) - mostCounted(inBackup.stream()))
        : ofGrowth;
  }

  private long mostCounted(Stream<Work> some) {
    return plus(
            Window.EMPTY,
            some.map(
                work ->
                    new Work(Math.min(lastMs, work.timeMs + LONGEST_CLAIM_MS), work.amount, false)))
        .totalAt(lastMs);
  }

  private Window plus(Window start, Stream<Work> some) {
    Window window = start;
    for (Work work : some.toList()) {
      window = window.plus(work.amount, work.timeMs, windowMs);
    }
    return window;
  }
}
