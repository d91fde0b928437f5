package io.tallyhall.replication.snapshot;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.platform.Disk;
import io.tallyhall.platform.Faults;
import io.tallyhall.platform.Workers;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.local.HostContext;
import io.tallyhall.replication.persistence.SnapshotFiles;
import io.tallyhall.replication.state.AppliedState;
import io.tallyhall.replication.state.GroupConfig;
import io.tallyhall.replication.state.SnapshotHeader;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.DiskFailures;
import io.tallyhall.storage.Shortage;
import io.tallyhall.storage.records.RecordImport;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One snapshot as it arrives: records into the store, then the image into a file, both synced. */
final class IncomingSnapshot {
  /** What a transfer asks of the receiving node. */
  interface Destination {
    /** The entry through which this node has every record of the group. */
    long recordsThrough(long group);

    boolean wants(long group, SnapshotHeader header);

    void importBegins(long group, Bounds bounds, RecordImport records);

    void recordsImported(long group, SnapshotHeader header);

    void lacksRoom(long group, Shortage.Resource resource, long triedNanos);

    boolean install(long group, long snapshot, SnapshotHeader header, AppliedState state);
  }

  private static final Logger LOG = LoggerFactory.getLogger(IncomingSnapshot.class);
  private static final long SILENCE_MILLIS = 10_000;
  private static final long LIVELY_MILLIS = 500;

  private final HostContext host;
  private final SnapshotFiles files;
  private final Destination destination;
  private final long from;
  private final SnapshotMessage offer;
  private final long begunNanos;

  /** Not the transfer's id, since a repeated offer must not overwrite an installed file. */
  private final long fileId;

  private final Map<Long, SnapshotMessage> outOfOrder = new HashMap<>();
  private final List<byte[]> image = new ArrayList<>();
  private final ByteArrayOutputStream piece = new ByteArrayOutputStream();
  private @Nullable SnapshotHeader header;
  private @Nullable RecordImport records;
  private List<Long> heldFiles = List.of();
  private long taken;
  private int unfinished;
  private long heardNanos;
  private boolean over;

  IncomingSnapshot(
      HostContext host,
      SnapshotFiles files,
      Destination destination,
      long from,
      SnapshotMessage offer) {
    this.host = host;
    this.files = files;
    this.destination = destination;
    this.from = from;
    this.offer = offer;
    this.begunNanos = host.nanos();
    this.fileId = host.environment().random().nextLong(1, Long.MAX_VALUE);
  }

  long transfer() {
    return offer.transfer();
  }

  long leader() {
    return offer.leader(from);
  }

  /** A leader asks itself last, so a follower that offers meanwhile has been given up on. */
  boolean outranksOfferOf(long sender) {
    return from == leader() && sender != from && !host.hasPassed(LIVELY_MILLIS, heardNanos);
  }

  boolean isOver() {
    return over || host.hasPassed(SILENCE_MILLIS, heardNanos);
  }

  void receive(SnapshotMessage chunk) {
    heardNanos = host.nanos();
    if (chunk.number() >= taken && chunk.number() < taken + SnapshotMessage.WINDOW) {
      outOfOrder.put(chunk.number(), chunk);
    }
    while (!over && outOfOrder.containsKey(taken)) {
      take(requireNonNull(outOfOrder.remove(taken++)));
    }
    acknowledge();
  }

  void close() {
    over = true;
    if (records != null) {
      records.abandon();
      records = null;
    }
    offer.closed().send(host.peers(), from);
  }

  private void take(SnapshotMessage chunk) {
    switch (chunk.kind()) {
      case HEADER -> begin(SnapshotHeader.decode(chunk.payload()));
      case RECORDS -> {
        heldFiles = List.of();
        unfinished++;
        requireNonNull(records).add(chunk.payload(), this::recordsAdded, this::failed);
      }
      case IMAGE_PART -> piece.writeBytes(chunk.payload());
      case IMAGE -> {
        piece.writeBytes(chunk.payload());
        image.add(piece.toByteArray());
        piece.reset();
      }
      case END -> finishRecords(this::saveImage);
      case END_OF_RECORDS -> finishRecords(this::close);
      default -> {}
    }
  }

  private void begin(SnapshotHeader offered) {
    header = offered;
    if (!destination.wants(offer.group(), offered)) {
      close();
    } else if (offer.group() != Groups.DIRECTORY) {
      records = host.records().beginImport(offered.config().bounds(), offered.recordsAfter() == 0);
      records.onTooLarge(this::logTooLarge);
      destination.importBegins(offer.group(), offered.config().bounds(), records);
      heldFiles = host.peers().allReadFormat6() ? records.held() : List.of();
    }
  }

  private void logTooLarge() {
    LOG.info(
        "Cannot take a snapshot of group {} whole: no room for the records. Taking only those that"
            + " this node lacks",
        offer.group());
  }

  private void recordsAdded() {
    unfinished--;
    acknowledge();
  }

  private void acknowledge() {
    if (!over) {
      offer
          .ack(taken - unfinished, destination.recordsThrough(offer.group()), heldFiles)
          .send(host.peers(), from);
    }
  }

  private void finishRecords(Runnable then) {
    unfinished++;
    if (records == null) {
      then.run();
      return;
    }
    Runnable imported =
        () -> {
          records = null;
          destination.recordsImported(offer.group(), requireNonNull(header));
          // Records that the snapshot left out may so far be only in the log that it will replace.
          host.records().flush(then);
        };
    records.finish(imported, this::failed);
  }

  private void saveImage() {
    GroupConfig config = requireNonNull(header).config();
    Workers.Job<AppliedState> job =
        () -> {
          files.write(fileId, image);
          return host.machines().restore(offer.group(), config, image);
        };
    host.environment()
        .submitContained(
            Workers.Lane.FLUSH,
            "A snapshot cannot be read",
            job,
            this::install,
            failure -> {
              files.delete(fileId);
              failed(failure);
            });
  }

  private void install(AppliedState state) {
    if (!over && destination.install(offer.group(), fileId, requireNonNull(header), state)) {
      files.use(fileId, image);
    } else {
      files.delete(fileId);
    }
    host.replicaLog().whenDurable(this::close);
  }

  private void failed(IOException failure) {
    if (!(failure instanceof DamagedException || failure instanceof Faults.Contained)) {
      DiskFailures.stopUnlessFull(failure);
    }
    if (failure instanceof RecordImport.NoRoomException refusal) {
      destination.lacksRoom(offer.group(), refusal.resource(), host.nanos() - begunNanos);
    } else if (failure instanceof Disk.FullException) {
      destination.lacksRoom(offer.group(), Shortage.Resource.DISK, host.nanos() - begunNanos);
    }
    LOG.warn("Cannot take a snapshot of group {}: {}", offer.group(), failure.getMessage());
    close();
  }
}
