package io.tallyhall.replication.snapshot;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.platform.Workers;
import io.tallyhall.raft.Raft;
import io.tallyhall.replication.StateMachine;
import io.tallyhall.replication.local.HostContext;
import io.tallyhall.replication.local.LocalReplica;
import io.tallyhall.replication.local.RecordMarks;
import io.tallyhall.replication.local.SnapshotRequests;
import io.tallyhall.replication.snapshot.SnapshotMessage.Kind;
import io.tallyhall.replication.state.AppliedState;
import io.tallyhall.replication.state.SnapshotHeader;
import io.tallyhall.storage.records.RecordExport;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to ship a replica's records and image to one node, while the replica goes on.
 *
 * <p>The log since the image is kept in memory for the receiver. If the records take so long that
 * too much gathers, the image is given up and they are delivered alone. The next attempt sends only
 * the newer records, so it is quicker.
 */
final class OutgoingSnapshot {
  private static final Logger LOG = LoggerFactory.getLogger(OutgoingSnapshot.class);
  private static final long RESEND_MILLIS = 250;
  private static final long SILENCE_MILLIS = 3_000;

  /** For a receiver that still answers Raft's messages, and so is only slow. */
  private static final long SLOW_SILENCE_MILLIS = 8_000;

  private record ImageChunk(Kind kind, byte[] payload) {}

  private final HostContext host;
  private final LocalReplica replica;
  private final long node;
  private final long transfer;
  private final long term;
  private final Runnable onProgress;
  private final Queue<SnapshotMessage> ready = new ArrayDeque<>();
  private final Queue<SnapshotMessage> unacknowledged = new ArrayDeque<>();
  private @Nullable RecordExport export;
  private StateMachine.@Nullable Image image;
  private long chunks;
  private long logBytesAllowed;
  private long heardNanos;
  private long progressNanos;
  private boolean reading;
  private boolean over;

  /** {@code onProgress} runs when a worker has made more to send. */
  OutgoingSnapshot(
      HostContext host, LocalReplica replica, long node, boolean urgent, Runnable onProgress) {
    this.host = host;
    this.replica = replica;
    this.node = node;
    this.onProgress = onProgress;
    this.transfer = host.environment().random().nextLong(1, Long.MAX_VALUE);
    this.term = replica.raft().term();
    this.heardNanos = host.nanos();
    add(
        Kind.OFFER,
        urgent && host.peersReadUrgentOffers() ? SnapshotMessage.URGENT : SnapshotMessage.NOTHING);
  }

  void receive(SnapshotMessage message) {
    if (message.transfer() != transfer) {
      return;
    }
    over |= message.kind() == Kind.CLOSED;
    if (!unacknowledged.isEmpty() && message.number() < unacknowledged.element().number()) {
      // A receiver that a late offer made start over would answer like this for ever.
      return;
    }
    heardNanos = host.nanos();
    while (!unacknowledged.isEmpty() && unacknowledged.element().number() < message.number()) {
      progressNanos = heardNanos;
      if (unacknowledged.remove().kind() == Kind.OFFER && !isOver()) {
        freeze(message.recordsThrough());
      }
    }
  }

  /** Sends what the window and the allowance permit, and returns the bytes sent. */
  long send(long allowance) {
    long sent = 0;
    if (!unacknowledged.isEmpty() && host.hasPassed(RESEND_MILLIS, progressNanos)) {
      progressNanos = host.nanos();
      unacknowledged.element().send(host.peers(), node);
      sent += unacknowledged.element().payload().length;
    }
    while (sent < allowance && !ready.isEmpty() && unacknowledged.size() < SnapshotMessage.WINDOW) {
      if (unacknowledged.isEmpty()) {
        progressNanos = host.nanos();
        heardNanos = progressNanos;
      }
      SnapshotMessage chunk = ready.remove();
      unacknowledged.add(chunk);
      chunk.send(host.peers(), node);
      sent += chunk.payload().length;
    }
    if (!reading && ready.isEmpty()) {
      readMore();
    }
    return sent;
  }

