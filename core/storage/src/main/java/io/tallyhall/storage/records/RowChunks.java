package io.tallyhall.storage.records;

import io.tallyhall.api.bytes.ByteSlice;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Encodes each record anew, for a salvage or a node of release 0.5.0. A file of three hours becomes
 * one run of chunks. A longer one, which no such node meets, gives its windows in any order.
 */
final class RowChunks implements ExportView.Chunks {
  private final ExportView view;
  private final List<BadBlock> badBlocks;
  private final Queue<ExportView.Source> left;
  private final WindowBlocks blocks = new WindowBlocks();
  private @Nullable FileCursor cursor;
  private long chunks;
  private int runRecords;
  private int skippedBytes;

  RowChunks(ExportView view, List<BadBlock> badBlocks) {
    this.view = view;
    this.badBlocks = badBlocks;
    left = new ArrayDeque<>(view.sources());
  }

  @Override
  public Optional<byte[]> next() {
    long forgottenMs = view.forgottenThroughMs();
    skippedBytes = 0;
    while (!left.isEmpty()) {
      ExportView.Source source = left.element();
      if (cursor == null) {
        cursor = new FileCursor(source.file(), view.span().bounds(), badBlocks);
        runRecords = source.recordsIn(view.span().bounds());
      }
      if (fill(cursor) || !blocks.isEmpty()) {
        WindowBlocks.Ended ended = blocks.take(source.file().summary.windowMs());
        var chunk =
            new ExportChunk(
                chunks++, ended.windowMs(), runRecords, forgottenMs, ended.block(), source.ageMs());
        runRecords = 0;
        return Optional.of(chunk.encode());
      }
      cursor = null;
      left.remove();
    }
    return chunks == 0 && forgottenMs != 0
        ? Optional.of(new ExportChunk(chunks++, 0, 0, forgottenMs, ByteSlice.EMPTY).encode())
        : Optional.empty();
  }

  /** False if the file has no more. */
  private boolean fill(FileCursor rows) {
    RecordSpan span = view.span();
    while (blocks.latestBytes() + skippedBytes < view.chunkBytes()) {
      if (!rows.next()) {
        return false;
      }
      if (rows.endedAtMs < span.fromMs() || rows.endedAtMs > span.throughMs()) {
        skippedBytes += RecordExport.ROW_BYTES + rows.payloadLength;
      } else if (rows.isWithin(span.bounds())) {
        blocks.add(rows);
      }
    }
    return true;
  }
}
