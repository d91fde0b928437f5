package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteSlice;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.api.bytes.Prefetch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The records that need not be written, since the store has them in sound blocks. Arriving files
 * are in order of position, so each is compared in one pass. Used by one worker at a time.
 */
final class KnownRecords {
  /** One of the store's files, and how far it has been compared. */
  private static final class Own {
    final RecordFile file;
    final Set<Integer> badBlocks;

    /** Of the block that the cursor is in. */
    @Nullable Bounds blockBounds;

    /** Null at the end of that block. */
    @Nullable FileCursor cursor;

    Own(RecordFile file, Set<Integer> badBlocks) {
      this.file = file;
      this.badBlocks = badBlocks;
    }

    boolean has(Row wanted) {
      if (blockBounds == null || !wanted.isWithin(blockBounds)) {
        open(wanted.position());
      }
      while (cursor != null && isBefore(cursor, wanted)) {
        cursor = cursor.next() ? cursor : null;
      }
      return cursor != null && isSame(cursor, wanted);
    }

    /** A block that cannot be read now only costs a second copy of its records. */
    private void open(Position position) {
      int block = file.index.blockOf(position);
      blockBounds = file.index.bounds(block);
      cursor = new FileCursor(file, new Bounds(position, position), new ArrayList<>());
      // Damage that is accounted for is not reported again, so such a block may seem sound.
      cursor = !badBlocks.contains(block) && cursor.next() ? cursor : null;
    }
  }

  private final List<Own> files = new ArrayList<>();
  private final Map<Window, List<Own>> byWindow = new HashMap<>();
  private List<Own> ofWindow = List.of();
  private Window window = Window.of(0);
  private long[] hashes = new long[256];

  /** The caller keeps the file readable. */
  void add(RecordFile file, Set<Integer> badBlocks) {
    files.add(new Own(file, badBlocks));
  }

  /** The blocks that follow are of one file of that window. */
  void beginFile(Window arriving) {
    for (Own own : ofWindow) {
      own.blockBounds = null;
      own.cursor = null;
    }
    window = arriving;
    ofWindow = filesOf(window);
  }

  /** For rows of any time, in order of position, in place of files. */
  boolean has(Row row) {
    long hash = Row.hash(row.workspace, row.keyHigh, row.keyLow);
    for (Own own : byWindow.computeIfAbsent(Window.of(row.endedAtMs), this::filesOf)) {
      if (row.isWithin(own.file.bounds()) && own.file.filter.mayHold(hash) && own.has(row)) {
        return true;
      }
    }
    return false;
  }

  private List<Own> filesOf(Window wanted) {
    var times = new RecordSpan(Bounds.ALL, wanted.startMs(), wanted.endMs() - 1);
    return files.stream().filter(own -> own.file.summary.span().overlaps(times)).toList();
  }

  /** The numbers of the block's rows that the store has. */
  BitSet findIn(ByteSlice block) {
    BitSet found = new BitSet();
    if (ofWindow.isEmpty()) {
      return found;
    }
    Blocks.Reader rows = rowsOf(block);
    Position first = rows.position();
    int count = 0;
    do {
      hashes = count < hashes.length ? hashes : Arrays.copyOf(hashes, 2 * count);
      hashes[count++] = Row.hash(rows.workspace, rows.keyHigh, rows.keyLow);
    } while (rows.nextInBlock());
    for (Own own : ofWindow) {
      Bounds bounds = own.file.bounds();
      if (first.compareTo(bounds.last()) <= 0 && rows.compareTo(bounds.first()) >= 0) {
        compare(own, block, count, found);
      }
    }
    return found;
  }

  /** At the block's first row. */
  Blocks.Reader rowsOf(ByteSlice block) {
    Blocks.Reader rows = new Blocks.Reader(window);
    if (!rows.start(block) || !rows.nextInBlock()) {
      throw new MalformedException("a block fails its checksum");
    }
    return rows;
  }

  private void compare(Own own, ByteSlice block, int count, BitSet found) {
    // The filter first and by itself, so that its cache misses overlap.
    BitSet likely = new BitSet(count);
    if (own.file.filter instanceof BloomFilter open) {
      Prefetch.keep(open.touch(hashes, count));
    }
    for (int i = found.nextClearBit(0); i < count; i = found.nextClearBit(i + 1)) {
      if (own.file.filter.mayHold(hashes[i])) {
        likely.set(i);
      }
    }
    if (likely.isEmpty()) {
      return;
    }
    Blocks.Reader rows = rowsOf(block);
    for (int i = 0; i < likely.length(); i++, rows.nextInBlock()) {
      if (likely.get(i) && own.has(rows)) {
        found.set(i);
      }
    }
  }

  /** Of a key's records the newest comes first. */
  private static boolean isBefore(Row one, Row other) {
    int order = one.compareTo(other.workspace, other.keyHigh, other.keyLow);
    return order < 0 || (order == 0 && one.endedAtMs > other.endedAtMs);
  }

  private static boolean isSame(Row one, Row other) {
    return one.compareTo(other.workspace, other.keyHigh, other.keyLow) == 0
        && one.endedAtMs == other.endedAtMs
        && Arrays.equals(
            one.payload,
            one.payloadOffset,
            one.payloadOffset + one.payloadLength,
            other.payload,
            other.payloadOffset,
            other.payloadOffset + other.payloadLength);
  }
}