  boolean isOver() {
    return over
        || replica.isRetired()
        || (export == null
            && replica.raft().logBytes() > logBytesAllowed + host.settings().pinnedLogBytes())
        || replica.raft().term() != term
        || replica.raft().leader() != host.self()
        || !replica.raft().membership().contains(node)
        || isUnanswered();
  }

  boolean isUnanswered() {
    long allowed = replica.raft().hears(node) ? SLOW_SILENCE_MILLIS : SILENCE_MILLIS;
    return !unacknowledged.isEmpty() && host.hasPassed(allowed, heardNanos);
  }

  SnapshotRequests.Request request() {
    return new SnapshotRequests.Request(replica.group(), node);
  }

  /** Lets the log go, and with it the image, if the records are taking too long. */
  void releaseLogIfTooLong() {
    if (export != null && (image == null || replica.raft().logBytes() > logBytesAllowed)) {
      image = null;
      replica.drive().snapshotEnded(node);
    }
  }

  void close() {
    over = true;
    closeExport();
    if (!replica.isRetired()) {
      replica.drive().snapshotEnded(node);
    }
  }

  /** The image and the export begin in one instant, so the records are complete for the image. */
  private void freeze(long receiversRecordsThrough) {
    AppliedState state = requireNonNull(replica.state());
    Raft raft = replica.raft();
    replica.markRecords();
    RecordMarks.Mark since = replica.recordMarks().atOrBefore(receiversRecordsThrough);
    logBytesAllowed = raft.logBytes() + host.settings().keptLogBytes();
    var header =
        new SnapshotHeader(
            raft.applied(),
            raft.appliedMembership(),
            state.config(),
            since.index(),
            state.machine().heapBytes());
    LOG.debug("Sending group {} at {} to {}", replica.group(), header.last(), node);
    add(Kind.HEADER, header.encode());
    image = state.machine().freeze();
    Bounds positions = replica.positions();
    export = positions == null ? null : host.records().export(positions, since.storeMark());
  }

  private void readMore() {
    if (export != null) {
      reading = true;
      export.next(this::recordsRead, this::failed);
    } else if (image != null) {
      reading = true;
      encode(image);
      image = null;
    }
  }

  private void recordsRead(Optional<byte[]> chunk) {
    reading = false;
    if (chunk.isPresent()) {
      add(Kind.RECORDS, chunk.get());
    } else {
      closeExport();
      if (image == null) {
        add(Kind.END_OF_RECORDS, SnapshotMessage.NOTHING);
      }
    }
    onProgress.run();
  }

  private void encode(StateMachine.Image frozen) {
    Workers.Job<List<ImageChunk>> job =
        () -> {
          List<ImageChunk> cut = new ArrayList<>();
          frozen.encode(piece -> cut(piece, cut));
          return cut;
        };
    Consumer<List<ImageChunk>> done =
        cut -> {
          cut.forEach(chunk -> add(chunk.kind(), chunk.payload()));
          add(Kind.END, SnapshotMessage.NOTHING);
          onProgress.run();
        };
    host.environment().workers().submit(Workers.Lane.FLUSH, job, done, this::failed);
  }

  private static void cut(byte[] piece, List<ImageChunk> into) {
    int from = 0;
    for (int to; (to = from + SnapshotMessage.IMAGE_CHUNK_BYTES) < piece.length; from = to) {
      into.add(new ImageChunk(Kind.IMAGE_PART, Arrays.copyOfRange(piece, from, to)));
    }
    into.add(new ImageChunk(Kind.IMAGE, Arrays.copyOfRange(piece, from, piece.length)));
  }

  private void failed(IOException failure) {
    LOG.warn("Cannot read group {} for a snapshot: {}", replica.group(), failure.getMessage());
    over = true;
  }

  private void closeExport() {
    if (export != null) {
      export.close();
      export = null;
    }
  }

  private void add(Kind kind, byte[] payload) {
    ready.add(new SnapshotMessage(kind, replica.group(), transfer, chunks++, payload));
  }
}
