package io.tallyhall.storage.records;

/**
 * The rows of several files by position, and a key's rows newest first. Which file comes next is a
 * coin toss that no branch predictor wins, so it is found by taking a minimum of short keys.
 */
final class MergedRows {
  static final int MAX_CURSORS = 32;

  private static final long INDEX_MASK = MAX_CURSORS - 1;
  private static final long ELSEWHERE = Long.MAX_VALUE;

  private final FileCursor[] cursors = new FileCursor[MAX_CURSORS];

  /** For each cursor in the current workspace, the top of its key and then its own index. */
  private final long[] shortKeys = new long[MAX_CURSORS];

  private int count;
  private int least;
  private long workspace;

  void add(FileCursor cursor) {
    if (cursor.next()) {
      cursors[count++] = cursor;
      compareInFull();
    }
  }

  boolean isEmpty() {
    return count == 0;
  }

  Row least() {
    return cursors[least];
  }

  void advance() {
    if (!cursors[least].next()) {
      cursors[least] = cursors[--count];
      compareInFull();
      return;
    }
    shortKeys[least] = shortKey(least);
    long first = ELSEWHERE;
    long second = ELSEWHERE;
    for (int i = 0; i < count; i++) {
      second = lesser(second, first + (shortKeys[i] - lesser(first, shortKeys[i])));
      first = lesser(first, shortKeys[i]);
    }
    if ((first ^ second) > INDEX_MASK) {
      least = (int) (first & INDEX_MASK);
    } else {
      compareInFull();
    }
  }

  /** For the end of a workspace, and for short keys that tie. */
  private void compareInFull() {
    least = 0;
    for (int i = 1; i < count; i++) {
      Row best = cursors[least];
      int order = cursors[i].compareTo(best.workspace, best.keyHigh, best.keyLow);
      if (order < 0 || (order == 0 && cursors[i].endedAtMs > best.endedAtMs)) {
        least = i;
      }
    }
    workspace = cursors[least].workspace;
    for (int i = 0; i < count; i++) {
      shortKeys[i] = shortKey(i);
    }
  }

  private long shortKey(int index) {
    Row row = cursors[index];
    return row.workspace == workspace ? (row.keyHigh >>> 1 & ~INDEX_MASK) | index : ELSEWHERE;
  }

  /** Of two that are not negative. The compiler may turn {@link Math#min} into a branch. */
  private static long lesser(long one, long other) {
    long difference = one - other;
    return other + (difference & difference >> 63);
  }
}
