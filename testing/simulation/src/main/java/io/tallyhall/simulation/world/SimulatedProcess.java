package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.MICRO;
import static io.tallyhall.simulation.world.World.MILLI;
import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.audit.AlertAudit;
import io.tallyhall.cluster.membership.LaneRoster;
import io.tallyhall.node.Lanes;
import io.tallyhall.node.Node;
import io.tallyhall.node.admission.Admission;
import io.tallyhall.platform.Clock;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Timers;
import io.tallyhall.platform.Workers;
import io.tallyhall.platform.fake.FlatLaneFolders;
import io.tallyhall.range.leader.RangeAttempt;
import io.tallyhall.storage.KeyRecords;
import io.tallyhall.storage.records.RecordStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run of a node's process: the driver loop, the worker threads and the monotonic clock. */
public final class SimulatedProcess implements Clock {
  private static final long NEVER = Long.MAX_VALUE;
  private static final long LONGEST_SLOWNESS = 10 * World.SECOND;

  private final World world;
  private final Machine machine;
  private final SeededRandom random;
  private final Admission ofDecisions;

  private final Queue<Runnable> whilePaused = new ArrayDeque<>();
  private final Map<Map.Entry<Long, Position>, Long> firstProbes = new HashMap<>();
  private final Set<Position> refusedAlerts = new HashSet<>();
  private final List<Runnable> onExit = new ArrayList<>();
  private final List<Runnable> onDeath = new ArrayList<>();
  private Admission ofOtherCalls;
  private @Nullable Lanes lanes;
  private boolean alive = true;
  private boolean paused;
  private boolean hasBeenReady;
  private int pauses;
  private long nanosOrigin;
  private long asleepSince = NEVER;
  private boolean wallClockSleeps;
  private long turnAt = NEVER;
  private long workEndsAt;
  private int sleepingReplicas;

  SimulatedProcess(World world, Machine machine) {
    this.world = world;
    this.machine = machine;
    this.random = world.newRandom();
    this.nanosOrigin = random.between(0, 1L << 50);
    // A few hundred requests must fill the room, and the callers' windows.
    int room = random.pickInt(2, 8, Admission.MOST_ROOM);
    ofDecisions =
        new Admission(nanos(), Math.clamp(room, machine.leastRoom, machine.mostRoom), () -> 0);
    ofOtherCalls = ofDecisions;
  }

  /**
   * Gives reads and changes the least room that a real node has. The tiny one takes one at a time,
   * so where each takes many seconds, the resends of one shut out all the others.
   */
  public void makeRoomForSlowCalls() {
    ofOtherCalls = new Admission(nanos(), Admission.LEAST_ROOM, () -> 0);
  }

  /** The receiver is sometimes slow or down, and its answer may be lost. */
  private void post(Alert alert, Consumer<Boolean> taken, AlertAudit receiver) {
    world.after(
        random.scaleBetween(MILLI, 2 * World.SECOND),
        () -> {
          boolean arrives = alive && (random.chance(0.8) || !refusedAlerts.add(alert.id()));
          if (arrives) {
            world.reached("alert " + alert.type());
            receiver.add(alert);
          }
          input(_ -> taken.accept(arrives && random.chance(0.9)));
        });
  }

  void open(SimulatedCluster cluster) {
    run(
        () -> {
          try {
            lanes = new Lanes(machine.settings(), seats(cluster), Lanes::inTurn);
            machine.opened(ids());
            turnSoon();
          } catch (IOException e) {
            machine.refusedToStart(e);
          }
        });
  }

  private List<Lanes.Seat> seats(SimulatedCluster cluster) throws IOException {
    var folders = new FlatLaneFolders(machine.diskForProcess());
    var faultless = new FlatLaneFolders(machine.disk());
    int count = LaneRoster.count(folders, machine.settings().name(), cluster.lanesForAStart());
    List<Lanes.Seat> seats = new ArrayList<>();
    for (int lane = 0; lane < count; lane++) {
      Environment environment =
          new Environment(
                  this,
                  new Timers(this),
                  random.random().split(),
                  cluster.networkOf(machine),
                  new RecordWatch(machine, lane, folders.of(lane), faultless.of(lane)),
                  new Threads())
              .withZones(machine.zones())
              .withAlerts((alert, taken) -> post(alert, taken, cluster.alerts))
              .withFaults(machine.release())
              .withBootNotes(machine.bootNotes());
      seats.add(new Lanes.Seat(environment, cluster.tuningOf(machine, lane), Runnable::run));
    }
    return seats;
  }

