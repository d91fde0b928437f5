package io.tallyhall.node.backup;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.CommandRows;
import io.tallyhall.ledger.Ledger;
import io.tallyhall.ledger.LedgerImage;
import io.tallyhall.ledger.command.RecordSink;
import io.tallyhall.ledger.earlier.Version1;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Workers;
import io.tallyhall.range.leader.StepBatch;
import io.tallyhall.replication.StateMachine;
import io.tallyhall.storage.KeyRecords;
import io.tallyhall.storage.records.ExportedRecords;
import io.tallyhall.storage.records.RecordExport;
import io.tallyhall.storage.records.RecordScan;
import io.tallyhall.storage.records.RecordStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One replica's image, and exactly the records that go with it, read a page at a time. */
final class ReplicaExport {
  private static final int PAGE_BYTES = 128 << 10;

  /** A page passes between several threads, which takes longer than one step does. */
  private static final int SCAN_STEPS_A_PAGE = 8;

  /**
   * @param records those of the entries that were applied only to this image
   * @param fault what the first entry that was left out has thrown
   */
  private record Encoded(
      long timeMs, Queue<byte[]> image, Queue<byte[]> records, @Nullable Throwable fault) {}

  private final BackupRequest.Open request;
  private final Bounds bounds;
  private final long timeMs;
  private final long mergedAt;
  private final boolean lostKeys;
  private final RecordStore store;
  private final RecordExport stored;
  private @Nullable RecordScan scan;

  /** While a scan is under way, either its next page is being read or this is the outcome. */
  private @Nullable BackupReply scanned;

  private @Nullable Encoded encoded;
  private BackupReply.@Nullable Page lastPage;
  private long nextPage;
  private @Nullable Consumer<BackupReply> waiting;

  ReplicaExport(
      BackupRequest.Open request, ExportSource source, long mergedAt, RecordStore records) {
    this.mergedAt = mergedAt;
    this.request = request;
    store = records;
    bounds = source.state().bounds();
    timeMs = source.state().timeMs();
    Position last = Collections.min(List.of(bounds.last(), request.bounds().last()));
    Bounds wanted = new Bounds(request.bounds().first(), last);
    stored = records.exportEnded(wanted, request.sinceMs(), timeMs);
    // Damage that is first met while reading fails this export, and is known to the next.
    lostKeys = request.salvage() && records.isDamaged(wanted);
    if (lostKeys) {
      stored.allowLosses();
    }
  }

  /** Call it in the turn of the constructor. {@code tail} is applied to a copy of the ledger. */
  void open(
      ExportSource source,
      List<byte[]> tail,
      Version1 version1,
      Environment environment,
      Consumer<BackupReply> reply) {
    waiting = reply;
    StateMachine.Image image = source.freeze();
    long nextSinceMs = source.nextRecordsFromMs();
    boolean withoutHolds = source.state().holds().size() == 0;
    long restoredAtMs = source.state().restoreState().finishedAtMs();
    environment.submitContained(
        Workers.Lane.FLUSH,
        "A range cannot be backed up",
        () -> encode(image, tail, version1),
        done -> {
          if (done.fault() != null) {
            environment.faults().contain("A salvage leaves out the end of a log", done.fault());
          }
          encoded = done;
          reply(
              new BackupReply.Opened(
                  bounds,
                  done.timeMs(),
                  nextSinceMs,
                  !request.salvage(),
                  lostKeys,
                  mergedAt,
                  restoredAtMs,
                  withoutHolds));
        },
        this::failed);
  }

  void read(long page, Consumer<BackupReply> reply) {
    if (scan != null) {
      reply.accept(new BackupReply.Failed(Status.INVALID, "a scan is under way"));
    } else {
      turnTo(page, reply, this::readStored);
    }
  }

  void scan(BackupRequest.Scan asked, Consumer<BackupReply> reply) {
    if (request.salvage()) {
      reply.accept(new BackupReply.Failed(Status.INVALID, "a salvage is read, not scanned"));
    } else {
      turnTo(asked.page(), reply, () -> scanStored(asked));
    }
  }

  private void turnTo(long page, Consumer<BackupReply> reply, Runnable sendStored) {
    if (lastPage != null && page == nextPage - 1) {
      reply.accept(lastPage);
    } else if (waiting != null || encoded == null) {
      reply.accept(new BackupReply.Failed(Status.BUSY, "an earlier call is under way"));
    } else if (page != nextPage) {
      reply.accept(new BackupReply.Failed(Status.INVALID, "page must be " + nextPage));
    } else {
      waiting = reply;
      readNext(encoded, sendStored);
    }
  }

