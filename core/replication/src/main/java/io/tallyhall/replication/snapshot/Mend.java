package io.tallyhall.replication.snapshot;

import io.tallyhall.platform.Disk;
import io.tallyhall.replication.local.HostContext;
import io.tallyhall.replication.local.LocalReplica;
import io.tallyhall.replication.local.NodeRoom;
import io.tallyhall.replication.snapshot.SnapshotMessage.Kind;
import io.tallyhall.storage.records.RecordImport;
import io.tallyhall.storage.records.RecordSpan;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt to fetch one loss from one peer, a chunk at a time. It needs no leader. */
final class Mend {
  private static final Logger LOG = LoggerFactory.getLogger(Mend.class);
  private static final long SILENCE_MILLIS = 3_000;

  private final HostContext host;
  private final long peer;
  private final RecordImport records;
  private final Runnable mended;
  private final long begunNanos;
  private SnapshotMessage ask;
  private long askedNanos;
  private long pauseMillis;
  private boolean writing;
  private boolean over;

  /** No lost record came from a later entry than {@code index}. */
  Mend(
      HostContext host,
      LocalReplica replica,
      RecordSpan lost,
      long index,
      long peer,
      Runnable mended) {
    this.host = host;
    this.peer = peer;
    this.mended = mended;
    records = host.records().beginMending(lost);
    var request = new MendRequest(lost, index, replica.raft().appliedHistory(), records.held());
    ask =
        new SnapshotMessage(
            Kind.MEND,
            replica.group(),
            host.environment().random().nextLong(),
            0,
            request.encode());
    begunNanos = host.nanos();
    askedNanos = begunNanos;
  }

  /** Whether the next may begin. */
  boolean isOver() {
    return over && host.hasPassed(pauseMillis, askedNanos);
  }

  /** Call now and then, since messages may be lost. */
  void ask() {
    if (!writing && host.hasPassed(SILENCE_MILLIS, askedNanos)) {
      close();
    } else if (!over) {
      ask.send(host.peers(), peer);
    }
  }

  void receive(SnapshotMessage reply) {
    if (over || writing || reply.transfer() != ask.transfer() || reply.number() != ask.number()) {
      return;
    }
    writing = true;
    if (reply.kind() == Kind.MEND_REFUSED) {
      close();
    } else if (reply.payload().length > 0) {
      records.add(reply.payload(), this::askNext, this::failed);
    } else {
      records.finish(this::finished, this::failed);
    }
  }

  void close() {
    over = true;
    records.abandon();
  }

  private void askNext() {
    writing = false;
    ask =
        new SnapshotMessage(
            Kind.MEND, ask.group(), ask.transfer(), ask.number() + 1, SnapshotMessage.NOTHING);
    askedNanos = host.nanos();
    ask();
  }

  private void failed(IOException failure) {
    LOG.warn("Cannot mend records of group {}: {}", ask.group(), failure.getMessage());
    if (failure instanceof Disk.FullException) {
      pauseMillis = NodeRoom.pauseMillisAfter(host.nanos() - begunNanos);
    }
    close();
  }

  private void finished() {
    LOG.info("Mended records of group {} from {}", ask.group(), host.peers().nameOf(peer));
    close();
    mended.run();
  }
}
