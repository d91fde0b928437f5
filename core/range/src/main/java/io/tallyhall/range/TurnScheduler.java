package io.tallyhall.range;

import io.tallyhall.platform.AgreedClock;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Faults;
import io.tallyhall.platform.Workers;
import io.tallyhall.range.leader.Containment;
import io.tallyhall.range.leader.FairTickets;
import io.tallyhall.range.leader.LeaderContext;
import io.tallyhall.range.leader.ProposalPipeline;
import io.tallyhall.range.periods.NodeCalendar;
import io.tallyhall.replication.ChangeTickets;
import io.tallyhall.storage.DiskFailures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The per-turn part of {@link LeaderContext}: cached clocks, deferred tasks and start quotas. */
abstract class TurnScheduler implements LeaderContext {
  /**
   * A commit takes several turns and a census many, so long turns under overload would decide
   * nothing in time.
   */
  private static final int STARTS_PER_TURN = 2_048;

  private static final int MIN_STARTS_PER_RANGE = 16;

  /** Refusals are an overload once they have gone on for this long, with no such gap. */
  private static final long OVERLOAD_NANOS = 500_000_000;

  /** A chore takes each replica a few tenths of this. See journal/months-end.md. */
  private static final long CHORE_NANOS = 1_000_000;

  private final Environment node;
  private final AgreedClock agreedClock;
  private final NodeCalendar calendar;
  private final FairTickets tickets;
  private final Containment containment;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final List<Runnable> nextTurnTasks = new ArrayList<>();
  private final List<Runnable> awaitingTime = new ArrayList<>();
  private final ArrayDeque<ProposalPipeline> awake = new ArrayDeque<>();
  private boolean flushRequested;
  private boolean clocksRead;
  private boolean lastTurnWasFull;
  private int claimants;
  private int starts;
  private int startsPerRange = STARTS_PER_TURN;
  private long nextChoreNanos = Long.MIN_VALUE;
  private long turn;
  private long nanos;
  private long millis;
  private long refusingSinceNanos;
  private long refusingUntilNanos = Long.MIN_VALUE;

  TurnScheduler(Environment node, AgreedClock agreedClock) {
    this.node = node;
    this.agreedClock = agreedClock;
    this.containment = new Containment(node.faults(), node.timers());
    this.calendar = new NodeCalendar(node.zones());
    this.tickets = new FairTickets(new ChangeTickets(node.random().nextLong()));
  }

  @Override
  public Containment containment() {
    return containment;
  }

  @Override
  public FairTickets tickets() {
    return tickets;
  }

  @Override
  public NodeCalendar calendar() {
    return calendar;
  }

  @Override
  public long nanos() {
    readClocks();
    return nanos;
  }

  @Override
  public long millis() {
    readClocks();
    return millis;
  }

  @Override
  public boolean awaitsTime() {
    return millis() == 0 && agreedClock.isKnown();
  }

  @Override
  public void afterAwaitingTime(Runnable task) {
    // The answer or the heartbeat that ends the wait brings a turn.
    awaitingTime.add(containment.forLeader(task));
  }

  @Override
  public void soon(Runnable task) {
    soonForNoLeader(containment.forLeader(task));
  }

  /** Such a task runs whatever becomes of the leader that asked for it. */
  void soonForNoLeader(Runnable task) {
    tasks.add(task);
    requestFlush();
  }

  @Override
  public <T> void inWorker(Supplier<T> job, Consumer<T> done) {
    Workers.Job<Runnable> contained =
        () -> {
          try {
            T result = job.get();
            return () -> done.accept(result);
          } catch (RuntimeException | AssertionError | StackOverflowError e) {
            return () -> Faults.rethrow(e);
          }
        };
    node.workers()
        .submit(Workers.Lane.FEED, contained, containment.forCall(), DiskFailures::stopUnlessFull);
  }

  @Override
  public void nextTurn(Runnable task) {
    nextTurnTasks.add(containment.forLeader(task));
    requestFlush();
  }

  @Override
  public void nextMillisecond(Runnable task) {
    Runnable guarded = containment.forLeader(task);
    node.timers().after(1, () -> soonForNoLeader(guarded));
  }

  @Override
  public boolean tryStart(int startedInTurn, int weight) {
    claimants += startedInTurn == 0 ? 1 : 0;
    // A hot range may use what its quiet neighbours leave, and they are still sure of their
    // shares.
    boolean granted = starts < STARTS_PER_TURN || startedInTurn < startsPerRange;
    starts += granted ? weight : 0;
    return granted;
  }

  @Override
  public boolean tryChore() {
    // The clock is read once a turn, so a lane whose turns grow long does fewer.
    boolean isDue = nanos() >= nextChoreNanos;
    nextChoreNanos = isDue ? nanos() + CHORE_NANOS : nextChoreNanos;
    return isDue;
  }

  @Override
  public void noteOverload() {
    refusingSinceNanos = nanos() < refusingUntilNanos ? refusingSinceNanos : nanos();
    refusingUntilNanos = nanos() + OVERLOAD_NANOS;
  }

  boolean lastTurnWasFull() {
    return lastTurnWasFull;
  }

  boolean isOverloaded() {
    return node.clock().nanos() < refusingUntilNanos
        && refusingUntilNanos - refusingSinceNanos >= 2 * OVERLOAD_NANOS;
  }

  @Override
  public long turn() {
    return turn;
  }

  @Override
  public void wake(ProposalPipeline pipeline) {
    awake.add(pipeline);
    requestFlush();
  }

  /** Runs the turn's tasks and proposes what has gathered. */
  void endTurn() {
    if (!awaitingTime.isEmpty() && (agreedClock.mayStampBy() || !agreedClock.isKnown())) {
      forgetClocks();
      tasks.addAll(awaitingTime);
      awaitingTime.clear();
    }
    tasks.addAll(nextTurnTasks);
    nextTurnTasks.clear();
    while (!tasks.isEmpty() || !awake.isEmpty()) {
      if (tasks.isEmpty()) {
        awake.remove().flush();
      } else {
        tasks.remove().run();
      }
    }
    turn++;
    startsPerRange = Math.max(MIN_STARTS_PER_RANGE, STARTS_PER_TURN / Math.max(1, claimants));
    lastTurnWasFull = starts >= STARTS_PER_TURN;
    claimants = 0;
    starts = 0;
    flushRequested = false;
    clocksRead = false;
    if (!nextTurnTasks.isEmpty()) {
      requestFlush();
    }
  }

  @Override
  public void forgetClocks() {
    clocksRead = false;
  }

  /** A timer that is due makes the node take another turn, even if this one has flushed already. */
  private void requestFlush() {
    if (!flushRequested) {
      flushRequested = true;
      node.timers().after(0, () -> {});
    }
  }

  private void readClocks() {
    if (!clocksRead) {
      clocksRead = true;
      nanos = node.clock().nanos();
      // In this order, so that a leap between the two is seen.
      long readMillis = agreedClock.millis();
      millis = agreedClock.mayStampBy() ? readMillis : 0;
      // The flush forgets this reading, so it cannot outlast a sleep.
      requestFlush();
    }
  }
}