  boolean isAnswering() {
    return waiting != null;
  }

  void close() {
    stored.close();
    reply(new BackupReply.Failed(Status.NOT_FOUND, "the export was closed"));
  }

  private Encoded encode(StateMachine.Image image, List<byte[]> tail, Version1 version1) {
    Queue<byte[]> pieces = new ArrayDeque<>();
    image.encode(pieces::add);
    return apply(pieces, tail, version1, null);
  }

  private Encoded apply(
      Queue<byte[]> pieces, List<byte[]> tail, Version1 version1, @Nullable Throwable fault) {
    Queue<byte[]> records = new ArrayDeque<>();
    if (tail.isEmpty()) {
      return new Encoded(timeMs, pieces, records, fault);
    }
    RecordSink sink =
        (position, endedAtMs, payload, length) -> {
          if (request.bounds().contains(position)) {
            records.add(
                ExportedRecords.chunkOf(
                    position, new KeyRecords.Stored(endedAtMs, Arrays.copyOf(payload, length))));
          }
        };
    Ledger copy = LedgerImage.restore(bounds, sink, version1, pieces.iterator());
    CommandRows rows = new CommandRows();
    for (int i = 0; i < tail.size(); i++) {
      try {
        StepBatch.applyEncoded(tail.get(i), copy, rows, version1);
      } catch (RuntimeException | AssertionError | StackOverflowError e) {
        return apply(pieces, tail.subList(0, i), version1, e);
      }
    }
    pieces.clear();
    copy.freeze().encode(pieces::add);
    return new Encoded(copy.state().timeMs(), pieces, records, fault);
  }

  private void readNext(Encoded rest, Runnable sendStored) {
    if (!rest.image().isEmpty()) {
      send(new BackupReply.Page(takePage(rest.image()), List.of(), List.of(), false));
    } else if (!rest.records().isEmpty()) {
      send(new BackupReply.Page(List.of(), takePage(rest.records()), List.of(), false));
    } else {
      sendStored.run();
    }
  }

  private void readStored() {
    stored.next(
        chunk ->
            send(
                new BackupReply.Page(
                    List.of(), chunk.stream().toList(), List.of(), chunk.isEmpty())),
        this::failed);
  }

  private void scanStored(BackupRequest.Scan asked) {
    if (scanned != null) {
      sendScanned();
    } else if (scan == null) {
      scan =
          store.scan(
              Math.max(asked.fromMs(), request.sinceMs()),
              asked.sendFromMs(),
              Math.min(asked.throughMs(), timeMs));
      scanPage();
    }
  }

  private void scanPage() {
    stored.next(
        requireNonNull(scan),
        SCAN_STEPS_A_PAGE,
        steps ->
            offer(
                new BackupReply.Page(
                    List.of(),
                    steps.stream().map(RecordScan.Step::chunk).toList(),
                    steps.stream().flatMap(step -> step.tallies().stream()).toList(),
                    steps.getLast().last())),
        cause -> offer(failure(cause)));
  }

  private void offer(BackupReply pageOrFailure) {
    scanned = pageOrFailure;
    if (waiting != null) {
      sendScanned();
    }
  }

  /** The next page is read while the caller is busy with this one. A failure stays. */
  private void sendScanned() {
    if (!(scanned instanceof BackupReply.Page page)) {
      reply(requireNonNull(scanned));
      return;
    }
    scanned = null;
    if (page.last()) {
      scan = null;
    } else {
      scanPage();
    }
    send(page);
  }

  private static List<byte[]> takePage(Queue<byte[]> pieces) {
    List<byte[]> page = new ArrayList<>();
    for (int bytes = 0; bytes < PAGE_BYTES && !pieces.isEmpty(); bytes += page.getLast().length) {
      page.add(pieces.remove());
    }
    return page;
  }

  private void send(BackupReply.Page page) {
    lastPage = page;
    nextPage++;
    reply(page);
  }

  private void failed(IOException cause) {
    reply(failure(cause));
  }

  private static BackupReply failure(IOException cause) {
    return new BackupReply.Failed(Status.NOT_FOUND, String.valueOf(cause.getMessage()));
  }

  private void reply(BackupReply reply) {
    Consumer<BackupReply> caller = waiting;
    waiting = null;
    if (caller != null) {
      caller.accept(reply);
    }
  }
}
