package io.tallyhall.replication.host;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.KnownLives;
import io.tallyhall.platform.Life;
import io.tallyhall.platform.Peers;
import io.tallyhall.raft.Arbiter;
import io.tallyhall.raft.Entry;
import io.tallyhall.raft.Membership;
import io.tallyhall.raft.Pulse;
import io.tallyhall.raft.Raft;
import io.tallyhall.raft.RaftClock;
import io.tallyhall.raft.VouchOutcome;
import io.tallyhall.replication.Arrears;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.PastRuns;
import io.tallyhall.replication.ReplicaListener;
import io.tallyhall.replication.ReplicaProgress;
import io.tallyhall.replication.ReplicaStop;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.replication.ReplicationSettings;
import io.tallyhall.replication.StateMachine;
import io.tallyhall.replication.VotersLog;
import io.tallyhall.replication.local.HostContext;
import io.tallyhall.replication.local.LocalReplica;
import io.tallyhall.replication.local.NodeRoom;
import io.tallyhall.replication.local.RaftInbox;
import io.tallyhall.replication.local.ReplicaRegistry;
import io.tallyhall.replication.local.ReplicaViews;
import io.tallyhall.replication.local.SnapshotRequests;
import io.tallyhall.replication.local.StateMemory;
import io.tallyhall.replication.persistence.ReplicaLog;
import io.tallyhall.replication.persistence.ReplicaLogRecord;
import io.tallyhall.replication.persistence.SnapshotFiles;
import io.tallyhall.replication.persistence.StartupReplay;
import io.tallyhall.replication.snapshot.MendSource;
import io.tallyhall.replication.snapshot.OrderMessage;
import io.tallyhall.replication.snapshot.RecordRepair;
import io.tallyhall.replication.snapshot.SnapshotMessage;
import io.tallyhall.replication.snapshot.SnapshotOrders;
import io.tallyhall.replication.snapshot.SnapshotReceiver;
import io.tallyhall.replication.snapshot.SnapshotSender;
import io.tallyhall.replication.state.AppliedState;
import io.tallyhall.replication.state.GroupConfig;
import io.tallyhall.replication.state.StateMachineFactories;
import io.tallyhall.storage.StorageSettings;
import io.tallyhall.storage.log.LogNote;
import io.tallyhall.storage.log.SharedLog;
import io.tallyhall.storage.records.RecordStore;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs all of a node's Raft groups on one log. Decision thread only.
 *
 * <p>{@link #flush} steps the replicas that have had a message, a proposal, a tick or a finished
 * sync, and starts one sync for all of them. An idle group sleeps, and gets none of these.
 */
public final class ReplicaHost {
  /** After damage, the leaders of groups that the disk has forgotten have this long to call. */
  private static final long HEAR_LEADERS_MILLIS = 2_000;

  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(Raft.TICK_MILLIS);

  private final HostContext host;
  private final SharedLog log;
  private final ReplicaViews views;
  private final ReplicaRegistry replicas;
  private final Checkpointer checkpointer;
  private final RecordRepair repair;
  private final MendSource mends;
  private final SnapshotSender sender;
  private final SnapshotOrders orders;
  private final SnapshotReceiver receiver;
  private final ReplicaMaintenance maintenance;
  private final Handovers handovers = new Handovers();
  private final StateMemory memory;
  private final LoggedLives lives;
  private final VouchHandler vouches;
  private final Merges merges;
  private final StoppedReplicas stops;
  private long clockTicks;
  private long ticksToHearLeaders;
  private boolean sparesNote = true;

  private ReplicaHost(
      HostContext host, SharedLog log, StartupReplay replay, SnapshotFiles snapshotFiles) {
    this.host = host;
    this.log = log;
    clockTicks = Math.floorDiv(host.nanos(), TICK_NANOS);
    SnapshotRequests requests = new SnapshotRequests();
    views = new ReplicaViews(replay.damage());
    replicas = new ReplicaRegistry(host, views, requests, replay);
    memory = new StateMemory(host, replicas, host.room());
    lives = new LoggedLives(host, replicas, replay.lives());
    checkpointer = new Checkpointer(host, log, replicas, memory, lives, snapshotFiles, replay);
    ticksToHearLeaders = replay.lostState() ? HEAR_LEADERS_MILLIS / Raft.TICK_MILLIS : 0;
    repair = new RecordRepair(host, replicas);
    mends = new MendSource(host, replicas);
    sender = new SnapshotSender(host, replicas);
    orders = new SnapshotOrders(host, replicas, requests, sender);
    receiver =
        new SnapshotReceiver(
            host, replicas, snapshotFiles, repair, memory, checkpointer::awaitsLastGoodStates);
    maintenance = new ReplicaMaintenance(host, replicas, repair, handovers);
    vouches = new VouchHandler(host, replicas, replay.testimony().promises());
    merges = new Merges(host, replicas);
    stops = new StoppedReplicas(host, replicas);
  }

  /** Recovers every replica from the disk, blocking. The caller has opened the record store. */
  public static ReplicaHost open(
      Environment environment,
      Peers peers,
      RecordStore records,
      StorageSettings storage,
      StateMachine.Factory ranges,
      StateMachine.Factory directory,
      ReplicationSettings settings,
      PastRuns past,
      RaftClock raftClock)
      throws IOException {
    StateMachineFactories machines = new StateMachineFactories(ranges, directory);
    SnapshotFiles snapshotFiles = new SnapshotFiles(environment);
    StartupReplay replay = new StartupReplay(machines, snapshotFiles, environment.faults());
    records.beginReplay();
    SharedLog log = replay.run(environment, storage, peers.self(), past, records.check());
    ReplicaLog replicaLog = new ReplicaLog(log);
    NodeRoom room = new NodeRoom(peers.self(), environment.clock(), replicaLog, records);
    HostContext host =
        new HostContext(
            environment, peers, records, replicaLog, room, machines, settings, raftClock);
    ReplicaHost replicaHost = new ReplicaHost(host, log, replay, snapshotFiles);
    replicaHost.start(replay);
    return replicaHost;
  }

  private void start(StartupReplay replay) {
    host.replicaLog().write(new ReplicaLogRecord.StoreSaved(host.records().version()));
    replicas.markRecoveredOncePossible();
    replicas.applyCommitted();
    if (log.note().contradictsTheLog()) {
      replicas.witness().noteContradicts();
    }
    host.records().endReplay();
    replicas.absorbed().endReplay(replay.absorbedWithoutRecords());
    new RecordKeeping(host, replicas, receiver, this::isCaughtUp).start();
    host.peers().listen(Peers.Topic.RAFT, new RaftInbox(host, replicas, checkpointer::logHasGap));
    listenUnlessLogHasGap(
        Peers.Topic.PULSE, (from, bytes) -> replicas.ticks().hear(from, Pulse.decode(bytes)));
    listenUnlessLogHasGap(Peers.Topic.HISTORY, replicas.histories()::receive);
    listenUnlessLogHasGap(Peers.Topic.DISK_WORD, replicas.witness()::receive);
    listenUnlessLogHasGap(Peers.Topic.SNAPSHOT, this::receiveSnapshot);
    listenUnlessLogHasGap(Peers.Topic.SNAPSHOT_ORDER, this::receiveOrder);
    host.records()
        .onDamage(
            () -> {
              repair.recordsDamaged();
              receiver.recordsDamaged();
            });
    host.environment().timers().every(Raft.TICK_MILLIS, this::tick);
    host.environment().timers().every(ReplicaMaintenance.INTERVAL_MILLIS, maintenance::run);
    host.environment().timers().every(ReplicaMaintenance.INTERVAL_MILLIS, orders::releaseLogs);
    host.environment().timers().every(StoppedReplicas.INTERVAL_MILLIS, stops::run);
    var leaderless = new LeaderlessLog(host, replicas);
    host.environment().timers().every(LeaderlessLog.INTERVAL_MILLIS, leaderless::run);
  }

  /** Drops messages while a restart could not replay what the node would acknowledge. */
  private void listenUnlessLogHasGap(Peers.Topic topic, Peers.Listener listener) {
    host.peers()
        .listen(
            topic,
            (from, bytes) -> {
              if (!checkpointer.logHasGap()) {
                listener.receive(from, bytes);
              }
            });
  }

  private void tick() {
    // The timer skips what it has missed, which would stretch every timeout on a starved node.
    long now = Math.floorDiv(host.nanos(), TICK_NANOS);
    for (int due = Math.clamp(now - clockTicks, 1, Raft.MAX_TICKS_PER_TURN); due > 0; due--) {
      replicas.tick(due > 1);
    }
    clockTicks = now;
    if (ticksToHearLeaders > 0 && !checkpointer.logHasGap()) {
      ticksToHearLeaders--;
    }
    orders.tick();
    sender.tick();
    receiver.sweep();
    mends.sweep();
    replicas.markRecoveredOncePossible();
    checkpointer.tick();
  }

  private void receiveSnapshot(long from, byte[] bytes) {
    SnapshotMessage message = SnapshotMessage.decode(bytes);
    switch (message.kind()) {
      case OFFER, HEADER, RECORDS, IMAGE_PART, IMAGE, END, END_OF_RECORDS ->
          receiver.receive(from, message);
      case ACK, CLOSED -> sender.receive(message);
      case WANTED -> {
        if (message.number() == SnapshotMessage.STOPPED
            ? stops.hear(from, message)
            : repair.hear(from, message)) {
          orders.wanted(message.group(), from);
        }
      }
      case MEND -> mends.answer(from, message);
      case MEND_CHUNK, MEND_REFUSED -> repair.receive(message);
    }
  }

  private void receiveOrder(long from, byte[] bytes) {
    switch (OrderMessage.decode(bytes)) {
      case OrderMessage.Order order -> sender.take(from, order);
      case OrderMessage.Report report -> orders.receive(report);
    }
  }

  /** Also reports every existing replica, in the next flush. */
  public void listen(ReplicaListener listener) {
    views.listen(listener);
    replicas.reportAll();
  }

  /**
   * Makes a new cluster's group, with the same arguments on each of its voters; the first voter
   * leads. Call it on every start: a node that has founded it ignores the call.
   *
   * @param newIdentity false if this node's identity was read from its disk, which may be a copy
   *     from before an earlier founding; the replica then starts as recovering
   */
  public void found(long group, Bounds bounds, List<Long> voters, boolean newIdentity) {
    replicas.found(group, bounds, voters, newIdentity);
  }

  /**
   * Once a turn: whether callers had to wait for the thread. They then go before followers' work.
   */
  public void noteCallsWait(boolean wait) {
    replicas.noteCallsWait(wait);
  }

  /** The directory holds no election over a shorter silence. A reset connection still ends it. */
  public void setDirectoryPatience(int millis) {
    replicas.setDirectoryPatience(millis);
  }

  /** Ends a turn: steps, and starts the log's sync. */
  public void flush() {
    replicas.witness().heedTheNode();
    replicas.step(true);
    startSync();
  }

  /** Applies what is committed and tells the listener. A {@link #flush} must follow. */
  public void applyCommitted() {
    replicas.witness().heedTheNode();
    replicas.step(false);
  }

  public void startSync() {
    replicas.witness().heedTheNode();
    // A lone old copy promises nothing, so the note stays good for the folder that it knows of.
    sparesNote =
        sparesNote
            && replicas.damage().wasEverFound()
            && !replicas.witness().hasPeers()
            && !anyReplicaCounts();
    log.note().leaveAsFound(sparesNote);
    log.sync();
  }

  public boolean isSyncing() {
    return log.isSyncing();
  }

  /** True if {@link #flush} has more to do at once, so the thread must not sleep. */
  public boolean hasWork() {
    return replicas.hasWork();
  }

  /** The connection to that node was reset or refused, so its followers may elect at once. */
  public void peerLost(long node) {
    replicas.ticks().peerLost(node);
  }

  public @Nullable ReplicaView view(long group) {
    LocalReplica replica = replicas.get(group);
    return replica == null ? null : views.of(replica);
  }

  /** How many replicas here sleep. */
  public int sleeping() {
    return replicas.ticks().sleeping();
  }

  /** Until a peer has answered, the folder may have run in a copy of the cluster. */
  public boolean mayBeFromATrial() {
    return replicas.histories().mayBeFromATrial();
  }

  /** Either such a peer's folder or this one may have run in a copy of the cluster. */
  public List<Long> peersOfAnotherHistory() {
    return replicas.histories().rivals();
  }

  public List<ReplicaView> views() {
    return replicas.all().stream().map(views::of).toList();
  }

  /** The groups for which this node has lost key records, or cannot read them. */
  public List<Long> groupsLackingRecords() {
    return repair.isNeeded()
        ? replicas.all().stream().filter(repair::isNeededBy).map(LocalReplica::group).toList()
        : List.of();
  }

  /** Of the replicas here that apply nothing more, since an entry has thrown. */
  public List<ReplicaStop> stops() {
    return replicas.stopped().stream().map(replica -> requireNonNull(replica.stop())).toList();
  }

  /** Null unless the group's replica here has stopped, and no voter that could go on leads it. */
  public @Nullable ReplicaStop stopOfLeader(long group) {
    LocalReplica replica = replicas.get(group);
    return replica != null && replica.raft().leader() == host.self() ? replica.stop() : null;
  }

  /** Null unless the group's replica here only keeps an image that this release cannot read. */
  public @Nullable List<byte[]> unreadImage(long group) {
    LocalReplica replica = replicas.get(group);
    AppliedState state = replica == null ? null : replica.state();
    return state == null ? null : state.unreadImage();
  }

  /** Leaves out the directory. */
  public boolean anyRangeIsInTouch() {
    return replicas.any(each -> each.group() != Groups.DIRECTORY && each.raft().isInTouch());
  }

  /** Whether those members are enough to vouch for the time of a range that is here. */
  public boolean anyRangeIsWitnessedBy(LongPredicate members) {
    return replicas.any(
        each -> each.group() != Groups.DIRECTORY && each.raft().membership().areWitnesses(members));
  }

  public Arrears arrears() {
    return ArrearsCheck.of(replicas.all());
  }

  /** The group's state here, if any. A snapshot replaces it, so do not keep it across turns. */
  public @Nullable StateMachine machine(long group) {
    LocalReplica replica = replicas.get(group);
    AppliedState state = replica == null ? null : replica.state();
    return state == null ? null : state.machine().unwrapped();
  }

  /** The same for every group. */
  public List<StateMachine> machines() {
    return replicas.all().stream().map(r -> machine(r.group())).filter(Objects::nonNull).toList();
  }

  /** Null unless the replica here can count towards a majority now. */
  public @Nullable VotersLog votersLog(long group) {
    LocalReplica replica = replicas.get(group);
    return replica == null ? null : VotersLogs.of(replica, host.self(), lives);
  }

  /** Only for a group that has a replica here. */
  public ReplicaProgress progress(long group) {
    LocalReplica replica = requireNonNull(replicas.get(group));
    Raft raft = replica.raft();
    List<Entry> tail = raft.entriesAfter(raft.applied().index());
    return new ReplicaProgress(
        raft.logBase(),
        repair.isNeededBy(replica),
        raft.applied().index(),
        tail.isEmpty() ? raft.applied().term() : tail.getLast().term(),
        raft.lastIndex(),
        tail.stream()
            .takeWhile(entry -> entry.kind() != AppliedState.SPLIT && !replica.isStopped())
            .filter(entry -> entry.kind() == AppliedState.COMMAND)
            .map(Entry::command)
            .toList(),
        raft.appliedMembership().swapping());
  }

  /** From 0 to 1. A follower sends snapshots for its leader unless it is the fuller of the two. */
  public void setFullness(double share) {
    sender.setFullness(share);
  }

  /** Whether a group cannot commit until a snapshot that this node sends has arrived. */
  public boolean sendsUrgentSnapshot() {
    return sender.isUrgent();
  }

  public NodeRoom room() {
    return host.room();
  }

  public Merges merges() {
    return merges;
  }

  public StateMemory memory() {
    return memory;
  }

  /** On a leader: whether that member answers and has nearly all of the log. */
  public boolean hasCaughtUp(long group, long node) {
    return ifServing(group, replica -> replica.raft().isCaughtUp(node));
  }

  /**
   * Proposes a split before each point, in ascending order and each with a {@code keyLow} of 0. The
   * children get the parent's voters, and this node leads them all at first. False if one of those
   * has no memory for them, or a workspace would pass its share.
   *
   * <p>This and the next four calls return false and do nothing unless this node serves the group
   * and no other split or membership change is under way. True means proposed: watch the views.
   */
  public boolean split(long group, List<Position> points) {
    return ifServing(group, replica -> memory.proposeSplit(replica, points));
  }

  public boolean addLearner(long group, long node) {
    return ifServing(
        group, replica -> replica.reshaping().proposeChange(Membership.Change.ADD_LEARNER, node));
  }

  /** Also false unless the learner {@link #hasCaughtUp}. */
  public boolean promote(long group, long node) {
    return ifServing(
        group, replica -> replica.reshaping().proposeChange(Membership.Change.PROMOTE, node));
  }

  /** The same for a learner that replaces {@code voter}; see {@link Raft#swap}. */
  public boolean swap(long group, long learner, long voter) {
    return ifServing(group, replica -> replica.reshaping().proposeSwap(learner, voter));
  }

  /** Removes a voter or learner other than this node, which must hand over leadership first. */
  public boolean remove(long group, long node) {
    return node != host.self()
        && ifServing(
            group, replica -> replica.reshaping().proposeChange(Membership.Change.REMOVE, node));
  }

  /** False unless this node serves the group and that voter {@link #hasCaughtUp}. */
  public boolean transferLeadership(long group, long node) {
    return transferLeadership(group, voter -> voter == node);
  }

  /** The same for any voter that suits. */
  public boolean transferLeadership(long group, LongPredicate suits) {
    return ifServing(group, replica -> handovers.begin(replica, suits));
  }

  /** See {@link LocalReplica#isAboutToServe}. */
  public boolean isAboutToLead(long group) {
    LocalReplica replica = replicas.get(group);
    return replica != null && replica.isAboutToServe();
  }

  /** An operator states that these nodes are lost for good; see {@link Raft#giveUpOn}. */
  public VouchOutcome vouch(long group, Collection<Long> gone) {
    return vouches.giveUpOn(group, gone);
  }

  /** As the replica's whole log has it, committed or not. Null if it is empty or not here. */
  public @Nullable GroupConfig loggedConfig(long group) {
    LocalReplica replica = replicas.get(group);
    AppliedState state = replica == null ? null : replica.state();
    return replica == null || state == null
        ? null
        : state.configAfter(replica.raft().entriesAfter(replica.raft().applied().index()));
  }

  /** An operator has vouched for the group's only voter, which nobody can bear out. */
  public void notePossibleLoss(long group) {
    requireNonNull(replicas.get(group)).drive().notePossibleLoss();
  }

  /**
   * An operator states that the other of the group's two voters is lost for good; see {@link
   * Raft#goOnAlone}. The outcome comes once it is durable.
   */
  public void goOnAlone(
      long group, long listenMillis, Arbiter arbiter, Consumer<VouchOutcome> done) {
    vouches.goOnAlone(group, listenMillis, arbiter, done);
  }

  /** See {@link VouchHandler#promiseAlone}. */
  public void promiseAlone(
      long group, long voter, long term, long committedTerm, Consumer<VouchOutcome> done) {
    vouches.promiseAlone(group, voter, term, committedTerm, done);
  }

  /**
   * Drops a leaderless local replica if a descriptor that does not list this node has a higher
   * generation. Replicas also find this out from their peers; this serves when those have all left.
   */
  public void dropIfOlder(long group, long generation, List<Long> voters) {
    LocalReplica replica = replicas.get(group);
    AppliedState state = replica == null ? null : replica.state();
    if (replica != null
        && state != null
        && replica.raft().leader() == Raft.NOBODY
        && state.config().generation() < generation
        && replicas.histories().mayDrop(replica, voters)) {
      // An old disk that asks must still learn of the voters that this replica knew.
      replicas.drop(replica, replica.raft().appliedMembership());
    }
  }

  /**
   * Every replica here has recovered, met a leader, applied its commits and had all its records
   * since the node started. Until then, a learner or an empty one may be a voter that does not know
   * it. A wait that only a mended release can end does not count.
   */
  public boolean isCaughtUp() {
    return ticksToHearLeaders == 0 && unsettled().findAny().isEmpty();
  }

  /** The same, apart from ranges that have no leader to catch up with. */
  public boolean isCaughtUpWhereLed() {
    return ticksToHearLeaders == 0 && unsettled().allMatch(maintenance::staysLeaderless);
  }

  private Stream<LocalReplica> unsettled() {
    return maintenance.tended().stream()
        .filter(replica -> !replica.isOnlyAskedAbout() && !maintenance.hasSettled(replica))
        .filter(replica -> !stops.awaitsAMendedRelease(replica));
  }

  public KnownLives lives() {
    return lives;
  }

  /** Whether a replica here votes or counts, and so may rely on what it was told at its start. */
  public boolean anyReplicaCounts() {
    return replicas.any(replica -> !replica.raft().isAsking());
  }

  /** See {@link LogNote#lineage}. */
  public long lineage() {
    return log.note().lineage();
  }

  /**
   * Begins a life at that place and start, as a restart without a boot note would. Every replica
   * asks again what may have been promised in its name.
   */
  public void beginLife(long place, long start) {
    log.beginLineage();
    lives.put(host.self(), new KnownLives.Known(new Life(place, start, lineage()), false));
    lives.logAgain();
    replicas.startOver();
  }

  /** For a process that must end because another has run as this node: the next is not resumed. */
  public void endLineage() {
    log.note().withholdUntil(Long.MAX_VALUE);
  }

  /** Closes the log, once the workers have stopped. */
  public void close() throws IOException {
    log.close();
  }

  private boolean ifServing(long group, Predicate<LocalReplica> action) {
    LocalReplica replica = replicas.get(group);
    return replica != null && replica.isServing() && action.test(replica);
  }
}
