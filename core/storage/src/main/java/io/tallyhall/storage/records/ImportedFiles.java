package io.tallyhall.storage.records;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.bytes.ByteSlice;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.platform.Memory;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks the chunks of an import, and writes their files. Used by one worker at a time. */
final class ImportedFiles {
  /** A filter that comes with its file. */
  private record SentFilter(KeyFilter filter) implements KeyFilter.Builder {
    @Override
    public void addAll(long[] hashes, int count) {}

    @Override
    public KeyFilter build() {
      return filter;
    }

    @Override
    public void free() {
      filter.free();
    }
  }

  /** Durable files, and the age of each by its id. */
  record Finished(List<RecordFile> files, Map<Long, Long> agesMs) {
    static final Finished NONE = new Finished(List.of(), Map.of());
  }

  private final RecordSpan span;
  private final FileBatch batch;
  private final Map<Long, Long> agesMs = new HashMap<>();
  private @Nullable RecordFileWriter writer;
  private long chunks;

  // Of a copy by rows.
  private long runWindowMs;

  // Of a copy by files.
  private long nextId;
  private int filesToCome;
  private @Nullable KeyFilter sentFilter;
  private long filterBytesTaken;

  ImportedFiles(RecordSpan span, FileBatch batch) {
    this.span = span;
    this.batch = batch;
  }

  /** The id is for the file that the chunk may begin. */
  void write(ExportChunk chunk, long id) throws IOException {
    if (chunk.block().length() == 0
        && chunk.runRecords() == 0
        && chunk.number() == chunks
        && chunks == 0) {
      return;
    }
    if (chunk.runRecords() > 0) {
      runWindowMs = chunk.windowMs();
      writer = batch.begin(id, runWindowMs, chunk.runRecords());
      agesMs.put(id, chunk.ageMs());
    }
    RecordFileWriter run =
        inOrder(chunk.number() == chunks++ && chunk.windowMs() == runWindowMs ? writer : null);
    Blocks.Reader rows = new Blocks.Reader(runWindowMs);
    if (!rows.start(chunk.block())) {
      throw new MalformedException("it fails its checksum");
    }
    while (rows.nextInBlock()) {
      if (!rows.isWithin(span.bounds()) || !run.accepts(rows)) {
        throw new MalformedException(rows.position() + " is out of place");
      }
      run.add(rows);
    }
  }

  RecordFileWriter beginClosed(long id, Window window, long ageMs) throws IOException {
    agesMs.put(id, ageMs);
    return batch.begin(id, window, RibbonBuilder::new, 0);
  }

  /** Stands for the first chunk of a copy by files. */
  void expect(FileChunk.Plan plan, long firstId) {
    chunks++;
    filesToCome = plan.files();
    nextId = firstId;
  }

  void write(FileChunk chunk) throws IOException {
    requireOrder(chunk.number() == chunks++);
    for (FileChunk.Item item : chunk.items()) {
      switch (item) {
        case FileChunk.Plan _ -> requireOrder(false);
        case FileChunk.Begin file -> begin(file);
        case FileChunk.Block(ByteSlice block) -> {
          if (block.length() > 0) {
            inOrder(writer).addBlock(block, span);
          }
        }
        case FileChunk.FilterPart(byte[] part) -> {
          KeyFilter filter = inOrder(sentFilter);
          requireOrder(part.length <= filter.bytes() - filterBytesTaken);
          filter.copyFrom(filterBytesTaken, part, part.length);
          filterBytesTaken += part.length;
        }
        case FileChunk.End end -> end(end);
      }
    }
  }

  Finished takeFinished() {
    List<RecordFile> files = batch.takeFinished();
    Map<Long, Long> ages = new HashMap<>();
    files.forEach(
        file -> ages.put(file.summary.id(), requireNonNull(agesMs.remove(file.summary.id()))));
    return new Finished(files, ages);
  }

  void finish() throws IOException {
    if (filesToCome > 0) {
      throw new MalformedException("the last files have not come");
    }
    batch.finish();
  }

  void abandon() throws IOException {
    batch.abandon();
  }

  private void begin(FileChunk.Begin file) throws IOException {
    requireOrder(writer == null && filesToCome > 0);
    agesMs.put(nextId, file.ageMs());
    writer =
        batch.begin(nextId++, file.window(), memory -> filterFor(file, memory), file.fingerprint());
  }

  private KeyFilter.Builder filterFor(FileChunk.Begin file, Memory memory) {
    if (file.filterBytes() == 0) {
      return file.closed()
          ? new RibbonBuilder(memory)
          : BloomFilter.forRecords(memory, file.records());
    }
    sentFilter = new RibbonFilter(memory, file.records(), file.filterBytes(), 0);
    filterBytesTaken = 0;
    return new SentFilter(sentFilter);
  }

  private void end(FileChunk.End end) throws IOException {
    boolean isEmpty = inOrder(writer).isEmpty();
    List<RecordFile> finished = batch.finish();
    if (sentFilter != null
        && (isEmpty || finished.getLast().summary.checksum() != end.checksum())) {
      throw new MalformedException("its file differs from the one that was sent");
    }
    writer = null;
    sentFilter = null;
    filesToCome--;
  }

  private static <T> T inOrder(@Nullable T begun) {
    requireOrder(begun != null);
    return requireNonNull(begun);
  }

  private static void requireOrder(boolean holds) {
    if (!holds) {
      throw new MalformedException("it is out of order");
    }
  }
}
