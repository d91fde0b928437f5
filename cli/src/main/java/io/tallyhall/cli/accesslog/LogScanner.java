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
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One look at a log and its rotated files, which copies their new lines to the state folder. */
final class LogScanner {
  /** A rotated file that has changed since may still be being copied, compressed or written. */
  static final long QUIET_MS = 5_000;

  private static final int BATCH_LINES = 1_000;

  /** With so much of lines, a batch stays within the bounds of a request. */
  private static final int BATCH_BYTES = 256 << 10;

  /** A namesake is no log if none of so many lines is a log's. */
  private static final int LINES_TO_JUDGE = 1_000;

  /**
   * @param problems a sentence for each file that could not be read to its end
   * @param shouldRepeat whether another look may find lines that were there during this one
   */
  record Outcome(Set<String> problems, boolean shouldRepeat) {}

  private final LogListing listing;
  private final StateFolder state;
  private final boolean isLast;
  private final LineAges ages;
  private final Set<LogCursor> inUse = new HashSet<>();
  private final Set<String> heads = new HashSet<>();
  private final Set<String> problems = new HashSet<>();
  private boolean hasSeenAll = true;

  /**
   * @param isLast whether no later look could come back to a file
   */
  LogScanner(LogListing listing, StateFolder state, boolean isLast) {
    this.listing = listing;
    this.state = state;
    this.isLast = isLast;
    ages = state.lineAges();
  }

  Outcome scan() throws IOException {
    List<Found> files = listing.list();
    for (Found found : files) {
      try {
        visit(found);
      } catch (NoSuchFileException rotatedMeanwhile) {
        // Going on would put newer lines before this file's, which would then pass for copies.
        return new Outcome(problems, true);
      } catch (IOException e) {
        hasSeenAll = false;
        problems.add("Cannot read " + found.path() + ": " + e);
      }
    }
    List<Found> afterwards = listing.list();
    boolean isSettled =
        hasSeenAll && each(files, Found::place).equals(each(afterwards, Found::place));
    if (isSettled) {
      forgetWhatIsGone(each(afterwards, Found::stamp));
    }
    return new Outcome(problems, !isSettled || !problems.isEmpty());
  }

  private static Set<String> each(List<Found> files, Function<Found, String> part) {
    return Set.copyOf(files.stream().map(part).toList());
  }

  private void visit(Found listed) throws IOException {
    for (LogCursor cursor : state.cursors()) {
      if (cursor.finishedFiles.contains(listed.stamp())) {
        inUse.add(cursor);
        noteRotation(listed, cursor);
        return;
      }
    }
    try (var file = new LogFile(listed.path())) {
      // Only now is it sure which file has been opened.
      Found found = listed.again();
      if (found == null) {
        throw new NoSuchFileException(listed.path().toString());
      }
      boolean isCurrent = found.role() == Role.CURRENT;
      boolean isQuiet =
          (!isCurrent || file.isPacked())
              && (isLast || Math.abs(System.currentTimeMillis() - found.changedAtMs()) > QUIET_MS);
      if (state.isFull() || (file.isPacked() && !isQuiet && !isCurrent)) {
        hasSeenAll = false;
      } else {
        file.check(isCurrent);
        visit(found, file, isQuiet);
      }
    }
  }

  private void visit(Found found, LogFile file, boolean isQuiet) throws IOException {
    LogLine first = file.lineAt(0);
    if (first == null && file.damage() == null) {
      return;
    }
    String head = first == null ? "" : first.hash();
    heads.add(head);
    if (!isQuiet && (first == null || !(first.isWhole() || LoggedCall.isValid(first)))) {
      hasSeenAll &= first != null;
      noteUnfinishedLine(found);
    } else if (first != null && found.role() == Role.NAMESAKE && !isALog(file, head)) {
      passOver(found, head);
    } else {
      LogCursor cursor = cursorFor(file, head, isQuiet || found.role() == Role.CURRENT);
      if (cursor != null && read(found, file, cursor, isQuiet)) {
        noteEnd(found, file, cursor, isQuiet);
      } else {
        hasSeenAll = false;
      }
    }
  }

