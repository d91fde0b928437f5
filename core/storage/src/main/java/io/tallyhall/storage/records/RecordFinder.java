package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.Prefetch;
import io.tallyhall.api.fairness.FairQueue;
import io.tallyhall.api.fairness.FairShares;
import io.tallyhall.api.fairness.Patience;
import io.tallyhall.platform.Clock;
import io.tallyhall.platform.Workers;
import io.tallyhall.storage.DiskFailures;
import io.tallyhall.storage.KeyRecords;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Looks a key up in the files: filters not yet probed here, and blocks in a worker. Workspaces take
 * turns at the disk, and so do a workspace's old keys and the few new ones that pass a filter.
 */
final class RecordFinder {
  private static final int MAX_WAITING_READS = 8_192;
  private static final int READS_PER_JOB = 8;

  /** Two for each worker, so that none is idle. More would wait where no turns are taken. */
  private static final int MOST_JOBS = 16;

  private static final long FOR_EVER_NANOS = Long.MAX_VALUE / 4;
  private static final int COUNTER_BITS = 10;

  /** Room for a block of the usual size. A new one for each read was most of a worker's garbage. */
  private static final ThreadLocal<byte[]> SCRATCH =
      ThreadLocal.withInitial(() -> new byte[12 << 10]);

  private record Read(
      Position position,
      long turn,
      List<RecordFile> candidates,
      KeyRecords.@Nullable Stored recent,
      long damageBefore,
      KeyRecords.Lookup lookup) {}

  private record Result(Read read, KeyRecords.@Nullable Stored newest, List<BadBlock> badBlocks) {}

  private final Workers workers;
  private final Catalog catalog;
  private final FlushedTables kept;
  private final Clock clock;
  private final FairShares shares = new FairShares(COUNTER_BITS);
  private final Queue<Read> expired = new ArrayDeque<>();
  private final FairQueue<Read> waiting = new FairQueue<>(expired::add);
  private int jobs;
  private long reads;

  RecordFinder(Workers workers, Clock clock, Catalog catalog, FlushedTables kept) {
    this.kept = kept;
    this.workers = workers;
    this.clock = clock;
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
      return;
    }
    lookup.needsTheDisk();
    long turn = lookup.isOfAnOldKey() ? ~position.workspace() : position.workspace();
    if (shares.admits(turn, MAX_WAITING_READS)) {
      readLater(new Read(position, turn, candidates, known, catalog.damageCount(), lookup));
    } else {
      lookup.unavailable();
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
        possible |= marks[i] < ruledOut ? 0 : filters[i].twoLaterBits(hash) << i;
      }
      for (; possible != 0; possible &= possible - 1) {
        RecordFile file = live.open.get(base + Long.numberOfTrailingZeros(possible));
        candidates = addIfCandidate(candidates, file, position, hash, known);
      }
    }
    RecordFile[] closed = live.closed.at(position);
    if (ruledOut == KeyRecords.NOTHING_RULED_OUT) {
      RibbonFilter[][] covering = {live.closed.filtersAt(position)};
      Prefetch.keep(RibbonFilter.touch(covering, new long[] {hash}));
    }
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

  private void readLater(Read read) {
    reads++;
    shares.enter(read.turn(), 1);
    catalog.retain(read.candidates());
    long now = clock.nanos();
    waiting.add(
        read,
        read.turn(),
        false,
        now,
        Patience.IN_NODE.expiryNanos(
            now, Math.min(read.lookup().deadlineNanos(), now + FOR_EVER_NANOS)));
    // Waking a thread costs more than a cached read, so reads gather while a job is under way.
    if (jobs == 0 || (jobs < MOST_JOBS && waiting.size() >= READS_PER_JOB)) {
      submitWaiting();
    }
  }

  private void submitWaiting() {
    long now = clock.nanos();
    List<Read> batch = new ArrayList<>(READS_PER_JOB);
    for (Read read;
        batch.size() < READS_PER_JOB && (read = waiting.poll(now, _ -> true)) != null; ) {
      batch.add(read);
    }
    jobs++;
    workers.submit(
        Workers.Lane.READ,
        () -> readAll(batch),
        results -> {
          jobs--;
          if (!waiting.isEmpty()) {
            submitWaiting();
          }
          results.forEach(this::finish);
          for (Read late; (late = expired.poll()) != null; ) {
            end(late);
            late.lookup().unavailable();
          }
        },
        DiskFailures::stopUnlessFull);
  }

  private void finish(Result result) {
    Read read = result.read();
    catalog.report(result.badBlocks());
    end(read);
    if (!result.badBlocks().isEmpty() && catalog.damageCount() != read.damageBefore()) {
      read.lookup().unavailable();
    } else {
      answer(result.newest(), read.lookup());
    }
  }

  private void end(Read read) {
    shares.leave(read.turn(), 1);
    catalog.release(read.candidates());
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
