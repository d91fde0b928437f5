package io.tallyhall.storage.log;

import io.tallyhall.platform.BootNote;
import io.tallyhall.platform.BootNote.Content;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the log's synced end in the {@link BootNote}, and compares the log with it at a start. A
 * node promises only what is synced, so a log that ends as noted has forgotten nothing.
 */
public final class LogNote {
  private final BootNote note;
  private final @Nullable Content last;
  private final LogPosition foundEnd;
  private final long run;
  private final boolean contradicts;
  private long lineage;
  private long end;
  private long withheldUntil;
  private boolean isLeftAsFound;

  /** Whether the note has this process's content, with its lineage. */
  private boolean isCurrent;

  /** All that was found is durable by now. */
  LogNote(BootNote note, LogRecovery found, long run) {
    this.note = note;
    this.run = run;
    foundEnd = found.replayed();
    end = foundEnd.number();
    last = note.found();
    contradicts = last != null && found.lacks(syncedEnd(last));
    if (last != null && found.isWhole() && endsAsNoted(last)) {
      lineage = last.lineage();
      write();
    } else {
      // The old note stays until the first sync, which stores what it has shown.
      lineage = run;
    }
  }

  /**
   * A random number that a start keeps if it has forgotten nothing since the last process, and
   * otherwise draws anew. Whatever was stored under this lineage is still true.
   */
  public long lineage() {
    return lineage;
  }

  /** Whether the log lacks records that this node has synced, and so is an old copy. */
  public boolean contradictsTheLog() {
    return contradicts;
  }

  /** A start begins a new lineage, unless the log has been synced up to {@code number} by then. */
  public void withholdUntil(long number) {
    if (number > Math.max(end, withheldUntil)) {
      withheldUntil = number;
      write();
    }
  }

  /**
   * Keeps the note as the last process left it, or ends that. Only for as long as this one has
   * promised nothing, since the next may resume from the last one's log.
   */
  public void leaveAsFound(boolean leave) {
    if (leave == isLeftAsFound) {
      return;
    }
    isLeftAsFound = leave;
    isCurrent = false;
    if (!leave) {
      write();
    } else if (last != null) {
      note.write(last);
    }
  }

  /** As at a start without a note. It is noted once the log is synced up to {@code number}. */
  void beginLineage(long newLineage, long number) {
    lineage = newLineage;
    withholdUntil(number);
  }

  /** After each sync, and before anything relies on it. */
  void synced(long newEnd) {
    end = newEnd;
    if (isCurrent) {
      note.advance(end);
    } else {
      write();
    }
  }

  /**
   * A withheld note still exposes an old disk. It names a lineage under which nothing is stored.
   */
  private void write() {
    if (isLeftAsFound) {
      return;
    }
    isCurrent = end >= withheldUntil;
    note.write(
        new Content(isCurrent ? lineage : ~run, foundEnd.run(), foundEnd.number(), run, end));
  }

  /** The process may have ended between a write and its note. Any other's frames void the note. */
  private boolean endsAsNoted(Content last) {
    return foundEnd.equals(syncedEnd(last))
        || (foundEnd.run() == last.run() && foundEnd.number() > last.end());
  }

  private static LogPosition syncedEnd(Content content) {
    boolean hasLogged = content.end() != content.foundEnd();
    return new LogPosition(hasLogged ? content.run() : content.foundRun(), content.end());
  }
}
