package io.tallyhall.storage.records;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/**
 * The rows of several files by position, and a key's rows newest first. Which file comes next is
 * unpredictable, so a tournament of short keys finds it by arithmetic, without branches.
 *
 * <p>A short key is the top of a row's key and then its cursor's index. Rows beyond the current
 * workspace get distinct keys above all of those.
 */
final class MergedRows {
  static final int MAX_CURSORS = 32;

  private static final long INDEX_MASK = MAX_CURSORS - 1;
  private static final long ELSEWHERE = 1L << 62;

  private final FileCursor[] cursors = new FileCursor[MAX_CURSORS];

  /** What each cursor goes on with. */
  private final List<Iterator<FileCursor>> successors = new ArrayList<>();

  /** Leaves from {@code count} on; each node before is the lesser of its two children. */
  private final long[] tree = new long[2 * MAX_CURSORS];

  private int count;
  private int least;
  private long workspace;

  /** Short keys up to this may tie, and so do not decide the order. */
  private long tiesThrough;

  /** Puts the files in as few chains as can be, in each of which they follow one another. */
  static List<List<RecordFile>> chains(List<RecordFile> files) {
    List<List<RecordFile>> chains = new ArrayList<>();
    for (RecordFile file : files.stream().sorted(RecordFile.BY_POSITION).toList()) {
      chains.stream()
          .filter(chain -> !chain.getLast().bounds().overlaps(file.bounds()))
          .findFirst()
          .ifPresentOrElse(
              chain -> chain.add(file), () -> chains.add(new ArrayList<>(List.of(file))));
    }
    return chains;
  }

  /** Takes one of the {@link #chains}, of which there may be {@link #MAX_CURSORS}. */
  void add(Iterator<FileCursor> chain) {
    if (startNext(chain, count)) {
      successors.add(chain);
      count++;
      compareInFull();
    }
  }

  private boolean startNext(Iterator<FileCursor> chain, int index) {
    while (chain.hasNext()) {
      cursors[index] = chain.next();
      if (cursors[index].next()) {
        return true;
      }
    }
    return false;
  }

  boolean isEmpty() {
    return count == 0;
  }

  Row least() {
    return cursors[least];
  }

  void advance() {
    if (!cursors[least].next()) {
      if (!startNext(successors.get(least), least)) {
        cursors[least] = cursors[--count];
        Collections.swap(successors, least, count);
        successors.removeLast();
      }
      compareInFull();
      return;
    }
    long winner = shortKey(least);
    int node = count + least;
    tree[node] = winner;
    for (; node > 1; node >>>= 1) {
      winner = play(winner, tree[node ^ 1]);
      tree[node >>> 1] = winner;
    }
    if (winner > tiesThrough && winner < ELSEWHERE) {
      least = (int) (winner & INDEX_MASK);
    } else {
      compareInFull();
    }
  }

  /** For the end of a workspace or a file, and for short keys that tie. */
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
    tiesThrough = -1;
    for (int i = 0; i < count; i++) {
      tree[count + i] = shortKey(i);
    }
    for (int node = count - 1; node >= 1; node--) {
      tree[node] = play(tree[2 * node], tree[2 * node + 1]);
    }
  }

  private long shortKey(int index) {
    Row row = cursors[index];
    return row.workspace == workspace
        ? (row.keyHigh >>> 2 & ~INDEX_MASK) | index
        : ELSEWHERE + (long) index * MAX_CURSORS;
  }

  /** The lesser key. The compiler may turn {@link Math#min} into a branch. */
  private long play(long one, long other) {
    if ((one ^ other) <= INDEX_MASK) {
      tiesThrough = Math.max(tiesThrough, one | INDEX_MASK);
    }
    long difference = one - other;
    return other + (difference & difference >> 63);
  }
}
