package io.tallyhall.cli.accesslog;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.tallyhall.server.runtime.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * What outlasts a run: the cursors, the lines that wait, and those that were rejected. A batch of
 * lines is synced before the cursors pass it, and counts only once they have. So a crash keeps both
 * or neither. A failure to write is unchecked, and ends the run.
 */
final class StateFolder implements Closeable {
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .build();
  private static final String PROGRESS = "progress.json";
  private static final int VERSION = 1;
  private static final int BLOCK_BYTES = 4_096;

  private record Progress(int version, long batches, long readThroughMs, List<LogCursor> cursors) {}

  private final Path progressFile;
  private final Path waitingFolder;
  private final Path rejectedFile;
  private final long mostBytes;
  private final Consumer<String> notices;
  private final FileChannel lock;
  private final List<LogCursor> cursors = new ArrayList<>();
  private final Queue<Path> untried = new ArrayDeque<>();
  private final AtomicLong waitingBytes = new AtomicLong();
  private long batches;
  private long rejections;

  /** At first the present, since a folder that was lost may have billed what a log has already. */
  private long readThroughMs = System.currentTimeMillis();

  StateFolder(Path folder, long mostBytes, Consumer<String> notices) throws IOException {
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
    boolean hasProgress = Files.exists(progressFile);
    if (hasProgress) {
      Progress progress = read(progressFile, Progress.class);
      if (progress.version != VERSION) {
        throw new IOException(progressFile + " is from a later release");
      }
      batches = progress.batches;
      readThroughMs = progress.readThroughMs;
      cursors.addAll(progress.cursors);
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
    commit(List.of());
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

  /** The time of the latest line that has been read. */
  long readThroughMs() {
    return readThroughMs;
  }

  void noteRead(long timeMs) {
    readThroughMs = Math.max(readThroughMs, Math.min(timeMs, System.currentTimeMillis()));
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
      var progress = new Progress(VERSION, batches, readThroughMs, cursors);
      DurableFiles.replace(progressFile, JSON.writeValueAsString(progress) + "\n");
    } catch (IOException e) {
      throw cannotWrite(e);
    }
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
