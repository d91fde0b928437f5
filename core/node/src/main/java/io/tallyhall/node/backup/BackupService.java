package io.tallyhall.node.backup;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Position;
import io.tallyhall.api.Status;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.cluster.Cluster;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.command.Outcome;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.platform.AgreedClock;
import io.tallyhall.platform.Environment;
import io.tallyhall.range.RangeService;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.LogStep;
import io.tallyhall.range.leader.ProposalPipeline;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.Replica;
import io.tallyhall.replication.ReplicaProgress;
import io.tallyhall.replication.ReplicaStop;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.replication.host.ReplicaHost;
import io.tallyhall.storage.KeyRecords;
import io.tallyhall.storage.records.RecordStore;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers {@link BackupRequest}s from this node's replicas. */
public final class BackupService {
  /** How far the time of what is restored may be ahead of the cluster's. */
  public static final long MAX_CLOCK_LAG_MS = 60_000;

  private static final int MAX_COMMAND_BYTES = Replica.MAX_COMMAND_BYTES / 2;
  private static final long HOLD_MERGES_MS = 60_000;

  private static final String NO_TIME = "this node and its peers have not agreed on the time";

  private final Environment environment;
  private final Cluster cluster;
  private final ReplicaHost host;
  private final RangeService ranges;
  private final RecordStore records;
  private final LayoutService layout;
  private final LoadService loads;
  private final OpenExports exports;

  public BackupService(
      Environment environment,
      Cluster cluster,
      ReplicaHost host,
      RangeService ranges,
      RecordStore records) {
    this.environment = environment;
    this.cluster = cluster;
    this.host = host;
    this.ranges = ranges;
    this.records = records;
    this.exports = new OpenExports(environment, records);
    this.layout = new LayoutService(cluster, host);
    this.loads = new LoadService(environment, host, records);
  }

  /** Replies exactly once. */
  public void handle(BackupRequest request, Consumer<BackupReply> reply) {
    switch (request) {
      case BackupRequest.Inventory _ -> reply.accept(inventory());
      case BackupRequest.Barrier barrier -> barrier(barrier.position(), reply);
      case BackupRequest.BarrierWithoutHome barrier ->
          barrierWithoutHome(barrier.position(), reply);
      case BackupRequest.Hold hold -> reply.accept(holdMerges(hold.position()));
      case BackupRequest.Open open -> open(open, reply);
      case BackupRequest.Read read ->
          read(read.export(), reply, export -> export.read(read.page(), reply));
      case BackupRequest.Scan scan ->
          read(scan.export(), reply, export -> export.scan(scan, reply));
      case BackupRequest.Close close -> {
        exports.close(close.export());
        reply.accept(new BackupReply.Done());
      }
      case BackupRequest.Restore restore -> restore(restore.command(), reply);
      case BackupRequest.Loaded asked -> reply.accept(loads.loaded(asked));
      case BackupRequest.Load page -> loads.load(page, reply);
      case BackupRequest.Layout _ -> reply.accept(layout.layout());
      case BackupRequest.Cut cut -> reply.accept(layout.cut(cut));
      case BackupRequest.Move move -> layout.move(move, reply);
      case BackupRequest.Mark mark -> mark(mark, reply);
    }
  }

