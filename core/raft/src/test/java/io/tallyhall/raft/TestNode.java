package io.tallyhall.raft;

import static java.util.Objects.requireNonNull;

import io.tallyhall.raft.TestDisk.Snapshot;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The smallest host that does all of a host's duties, for one group. */
final class TestNode implements RaftHost, RaftClock, Pulses.Host<Raft> {
  static final int ROLL_CALL_TICKS = 400;

  final long id;
  final List<String> applied = new ArrayList<>();
  TestDisk disk = new TestDisk();
  int syncMillis = 1;
  int snapshotsShipped;
  long clockErrorMillis;
  long leaps;
  boolean knowsTime = true;

  private final TestGroup group;
  private @Nullable Raft raft;
  private Membership removedBy = Membership.NONE;
  private Pulses<Raft> pulses;
  private boolean asleep;
  private long digest;
  private boolean up = true;
  private boolean syncing;
  private long leapsSeen;
  private long asleepAtIndex;
  private boolean makesUpATick;
  private final Map<Long, Long> heardMillis = new HashMap<>();

  /** The size of the disk when the replica was first seen to have recovered. */
  private int recoveredAt = Integer.MAX_VALUE;

  private boolean resumes;

  /** Rises at each crash or drop, which cancels what was scheduled before. */
  private int run;

  TestNode(TestGroup group, long id) {
    this.group = group;
    this.id = id;
    pulses = new Pulses<>(run + 1, this);
  }

  Raft raft() {
    return requireNonNull(raft, () -> "node " + id + " has no replica");
  }

  boolean isUp() {
    return up;
  }

  boolean hasReplica() {
    return raft != null;
  }

  boolean isServing() {
    return hasReplica() && raft().servingTerm() > 0;
  }

  void found(RaftStart start) {
    disk.write(start.vote());
    disk.write(new Snapshot(start.base(), start.membership(), start.history(), 0));
    disk.sync(disk.size());
    open(start);
  }

  void crash() {
    crash(0);
  }

  void crash(int unsyncedWritesSpared) {
    disk.cut(unsyncedWritesSpared);
    up = false;
    resumes = false;
    close();
    pulses = new Pulses<>(run + 1, this);
  }

  /** A crash that leaves a boot note, and only what is synced. */
  void crashWithoutReboot() {
    boolean hadRecovered = up ? recoveredAt <= disk.size() - disk.unsynced() : resumes;
    crash();
    resumes = hadRecovered;
  }

  void restart() {
    TestDisk.Contents contents = disk.read();
    up = true;
    digest = contents.digest();
    removedBy = contents.removedBy();
    applied.clear();
    if (contents.start() != null) {
      open(resumes ? contents.start().resumed() : contents.start());
    }
  }

  void restartFrom(TestDisk oldCopy) {
    crash();
    disk = oldCopy.copy();
    restart();
  }

  void restartFromDamagedDisk() {
    restartFrom(new TestDisk());
    open(RaftStart.empty(Vote.NONE, Membership.NONE).onDamagedDisk());
  }

  /** The damage was to other files, and has left this group's log whole. */
  void restartBesideDamage() {
    crash();
    up = true;
    applied.clear();
    digest = disk.read().digest();
    open(disk.read().start().onDamagedDisk());
  }

  long propose(String command) {
    long index =
        raft().proposeStamped(Entry.FIRST_HOST_KIND, command.getBytes(StandardCharsets.UTF_8));
    turn();
    return index;
  }

  void checkpoint(long keepBytes) {
    if (raft().applied().index() > 0) {
      disk.write(snapshot());
      raft().compact(raft().applied().index(), keepBytes);
      turn();
    }
  }

  /** Does nothing on a node without a replica. */
  void act(Consumer<Raft> action) {
    if (raft != null) {
      action.accept(raft);
      turn();
    }
  }

  void receive(long from, Message message) {
    heardMillis.put(from, group.millis());
    if (up && raft == null) {
      if (message instanceof Message.Question question && !removedBy.equals(Membership.NONE)) {
        send(from, Message.Report.ofDropped(question, removedBy));
      } else if (message instanceof Message.Question
          || message.unwrapped() instanceof Message.Append) {
        open(RaftStart.empty(Vote.NONE, removedBy));
      }
    }
    if (up) {
      pulses.hear(from, message);
    }
    act(replica -> replica.receive(from, message));
  }

  void receive(long from, Pulse pulse) {
    heardMillis.put(from, group.millis());
    if (up) {
      pulses.hear(from, pulse);
    }
  }

  boolean isAsleep() {
    return hasReplica() && asleep;
  }

