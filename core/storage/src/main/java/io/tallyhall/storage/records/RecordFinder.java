package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.Prefetch;
import io.tallyhall.platform.Workers;
import io.tallyhall.storage.DiskFailures;
import io.tallyhall.storage.KeyRecords;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Looks a key up in the files: filters not yet probed here, and blocks in a worker. */
final class RecordFinder {
  private static final int MAX_WAITING_READS = 8_192;
  private static final int READS_PER_JOB = 8;

  /** Room for a block of the usual size. A new one for each read was most of a worker's garbage. */
  private static final ThreadLocal<byte[]> SCRATCH =
      ThreadLocal.withInitial(() -> new byte[12 << 10]);

  private record Read(
      Position position,
      List<RecordFile> candidates,
      KeyRecords.@Nullable Stored recent,
      long damageBefore,
      KeyRecords.Lookup lookup) {}

  private record Result(Read read, KeyRecords.@Nullable Stored newest, List<BadBlock> badBlocks) {}

  private final Workers workers;
  private final Catalog catalog;
  private final FlushedTables kept;
  private List<Read> gathered = new ArrayList<>();
  private int jobs;
  private int waitingReads;
  private long reads;

  RecordFinder(Workers workers, Catalog catalog, FlushedTables kept) {
    this.kept = kept;
    this.workers = workers;
    this.catalog = catalog;
  }

  long reads() {
    return reads;
  }

  /** Whether the probe with that result has ruled out every file that there is now. */
  boolean isInNoFile(long ruledOut) {
    return ruledOut > catalog.newestFileMark();
  }

  /** Answers with the newest of {@code recent} and what the files hold. */
  void find(
      Position position,
      long hash,
      long ruledOut,
      KeyRecords.@Nullable Stored recent,
      KeyRecords.Lookup lookup) {
    if (isInNoFile(ruledOut)) {
      answer(recent, lookup);
      return;
    }
    // A key that passed a probe is mostly a resend, whose record is still in memory.
    boolean mayBeResend = recent == null && ruledOut == KeyRecords.NOTHING_RULED_OUT;
    KeyRecords.Stored known = mayBeResend ? kept.find(position, hash) : recent;
    List<RecordFile> candidates =
        known != null && !mayBeReplaced(known, catalog.live().newestRecordMs)
            ? null
            : candidates(position, hash, ruledOut, known);
    if (candidates == null) {
      answer(known, lookup);
    } else if (waitingReads == MAX_WAITING_READS) {
      lookup.unavailable();
    } else {
      readLater(new Read(position, candidates, known, catalog.damageCount(), lookup));
    }
  }

  private @Nullable List<RecordFile> candidates(
      Position position, long hash, long ruledOut, KeyRecords.@Nullable Stored known) {
    LiveFiles live = catalog.live();
    BloomFilter[] filters = live.openFilters;
    long[] marks = live.openMarks;
    List<RecordFile> candidates = null;
    for (int base = 0; base < filters.length; base += Long.SIZE) {
      // A first pass without branches lets the cache misses of all the filters overlap.
      long possible = 0;
      for (int i = base; i < Math.min(filters.length, base + Long.SIZE); i++) {
        possible |= marks[i] < ruledOut ? 0 : filters[i].firstBits(hash) << i;
      }
      for (; possible != 0; possible &= possible - 1) {
        RecordFile file = live.open.get(base + Long.numberOfTrailingZeros(possible));
        candidates = addIfCandidate(candidates, file, position, hash, known);
      }
    }
    RecordFile[] closed = live.closed.at(position);
    long touched = 0;
    for (RecordFile file : closed) {
      touched += file.mark < ruledOut ? 0 : ((RibbonFilter) file.filter).touch(hash);
    }
    Prefetch.keep(touched);
    for (RecordFile file : closed) {
      if (file.mark >= ruledOut) {
        candidates = addIfCandidate(candidates, file, position, hash, known);
      }
    }
    return candidates;
  }

  private static @Nullable List<RecordFile> addIfCandidate(
      @Nullable List<RecordFile> candidates,
      RecordFile file,
      Position position,
      long hash,
      KeyRecords.@Nullable Stored known) {
    if (!file.filter.mayHold(hash)
        || !file.bounds().contains(position)
        || (known != null && !mayBeReplaced(known, file.summary.newestMs()))) {
      return candidates;
    }
    List<RecordFile> more = candidates == null ? new ArrayList<>(2) : candidates;
    more.add(file);
    return more;
  }

  private static boolean mayBeReplaced(KeyRecords.Stored known, long newestMs) {
    return newestMs - known.endedAtMs() >= KeyRecords.MIN_REUSE_MS;
  }

  /** Waking a thread costs more than a cached read, so reads gather while a job is under way. */
  private void readLater(Read read) {
    waitingReads++;
    reads++;
    catalog.retain(read.candidates());
    gathered.add(read);
    if (jobs == 0 || gathered.size() == READS_PER_JOB) {
      submitGathered();
    }
  }

  private void submitGathered() {
    List<Read> batch = gathered;
    gathered = new ArrayList<>();
    jobs++;
    workers.submit(
        Workers.Lane.READ,
        () -> readAll(batch),
        results -> {
          jobs--;
          if (!gathered.isEmpty()) {
            submitGathered();
          }
          results.forEach(this::finish);
        },
        DiskFailures::stopUnlessFull);
  }

  private void finish(Result result) {
    Read read = result.read();
    waitingReads--;
    catalog.report(result.badBlocks());
    catalog.release(read.candidates());
    if (!result.badBlocks().isEmpty() && catalog.damageCount() != read.damageBefore()) {
      read.lookup().unavailable();
    } else {
      answer(result.newest(), read.lookup());
    }
  }

  private static List<Result> readAll(List<Read> reads) {
    byte[] scratch = SCRATCH.get();
    List<Result> results = new ArrayList<>(reads.size());
    for (Read read : reads) {
      results.add(read(read, scratch));
    }
    return results;
  }

  private static Result read(Read read, byte[] scratch) {
    Position position = read.position();
    KeyRecords.Stored newest = read.recent();
    List<BadBlock> badBlocks = new ArrayList<>();
    for (RecordFile file : read.candidates()) {
      FileCursor cursor = new FileCursor(file, new Bounds(position, position), badBlocks, scratch);
      int order = -1;
      while (order < 0 && cursor.next()) {
        order = cursor.compareTo(position);
      }
      if (order == 0 && (newest == null || cursor.endedAtMs > newest.endedAtMs())) {
        newest = cursor.stored();
      }
    }
    return new Result(read, newest, badBlocks);
  }

  private static void answer(KeyRecords.@Nullable Stored record, KeyRecords.Lookup lookup) {
    if (record == null) {
      lookup.absent();
    } else {
      lookup.found(record);
    }
  }
}