  /** Of its lanes, in order. */
  public List<Long> ids() {
    return nodes().stream().map(Node::id).toList();
  }

  public boolean isAmong(Collection<Long> members) {
    return !Collections.disjoint(ids(), members);
  }

  /** From within {@link #input}. */
  public Lanes lanes() {
    return requireNonNull(lanes);
  }

  public List<Node> nodes() {
    return lanes().all();
  }

  /** Of its first lane. */
  public long id() {
    return node().id();
  }

  /** A job that met a slow or hung disk can outlast that fault by many seconds. */
  public boolean awaitsASlowDisk() {
    return workEndsAt - world.elapsed() > 100 * MILLI;
  }

  public boolean isAlive() {
    return alive;
  }

  /** As of the last turn. */
  public int sleepingReplicas() {
    return sleepingReplicas;
  }

  public Admission admission() {
    return ofDecisions;
  }

  /** From within {@link #input}: an attempt is admitted, or is refused. */
  public void attempt(Request request, long timeoutMs, Consumer<Answer> caller) {
    Admission admission =
        request instanceof Request.Decide decide && !decide.op().onlyReads()
            ? ofDecisions
            : ofOtherCalls;
    admission.adapt(nanos());
    Admission.Place place = admission.enter(request);
    if (place == null) {
      node().noteRefusals(request instanceof Request.OnWorkspace named ? named.workspace() : "", 1);
      caller.accept(admission.refusal(nanos()));
      return;
    }
    long came = nanos();
    long deadline = came + timeoutMs * MILLI;
    RangeAttempt call =
        new RangeAttempt(request, request.position(), deadline) {
          private long queuedNanos;

          @Override
          protected void steppedAside() {
            machine.release().leaderCalled();
            admission.stepAside(place, nanos() - came, queuedNanos);
          }

          @Override
          public void queued(long nanos) {
            queuedNanos += nanos;
          }

          @Override
          public KeyRecords.@Nullable Stored knownRecord() {
            machine.release().leaderCalled();
            return null;
          }

          @Override
          protected void deliver(Answer answer) {
            admission.answered(place, answer, nanos() - came, queuedNanos);
            caller.accept(answer);
          }
        };
    probeFiles(call);
    laneOf(call).attempt(call);
  }

  /**
   * An I/O thread's probe may be of any age by the time of the look-up. So half of the keys use the
   * probe of their first attempt here, whatever has been filed, merged, imported or lost since.
   */
  private void probeFiles(RangeAttempt call) {
    laneOf(call).prepare(new RangeAttempt[] {call});
    if ((call.position().keyLow() & 1) == 0) {
      call.setFilesRuledOut(
          firstProbes.computeIfAbsent(
              Map.entry(laneOf(call).id(), call.position()), _ -> call.filesRuledOut()));
    }
  }

  /** Gives the decision thread something to do, followed by a turn. */
  public void input(Consumer<Node> input) {
    run(
        () -> {
          input.accept(node());
          takeEarlySteps();
          turnSoon();
        });
  }

  /** Runs if the process ends on a machine that stays up to close its connections. */
  public void onExit(Runnable action) {
    onExit.add(action);
  }

  /** Runs when the process ends in any way. */
  public void onDeath(Runnable action) {
    onDeath.add(action);
  }

  @Override
  public long nanos() {
    return nanosOrigin + world.nanos();
  }

  @Override
  public long wallMillis() {
    return world.epochMillis() + machine.clockErrorMs();
  }

  /** One lane's workers. */
  private final class Threads implements Workers {
    private final long[] laneClearAt = new long[Lane.values().length];

    @Override
    public <T extends @Nullable Object> void submit(
        Lane lane, Job<T> job, Consumer<T> done, Consumer<IOException> failed) {
      long start =
          Math.max(world.elapsed(), lane.runsSeveralAtOnce() ? 0 : laneClearAt[lane.ordinal()]);
      // No disk stays slow for longer, so a job that begins then is quick.
      boolean slow = start - world.elapsed() < LONGEST_SLOWNESS;
      long work = start + machine.diskDelay(random, slow) / 2;
      long end = work + machine.diskDelay(random, slow) / 2 + (lane == Lane.MERGE ? 5 * MILLI : 0);
      laneClearAt[lane.ordinal()] = end;
      workEndsAt = Math.max(workEndsAt, end);
      Runnable[] callback = new Runnable[1];
      world.after(work - world.elapsed(), () -> run(() -> callback[0] = work(job, done, failed)));
      world.after(end - world.elapsed(), () -> input(_ -> callback[0].run()));
    }
  }

