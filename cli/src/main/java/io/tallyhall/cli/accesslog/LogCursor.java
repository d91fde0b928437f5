package io.tallyhall.cli.accesslog;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * How far one log has been read. A log is known by its lines alone, so its cursor follows it
 * through renaming, copying and compression. The fields are stored as they are.
 */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class LogCursor {
  /** A line up to whose end the log has been read. */
  record Mark(long start, long end, String hash) {}

  /** The hash of its first line. */
  String head = "";

  /**
   * Earlier ones serve a copy that lacks the last lines, or a log that a power cut has shortened.
   */
  List<Mark> marks = new ArrayList<>();

  /** The end of a last line that was taken without its line feed. */
  long takenThrough;

  /** The stamps of rotated files that need not be opened again. */
  Set<String> finishedFiles = new LinkedHashSet<>();

  /** Whether it has been read to its end since it was rotated. */
  boolean wasRotated;

  long offset() {
    return offsetAfter(marks.size());
  }

  long offsetAfter(int markCount) {
    return markCount == 0 ? 0 : marks.get(markCount - 1).end;
  }

  /** How many of the marks that file has reached. */
  int marksIn(LogFile file) throws IOException {
    for (int count = marks.size(); count > 0; count--) {
      Mark mark = marks.get(count - 1);
      LogLine line = file.lineAt(mark.start);
      if (line != null && line.end() == mark.end && line.hash().equals(mark.hash)) {
        return count;
      }
    }
    return 0;
  }

  static LogCursor of(String head, List<Mark> marks) {
    var cursor = new LogCursor();
    cursor.head = head;
    cursor.marks.addAll(marks);
    return cursor;
  }

  /** Marks thin out with their distance from the end, so there are a few dozen at most. */
  void advancePast(LogLine line) {
    marks.add(new Mark(line.start(), line.end(), line.hash()));
    for (int i = marks.size() - 2; i > 0; i--) {
      long nextEnd = marks.get(i + 1).end;
      if (nextEnd - marks.get(i - 1).end <= line.end() - nextEnd) {
        marks.remove(i);
      }
    }
  }

  /** The log will be read again from its start. */
  void rewind() {
    marks.clear();
    finishedFiles.clear();
    takenThrough = 0;
  }

  void finish(String stamp) {
    finishedFiles.add(stamp);
    marks.subList(0, Math.max(0, marks.size() - 1)).clear();
  }
}
