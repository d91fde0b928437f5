package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;

/**
 * Merges what a backup's files have within some bounds into one run for each window, with each key
 * once. It reads a chunk again when its turn comes, so only those that overlap are in memory.
 */
public final class ChunkMerge {
  /** Reads one of a file's chunks again. */
  public interface Source {
    byte[] chunk(int index) throws IOException;
  }

  /** A chunk with that many wanted records, from {@code first} on. */
  private record Noted(
      Source source, int index, List<RecordSpan> spans, Position first, long count) {}

  /** The wanted records of one chunk. */
  private static final class Cursor {
    final Blocks.Reader row;
    private final RecordSpan[] spans;

    Cursor(ExportChunk chunk, List<RecordSpan> spans) {
      row = ExportedRecords.rowsOf(chunk);
      this.spans = spans.toArray(RecordSpan[]::new);
    }

    boolean next() {
      while (row.nextInBlock()) {
        for (RecordSpan span : spans) {
          if (span.fromMs() <= row.endedAtMs
              && row.endedAtMs <= span.throughMs()
              && row.isWithin(span.bounds())) {
            return true;
          }
        }
      }
      return false;
    }

    /** Of a key's records the newest comes first. */
    int order(Cursor other) {
      int order = row.compareTo(other.row.workspace, other.row.keyHigh, other.row.keyLow);
      return order != 0 ? order : Long.compare(other.row.endedAtMs, row.endedAtMs);
    }
  }

  private final Bounds bounds;
  private final TreeMap<Long, List<Noted>> windows = new TreeMap<>();
  private final Queue<Noted> unread = new ArrayDeque<>();
  private final PriorityQueue<Cursor> open = new PriorityQueue<>(Cursor::order);
  private final List<byte[]> made = new ArrayList<>();
  private final SortedChunks out = new SortedChunks(made::add);
  private final Row previous = new Row();
  private boolean hasPrevious;

  public ChunkMerge(Bounds bounds) {
    this.bounds = bounds;
  }

  /**
   * Takes the records that a file's chunks have in those spans. All files come before {@link
   * #next}.
   */
  public void add(List<byte[]> chunks, List<RecordSpan> spans, Source source) {
    for (int index = 0; index < chunks.size(); index++) {
      ExportChunk chunk = ExportChunk.decode(chunks.get(index));
      var window = new RecordSpan(bounds, chunk.windowMs(), chunk.windowMs() + Row.WINDOW_MS - 1);
      List<RecordSpan> wanted =
          spans.stream().filter(window::overlaps).map(window::intersect).toList();
      Cursor cursor = new Cursor(chunk, wanted);
      if (!wanted.isEmpty() && cursor.next()) {
        Position first = cursor.row.position();
        long count = 1;
        while (cursor.next()) {
          count++;
        }
        windows
            .computeIfAbsent(chunk.windowMs(), _ -> new ArrayList<>())
            .add(new Noted(source, index, wanted, first, count));
      }
    }
  }

  /** Up to that many chunks of one import; none at the end. */
  public List<byte[]> next(int chunks) throws IOException {
    made.clear();
    while (made.size() < chunks) {
      if (!unread.isEmpty()
          && (open.isEmpty() || open.element().row.compareTo(unread.element().first()) >= 0)) {
        Noted due = unread.remove();
        advance(new Cursor(ExportChunk.decode(due.source().chunk(due.index())), due.spans()));
      } else if (!open.isEmpty()) {
        Cursor least = open.remove();
        addUnlessRepeated(least.row);
        advance(least);
      } else if (!windows.isEmpty()) {
        begin(windows.pollFirstEntry());
      } else {
        out.flush();
        break;
      }
    }
    return List.copyOf(made);
  }

  private void begin(Map.Entry<Long, List<Noted>> window) {
    window.getValue().stream().sorted(Comparator.comparing(Noted::first)).forEach(unread::add);
    out.beginRun(window.getKey(), unread.stream().mapToLong(Noted::count).sum());
    hasPrevious = false;
  }

  private void advance(Cursor cursor) {
    if (cursor.next()) {
      open.add(cursor);
    }
  }

  private void addUnlessRepeated(Row row) {
    if (!hasPrevious || row.compareTo(previous.workspace, previous.keyHigh, previous.keyLow) != 0) {
      out.add(row);
      previous.workspace = row.workspace;
      previous.keyHigh = row.keyHigh;
      previous.keyLow = row.keyLow;
      hasPrevious = true;
    }
  }
}