  void tick(long number) {
    makesUpATick = id == group.starved && number % Raft.MAX_TICKS_PER_TURN != 0;
    if (up) {
      pulses.tick(number);
    }
    // Some tests propose with no turn.
    asleep &= leaps == leapsSeen && raft != null && raft.lastIndex() == asleepAtIndex;
    leapsSeen = leaps;
    if (raft != null && asleep && number % ROLL_CALL_TICKS == 0) {
      act(Raft::doubtLeader);
    } else if (!asleep) {
      act(replica -> replica.tick(number));
      if (raft != null) {
        pulses.rely(raft, raft.reliesOn());
        asleep = raft.isAsleep();
        asleepAtIndex = raft.lastIndex();
      }
    }
  }

  @Override
  public PeerNodes peerNodes() {
    return pulses;
  }

  @Override
  public long silenceMillis(long node) {
    return node == id || !group.timesSilence
        ? 0
        : group.millis() - heardMillis.getOrDefault(node, 0L);
  }

  @Override
  public boolean makesUpATick() {
    return makesUpATick;
  }

  @Override
  public boolean readSignatures() {
    return group.signs;
  }

  @Override
  public void send(long node, Pulse pulse) {
    group.send(id, node, pulse);
  }

  @Override
  public void wake(Raft replica) {
    asleep = false;
  }

  @Override
  public void send(long node, Message message) {
    group.send(id, node, message);
  }

  @Override
  public RaftClock clock() {
    return this;
  }

  @Override
  public boolean isWitnessed() {
    return group.witnessesTime;
  }

  @Override
  public long millis() {
    return group.millis() + clockErrorMillis;
  }

  @Override
  public boolean isKnown() {
    return knowsTime;
  }

  @Override
  public long leaps() {
    return leaps;
  }

  @Override
  public long write(Entry entry) {
    return disk.write(entry);
  }

  @Override
  public long write(Vote vote) {
    return disk.write(vote);
  }

  @Override
  public long writeCommitted(long index) {
    return disk.write(new TestDisk.Committed(index));
  }

  @Override
  public void snapshotNeeded(long node) {
    Snapshot snapshot = snapshot();
    snapshotsShipped++;
    later(
        group.snapshotMillis,
        () -> {
          if (group.connects(id, node)) {
            group.node(node).install(snapshot);
          }
          act(replica -> replica.snapshotEnded(node));
        });
  }

  private void install(Snapshot snapshot) {
    if (raft != null && raft.applied().index() < snapshot.last().index()) {
      disk.write(snapshot);
      disk.sync(disk.size());
      digest = snapshot.digest();
      raft.persisted(disk.size());
      act(replica -> replica.install(snapshot.last(), snapshot.membership(), snapshot.history()));
    }
  }

  private Snapshot snapshot() {
    return new Snapshot(
        raft().applied(), raft().appliedMembership(), raft().appliedHistory(), digest);
  }

  private void open(RaftStart start) {
    if (raft != null) {
      pulses.rely(raft, List.of());
    }
    recoveredAt = Integer.MAX_VALUE;
    raft = Raft.start(group.id, id, start, this, group.random);
    turn();
  }

  private void close() {
    if (raft != null) {
      pulses.rely(raft, List.of());
    }
    raft = null;
    syncing = false;
    run++;
  }

  private void turn() {
    asleep = false;
    Raft replica = raft();
    Membership removal = replica.removedBy();
    if (removal != null) {
      replica.learnCommitted(removal.since());
    }
    for (Entry entry = replica.nextCommitted(); entry != null; entry = replica.nextCommitted()) {
      digest = 31 * digest + Objects.hash(entry.id(), Arrays.hashCode(entry.command()));
      group.invariants.applied(id, entry.index(), digest);
      if (entry.kind() >= Entry.FIRST_HOST_KIND) {
        applied.add(new String(entry.command(), StandardCharsets.UTF_8));
      }
    }
    group.invariants.check(id, replica);
    replica.flush();
    if (replica.hasRecovered()) {
      recoveredAt = Math.min(recoveredAt, disk.size());
    }
    if (removal != null) {
      removedBy = removal;
      disk.write(new TestDisk.Dropped(removal));
      disk.sync(disk.size());
      close();
    } else if (!syncing && disk.unsynced() > 0) {
      startSync();
    }
  }

  private void startSync() {
    int through = disk.size();
    syncing = true;
    later(
        syncMillis,
        () -> {
          syncing = false;
          disk.sync(through);
          act(replica -> replica.persisted(through));
        });
  }

  private void later(int millis, Runnable action) {
    int scheduledIn = run;
    group.after(
        millis,
        () -> {
          if (run == scheduledIn) {
            action.run();
          }
        });
  }
}
