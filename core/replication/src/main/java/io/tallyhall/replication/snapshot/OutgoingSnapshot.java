package io.tallyhall.replication.snapshot;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.platform.Workers;
import io.tallyhall.raft.Raft;
import io.tallyhall.replication.StateMachine;
import io.tallyhall.replication.local.HostContext;
import io.tallyhall.replication.local.LocalReplica;
import io.tallyhall.replication.local.RecordMarks;
import io.tallyhall.replication.snapshot.OrderMessage.Order;
import io.tallyhall.replication.snapshot.OrderMessage.Stage;
import io.tallyhall.replication.snapshot.SnapshotMessage.Kind;
import io.tallyhall.replication.state.AppliedState;
import io.tallyhall.replication.state.SnapshotHeader;
import io.tallyhall.storage.records.RecordExport;
import io.tallyhall.storage.records.RecordSpan;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt to ship a replica's records and image to one node, while the replica goes on. */
final class OutgoingSnapshot {
  private static final Logger LOG = LoggerFactory.getLogger(OutgoingSnapshot.class);
  private static final long RESEND_MILLIS = 250;
  private static final long SILENCE_MILLIS = 3_000;

  /** For a receiver that still answers Raft's messages, and so is only slow. */
  private static final long SLOW_SILENCE_MILLIS = 8_000;

  /** A follower soon hands back an order that it cannot begin, since the leader may do better. */
  private static final long FOLLOWERS_START_MILLIS = 1_500;

  /** The same for a read from its disk, and before the receiver gives up. */
  private static final long FOLLOWERS_READ_MILLIS = 5_000;

  private static final int CHUNKS_PER_READ = 4;

  private record ImageChunk(Kind kind, byte[] payload) {}

  private final HostContext host;
  private final LocalReplica replica;
  private final long node;
  private final long transfer;
  private final long leader;
  private final long begunNanos;
  private final Runnable onProgress;
  private final Queue<SnapshotMessage> ready = new ArrayDeque<>();
  private final Queue<SnapshotMessage> unacknowledged = new ArrayDeque<>();
  private final ByteWriter sendBuffer = new ByteWriter();
  private Order order;
  private Stage stage = Stage.RECORDS;

  /** Known once the receiver has taken the offer. */
  private OptionalLong receiversRecordsThrough = OptionalLong.empty();

  /** Begins the export, once the receiver has named the files that it has. */
  private @Nullable Function<List<Long>, RecordExport> exportAllBut;

  private @Nullable RecordExport export;
  private StateMachine.@Nullable Image image;
  private long chunks;
  private long orderedNanos;
  private long heardNanos;
  private long progressNanos;
  private long readingSinceNanos;
  private boolean frozen;
  private boolean reading;

  /** {@code onProgress} runs when a worker has made more to send. */
  OutgoingSnapshot(HostContext host, LocalReplica replica, Order order, Runnable onProgress) {
    this.host = host;
    this.replica = replica;
    this.order = order;
    this.node = order.receiver();
    this.onProgress = onProgress;
    this.transfer = host.environment().random().nextLong(1, Long.MAX_VALUE);
    this.leader = replica.raft().leader();
    this.begunNanos = host.nanos();
    this.orderedNanos = begunNanos;
    this.heardNanos = begunNanos;
    if (leader != host.self()) {
      add(Kind.OFFER, SnapshotMessage.onBehalfOf(leader));
    } else {
      add(Kind.OFFER, order.urgent() ? SnapshotMessage.URGENT : SnapshotMessage.NOTHING);
    }
  }

  Order order() {
    return order;
  }

  long leader() {
    return leader;
  }

  boolean isFor(Order other) {
    return other.group() == order.group() && other.receiver() == node;
  }

  void renew(Order repeated) {
    order = repeated;
    orderedNanos = host.nanos();
  }

  void receive(SnapshotMessage message) {
    if (message.transfer() != transfer) {
      return;
    }
    if (message.kind() == Kind.CLOSED) {
      stage = Stage.CLOSED;
      return;
    }
    if (!unacknowledged.isEmpty() && message.number() < unacknowledged.element().number()) {
      // A receiver that a late offer made start over would answer like this for ever.
      return;
    }
    heardNanos = host.nanos();
    while (!unacknowledged.isEmpty() && unacknowledged.element().number() < message.number()) {
      progressNanos = heardNanos;
      Kind taken = unacknowledged.remove().kind();
      if (taken == Kind.OFFER) {
        receiversRecordsThrough = OptionalLong.of(message.recordsThrough());
      } else if (taken == Kind.HEADER && exportAllBut != null) {
        export = exportAllBut.apply(message.heldFiles());
        exportAllBut = null;
      }
    }
  }

