package io.tallyhall.cluster;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.directory.DirectoryState;
import io.tallyhall.cluster.directory.ReportBatch;
import io.tallyhall.cluster.identity.DisplacedException;
import io.tallyhall.cluster.load.CoreTimes;
import io.tallyhall.cluster.membership.Adoption;
import io.tallyhall.cluster.membership.BootstrapSettings;
import io.tallyhall.cluster.messaging.RouteFinder;
import io.tallyhall.cluster.net.CallNames;
import io.tallyhall.cluster.net.ClusterFormat;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.platform.AgreedClock;
import io.tallyhall.platform.Clock;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Network;
import io.tallyhall.platform.Timers;
import io.tallyhall.platform.Workers;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.platform.fake.MemoryNotes;
import io.tallyhall.raft.RaftClock;
import io.tallyhall.replication.ReplicationSettings;
import io.tallyhall.replication.host.ReplicaHost;
import io.tallyhall.storage.StorageSettings;
import io.tallyhall.storage.records.RecordStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One machine of a {@link TestCluster}: the real cluster logic and replication, on fake ranges. */
final class TestNode implements Clock {
  private static final long WORK_NANOS = 300_000;

  final String name;
  String address;
  String zone = Member.UNNAMED_ZONE;
  String machine = "machine";
  BootstrapSettings bootstrap;
  MemoryDisk disk;

  /** Null for a machine on which no start finds a boot note. */
  MemoryNotes notes;

  long skewMillis;
  long bootNanos;
  long sendDelayNanos;
  long syncDelayNanos;

  /** How long it waits for a core before each turn. */
  long turnDelayNanos;

  /** That delay is its own work instead, which fills its thread. */
  boolean isBusy;

  int format = ClusterFormat.NEWEST;
  long retentionMs = 86_400_000;
  long maxClockJumpMs = 3_600_000;
  long latestStampMs;
  Cluster cluster;
  ReplicaHost host;
  FakeRanges ranges;
  RecordStore records;

  /** Whom it has exchanged frames with, and how much, since these were last cleared. */
  final Set<String> contacts = new HashSet<>();

  /** The calls that it has been asked, by name, since these were last cleared. */
  final Map<String, Long> served = new TreeMap<>();

  /** A frame with one of these never arrives. */
  final Set<String> lostCalls = new HashSet<>();

  long handshakes;
  long workNanos;
  boolean unplugged;
  boolean supervised;
  long bytes;
  long cpuNanos;

  private final TestCluster world;

  private int run;
  private boolean turnsHeld;
  private long wakeNanos;
  private long ranNanos;
  private long askedNanos;

  TestNode(TestCluster world, String name, BootstrapSettings bootstrap) {
    this.world = world;
    this.name = name;
    this.address = name + ":1";
    this.bootstrap = bootstrap;
    this.disk = new MemoryDisk(world.random.split());
    this.bootNanos = world.random.nextLong(1_000_000_000_000L);
  }

  @Override
  public long nanos() {
    return bootNanos + world.nanos();
  }

  @Override
  public long wallMillis() {
    return world.wallMillis() + skewMillis;
  }

  boolean isUp() {
    return cluster != null;
  }

  boolean isReady() {
    return isUp() && cluster.isReady();
  }

  long id() {
    return cluster.selfId();
  }

  AgreedClock agreedClock() {
    return cluster.agreedClock();
  }

  void start() {
    Network network = (to, _, frame) -> world.send(this, to, frame);
    Environment environment =
        new Environment(
            this, new Timers(this), world.random.split(), network, disk, workers(++run));
    if (notes != null) {
      environment = environment.withBootNotes(notes.at(address));
    }
    Member profile =
        new Member(
            0, 0, name, name + ":3", name + ":2", address, zone, machine, format, retentionMs, 1);
    try {
      cluster =
          new Cluster(
              new ClusterSettings(profile, bootstrap, maxClockJumpMs, true, false, world.placement),
              environment);
      ranges = new FakeRanges(world.demand, environment, () -> latestStampMs);
      StorageSettings storage = StorageSettings.TINY;
      records = RecordStore.open(environment, storage, agreedClock(), cluster::retentionMs);
      host =
          ReplicaHost.open(
              environment.withWorkers(cluster.resources().timing(environment.workers())),
              cluster.transport(),
              records,
              storage,
              ranges,
              DirectoryState.factory(),
              ReplicationSettings.DEFAULTS,
              cluster.pastRuns(),
              RaftClock.UNUSED);
    } catch (IOException e) {
      cluster = null;
      throw new UncheckedIOException(e);
    }
    cluster
        .resources()
        .watch(
            new CoreTimes() {
              @Override
              public long ofThread() {
                ranNanos += isBusy ? world.nanos() - askedNanos : 0;
                askedNanos = world.nanos();
                return ranNanos;
              }
            });
    host.listen(cluster);
    cluster.messenger().deliverTo(ranges::deliver);
    cluster.start(host, ranges);
    world.listen(this);
    wakeNanos = Long.MAX_VALUE;
    input(() -> {});
  }