  boolean hasOpened() {
    return lanes != null;
  }

  Node node() {
    return lanes().lane(0);
  }

  private Node laneOf(RangeAttempt call) {
    return lanes().lane(lanes().laneOf(call.position()));
  }

  boolean isReady() {
    return lanes().isReady(nodes().stream().map(Node::readiness).toList());
  }

  /** Reports the storage paths that this process has taken. */
  void countPaths() {
    if (lanes != null) {
      RecordStore.Stats records = node().stats().records();
      world.reached("record files merged", records.merges());
      world.reached("record read from disk", records.reads());
    }
  }

  void pause() {
    paused = true;
    pauses++;
  }

  /** At the end of any turn, however briefly. */
  boolean hasBeenReady() {
    return hasBeenReady;
  }

  /** Rises as a pause begins, and as it ends. */
  int pauses() {
    return pauses;
  }

  boolean isAsleep() {
    return asleepSince != NEVER;
  }

  boolean isPaused() {
    return paused;
  }

  void sleep(boolean withTheWallClock) {
    pause();
    wallClockSleeps = withTheWallClock;
    asleepSince = world.nanos();
  }

  void leap(long nanos) {
    nanosOrigin += nanos;
    input(_ -> {});
  }

  void resume() {
    pauses += paused ? 1 : 0;
    if (asleepSince != NEVER) {
      long slept = world.nanos() - asleepSince;
      nanosOrigin -= slept;
      machine.loseTime(wallClockSleeps ? slept / MILLI : 0);
      asleepSince = NEVER;
    }
    paused = false;
    while (!paused && !whilePaused.isEmpty()) {
      run(whilePaused.remove());
    }
  }

  void end(boolean closingConnections) {
    alive = false;
    onDeath.forEach(Runnable::run);
    if (closingConnections) {
      onExit.forEach(Runnable::run);
    }
  }

  private static <T extends @Nullable Object> Runnable work(
      Workers.Job<T> job, Consumer<T> done, Consumer<IOException> failed) {
    try {
      T result = job.run();
      return () -> done.accept(result);
    } catch (IOException e) {
      return () -> failed.accept(e);
    }
  }

  private void run(Runnable step) {
    if (!alive) {
      return;
    }
    if (paused) {
      whilePaused.add(step);
      return;
    }
    try {
      step.run();
    } catch (RuntimeException | AssertionError e) {
      machine.stoppedBy(e);
    }
  }

  /** A real turn takes these before its end, with further inputs in between. */
  private void takeEarlySteps() {
    if (alive && random.between(0, 3) == 0) {
      nodes().forEach(Node::startSync);
    }
    if (alive && random.between(0, 3) == 0) {
      nodes().forEach(Node::applyCommitted);
    }
  }

  /** A short wait lets several inputs share a turn, as they do under load. */
  private void turnSoon() {
    turnAfter(random.between(MICRO, 60 * MICRO));
  }

  private void turnAfter(long delay) {
    long due = world.elapsed() + delay;
    if (due < turnAt) {
      turnAt = due;
      world.after(delay, () -> run(() -> turnIfStillDue(due)));
    }
  }

  private void noteSleep() {
    int before = sleepingReplicas;
    sleepingReplicas = nodes().stream().mapToInt(Node::sleepingReplicas).sum();
    if (sleepingReplicas != before) {
      machine.reached(sleepingReplicas > before ? FaultPoint.FALLING_ASLEEP : FaultPoint.WAKING);
    }
  }

  private void turnIfStillDue(long due) {
    if (turnAt == due) {
      turnAt = NEVER;
      long next = NEVER;
      for (Node lane : nodes()) {
        next = Math.min(next, lane.turn());
      }
      hasBeenReady = hasBeenReady || isReady();
      noteSleep();
      if (next != NEVER) {
        turnAfter(Math.max(next, nanos() + 10 * MICRO) - nanos());
      }
    }
  }
}
