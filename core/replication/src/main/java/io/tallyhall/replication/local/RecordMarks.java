package io.tallyhall.replication.local;

import java.util.ArrayList;
import java.util.List;

/**
 * Where the record store stood when a replica had applied certain entries. With these a follower
 * that was away is sent only the records that it missed. They do not outlive the process.
 */
public final class RecordMarks {
  private static final int MAX_MARKS = 128;

  /** Every record of an entry after {@code index} reached the store after {@code storeMark}. */
  public record Mark(long index, long storeMark) {
    static final Mark BEGINNING = new Mark(0, 0);
  }

  private final List<Mark> marks = new ArrayList<>();

  public void add(long index, long storeMark) {
    if (!marks.isEmpty() && marks.getLast().index() == index) {
      marks.removeLast();
    }
    if (marks.size() == MAX_MARKS) {
      // The older the marks, the further apart they may be.
      for (int i = 1; i <= MAX_MARKS / 4; i++) {
        marks.remove(i);
      }
    }
    marks.add(new Mark(index, storeMark));
  }

  /** Where to begin for a node that has all records through that entry. */
  public Mark atOrBefore(long index) {
    return marks.reversed().stream()
        .filter(mark -> mark.index() <= index)
        .findFirst()
        .orElse(Mark.BEGINNING);
  }

  public void clear() {
    marks.clear();
  }
}
