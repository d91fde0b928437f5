package io.tallyhall.range;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Route;
import io.tallyhall.api.Status;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.KeyRecord;
import io.tallyhall.ledger.Ledger;
import io.tallyhall.ledger.LedgerImage;
import io.tallyhall.platform.AgreedClock;
import io.tallyhall.platform.Environment;
import io.tallyhall.range.leader.Call;
import io.tallyhall.range.leader.Surroundings;
import io.tallyhall.range.leader.Term;
import io.tallyhall.replication.Courier;
import io.tallyhall.replication.LedRange;
import io.tallyhall.replication.Replica;
import io.tallyhall.replication.StateMachine;
import io.tallyhall.storage.KeyRecords;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * All of a node's ranges: takes calls and letters to the ones that it leads. Decision thread only.
 */
public final class RangeService {
  private static final long QUICK_TICK_MS = 20;
  private static final long IDLE_TICK_MS = 300;

  /**
   * A commit takes several turns and a census many, so long turns under overload would decide
   * nothing in time.
   */
  private static final int STARTS_PER_TURN = 512;

  private static final int MIN_STARTS_PER_RANGE = 16;
  private static final long DEFAULT_MAX_OPEN_HOLDS = 2_000_000;

  private final Environment environment;
  private final AgreedClock agreedClock;
  private final KeyRecords records;
  private final Courier courier;
  private final Function<Position, @Nullable Route> routes;
  private final long retentionMs;
  private final Surroundings surroundings = new Node();
  private final TreeMap<Position, RangeLeader> byFirstPosition = new TreeMap<>();
  private final Map<Long, RangeLeader> byRange = new HashMap<>();
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final List<Runnable> nextTurnTasks = new ArrayList<>();
  private final ArrayDeque<Term> awake = new ArrayDeque<>();
  private final ByteWriter payload = new ByteWriter();
  private boolean flushRequested;
  private boolean quickTickSet;
  private boolean clocksRead;
  private long maxOpenHolds = DEFAULT_MAX_OPEN_HOLDS;
  private long holdsPerRange = maxOpenHolds;
  private int parkedTicksLeft;
  private int claimants;
  private int starts;
  private int startsPerRange = STARTS_PER_TURN;
  private long turn;
  private long nanos;
  private long millis;

  public RangeService(
      Environment environment,
      AgreedClock agreedClock,
      KeyRecords records,
      Courier courier,
      Function<Position, @Nullable Route> routes,
      long retentionMs) {
    this.environment = environment;
    this.agreedClock = agreedClock;
    this.records = records;
    this.courier = courier;
    this.routes = routes;
    this.retentionMs = retentionMs;
    environment.timers().every(IDLE_TICK_MS, this::tick);
  }

  /** Bounds the open holds of all the ranges led here; the fullest ranges are refused first. */
  public void limitOpenHolds(long max) {
    maxOpenHolds = max;
    holdsPerRange = max;
  }

  public StateMachine.Factory machines() {
    return new StateMachine.Factory() {
      @Override
      public StateMachine empty(Bounds bounds) {
        return new RangeMachine(new Ledger(bounds, RangeService.this::store), RangeService.this);
      }

      @Override
      public StateMachine restore(Bounds bounds, Iterator<byte[]> pieces) {
        return new RangeMachine(
            LedgerImage.restore(bounds, RangeService.this::store, pieces), RangeService.this);
      }
    };
  }

  /** {@code caller} gets exactly one answer, perhaps before this returns. */
  public void attempt(
      Request request, Position position, long deadlineNanos, Consumer<Answer> caller) {
    tickQuickly();
    dispatch(new Call(request, position, deadlineNanos, caller));
  }

  /** False if this node does not lead that position. */
  public boolean deliver(Position to, byte[] letter) {
    RangeLeader leader = leaderOf(to);
    if (leader != null) {
      tickQuickly();
      leader.receive(to, letter);
    }
    return leader != null;
  }

  public @Nullable LedRange led(long group) {
    return byRange.get(group);
  }

  /** Whether a request has been parked since the last tick, or the one before. */
  public boolean awaitsCensus() {
    return parkedTicksLeft > 0;
  }