  private boolean isALog(LogFile file, String head) throws IOException {
    if (cursorWith(head) != null) {
      return true;
    }
    file.seek(0);
    LogLine line = file.nextLine();
    for (int i = 1; i < LINES_TO_JUDGE && line != null && !LoggedCall.isOfALog(line); i++) {
      line = file.nextLine();
    }
    return line != null && LoggedCall.isOfALog(line);
  }

  private @Nullable LogCursor cursorWith(String head) {
    return state.cursors().stream().filter(it -> it.head.equals(head)).findAny().orElse(null);
  }

  /** Names it once, even if it grows, since it may be where these very notices go. */
  private void passOver(Found found, String head) {
    LogCursor cursor = cursorWith("no log " + head);
    if (cursor == null) {
      cursor = LogCursor.of("no log " + head, List.of());
      cursor.wasRotated = true;
      rejectRest(
          "its name begins like the log's, but its lines are no log's", found.path(), cursor);
      state.cursors().add(cursor);
      state.commit(List.of());
    }
    cursor.finishedFiles.removeIf(stamp -> stamp.startsWith(found.identity() + " "));
    cursor.finish(found.stamp());
    inUse.add(cursor);
  }

  private void noteUnfinishedLine(Found found) {
    if (isLast) {
      problems.add("The last line of " + found.path() + " is unfinished");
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
    long leadMs = ClockLead.of(file, found.changedAtMs());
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
        take(found.path(), lines, cursor, leadMs);
        continue;
      }
      // The cursor stays before an unfinished line, so that it is read again if it is finished.
      boolean takesLast =
          last.end() != cursor.takenThrough && (isQuiet || LoggedCall.isValid(last));
      take(found.path(), takesLast ? lines : lines.subList(0, lines.size() - 1), cursor, leadMs);
      if (!takesLast && last.end() != cursor.takenThrough) {
        noteUnfinishedLine(found);
      }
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

  private void take(Path file, List<LogLine> lines, LogCursor cursor, long leadMs) {
    if (lines.isEmpty()) {
      return;
    }
    List<WaitingLine> waiting = new ArrayList<>();
    List<Rejection> rejected = new ArrayList<>();
    for (LogLine line : lines) {
      try {
        if (!line.text().isBlank() || line.isTooLong()) {
          LoggedCall call = LoggedCall.parse(line);
          ObjectNode request = requestOf(call, leadMs);
          if (request != null) {
            boolean isReadAgain = call.timeMs() <= state.readAgainThroughMs();
            waiting.add(
                new WaitingLine(
                    file.toString(), line.start(), line.text(), request, isReadAgain, false));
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

  private @Nullable ObjectNode requestOf(LoggedCall call, long leadMs) {
    long hash = call.hash();
    state.noteRead(hash, call.timeMs());
    ObjectNode request = call.request();
    long writtenAtMs = Math.max(1, call.timeMs() - leadMs);
    if (request != null && WaitingLine.isWithdrawal(request)) {
      // Its key may have been charged then, and must not pass for unused once it is forgotten.
      writtenAtMs = Math.min(writtenAtMs, System.currentTimeMillis());
      WaitingLine.date(request, Instant.ofEpochMilli(writtenAtMs));
    } else if (request != null && ages.mayHaveBeenRead(hash, call.timeMs())) {
      WaitingLine.date(request, Instant.ofEpochMilli(writtenAtMs));
    }
    return request;
  }

  private void noteEnd(Found found, LogFile file, LogCursor cursor, boolean isQuiet) {
    if (isQuiet) {
      if (file.damage() != null) {
        rejectRest(file.damage(), found.path(), cursor);
      }
      cursor.finish(found.stamp());
      cursor.wasRotated |= found.role() != Role.CURRENT;
      state.commit(List.of());
    }
    noteRotation(found, cursor);
  }

  private void noteRotation(Found found, LogCursor cursor) {
    if (found.role() != Role.CURRENT && !cursor.wasRotated) {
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