  private BackupReply inventory() {
    if (cluster.id() == 0) {
      return busy("this node has not joined a cluster yet");
    }
    List<BackupReply.ReplicaInfo> replicas = new ArrayList<>();
    for (ReplicaView view : host.views()) {
      Bounds bounds = view.bounds();
      if (bounds != null && view.group() != Groups.DIRECTORY) {
        ReplicaProgress log = host.progress(view.group());
        replicas.add(
            new BackupReply.ReplicaInfo(
                view.group(),
                bounds,
                view.serving()
                    || host.stopOfLeader(view.group()) != null
                    || host.merges().waitsForAStoppedRange(view.group()),
                log.lastTerm(),
                log.lastIndex(),
                view.damaged(),
                records.isDamaged(bounds),
                view.mergedAt()));
      }
    }
    AgreedClock clock = cluster.agreedClock();
    return new BackupReply.Inventory(
        cluster.id(),
        clock.isKnown() ? clock.millis() : environment.clock().wallMillis(),
        cluster.retentionMs(),
        cluster.sharedSettings().version(),
        cluster.sharedSettings().values(),
        replicas,
        new BackupReply.Self(
            cluster.self().name(),
            cluster.self().http(),
            environment.zones().edition(),
            rivals(),
            cluster.wasFoundedForRestore()));
  }

  private List<String> rivals() {
    return host.peersOfAnotherHistory().stream().map(cluster.transport()::nameOf).toList();
  }

  /**
   * A leader has applied all that was acknowledged, except verdicts whose copies are on their way.
   * The entry proves that it still leads.
   */
  private void barrier(Position position, Consumer<BackupReply> reply) {
    LeaderTerm leader = ranges.termAt(position);
    if (leader == null) {
      BackupReply last = lastStateAt(position);
      reply.accept(last == null ? notLeader() : last);
    } else if (ranges.hasInheritedClaims(position)) {
      reply.accept(busy("the range waits for its workspace's home range"));
    } else if (leader.ledger().claims().anyPending()) {
      // The first entry follows every such copy, and counts as applied by the time of the second.
      log(
          leader,
          null,
          _ -> applied(leader),
          first -> {
            if (first instanceof BackupReply.Barrier) {
              log(leader, null, _ -> applied(leader), reply);
            } else {
              reply.accept(first);
            }
          });
    } else {
      BackupReply barrier = applied(leader);
      log(leader, null, _ -> barrier, reply);
    }
  }

  private void barrierWithoutHome(Position position, Consumer<BackupReply> reply) {
    LeaderTerm leader = ranges.termAt(position);
    if (leader == null) {
      reply.accept(notLeader());
      return;
    }
    String lacks =
        "range %d waits for its workspace's stopped home, so the backup lacks the outcome of its last calls"
            .formatted(leader.range());
    long index = host.progress(leader.range()).applied();
    log(leader, null, _ -> new BackupReply.Barrier(leader.range(), index, lacks), reply);
  }

  /** Null unless the range there waits for a mended release, and this node speaks for it. */
  private @Nullable BackupReply lastStateAt(Position position) {
    ReplicaStop stop = stopOfLeaderAt(position);
    if (stop != null) {
      return lastGoodState(stop);
    }
    if (host.stops().isEmpty()) {
      return null;
    }
    return host.views().stream()
        .filter(view -> host.merges().waitsForAStoppedRange(view.group()))
        .filter(view -> requireNonNull(view.bounds()).contains(position))
        .findFirst()
        .map(this::sealedState)
        .orElse(null);
  }

  private BackupReply sealedState(ReplicaView view) {
    String lacks =
        "range %d waits to be merged into range %d, which has stopped. The backup has it as it was when it began to wait"
            .formatted(view.group(), requireNonNull(view.seal()).into());
    return new BackupReply.Barrier(view.group(), host.progress(view.group()).applied(), lacks);
  }

  private @Nullable ReplicaStop stopOfLeaderAt(Position position) {
    for (ReplicaStop stop : host.stops()) {
      ExportSource source = host.stopOfLeader(stop.group()) == null ? null : sourceOf(stop.group());
      if (source != null && source.state().bounds().contains(position)) {
        return stop;
      }
    }
    return null;
  }

  private BackupReply lastGoodState(ReplicaStop stop) {
    ExportSource source = requireNonNull(sourceOf(stop.group()));
    String lacks =
        "range %d has stopped, since %s. The backup has it as of %s, and lacks that entry and all later ones"
            .formatted(
                stop.group(), stop.describe(), Instant.ofEpochMilli(source.state().timeMs()));
    if (source.unread() != null) {
      lacks += ". This release cannot read that state, so only a mended one can restore the backup";
    }
    return new BackupReply.Barrier(stop.group(), stop.index() - 1, lacks);
  }