  /** It takes in frames but has no turn, like a starved process whose sockets are open. */
  void holdTurns() {
    turnsHeld = true;
  }

  void resumeTurns() {
    turnsHeld = false;
    wakeNanos = Long.MAX_VALUE;
    input(() -> {});
  }

  void kill() {
    run++;
    cluster = null;
    disk.powerCut();
    world.closed(this);
  }

  /** Unlike a killed process, a machine without power refuses no connection. */
  void unplug() {
    kill();
    unplugged = true;
    world.listen(this);
  }

  /** Like a swamped replica of the directory, it stays in its group and answers nobody. */
  void ignoreDirectoryCalls() {
    Stream.of(
            DirectoryProtocol.REPORT,
            ReportBatch.METHOD,
            DirectoryProtocol.CHANGE,
            DirectoryProtocol.FIND_RANGES,
            DirectoryProtocol.FIND_GROUP,
            DirectoryProtocol.RANGE_CHANGES,
            DirectoryProtocol.FIND_MEMBERS)
        .forEach(method -> cluster.base().rpc.serve(method, (_, _, _) -> {}));
  }

  long directoryCalls() {
    return served.entrySet().stream()
        .filter(calls -> calls.getKey().startsWith("directory."))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  void receive(byte[] frame) {
    List<String> calls = CallNames.in(frame);
    if (calls.stream().anyMatch(lostCalls::contains)) {
      return;
    }
    calls.forEach(call -> served.merge(call, 1L, Long::sum));
    input(() -> cluster.transport().receive(frame));
  }

  /** Routes as a real node does, and allows whatever it leads. */
  void attempt(Request request, Position position, Consumer<Answer> reply) {
    RouteFinder finder = cluster.finder();
    if (request instanceof Request.FindRoutes) {
      finder.findRoutes(position, reply);
    } else if (ranges.leads(position)) {
      reply.accept(new Answer.Allowed(wallMillis(), null, false));
    } else {
      reply.accept(new Answer.Retry(Status.MOVING, "moving", 0, finder.route(position)));
    }
  }

  void adoptAs(String move) {
    try {
      Adoption.of(disk, move);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void wipe() {
    kill();
    disk = new MemoryDisk(world.random.split());
  }

  /** Runs on this node, which then takes a turn. */
  void input(Runnable action) {
    if (isUp()) {
      long before = world.cpuClock.getAsLong();
      if (!survives(action)) {
        return;
      }
      cpuNanos += world.cpuClock.getAsLong() - before;
      wakeAt(world.nanos() + 10_000);
    }
  }

  /** A supervisor starts a displaced process again. */
  private boolean survives(Runnable work) {
    try {
      work.run();
      return true;
    } catch (DisplacedException e) {
      if (!supervised) {
        throw e;
      }
      kill();
      start();
      return false;
    }
  }

  private void wakeAt(long worldNanos) {
    if (worldNanos < wakeNanos) {
      wakeNanos = worldNanos;
      world.at(worldNanos + turnDelayNanos, () -> turn(worldNanos));
    }
  }

  private void turn(long dueNanos) {
    if (isUp() && !turnsHeld && dueNanos == wakeNanos) {
      wakeNanos = Long.MAX_VALUE;
      long before = world.cpuClock.getAsLong();
      Timers timers = cluster.base().timers;
      if (!survives(timers::runDue)) {
        return;
      }
      cluster.deliverLocally();
      host.flush();
      cluster.flush();
      long next =
          (host.hasWork() || cluster.hasWork() ? nanos() : timers.nextDueNanos()) - bootNanos;
      cpuNanos += world.cpuClock.getAsLong() - before;
      wakeAt(Math.max(next, world.nanos() + 10_000));
    }
  }

  private Workers workers(int ofRun) {
    return new Workers() {
      @Override
      public <T> void submit(
          Lane lane, Job<T> job, Consumer<T> done, Consumer<IOException> failed) {
        world.at(
            world.nanos() + WORK_NANOS + (lane == Lane.LOG ? syncDelayNanos : 0),
            () -> {
              try {
                if (run == ofRun) {
                  T result = job.run();
                  input(() -> done.accept(result));
                }
              } catch (IOException e) {
                input(() -> failed.accept(e));
              }
            });
      }
    };
  }
}
