package io.tallyhall.cli.accesslog;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.tallyhall.server.runtime.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What outlasts a run: the cursors, the lines that wait, and those that were rejected. A batch of
 * lines is synced before the cursors pass it, and counts only once they have. So a crash keeps both
 * or neither. A failure to write is unchecked, and ends the run.
 */
final class StateFolder implements Closeable {
  private static final JsonMapper JSON = new JsonMapper();
  private static final String PROGRESS = "progress.json";
  private static final int VERSION = 2;
  private static final int MOST_CALLS_OF_AN_INSTANT = 2_000;
  private static final int BLOCK_BYTES = 4_096;

  /**
   * Version 1 has only the first four.
   *
   * @param epoch of the cluster that has billed these lines; null until one has been reached
   * @param madeAt when this very file was created, which no copy of it keeps
   */
  private record Progress(
      @JsonProperty(required = true) int version,
      @JsonProperty(required = true) long batches,
      @JsonProperty(required = true) long readThroughMs,
      @JsonProperty(required = true) List<LogCursor> cursors,
      @Nullable Long epoch,
      @Nullable Set<Long> callsOfLastInstant,
      long readAgainThroughMs,
      @Nullable String madeAt) {}

  private final Path progressFile;
  private final Path waitingFolder;
  private final Path rejectedFile;
  private final long mostBytes;
  private final Consumer<String> notices;
  private final FileChannel lock;
  private final LastSend lastSend;
  private final List<LogCursor> cursors = new ArrayList<>();
  private final Queue<Path> untried = new ArrayDeque<>();
  private final AtomicLong waitingBytes = new AtomicLong();
  private long batches;
  private long rejections;
  private @Nullable Long epoch;
  private long readAgainThroughMs;

  /** Those with the time {@link #readThroughMs}; null if they are unknown or too many. */
  private @Nullable Set<Long> callsOfLastInstant;

  /** At first the present, since a folder that was lost may have billed what a log has already. */
  private long readThroughMs = System.currentTimeMillis();

