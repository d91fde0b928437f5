package io.tallyhall.storage.records;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.bytes.ByteSlice;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.platform.Memory;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
  private final Memory memory;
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
  private FileChunk.@Nullable Begin arriving;

  // Of one that leaves out what the store has.
  private @Nullable KnownRecords known;
  private boolean hasLeftOut;
  private Footprint ofFinished = Footprint.NONE;

  ImportedFiles(RecordSpan span, FileBatch batch) {
    this.span = span;
    this.batch = batch;
    memory = batch.memory();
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

  /** Before the first chunk of a copy by files. Each file that it writes becomes known too. */
  void leaveOut(KnownRecords records) {
    known = records;
  }

  /** By such a copy, counting the filter that its last file will get. */
  Footprint written() {
    return writer == null || arriving == null
        ? ofFinished
        : ofFinished.plus(writer.footprint(arriving.closed()));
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
            add(block, inOrder(writer));
          }
        }
        case FileChunk.FilterPart(byte[] part) -> takeFilterPart(part, inOrder(arriving));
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
    arriving = file;
    hasLeftOut = false;
    writer = batch.begin(nextId++, file.window(), file.fingerprint());
    if (known != null) {
      known.beginFile(file.window());
    } else if (file.filterBytes() == 0) {
      writer.useFilter(filterFor(file.closed(), file.records()));
    }
  }

  private KeyFilter.Builder filterFor(boolean closed, long records) {
    return closed ? new RibbonBuilder(memory) : BloomFilter.forRecords(memory, records);
  }

  private void add(ByteSlice block, RecordFileWriter to) throws IOException {
    BitSet had = known == null ? new BitSet() : known.findIn(block);
    if (had.isEmpty()) {
      to.addBlock(block, span);
      return;
    }
    hasLeftOut = true;
    to.forgetOrigin();
    Blocks.Reader rows = requireNonNull(known).rowsOf(block);
    int number = 0;
    do {
      if (!had.get(number++)) {
        if (!span.holds(rows) || !to.accepts(rows)) {
          throw new MalformedException(rows.position() + " is out of place");
        }
        to.add(rows);
      }
    } while (rows.nextInBlock());
  }

  /** The filter is of use only if the file is written whole. */
  private void takeFilterPart(byte[] part, FileChunk.Begin file) {
    if (hasLeftOut) {
      return;
    }
    if (sentFilter == null) {
      requireOrder(file.filterBytes() > 0);
      sentFilter = new RibbonFilter(memory, file.records(), file.filterBytes(), 0);
      filterBytesTaken = 0;
      inOrder(writer).useFilter(new SentFilter(sentFilter));
    }
    requireOrder(part.length <= sentFilter.bytes() - filterBytesTaken);
    sentFilter.copyFrom(filterBytesTaken, part, part.length);
    filterBytesTaken += part.length;
  }

  private void end(FileChunk.End end) throws IOException {
    RecordFileWriter ended = inOrder(writer);
    boolean isEmpty = ended.isEmpty();
    if (!isEmpty && !ended.hasFilter()) {
      ended.buildFilter(filterFor(inOrder(arriving).closed(), ended.records()));
    }
    List<RecordFile> finished = batch.finish();
    if (sentFilter != null
        && (isEmpty || finished.getLast().summary.checksum() != end.checksum())) {
      throw new MalformedException("its file differs from the one that was sent");
    }
    if (known != null && !isEmpty) {
      known.add(finished.getLast(), Set.of());
      ofFinished = ofFinished.plus(Footprint.of(finished.getLast().summary, 1));
    }
    writer = null;
    arriving = null;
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
