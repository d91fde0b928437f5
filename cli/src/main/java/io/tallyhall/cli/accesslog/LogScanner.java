package io.tallyhall.cli.accesslog;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.cli.accesslog.LogListing.Found;
import io.tallyhall.cli.accesslog.LogListing.Role;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One look at a log and its rotated files, which copies their new lines to the state folder. */
final class LogScanner {
  /** A rotated file that has changed since may still be being copied, compressed or written. */
  static final long QUIET_MS = 5_000;

  private static final int BATCH_LINES = 1_000;

  /** With so much of lines, a batch stays within the bounds of a request. */
  private static final int BATCH_BYTES = 256 << 10;

  private final LogListing listing;
  private final StateFolder state;
  private final boolean isLast;

  /** A line that is no later may have been billed before, so it says how old it is. */
  private final long readThroughMs;

  private final Set<LogCursor> inUse = new HashSet<>();
  private final Set<String> heads = new HashSet<>();
  private final Set<String> unreadable = new HashSet<>();
  private boolean hasSeenAll = true;

  /**
   * @param isLast whether no later look could come back to a file
   */
  LogScanner(LogListing listing, StateFolder state, boolean isLast) {
    this.listing = listing;
    this.state = state;
    this.isLast = isLast;
    readThroughMs = state.readThroughMs();
  }

  /** Returns a sentence for each file that could not be read this time. */
  Set<String> scan() throws IOException {
    List<Found> files = listing.list();
    for (Found found : files) {
      try {
        visit(found);
      } catch (NoSuchFileException rotatedMeanwhile) {
        hasSeenAll = false;
      } catch (IOException e) {
        hasSeenAll = false;
        unreadable.add("Cannot read " + found.path() + ": " + e);
      }
    }
    if (hasSeenAll && stampsOf(files).equals(stampsOf(listing.list()))) {
      forgetWhatIsGone(stampsOf(files));
    }
    return unreadable;
  }

  private static Set<String> stampsOf(List<Found> files) {
    return Set.copyOf(files.stream().map(Found::stamp).toList());
  }

  private void visit(Found found) throws IOException {
    for (LogCursor cursor : state.cursors()) {
      if (cursor.finishedFiles.contains(found.stamp())) {
        inUse.add(cursor);
        return;
      }
    }
    boolean isQuiet =
        found.role() != Role.CURRENT
            && (isLast || Math.abs(System.currentTimeMillis() - found.changedAtMs()) > QUIET_MS);
    try (var file = new LogFile(found.path())) {
      if (state.isFull() || (file.isPacked() && !isQuiet)) {
        hasSeenAll = false;
        return;
      }
      LogLine first = file.lineAt(0);
      String head = first == null ? "" : first.hash();
      heads.add(head);
      boolean isValid = first != null && LoggedCall.isValid(first);
      boolean isKnown = state.cursors().stream().anyMatch(cursor -> cursor.head.equals(head));
      boolean hasBegun = first == null ? file.damage() != null : first.isWhole() || isQuiet;
      if (isValid || (hasBegun && (isKnown || found.role() != Role.NAMESAKE))) {
        LogCursor cursor = cursorFor(file, head, isQuiet || found.role() == Role.CURRENT);
        if (cursor != null && read(found, file, cursor, isQuiet)) {
          noteEnd(found, file, cursor, isQuiet);
        } else {
          hasSeenAll = false;
        }
      }
    }
  }

  /** Null if the file has only a part of a known log, and may yet get the rest. */
  private @Nullable LogCursor cursorFor(LogFile file, String head, boolean mayPart)
      throws IOException {
    LogCursor best = null;
    int shared = 0;
    for (LogCursor cursor : state.cursors()) {
      if (cursor.head.equals(head)) {
        int count = cursor.marksIn(file);
        long gain = best == null ? 1 : cursor.offsetAfter(count) - best.offsetAfter(shared);
        if (gain > 0 || (gain == 0 && count == cursor.marks.size())) {
          best = cursor;
          shared = count;
        }
      }
    }
    if (best == null || shared < best.marks.size()) {
      if (best != null && !mayPart) {
        return null;
      }
      best = LogCursor.of(head, best == null ? List.of() : best.marks.subList(0, shared));
      state.cursors().add(best);
    }
    inUse.add(best);
    return best;
  }

