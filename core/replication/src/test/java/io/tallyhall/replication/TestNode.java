package io.tallyhall.replication;

import static java.util.Objects.requireNonNull;

import io.tallyhall.platform.Disk;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Faults;
import io.tallyhall.platform.Peers;
import io.tallyhall.platform.Workers;
import io.tallyhall.platform.fake.FakeMachine;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.replication.host.ReplicaHost;
import io.tallyhall.storage.KeyRecords;
import io.tallyhall.storage.StorageSettings;
import io.tallyhall.storage.records.RecordStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One host on a fake machine. */
final class TestNode implements Peers, ReplicaListener {
  private static final int RUNS_FOR_MILLIS = 10;

  final long id;
  final FakeMachine machine;
  final List<Long> dropped = new ArrayList<>();
  final Set<Workers.Lane> stalledLanes = EnumSet.noneOf(Workers.Lane.class);

  /** Added to each packet that it sends or gets. */
  int delayMillis;

  /** It runs for {@link #RUNS_FOR_MILLIS} in each such period. */
  int runsEveryMillis = 1;

  boolean callsWait;

  /** The keys at which its release throws. */
  LongPredicate poison = _ -> false;

  /** How long a stopped replica's last good state takes to read, beside the other workers. */
  long lastGoodStateMillis;

  boolean besideEarlierRelease;
  boolean besideFormat8;

  /** It takes no turns, and its clocks stand still. */
  boolean suspended;

  private final TestCluster cluster;
  private final Map<Topic, Listener> listeners = new EnumMap<>(Topic.class);
  private @Nullable ReplicaHost host;
  private @Nullable RecordStore records;

  TestNode(TestCluster cluster, long id, long seed) {
    this.cluster = cluster;
    this.id = id;
    this.machine = new FakeMachine(seed);
  }

  void start() {
    try {
      var past = new PastRuns(!machine.disk().list().isEmpty(), false, false);
      Environment environment =
          machine.environment().withFaults(TestNode::containPoison).withWorkers(this::submit);
      records =
          RecordStore.open(environment, StorageSettings.TINY, machine.clock(), () -> 86_400_000);
      var maker = new Tally.Maker(records, key -> poison.test(key));
      host =
          ReplicaHost.open(
              environment,
              this,
              records,
              StorageSettings.TINY,
              maker,
              maker,
              cluster.settings,
              past,
              cluster.raftClock);
      host.listen(this);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private <T extends @Nullable Object> void submit(
      Workers.Lane lane, Workers.Job<T> job, Consumer<T> done, Consumer<IOException> failed) {
    Runnable submit = () -> machine.workers().submit(lane, job, done, failed);
    if (lastGoodStateMillis > 0 && isCalledBy("SpoiledStates")) {
      machine.environment().timers().after(lastGoodStateMillis, submit);
    } else {
      submit.run();
    }
  }

  private static boolean isCalledBy(String className) {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getClassName().endsWith(className)));
  }

  private static void containPoison(String effect, Throwable cause) {
    if (!(cause instanceof Tally.Poisoned)) {
      Faults.FATAL.contain(effect, cause);
    }
  }

  void kill() {
    killLeavingItsNote();
    machine.kill();
  }

  void killLeavingItsNote() {
    host = null;
    stalledLanes.clear();
    machine.killLeavingItsNote();
  }

  /** The first millisecond from that one on in which it runs. */
  long nextTurn(long millis) {
    return millis % runsEveryMillis < RUNS_FOR_MILLIS
        ? millis
        : Math.ceilDiv(millis, runsEveryMillis) * runsEveryMillis;
  }

  void cutPower() {
    kill();
    machine.powerCut();
  }

  /** Every file's content, as a backup would hold it. */
  Map<String, byte[]> backUp() throws IOException {
    Map<String, byte[]> files = new TreeMap<>();
    for (String name : machine.disk().list()) {
      try (Disk.File file = machine.disk().open(name)) {
        byte[] content = new byte[(int) file.size()];
        file.read(0, ByteBuffer.wrap(content));
        files.put(name, content);
      }
    }
    return files;
  }

  void restore(Map<String, byte[]> files) throws IOException {
    machine.disk().list().forEach(machine.disk()::delete);
    for (var saved : files.entrySet()) {
      try (Disk.File file = machine.disk().open(saved.getKey())) {
        file.write(0, ByteBuffer.wrap(saved.getValue()));
        file.sync();
      }
    }
    machine.disk().syncNames();
  }

  boolean isUp() {
    return host != null;
  }

  ReplicaHost host() {
    return requireNonNull(host, "the node is down");
  }

  RecordStore records() {
    return requireNonNull(records);
  }

  ReplicaView view(long group) {
    return requireNonNull(host().view(group), "no such replica");
  }

  /** The machines here that own the key. */
  Stream<Tally> owners(long key) {
    return host().views().stream()
        .map(view -> host().machine(view.group()))
        .filter(Tally.class::isInstance)
        .map(Tally.class::cast)
        .filter(tally -> tally.bounds.contains(Tally.position(key)));
  }

  boolean hasRecord(long key) {
    boolean[] found = {false};
    requireNonNull(records)
        .find(
            Tally.position(key),
            new KeyRecords.Lookup() {
              @Override
              public void found(KeyRecords.Stored record) {
                found[0] = true;
              }

              @Override
              public void absent() {}

              @Override
              public void unavailable() {}
            });
    while (machine.workers().runOne(Workers.Lane.READ)) {}
    return found[0];
  }

  /** One turn, then the work that it started. A planned crash of the disk cuts the power. */
  void turn() {
    try {
      machine.environment().timers().runDue();
      host().noteCallsWait(callsWait);
      host().flush();
      for (Workers.Lane lane : Workers.Lane.values()) {
        if (!stalledLanes.contains(lane)) {
          machine.workers().runOne(lane);
        }
      }
    } catch (MemoryDisk.Crash _) {
      cutPower();
    }
  }

  void deliver(TestCluster.Packet packet) {
    requireNonNull(listeners.get(packet.topic())).receive(packet.from(), packet.bytes());
  }

  @Override
  public long self() {
    return id;
  }

  @Override
  public boolean allReadFormat6() {
    return !besideEarlierRelease;
  }

  @Override
  public boolean allReadFormat9() {
    return !besideEarlierRelease && !besideFormat8;
  }

  @Override
  public void send(long node, Topic topic, byte[] message) {
    cluster.send(new TestCluster.Packet(id, node, topic, message));
  }

  @Override
  public void listen(Topic topic, Listener listener) {
    listeners.put(topic, listener);
  }

  @Override
  public void changed(ReplicaView replica) {
    if (replica.serving()) {
      cluster.noteLeader(replica.group(), replica.term(), id);
    }
  }

  @Override
  public void dropped(ReplicaView last) {
    dropped.add(last.group());
  }
}