  private @Nullable ExportSource sourceOf(long range) {
    return ExportSource.of(host, range, ranges.machines().version1());
  }

  private BackupReply holdMerges(Position position) {
    if (ranges.termAt(position) == null && lastStateAt(position) == null) {
      return notLeader();
    }
    host.merges().putOff(HOLD_MERGES_MS);
    return new BackupReply.Done();
  }

  private BackupReply applied(LeaderTerm leader) {
    return new BackupReply.Barrier(leader.range(), host.progress(leader.range()).applied(), null);
  }

  private void open(BackupRequest.Open request, Consumer<BackupReply> reply) {
    exports.close(request.export());
    ExportSource source = sourceOf(request.range());
    if (source == null || !source.state().bounds().contains(request.bounds().first())) {
      reply.accept(new BackupReply.Failed(Status.MOVING, "this node has no such replica"));
      return;
    }
    ReplicaProgress log = host.progress(request.range());
    if (!request.bounds().contains(request.bounds().first())) {
      reply.accept(new BackupReply.Failed(Status.INVALID, "bounds must not end before they begin"));
    } else if (log.applied() < request.index()) {
      reply.accept(busy("this replica is behind its leader"));
    } else if (!request.salvage() && requireNonNull(host.view(request.range())).mayBeFromATrial()) {
      // Such a folder has the barrier's index too, with other content.
      reply.accept(busy("this replica has yet to hear from its peers"));
    } else if (source.state().restoreState().isLoading()) {
      reply.accept(
          new BackupReply.Failed(Status.CONFLICT, "a restore into this cluster has not finished"));
    } else if (!records.canFile()) {
      reply.accept(busy("this node's disk is too full to file its latest keys"));
    } else if (!exports.makeRoom()) {
      reply.accept(busy("this node serves " + OpenExports.MOST + " backups already"));
    } else {
      ReplicaExport export =
          new ReplicaExport(
              request, source, requireNonNull(host.view(request.range())).mergedAt(), records);
      exports.add(request.export(), export);
      List<byte[]> tail = request.salvage() ? log.unapplied() : List.of();
      export.open(source, tail, ranges.machines().version1(), environment, reply);
    }
  }

  private void read(long id, Consumer<BackupReply> reply, Consumer<ReplicaExport> read) {
    ReplicaExport export = exports.use(id);
    if (export == null) {
      reply.accept(new BackupReply.Failed(Status.NOT_FOUND, "no such export is open"));
    } else {

      read.accept(export);
    }
  }

  private void restore(byte[] encoded, Consumer<BackupReply> reply) {
    Command.Restore command;
    try {
      command = decode(encoded);
    } catch (MalformedException | InvalidRequestException e) {
      reply.accept(new BackupReply.Failed(Status.INVALID, "command: " + e.getMessage()));
      return;
    }
    LeaderTerm leader = ranges.termAt(command.bounds().first());
    if (leader == null) {
      reply.accept(notLeader());
    } else {
      leader.time().whenCurrent(() -> restore(leader, command, reply));
    }
  }