  /** Returns whether it came to the file's end. */
  private boolean read(Found found, LogFile file, LogCursor cursor, boolean isQuiet)
      throws IOException {
    file.seek(cursor.offset());
    while (!state.isFull()) {
      List<LogLine> lines = nextBatch(file);
      if (lines.isEmpty()) {
        return true;
      }
      LogLine last = lines.getLast();
      if (!file.isPacked()) {
        // If the file has been emptied and written again meanwhile, these are another log's bytes.
        LogLine first = file.lineAt(0);
        if (first == null || !first.hash().equals(cursor.head)) {
          return false;
        }
        file.seek(last.end());
      }
      if (last.isWhole()) {
        take(found.path(), lines, cursor);
        continue;
      }
      // The cursor stays before an unfinished line, so that it is read again if it is finished.
      boolean takesLast =
          last.end() != cursor.takenThrough && (isQuiet || LoggedCall.isValid(last));
      take(found.path(), takesLast ? lines : lines.subList(0, lines.size() - 1), cursor);
      return true;
    }
    return false;
  }

  private static List<LogLine> nextBatch(LogFile file) throws IOException {
    List<LogLine> lines = new ArrayList<>();
    for (int bytes = 0; lines.size() < BATCH_LINES && bytes < BATCH_BYTES; ) {
      LogLine line = file.nextLine();
      if (line != null) {
        lines.add(line);
        bytes += line.bytes().length;
      }
      if (line == null || !line.isWhole()) {
        break;
      }
    }
    return lines;
  }

  private void take(Path file, List<LogLine> lines, LogCursor cursor) {
    if (lines.isEmpty()) {
      return;
    }
    List<WaitingLine> waiting = new ArrayList<>();
    List<Rejection> rejected = new ArrayList<>();
    for (LogLine line : lines) {
      try {
        if (!line.text().isBlank() || line.isTooLong()) {
          ObjectNode request = requestOf(LoggedCall.parse(line));
          if (request != null) {
            waiting.add(new WaitingLine(file.toString(), line.start(), line.text(), request));
          }
        }
      } catch (InvalidRequestException e) {
        String why =
            line.isWhole() ? String.valueOf(e.getMessage()) : "the file ends within a line";
        rejected.add(new Rejection(why, file.toString(), line.start(), line.text(), null));
      }
    }
    lines.reversed().stream().filter(LogLine::isWhole).findFirst().ifPresent(cursor::advancePast);
    cursor.takenThrough = lines.getLast().end();
    state.reject(rejected);
    state.commit(waiting);
  }

  private @Nullable ObjectNode requestOf(LoggedCall call) {
    state.noteRead(call.timeMs());
    if (call.request() != null && call.timeMs() <= readThroughMs) {
      WaitingLine.date(call.request(), Instant.ofEpochMilli(call.timeMs()));
    }
    return call.request();
  }

  private void noteEnd(Found found, LogFile file, LogCursor cursor, boolean isQuiet) {
    boolean isNews = isQuiet || (found.role() != Role.CURRENT && !cursor.wasRotated);
    if (isQuiet) {
      if (file.damage() != null) {
        rejectRest(file.damage(), found.path(), cursor);
      }
      cursor.finish(found.stamp());
    }
    if (isNews) {
      cursor.wasRotated = true;
      state.commit(List.of());
    }
  }

  private void forgetWhatIsGone(Set<String> stamps) {
    boolean hasChanged = false;
    for (LogCursor cursor : List.copyOf(state.cursors())) {
      hasChanged |= cursor.finishedFiles.retainAll(stamps);
      if (!inUse.contains(cursor)) {
        if (!cursor.wasRotated && !heads.contains(cursor.head)) {
          rejectRest(
              "the log was removed or emptied and no copy was found, so any later lines are lost",
              listing.log(),
              cursor);
        }
        hasChanged |= state.cursors().remove(cursor);
      }
    }
    if (hasChanged) {
      state.commit(List.of());
    }
  }

  private void rejectRest(String why, Path file, LogCursor cursor) {
    state.reject(List.of(new Rejection(why, file.toString(), cursor.offset(), null, null)));
  }
}
