package io.tallyhall.replication.snapshot;

import io.tallyhall.api.Bounds;
import io.tallyhall.replication.local.HostContext;
import io.tallyhall.replication.local.LocalReplica;
import io.tallyhall.replication.local.ReplicaRegistry;
import io.tallyhall.replication.snapshot.SnapshotMessage.Kind;
import io.tallyhall.storage.records.RecordExport;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Gives peers the records that they have lost, if this replica has just those in sound blocks. */
public final class MendSource {
  private static final int MAX_AT_ONCE = 4;

  /** Longer than the pause between a peer's repeats. */
  private static final long SILENCE_MILLIS = 2_000;

  private static final class Answering {
    final RecordExport export;
    @Nullable SnapshotMessage last;
    long nextNumber;
    long askedNanos;

    Answering(RecordExport export) {
      this.export = export;
    }

    boolean hasEnded() {
      return last != null && last.payload().length == 0;
    }
  }

  private final HostContext host;
  private final ReplicaRegistry replicas;
  private final Map<Long, Answering> byTransfer = new LinkedHashMap<>();

  public MendSource(HostContext host, ReplicaRegistry replicas) {
    this.host = host;
    this.replicas = replicas;
  }

  public void answer(long from, SnapshotMessage ask) {
    Answering answering =
        byTransfer.containsKey(ask.transfer()) ? byTransfer.get(ask.transfer()) : begin(ask);
    if (answering == null) {
      ask.reply(Kind.MEND_REFUSED, SnapshotMessage.NOTHING).send(host.peers(), from);
      return;
    }
    answering.askedNanos = host.nanos();
    Consumer<SnapshotMessage> send =
        reply -> {
          answering.last = reply;
          reply.send(host.peers(), from);
        };
    if (ask.number() == answering.nextNumber) {
      answering.nextNumber++;
      answering.export.next(
          chunk -> send.accept(ask.reply(Kind.MEND_CHUNK, chunk.orElse(SnapshotMessage.NOTHING))),
          _ -> send.accept(ask.reply(Kind.MEND_REFUSED, SnapshotMessage.NOTHING)));
    } else if (answering.last != null && answering.last.number() == ask.number()) {
      send.accept(answering.last);
    }
  }

  public void sweep() {
    closeIf(each -> host.hasPassed(SILENCE_MILLIS, each.askedNanos));
  }

  private @Nullable Answering begin(SnapshotMessage ask) {
    closeIf(Answering::hasEnded);
    LocalReplica replica = replicas.get(ask.group());
    if (ask.number() != 0 || replica == null || byTransfer.size() == MAX_AT_ONCE) {
      return null;
    }
    MendRequest request = MendRequest.decode(ask.payload());
    Bounds positions = replica.positions();
    if (positions == null
        || !positions.covers(request.span().bounds())
        || replica.raft().applied().index() < request.index()
        || !replica.raft().appliedHistory().equals(request.history())
        || replicas.histories().hasADispute()) {
      return null;
    }
    var answering =
        new Answering(host.records().exportFiles(request.span(), 0, request.heldFiles()));
    byTransfer.put(ask.transfer(), answering);
    return answering;
  }

  private void closeIf(Predicate<Answering> isOver) {
    byTransfer.values().stream().filter(isOver).forEach(each -> each.export.close());
    byTransfer.values().removeIf(isOver);
  }
}