  /** Proposes what has gathered in this turn. */
  public void flush() {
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
    claimants = 0;
    starts = 0;
    flushRequested = false;
    clocksRead = false;
    if (!nextTurnTasks.isEmpty()) {
      requestFlush();
    }
  }

  RangeLeader lead(Ledger ledger, Replica replica) {
    RangeLeader leader = new RangeLeader(new Term(ledger, replica, surroundings));
    byFirstPosition.put(ledger.bounds().first(), leader);
    byRange.put(replica.group(), leader);
    tickQuickly();
    return leader;
  }

  void resign(RangeLeader leader) {
    byFirstPosition.remove(leader.term().ledger().bounds().first(), leader);
    byRange.remove(leader.term().range());
    leader.resign();
  }

  private void dispatch(Call call) {
    RangeLeader leader = leaderOf(call.position());
    if (leader == null) {
      call.reply(
          new Answer.Retry(
              Status.MOVING,
              "moving, nothing charged by this attempt; resend the same key",
              0,
              routes.apply(call.position())));
    } else {
      leader.accept(call);
    }
  }

  private @Nullable RangeLeader leaderOf(Position position) {
    Map.Entry<Position, RangeLeader> nearest = byFirstPosition.floorEntry(position);
    return nearest != null && nearest.getValue().term().owns(position) ? nearest.getValue() : null;
  }

  private void store(Position position, long endedAtMs, KeyRecord record) {
    payload.clear();
    record.write(endedAtMs, payload);
    records.put(position, endedAtMs, payload.array(), payload.size());
  }

  private void tick() {
    clocksRead = false;
    parkedTicksLeft = Math.max(0, parkedTicksLeft - 1);
    boolean active = false;
    long openHolds = 0;
    for (RangeLeader leader : List.copyOf(byFirstPosition.values())) {
      active |= leader.tick();
      openHolds += leader.term().ledger().holds().size();
    }
    holdsPerRange = openHolds < maxOpenHolds ? maxOpenHolds : maxOpenHolds / byRange.size();
    if (active) {
      tickQuickly();
    }
  }

  private void tickQuickly() {
    if (!quickTickSet) {
      quickTickSet = true;
      environment
          .timers()
          .after(
              QUICK_TICK_MS,
              () -> {
                quickTickSet = false;
                tick();
              });
    }
  }

  /** A timer that is due makes the node take another turn, even if this one has flushed already. */
  private void requestFlush() {
    if (!flushRequested) {
      flushRequested = true;
      environment.timers().after(0, () -> {});
    }
  }

  private void readClocks() {
    if (!clocksRead) {
      clocksRead = true;
      nanos = environment.clock().nanos();
      millis = agreedClock.isKnown() ? agreedClock.millis() : 0;
      // The flush forgets this reading, so it cannot outlast a sleep.
      requestFlush();
    }
  }

  private final class Node implements Surroundings {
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
    public long retentionMs() {
      return retentionMs;
    }

    @Override
    public int ledRanges() {
      return Math.max(1, byRange.size());
    }

    @Override
    public long holdsPerRange() {
      return holdsPerRange;
    }

    @Override
    public RandomGenerator random() {
      return environment.random();
    }

    @Override
    public KeyRecords records() {
      return records;
    }

    @Override
    public Courier courier() {
      return courier;
    }

    @Override
    public void soon(Runnable task) {
      tasks.add(task);
      requestFlush();
    }

    @Override
    public void nextTurn(Runnable task) {
      nextTurnTasks.add(task);
      requestFlush();
    }

    @Override
    public boolean claimStart(int startedInTurn) {
      claimants += startedInTurn == 0 ? 1 : 0;
      // A hot range may use what its quiet neighbours leave, and they are still sure of their
      // shares.
      boolean granted = starts < STARTS_PER_TURN || startedInTurn < startsPerRange;
      starts += granted ? 1 : 0;
      return granted;
    }

    @Override
    public void noteParked() {
      parkedTicksLeft = 2;
    }

    @Override
    public long turn() {
      return turn;
    }

    @Override
    public void aimAgain(Call call) {
      soon(() -> dispatch(call));
    }

    @Override
    public void wake(Term term) {
      awake.add(term);
      requestFlush();
    }
  }
}
