package io.tallyhall.range;

import io.tallyhall.platform.Timers;
import io.tallyhall.range.leader.LeaderContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Ticks each leader as often as it needs: quickly while it has work, slowly while its rates fade,
 * and then not at all until it has work again or one of its holds expires.
 */
final class LeaderTicks {
  private static final long QUICK_TICK_MS = 20;
  private static final long SLOW_TICK_MS = 300;

  /** Escrow's short timeouts run out within these, though nothing is said to wait on them. */
  private static final int SLOW_TICKS_BEFORE_SLEEP = 3;

  private enum Pace {
    QUICK,
    SLOW,
    ASLEEP
  }

  private static final class Ticked {
    final RangeLeader leader;
    Pace pace = Pace.SLOW;
    boolean hadWork;
    int slowTicks;

    /** In agreed time, which may jump, so no timer would do. Changed only outside the queue. */
    long wakeAtMs;

    Ticked(RangeLeader leader) {
      this.leader = leader;
    }
  }

  private final Timers timers;
  private final LeaderContext node;
  private final Long2ObjectMap<Ticked> byRange = new Long2ObjectLinkedOpenHashMap<>();
  private final Set<Ticked> quick = new LinkedHashSet<>();
  private final Set<Ticked> slow = new LinkedHashSet<>();
  private final NavigableSet<Ticked> byWakeTime =
      new TreeSet<>(
          Comparator.<Ticked>comparingLong(one -> one.wakeAtMs)
              .thenComparingLong(one -> one.leader.range()));
  private boolean quickTickSet;
  private int clusterFormat;

  LeaderTicks(Timers timers, LeaderContext node) {
    this.timers = timers;
    this.node = node;
    timers.every(SLOW_TICK_MS, this::tickSlowly);
  }

  void add(RangeLeader leader) {
    var ticked = new Ticked(leader);
    byRange.put(leader.range(), ticked);
    hasten(ticked);
  }

  void remove(RangeLeader leader) {
    Ticked ticked = byRange.remove(leader.range());
    if (ticked != null) {
      leave(ticked);
    }
  }

  /** A sleeper's rates first take in the time that has passed, or that would dilute the input. */
  void beforeInput(RangeLeader leader) {
    Ticked ticked = byRange.get(leader.range());
    boolean slept = ticked.pace == Pace.ASLEEP;
    hasten(ticked);
    if (slept) {
      leader.tick();
    }
  }

  void keepTicking(long range) {
    Ticked ticked = byRange.get(range);
    if (ticked != null) {
      hasten(ticked);
    }
  }

  List<Long> awake() {
    return Stream.concat(quick.stream(), slow.stream()).map(one -> one.leader.range()).toList();
  }

  private void hasten(Ticked ticked) {
    ticked.hadWork = true;
    if (ticked.pace != Pace.QUICK) {
      leave(ticked);
      ticked.pace = Pace.QUICK;
      quick.add(ticked);
      setQuickTick();
    }
  }

  private void leave(Ticked ticked) {
    switch (ticked.pace) {
      case QUICK -> quick.remove(ticked);
      case SLOW -> slow.remove(ticked);
      case ASLEEP -> byWakeTime.remove(ticked);
    }
  }

  private void setQuickTick() {
    if (!quickTickSet) {
      quickTickSet = true;
      timers.after(QUICK_TICK_MS, this::tickQuickly);
    }
  }

  private void tickQuickly() {
    beginTick();
    for (Ticked ticked : List.copyOf(quick)) {
      boolean hadWork = ticked.hadWork;
      ticked.hadWork = false;
      if (!ticked.leader.tick() && !hadWork && !ticked.hadWork) {
        quick.remove(ticked);
        ticked.pace = Pace.SLOW;
        ticked.slowTicks = 0;
        slow.add(ticked);
      }
    }
    quickTickSet = false;
    if (!quick.isEmpty()) {
      setQuickTick();
    }
  }

  private void tickSlowly() {
    beginTick();
    if (clusterFormat != node.clusterFormat()) {
      clusterFormat = node.clusterFormat();
      byRange.values().forEach(this::hasten);
    }
    for (Ticked ticked : List.copyOf(slow)) {
      if (ticked.leader.tick()) {
        hasten(ticked);
      } else if (ticked.pace == Pace.SLOW
          && ++ticked.slowTicks >= SLOW_TICKS_BEFORE_SLEEP
          && ticked.leader.maySleep()) {
        slow.remove(ticked);
        ticked.pace = Pace.ASLEEP;
        ticked.wakeAtMs = ticked.leader.wakeAtMs();
        byWakeTime.add(ticked);
      }
    }
  }

  private void beginTick() {
    node.forgetClocks();
    while (!byWakeTime.isEmpty() && byWakeTime.first().wakeAtMs <= node.millis()) {
      beforeInput(byWakeTime.first().leader);
    }
  }
}