  /** Sends what the window and the allowance permit, and returns the bytes sent. */
  long send(long allowance) {
    if (!frozen
        && !replica.isSpoiled()
        && receiversRecordsThrough.isPresent()
        && replica.raft().applied().index() >= order.index()) {
      freeze(receiversRecordsThrough.getAsLong());
    }

    long sent = 0;
    if (!unacknowledged.isEmpty() && host.hasPassed(RESEND_MILLIS, progressNanos)) {
      progressNanos = host.nanos();
      unacknowledged.element().send(host.peers(), node);
      sent += unacknowledged.element().payload().length;
    }
    int window =
        host.peers().allReadFormat6() ? SnapshotMessage.WINDOW : SnapshotMessage.WINDOW_OF_0_5;
    while (sent < allowance && !ready.isEmpty() && unacknowledged.size() < window) {
      if (unacknowledged.isEmpty()) {
        progressNanos = host.nanos();
        heardNanos = progressNanos;
      }
      SnapshotMessage chunk = ready.remove();
      unacknowledged.add(chunk);
      chunk.send(host.peers(), node, sendBuffer);
      sent += chunk.payload().length;
    }
    if (!reading
        && exportAllBut == null
        && ready.size() <= (export == null ? 0 : CHUNKS_PER_READ)) {
      readMore();
    }
    return sent;
  }

  Stage stage() {
    if (stage.isFinal()) {
      return stage;
    }
    if (replica.isRetired()
        || replica.raft().leader() != leader
        || !replica.raft().membership().contains(node)
        || host.hasPassed(SnapshotSender.LEASE_MILLIS, orderedNanos)) {
      return Stage.FAILED;
    }
    long silence = order.receiverIsHeard() ? SLOW_SILENCE_MILLIS : SILENCE_MILLIS;
    if (!unacknowledged.isEmpty() && host.hasPassed(silence, heardNanos)) {
      return Stage.UNANSWERED;
    }
    if (leader != host.self() && isStuck()) {
      return receiversRecordsThrough.isEmpty() ? Stage.UNANSWERED : Stage.FAILED;
    }
    return stage;
  }

  void close() {
    stage = Stage.FAILED;
    closeExport();
  }

  private boolean isStuck() {
    return frozen
        ? reading && host.hasPassed(FOLLOWERS_READ_MILLIS, readingSinceNanos)
        : host.hasPassed(FOLLOWERS_START_MILLIS, begunNanos);
  }

  /** The export begins no sooner than the image, so the records are complete for the image. */
  private void freeze(long receiversRecordsThrough) {
    AppliedState state = requireNonNull(replica.state());
    Raft raft = replica.raft();
    replica.markRecords();
    RecordMarks.Mark since = replica.recordMarks().atOrBefore(receiversRecordsThrough);
    frozen = true;
    var header =
        new SnapshotHeader(
            raft.applied(),
            raft.appliedMembership(),
            state.config(),
            recordsAfter(since, receiversRecordsThrough),
            state.machine().heapBytes(),
            raft.appliedHistory());
    LOG.debug("Sending group {} at {} to {}", replica.group(), header.last(), node);
    add(Kind.HEADER, header.encode());
    image = state.machine().freeze();
    Bounds positions = replica.positions();
    long mark = since.storeMark();
    if (positions != null && host.peers().allReadFormat6()) {
      exportAllBut = held -> host.records().exportFiles(RecordSpan.of(positions), mark, held);
    } else if (positions != null) {
      export = host.records().export(positions, mark);
    }
  }

  /**
   * A node of 0.8.0 deletes its own records if a copy that leaves out none does not fit. So it is
   * told of such a copy only if it needs one.
   */
  private long recordsAfter(RecordMarks.Mark since, long receiversRecordsThrough) {
    return host.peers().allReadFormat9()
        ? since.index()
        : Math.max(since.index(), Math.min(1, receiversRecordsThrough));
  }

  private void readMore() {
    readingSinceNanos = host.nanos();
    if (export != null) {
      reading = true;
      export.next(CHUNKS_PER_READ, this::recordsRead, this::failed);
    } else if (image != null) {
      stage = Stage.IMAGE;
      reading = true;
      encode(image);
      image = null;
    }
  }

  private void recordsRead(List<byte[]> read) {
    reading = false;
    read.forEach(chunk -> add(Kind.RECORDS, chunk));
    if (read.size() < CHUNKS_PER_READ) {
      closeExport();
      if (!order.withImage()) {
        image = null;
        add(Kind.END_OF_RECORDS, SnapshotMessage.NOTHING);
      }
    }
    onProgress.run();
  }

  private void encode(StateMachine.Image state) {
    Workers.Job<List<ImageChunk>> job =
        () -> {
          List<ImageChunk> cut = new ArrayList<>();
          state.encode(piece -> cut(piece, cut));
          return cut;
        };
    Consumer<List<ImageChunk>> done =
        cut -> {
          reading = false;
          cut.forEach(chunk -> add(chunk.kind(), chunk.payload()));
          add(Kind.END, SnapshotMessage.NOTHING);
          onProgress.run();
        };
    host.environment()
        .submitContained(Workers.Lane.FLUSH, "A snapshot cannot be made", job, done, this::failed);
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
    stage = Stage.FAILED;
  }

  private void closeExport() {
    exportAllBut = null;
    if (export != null) {
      export.close();
      export = null;
    }
  }

  private void add(Kind kind, byte[] payload) {
    ready.add(new SnapshotMessage(kind, replica.group(), transfer, chunks++, payload));
  }
}
