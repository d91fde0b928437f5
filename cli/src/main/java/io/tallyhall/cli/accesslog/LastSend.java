package io.tallyhall.cli.accesslog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.tallyhall.server.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * When lines were last sent, as noted in the state folder and beside the log. Only the two together
 * tell an earlier folder from one whose command was down.
 */
final class LastSend {
  private static final Pattern NOTE = Pattern.compile("([0-9]{1,18}) (\\S+)\n");

  /** Longer files are no notes. */
  private static final int MOST_BYTES = 100;

  private record Note(long atMs, boolean isOriginal) {}

  private final Path inFolder;
  private final Path besideLog;
  private final Consumer<String> notices;
  private final @Nullable Note foundBesideLog;
  private final long foundInFolderMs;
  private final AtomicLong asked = new AtomicLong();
  private long covered;
  private long notedMs;
  private boolean hasFailed;

  LastSend(Path folder, Path besideLog, Consumer<String> notices) {
    this.besideLog = besideLog;
    this.notices = notices;
    inFolder = folder.resolve("sent");
    Note own = read(inFolder);
    foundInFolderMs = own == null ? 0 : own.atMs;
    foundBesideLog = read(besideLog);
    notedMs = Math.max(foundInFolderMs, byAnotherFolderMs());
  }

  private static @Nullable Note read(Path file) {
    try (var in = Files.newInputStream(file)) {
      Matcher note = NOTE.matcher(new String(in.readNBytes(MOST_BYTES), ISO_8859_1));
      return note.matches()
          ? new Note(Long.parseLong(note.group(1)), BirthMarks.isOriginal(file, note.group(2)))
          : null;
    } catch (IOException missing) {
      return null;
    }
  }

  /** When another folder last sent lines of this log; 0 unless one is known to have been later. */
  long byAnotherFolderMs() {
    return foundBesideLog != null && foundBesideLog.atMs > foundInFolderMs
        ? foundBesideLog.atMs
        : 0;
  }

  /** Whether no other folder can have sent lines since this one did. */
  boolean wasByThisFolder() {
    return new Note(foundInFolderMs, true).equals(foundBesideLog)
        && Files.isWritable(requireNonNull(besideLog.getParent()));
  }

  /**
   * Before each send, once the folder says that its lines may be billed. Any thread may call it.
   */
  void note() throws IOException {
    long turn = asked.incrementAndGet();
    synchronized (this) {
      if (covered < turn) {
        long covers = asked.get();
        notedMs = Math.max(notedMs + 1, System.currentTimeMillis());
        BirthMarks.Text text = madeAt -> notedMs + " " + madeAt + "\n";
        BirthMarks.replace(inFolder, text);
        noteBesideLog(text);
        covered = covers;
      }
    }
  }

  /** A log's folder that is full or read-only must not stop its bills. */
  private void noteBesideLog(BirthMarks.Text text) {
    try {
      BirthMarks.replace(besideLog, text);
    } catch (IOException e) {
      var _ = besideLog.toFile().delete();
      var _ = DurableFiles.draftOf(besideLog).toFile().delete();
      if (!hasFailed) {
        hasFailed = true;
        notices.accept("Cannot note beside the log which state folder is the latest: " + e);
      }
    }
  }
}