  StateFolder(Path folder, Path noteBesideLog, long mostBytes, Consumer<String> notices)
      throws IOException {
    this.mostBytes = mostBytes;
    this.notices = notices;
    progressFile = folder.resolve(PROGRESS);
    rejectedFile = folder.resolve("rejected.jsonl");
    waitingFolder = DurableFiles.createFolder(folder.resolve("waiting"));
    lock = FileChannel.open(folder.resolve(".lock"), CREATE, WRITE);
    try {
      if (lock.tryLock() == null) {
        throw new IOException("another tallyhall bill-log is using " + folder);
      }
      lastSend = new LastSend(folder, noteBesideLog, notices);
      recover();
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /** False for a folder that has only been made, as by a service manager. */
  static boolean isInUse(Path folder) {
    return Files.exists(folder.resolve(PROGRESS));
  }

  private void recover() throws IOException {
    Progress progress = Files.exists(progressFile) ? read(progressFile, Progress.class) : null;
    if (progress != null) {
      if (progress.version > VERSION) {
        throw new IOException(progressFile + " is from a later release");
      }
      batches = progress.batches;
      readThroughMs = progress.readThroughMs;
      epoch = progress.epoch;
      callsOfLastInstant = progress.callsOfLastInstant;
      readAgainThroughMs = progress.readAgainThroughMs;
      cursors.addAll(progress.cursors);
      if (progress.version == 1) {
        // Release 0.8.0 could call a file finished that it had never opened.
        cursors.forEach(cursor -> cursor.finishedFiles.clear());
      }
      Files.deleteIfExists(batchFile(batches + 1));
    }
    try (var files = Files.list(waitingFolder)) {
      for (Path file : files.sorted().toList()) {
        String name = file.getFileName().toString();
        if (name.matches("[0-9]{12}\\.json")) {
          batches = Math.max(batches, Long.parseLong(name.substring(0, 12)));
          untried.add(file);
          waitingBytes.addAndGet(sizeOf(file));
        }
      }
    }
    if (progress != null && !lastSend.wasByThisFolder()) {
      allowForOtherFolders(progress.madeAt);
    }
    commit(List.of());
    noteSending();
  }

  /** If there is no note of the last send, only a copy is taken to have had a rival. */
  private void allowForOtherFolders(@Nullable String madeAt) throws IOException {
    long sentThroughMs = System.currentTimeMillis();
    if (lastSend.byAnotherFolderMs() > 0) {
      sentThroughMs = Math.min(sentThroughMs, lastSend.byAnotherFolderMs() + ClockLead.MOST_MS);
    } else if (madeAt == null || BirthMarks.isOriginal(progressFile, madeAt)) {
      return;
    }
    notices.accept(
        "Another state folder may have billed this log, so lines that are older than keys will be rejected");
    readThroughMs = Math.max(readThroughMs, sentThroughMs);
    callsOfLastInstant = null;
    Instant leftAt =
        madeAt == null
            ? Files.getLastModifiedTime(progressFile).toInstant()
            : Instant.parse(madeAt);
    for (Path batch : untried) {
      replaceBatch(batch, readBatch(batch).stream().map(it -> it.sentAt(leftAt)).toList());
    }
  }

  /** Any thread may call it. */
  void noteSending() {
    try {
      lastSend.note();
    } catch (IOException e) {
      throw cannotWrite(e);
    }
  }

  /** 0 until a cluster has been reached. */
  long epoch() {
    return requireNonNullElse(epoch, 0L);
  }

  /** A new epoch is a restored or moved cluster, which may lack lines that were billed. */
  void noteEpoch(long seen) {
    if (epoch == null || seen > epoch) {
      if (epoch != null) {
        notices.accept("The cluster has been restored or moved, so the logs are read again");
        cursors.forEach(LogCursor::rewind);
        readAgainThroughMs = readThroughMs;
      }
      epoch = seen;
      commit(List.of());
    }
  }

  long readAgainThroughMs() {
    return readAgainThroughMs;
  }

  private static <T> T read(Path file, Class<T> type) throws IOException {
    try {
      return JSON.readValue(Files.readAllBytes(file), type);
    } catch (JsonProcessingException e) {
      throw new IOException(
          file + " is damaged; remove it and progress.json, and the logs will be read again", e);
    }
  }

  /** Changes last once they are committed. */
  List<LogCursor> cursors() {
    return cursors;
  }

  /** For a scan that begins now. */
  LineAges lineAges() {
    return new LineAges(readThroughMs, callsOfLastInstant);
  }

  void noteRead(long call, long timeMs) {
    long passedMs = Math.min(timeMs, System.currentTimeMillis());
    if (passedMs > readThroughMs) {
      readThroughMs = passedMs;
      callsOfLastInstant = passedMs == timeMs ? new HashSet<>() : null;
    }
    if (timeMs == readThroughMs && callsOfLastInstant != null) {
      callsOfLastInstant.add(call);
      if (callsOfLastInstant.size() > MOST_CALLS_OF_AN_INSTANT) {
        callsOfLastInstant = null;
      }
    }
  }

  boolean isFull() {
    return waitingBytes.get() >= mostBytes;
  }

  /** The batches that this run has not sent yet, the oldest first. */
  Queue<Path> untried() {
    return untried;
  }

  /** Stores the cursors, together with the lines that they have passed since the last time. */
  void commit(List<WaitingLine> lines) {
    try {
      if (!lines.isEmpty()) {
        Path batch = batchFile(++batches);
        replaceBatch(batch, lines);
        untried.add(batch);
      }
      BirthMarks.replace(progressFile, this::progressText);
    } catch (IOException e) {
      throw cannotWrite(e);
    }
  }

  private String progressText(String madeAt) throws IOException {
    var progress =
        new Progress(
            VERSION,
            batches,
            readThroughMs,
            cursors,
            epoch,
            callsOfLastInstant,
            readAgainThroughMs,
            madeAt);
    return JSON.writeValueAsString(progress) + "\n";
  }

  List<WaitingLine> readBatch(Path batch) throws IOException {
    return List.of(read(batch, WaitingLine[].class));
  }

  /** Different threads may replace different batches. */
  void replaceBatch(Path batch, List<WaitingLine> lines) throws IOException {
    long before = sizeOf(batch);
    try {
      if (lines.isEmpty()) {
        Files.delete(batch);
        DurableFiles.sync(waitingFolder);
      } else {
        DurableFiles.replace(batch, JSON.writeValueAsString(lines));
      }
    } catch (IOException e) {
      throw cannotWrite(e);
    }
    waitingBytes.addAndGet(sizeOf(batch) - before);
  }

  /** Call it before they are passed or dropped. After a crash they may then be named twice. */
  synchronized void reject(List<Rejection> rejected) {
    if (rejected.isEmpty()) {
      return;
    }
    try {
      var text = new StringBuilder();
      for (Rejection each : rejected) {
        text.append(JSON.writeValueAsString(each)).append('\n');
        notices.accept(
            "Not billed, and noted in %s: %s at byte %d: %s"
                .formatted(
                    rejectedFile,
                    each.file(),
                    each.offset(),
                    each.why().replaceAll("\\p{Cc}", "?")));
      }
      Files.writeString(rejectedFile, text, CREATE, APPEND);
      DurableFiles.sync(rejectedFile);
      DurableFiles.sync(waitingFolder.resolve(".."));
      rejections += rejected.size();
    } catch (IOException e) {
      throw cannotWrite(e);
    }
  }

  /** In this run. */
  synchronized long rejections() {
    return rejections;
  }

  private UncheckedIOException cannotWrite(IOException cause) {
    return new UncheckedIOException("cannot write to the state folder: " + cause, cause);
  }

  private Path batchFile(long number) {
    return waitingFolder.resolve(String.format(Locale.ROOT, "%012d.json", number));
  }

  private static long sizeOf(Path batch) throws IOException {
    return Files.exists(batch) ? Files.size(batch) + BLOCK_BYTES : 0;
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
