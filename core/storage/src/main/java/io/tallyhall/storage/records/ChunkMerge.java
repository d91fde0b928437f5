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
 * once. It reads a chunk again when its turn comes, so only those that overlap are in memory. One
 * that overlaps no other, as most do, goes on as it is.
 */
public final class ChunkMerge {
  /** Reads a chunk again. */
  public interface Source {
    byte[] chunk() throws IOException;
  }

  /** A chunk that goes on as it is must fit where a new one would. */
  private static final int MOST_WHOLE_BYTES = SortedChunks.CHUNK_BYTES * 9 / 8;

  /**
   * A chunk with that many wanted records, within those bounds.
   *
   * @param whole it may go on as it is
   */
  private record Noted(
      Source source, List<RecordSpan> spans, Bounds bounds, long count, boolean whole) {
    Position first() {
      return bounds.first();
    }
  }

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

    long countRest() {
      long count = 0;
      while (next()) {
        count++;
      }
      return count;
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
  private final SortedChunks out = new SortedChunks(this::take);
  private final Row previous = new Row();
  private boolean hasPrevious;
  private int madeBytes;

  public ChunkMerge(Bounds bounds) {
    this.bounds = bounds;
  }

  /** Takes what that chunk of a file has in those spans. All come before {@link #next}. */
  public void add(byte[] encoded, List<RecordSpan> spans, Source source) {
    ExportChunk chunk = ExportChunk.decode(encoded);
    var window = new RecordSpan(bounds, chunk.windowMs(), chunk.windowMs() + Row.WINDOW_MS - 1);
    List<RecordSpan> wanted =
        spans.stream().filter(window::overlaps).map(window::intersect).toList();
    if (wanted.isEmpty() || chunk.block().length() == 0) {
      return;
    }
    ChunkOutline all = ChunkOutline.of(chunk);
    boolean allWanted = wanted.stream().anyMatch(span -> span.covers(all.span()));
    long count = allWanted ? all.count() : new Cursor(chunk, wanted).countRest();
    if (count > 0) {
      boolean whole = allWanted && all.ascends() && chunk.block().length() <= MOST_WHOLE_BYTES;
      windows
          .computeIfAbsent(chunk.windowMs(), _ -> new ArrayList<>())
          .add(new Noted(source, wanted, all.span().bounds(), count, whole));
    }
  }

  /** Chunks of one import, until they have that many bytes; none at the end. */
  public List<byte[]> next(int bytes) throws IOException {
    made.clear();
    madeBytes = 0;
    while (madeBytes < bytes) {
      if (open.isEmpty() && !unread.isEmpty() && unread.element().whole() && !out.isFlushed()) {
        out.flush();
      } else if (!unread.isEmpty()
          && (open.isEmpty() || open.element().row.compareTo(unread.element().first()) >= 0)) {
        read(unread.remove());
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

  private void take(byte[] chunk) {
    made.add(chunk);
    madeBytes += chunk.length;
  }

  private void read(Noted due) throws IOException {
    ExportChunk chunk = ExportChunk.decode(due.source().chunk());
    // This checks the block too, so that the folder's damage is not blamed on a node.
    Cursor rows = new Cursor(chunk, due.spans());
    if (due.whole()
        && open.isEmpty()
        && (unread.isEmpty() || !due.bounds().contains(unread.element().first()))) {
      out.addBlock(chunk.block());
    } else {
      advance(rows);
    }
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
