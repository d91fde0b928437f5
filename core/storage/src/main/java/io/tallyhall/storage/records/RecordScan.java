package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One pass over an export's files, a window at a time and in order of position. It meets each
 * record once, however many files have it, so that every replica of a range gives the same tallies.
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

  /** Of a key's rows the newest comes first, as in a merge of files. */
  private final PriorityQueue<FileCursor> cursors =
      new PriorityQueue<>(
          (one, other) -> {
            int order = one.compareTo(other.workspace, other.keyHigh, other.keyLow);
            return order != 0 ? order : Long.compare(other.endedAtMs, one.endedAtMs);
          });

  private final TreeMap<Long, List<RecordFile>> windows = new TreeMap<>();
  private final Row previous = new Row();
  private long steps;
  private long windowMs;
  private long count;
  private long digest;
  private boolean metDamage;

  /** Of the current window, if all its records are counted and none is sent. */
  private KnownTallies.@Nullable Key wholeWindow;

  RecordScan(KnownTallies known, long fromMs, long sendFromMs, long throughMs) {
    this.known = known;
    this.fromMs = fromMs;
    this.sendFromMs = sendFromMs;
    this.throughMs = throughMs;
  }

  Step step(
      List<RecordFile> files,
      Bounds bounds,
      int chunkBytes,
      long forgottenThroughMs,
      List<BadBlock> badBlocks) {
    if (steps == 0) {
      sortIntoWindows(files);
    }
    List<RecordTally> tallies = new ArrayList<>();
    Blocks.Writer block = new Blocks.Writer(windowMs);
    long readBytes = 0;
    while (block.size() < chunkBytes && readBytes < (long) READ_FACTOR * chunkBytes) {
      FileCursor row = cursors.poll();
      if (row == null) {
        metDamage |= !badBlocks.isEmpty();
        endWindow(tallies);
        if (block.size() > 0 || windows.isEmpty()) {
          break;
        }
        begin(windows.pollFirstEntry(), bounds, badBlocks);
        block = new Blocks.Writer(windowMs);
      } else {
        readBytes += RecordExport.ROW_BYTES + row.payloadLength;
        if (row.isWithin(bounds)) {
          meet(row, block);
        }
        advance(row, bounds.last());
      }
    }
    metDamage |= !badBlocks.isEmpty();
    if (block.size() > 0) {
      block.endBlock();
    }
    return new Step(
        new ExportChunk(steps++, windowMs, 0, forgottenThroughMs, block.toArray()).encode(),
        tallies,
        cursors.isEmpty() && windows.isEmpty() && count == 0);
  }

  private void sortIntoWindows(List<RecordFile> files) {
    for (RecordFile file : files) {
      if (file.summary.newestMs() >= fromMs && file.summary.windowMs() <= throughMs) {
        windows.computeIfAbsent(file.summary.windowMs(), _ -> new ArrayList<>()).add(file);
      }
    }
  }

  private void begin(
      Map.Entry<Long, List<RecordFile>> window, Bounds bounds, List<BadBlock> badBlocks) {
    windowMs = window.getKey();
    List<RecordFile> files = window.getValue();
    long newestMs = files.stream().mapToLong(file -> file.summary.newestMs()).max().orElseThrow();
    if (fromMs <= windowMs && newestMs < sendFromMs && newestMs <= throughMs) {
      wholeWindow =
          new KnownTallies.Key(bounds, files.stream().map(file -> file.summary.id()).toList());
      RecordTally tally = known.get(wholeWindow);
      if (tally != null) {
        count = tally.count();
        digest = tally.digest();
        return;
      }
    }
    files.forEach(file -> advance(new FileCursor(file, bounds, badBlocks), bounds.last()));
  }

  private void endWindow(List<RecordTally> tallies) {
    RecordTally tally = new RecordTally(windowMs, count, digest);
    if (wholeWindow != null && !metDamage) {
      known.put(wholeWindow, tally);
    }
    if (count > 0) {
      tallies.add(tally);
    }
    wholeWindow = null;
    count = 0;
    digest = 0;
  }

  private void advance(FileCursor cursor, Position last) {
    if (cursor.next() && cursor.compareTo(last) <= 0) {
      cursors.add(cursor);
    }
  }

  private void meet(Row row, Blocks.Writer block) {
    boolean repeated =
        count > 0 && row.compareTo(previous.workspace, previous.keyHigh, previous.keyLow) == 0;
    if (repeated || row.endedAtMs < fromMs || row.endedAtMs > throughMs) {
      return;
    }
    previous.workspace = row.workspace;
    previous.keyHigh = row.keyHigh;
    previous.keyLow = row.keyLow;
    count++;
    digest += RecordTally.digestOf(row);
    if (row.endedAtMs >= sendFromMs) {
      block.add(row);
    }
  }
}