  private void restore(LeaderTerm leader, Command.Restore command, Consumer<BackupReply> reply) {
    if (!leader.equals(ranges.termAt(command.bounds().first()))) {
      reply.accept(notLeader());
    } else if (!leader.node().usesFormat7()) {
      reply.accept(busy("not every node is known to run release 0.7.0 or later"));
    } else if (!leader.time().isKnown()) {
      reply.accept(busy(NO_TIME));
    } else if (command.timeMs() > leader.time().nowMs() + MAX_CLOCK_LAG_MS) {
      reply.accept(
          new BackupReply.Failed(
              Status.CONFLICT, "the cluster's time is before the backup's; put the clocks right"));
    } else if (!command.items().isEmpty()
        && !(records.hasRoom() && host.memory().followersTakeNewKeys(leader.range()))) {
      reply.accept(busy(LoadService.NO_ROOM));
    } else if (command.step() == Command.Restore.Step.FINISH
        && leader.ledger().restoreState().isLoading()
        && !loads.hasAll(command.bounds())) {
      reply.accept(busy("this node lacks keys, which a restore of release 0.6.0 or later sends"));
    } else if (growsState(command) && host.memory().freeBytes(leader.range(), 1) <= 0) {
      reply.accept(busy("no room for more workspaces or holds; the cluster needs more heap"));
    } else {
      log(leader, command, outcome -> replyTo(outcome, leader.ledger()), reply);
    }
  }

  private void mark(BackupRequest.Mark mark, Consumer<BackupReply> reply) {
    if (!cluster.agreedClock().isKnown()) {
      reply.accept(busy(NO_TIME));
      return;
    }
    String value = mark.step().valueAt(cluster.agreedClock().millis());
    cluster.admin(
        new AdminRequest.PutSetting(mark.step().keyFor(mark.restore()), value),
        answer ->
            reply.accept(
                answer instanceof AdminReply.Failed failed
                    ? new BackupReply.Failed(failed.status(), failed.message())
                    : new BackupReply.Done()));
  }

  /** Refuses here what would stop every replica once it was logged. */
  private static Command.Restore decode(byte[] encoded) {
    Command.Restore command = Command.Restore.read(new ByteReader(encoded));
    boolean tooLarge = encoded.length > MAX_COMMAND_BYTES;
    for (RestoreItem item : command.items()) {
      if (item
          instanceof RestoreItem.OfRecord(_, long endedAtMs, KeyRecord.LimitChange change, _)) {
        ByteWriter payload = new ByteWriter();
        change.write(endedAtMs, payload);
        tooLarge |= payload.size() > KeyRecords.MAX_PAYLOAD_BYTES;
      }
    }
    if (tooLarge) {
      throw new MalformedException("it, or a record in it, is too large");
    }
    return command;
  }

  private static boolean growsState(Command.Restore command) {
    return command.items().stream().anyMatch(item -> !(item instanceof RestoreItem.OfRecord));
  }

  private BackupReply replyTo(Outcome outcome, LedgerState ledger) {
    if (outcome instanceof Outcome.Changed(Answer.Conflict conflict, _)) {
      return new BackupReply.Failed(Status.CONFLICT, conflict.message());
    }
    return outcome == Outcome.Plain.DONE
        ? new BackupReply.Restored(
            ledger.restoreState().isFinished(),
            ledger.timeMs(),
            cluster.transport().format().inUse())
        : new BackupReply.Failed(Status.MOVING, "the range has been split");
  }

  private void log(
      LeaderTerm leader,
      @Nullable Command command,
      Function<Outcome, BackupReply> answer,
      Consumer<BackupReply> reply) {
    long deadline = environment.clock().nanos() + ProposalPipeline.MAX_WAIT_NANOS;
    leader
        .pipeline()
        .submit(
            command,
            new LogStep() {
              @Override
              public void applied(Outcome outcome) {
                reply.accept(answer.apply(outcome));
              }

              @Override
              public void abandoned(boolean proposed) {
                reply.accept(notLeader());
              }

              @Override
              public void shed() {
                reply.accept(busy(leader.time().isKnown() ? "the range's log is behind" : NO_TIME));
              }

              @Override
              public long deadlineNanos() {
                return deadline;
              }
            });
  }

  private static BackupReply notLeader() {
    return new BackupReply.Failed(Status.MOVING, "this node does not lead the range");
  }

  private static BackupReply busy(String why) {
    return new BackupReply.Failed(Status.BUSY, why);
  }
}
