package io.tallyhall.storage.records;

/**
 * The times that a file may have: three hours, doubled {@code level} times. Each begins at a
 * multiple of its length, so of two that overlap, one holds the other.
 */
record Window(long startMs, int level) {
  /** 32 days, the most whose milliseconds fit four bytes. */
  static final int MAX_LEVEL = 8;

  /** The three hours that a new record of this time is filed in. */
  static Window of(long timeMs) {
    return of(timeMs, 0);
  }

  static Window of(long timeMs, int level) {
    return new Window(timeMs - Math.floorMod(timeMs, Row.WINDOW_MS << level), level);
  }

  long lengthMs() {
    return Row.WINDOW_MS << level;
  }

  long endMs() {
    return startMs + lengthMs();
  }

  int timeBytes() {
    return level == 0 ? 3 : 4;
  }
}
