package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.bytes.ByteSlice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One pass over an export's files, a {@link Window} at a time and in order of position. It meets
 * each record once, however many files have it, so that every replica of a range gives the same
 * tallies. Chunks and tallies are of three hours each, and those of a longer window come mixed.
 * Used by one worker at a time.
 */
public final class RecordScan {
  /**
   * @param tallies of the windows that ended in this step, and have records
   */
  public record Step(byte[] chunk, List<RecordTally> tallies, boolean last) {}

  /** A step passes over this many times as much as it may send. */
  private static final int READ_FACTOR = 8;

  private final KnownTallies known;
  private final long fromMs;
  private final long sendFromMs;
  private final long throughMs;

  /** Oldest first. The window of each list's first file holds those of the others. */
  private final ArrayDeque<List<RecordFile>> windows = new ArrayDeque<>();

  private final WindowBlocks unsent = new WindowBlocks();
  private final Row previous = new Row();
  private @Nullable OrderedRows rows;
  private long steps;
  private long windowMs;

  // For each three hours of the current window.
  private long[] counts = {};
  private long[] digests = {};
  private int previousPart;

  /** Of the window that has been read, until its last chunk is sent. */
  private List<RecordTally> ended = List.of();

  private boolean metDamage;

  /** Of the current window, if all its records are counted and none is sent. */
  private KnownTallies.@Nullable Key wholeWindow;

  RecordScan(KnownTallies known, long fromMs, long sendFromMs, long throughMs) {
    this.known = known;
    this.fromMs = fromMs;
    this.sendFromMs = sendFromMs;
    this.throughMs = throughMs;
  }

  Step step(ExportView view, List<BadBlock> badBlocks) {
    if (steps == 0) {
      sortIntoWindows(view.files());
    }
    Bounds bounds = view.span().bounds();
    List<RecordTally> tallies = new ArrayList<>();
    long readBytes = 0;
    while (!mustSend(view) && readBytes < (long) READ_FACTOR * view.chunkBytes()) {
      if (rows == null) {
        tellEnded(tallies);
        if (windows.isEmpty()) {
          break;
        }
        begin(windows.remove(), bounds, badBlocks);
        continue;
      }
      Row row = rows.next();
      metDamage |= !badBlocks.isEmpty();
      if (row == null) {
        endWindow();
      } else {
        readBytes += RecordExport.ROW_BYTES + row.payloadLength;
        if (row.isWithin(bounds)) {
          meet(row);
        }
      }
    }
    var sent =
        mustSend(view) ? unsent.take(windowMs) : new WindowBlocks.Ended(windowMs, ByteSlice.EMPTY);
    if (unsent.isEmpty()) {
      tellEnded(tallies);
    }
    return new Step(
        new ExportChunk(steps++, sent.windowMs(), 0, view.forgottenThroughMs(), sent.block())
            .encode(),
        tallies,
        rows == null && windows.isEmpty() && unsent.isEmpty());
  }

  private boolean mustSend(ExportView view) {
    return rows == null ? !unsent.isEmpty() : unsent.latestBytes() >= view.chunkBytes();
  }

  private void tellEnded(List<RecordTally> tallies) {
    tallies.addAll(ended);
    ended = List.of();
  }

  private void sortIntoWindows(List<RecordFile> files) {
    Comparator<Window> longestFirst =
        Comparator.comparingLong(Window::startMs).thenComparingInt(window -> -window.level());
    long endMs = Long.MIN_VALUE;
    for (RecordFile file :
        files.stream()
            .sorted(Comparator.comparing(each -> each.summary.window(), longestFirst))
            .toList()) {
      if (file.summary.newestMs() >= fromMs && file.summary.windowMs() <= throughMs) {
        if (file.summary.windowMs() >= endMs) {
          windows.add(new ArrayList<>());
          endMs = file.summary.window().endMs();
        }
        windows.getLast().add(file);
      }
    }
  }

  private void begin(List<RecordFile> files, Bounds bounds, List<BadBlock> badBlocks) {
    Window window = files.getFirst().summary.window();
    windowMs = window.startMs();
    wholeWindow = null;
    long newestMs = files.stream().mapToLong(file -> file.summary.newestMs()).max().orElseThrow();
    if (fromMs <= windowMs && newestMs < sendFromMs && newestMs <= throughMs) {
      wholeWindow =
          new KnownTallies.Key(bounds, files.stream().map(file -> file.summary.id()).toList());
      List<RecordTally> tallies = known.get(wholeWindow);
      if (tallies != null) {
        ended = tallies;
        return;
      }
    }
    counts = new long[1 << window.level()];
    digests = new long[counts.length];
    previousPart = -1;
    rows = new OrderedRows(files, bounds, badBlocks);
  }

  private void endWindow() {
    rows = null;
    ended =
        IntStream.range(0, counts.length)
            .filter(part -> counts[part] > 0)
            .mapToObj(
                part ->
                    new RecordTally(windowMs + part * Row.WINDOW_MS, counts[part], digests[part]))
            .toList();
    if (wholeWindow != null && !metDamage) {
      known.put(wholeWindow, ended);
    }
  }

  private void meet(Row row) {
    int part = (int) ((row.endedAtMs - windowMs) / Row.WINDOW_MS);
    boolean repeated =
        part == previousPart
            && row.compareTo(previous.workspace, previous.keyHigh, previous.keyLow) == 0;
    if (repeated || row.endedAtMs < fromMs || row.endedAtMs > throughMs) {
      return;
    }
    previous.workspace = row.workspace;
    previous.keyHigh = row.keyHigh;
    previous.keyLow = row.keyLow;
    previousPart = part;
    counts[part]++;
    digests[part] += RecordTally.digestOf(row);
    if (row.endedAtMs >= sendFromMs) {
      unsent.add(row);
    }
  }
}
