package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Sends files by their blocks. A closed file within the span goes as it is, with its filter. Of any
 * other, only the blocks at the span's edges are decoded.
 */
final class FileChunks implements ExportView.Chunks {
  private final ExportView view;
  private final List<BadBlock> badBlocks;
  private final Queue<ExportView.Source> left;
  private final FileChunk.Writer out = new FileChunk.Writer();
  private @Nullable FileCursor cursor;
  private long filterSent;
  private long chunks;

  FileChunks(ExportView view, List<BadBlock> badBlocks) {
    this.view = view;
    this.badBlocks = badBlocks;
    left = new ArrayDeque<>(view.sources());
    left.removeIf(source -> !source.file().summary.span().overlaps(view.span()));
  }

  @Override
  public Optional<byte[]> next() {
    if (chunks > 0 && left.isEmpty()) {
      return Optional.empty();
    }
    out.begin(chunks);
    if (chunks++ == 0) {
      out.add(plan());
    } else {
      do {
        out.add(nextItem(left.element()));
      } while (out.size() < view.chunkBytes() && !left.isEmpty());
    }
    return Optional.of(out.end());
  }

  private FileChunk.Plan plan() {
    long diskBytes = 0;
    long memoryBytes = 0;
    for (ExportView.Source source : left) {
      double share = source.shareOf(view.span().bounds());
      FileSummary file = source.file().summary;
      long filterBytes =
          file.closed()
              ? Math.max((long) (share * file.filterBytes()), RibbonFilter.LEAST_BYTES)
              : BloomFilter.bytesFor(source.recordsIn(view.span().bounds()));
      long inMemory = filterBytes + (long) (share * file.indexBytes()) + BlockIndex.ENTRY_BYTES;
      memoryBytes += inMemory;
      diskBytes += inMemory + (long) (share * file.blockBytes());
    }
    return new FileChunk.Plan(left.size(), diskBytes, memoryBytes, view.forgottenThroughMs());
  }

  private FileChunk.Item nextItem(ExportView.Source source) {
    RecordFile file = source.file();
    if (cursor == null) {
      Bounds bounds = view.span().bounds();
      cursor = new FileCursor(file, bounds, badBlocks);
      filterSent = 0;
      return new FileChunk.Begin(
          file.summary.window(),
          file.summary.closed(),
          source.recordsIn(bounds),
          filterBytesOf(source),
          source.fingerprint(),
          source.ageMs());
    } else if (cursor.hasBlocksLeft()) {
      return new FileChunk.Block(cursor.nextBlockOf(view.span()));
    } else if (filterSent < filterBytesOf(source)) {
      byte[] part =
          new byte[(int) Math.min(view.chunkBytes() / 4, filterBytesOf(source) - filterSent)];
      file.filter.copyTo(filterSent, part, part.length);
      filterSent += part.length;
      return new FileChunk.FilterPart(part);
    }
    cursor = null;
    left.remove();
    return new FileChunk.End(file.summary.checksum());
  }

  private int filterBytesOf(ExportView.Source source) {
    RecordFile file = source.file();
    boolean whole =
        file.summary.closed()
            && source.fingerprint() != 0
            && !file.filter.isFolded()
            && view.span().covers(file.summary.span());
    return whole ? (int) file.filter.bytes() : 0;
  }
}
