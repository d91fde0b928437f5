package io.tallyhall.routing;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Route;
import io.tallyhall.api.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A range that says {@code moving} gets a gate: calls to it wait here while one of them probes.
 * When the probe gets through, each answer lets two more go, so the range sees a ramp, not a wave.
 */
final class Gates {
  /** Makes an attempt of a call that a gate lets go, and tells that gate how it went. */
  interface Starter {
    void start(Call call, Gate from, long remainingMs);
  }

  /** With its end, since a parent's route has the number that one of its children keeps. */
  private record RangeKey(long range, Position last) {}

  private final Router router;
  private final Scheduler scheduler;
  private final Backoff backoff;
  private final Starter starter;
  private final Map<RangeKey, Gate> gates = new HashMap<>();

  Gates(Router router, Scheduler scheduler, Backoff backoff, Starter starter) {
    this.router = router;
    this.scheduler = scheduler;
    this.backoff = backoff;
    this.starter = starter;
  }

  /** Keeps the call, if its range has a gate. */
  boolean hold(Call call) {
    Gate gate = gates.isEmpty() ? null : gates.get(rangeOf(call));
    if (gate != null) {
      call.turnedAway(gate.refusal);
      gate.held.add(call);
    }
    return gate != null;
  }

  /** Keeps a call that was told {@code moving}, first in line, unless its range is unknown. */
  boolean holdAfter(Call call, Answer.Retry moving) {
    RangeKey range = rangeOf(call);
    if (range == null) {
      return false;
    }
    Gate gate = gates.get(range);
    if (gate == null) {
      gate = newGate(range, moving);
      gate.probeLater();
    }
    gate.held.addFirst(call);
    return true;
  }

  private Gate newGate(RangeKey range, Answer.Retry refusal) {
    Gate gate = new Gate(range, refusal);
    gates.put(range, gate);
    scheduler.after(Router.SWEEP_NANOS, gate::sweep);
    return gate;
  }

  /** Calls that lack a route may be for any ranges, so they share no gate. */
  private @Nullable RangeKey rangeOf(Call call) {
    Route route = router.route(call.position);
    return route == null ? null : new RangeKey(route.range(), route.bounds().last());
  }

  /** The calls that wait for one moving range. */
  final class Gate {
    private final ArrayDeque<Call> held = new ArrayDeque<>();
    private final RangeKey range;
    private Answer.Retry refusal;
    private int pauses;
    private boolean pausing;
    private long returnsSeen = router.nodesReturned();
    private boolean open;
    private int owed;
    private boolean releasing;
    private long sortedAt = router.timesLearned();

    private Gate(RangeKey range, Answer.Retry refusal) {
      this.range = range;
      this.refusal = refusal;
    }

    private void probeLater() {
      int pause = pauses++;
      pausing = true;
      scheduler.after(backoff.pauseNanos(refusal, pause), () -> endPause(pause));
    }

    private void endPause(int pause) {
      if (pausing && pause == pauses - 1) {
        pausing = false;
        returnsSeen = router.nodesReturned();
        release(1);
      }
    }

    /** A call that this gate let go has its answer. */
    void heard(Answer answer) {
      if (!open && answer instanceof Answer.Retry retry && retry.status() == Status.MOVING) {
        refusal = retry;
        probeLater();
      } else {
        open();
        release(answer instanceof Answer.Retry ? 1 : 2);
      }
    }

    private void open() {
      open = true;
      gates.remove(range, this);
    }

    /** A loop rather than recursion, since an attempt can be answered as it starts. */
    private void release(int count) {
      owed += count;
      if (releasing) {
        return;
      }
      releasing = true;
      while (owed > 0 && !held.isEmpty()) {
        Call call = held.remove();
        long remainingMs = call.remainingMs(scheduler.nanos());
        Gate owner = gates.get(rangeOf(call));
        if (call.hasEnded() || remainingMs <= 0) {
          expire(call);
        } else if (owner != null && !owner.equals(this)) {
          owner.held.add(call);
        } else {
          owed--;
          starter.start(call, this, remainingMs);
        }
      }
      releasing = false;
      if (owed > 0) {
        open();
      }
    }

    /** Ends calls whose time is up. */
    private void sweep() {
      long now = scheduler.nanos();
      List<Call> leaving = new ArrayList<>();
      held.removeIf(call -> now - call.deadlineNanos >= 0 && leaving.add(call));
      leaving.forEach(this::expire);
      if (!open && sortedAt != router.timesLearned()) {
        sortedAt = router.timesLearned();
        passOnStrays();
      }
      if (returnsSeen != router.nodesReturned()) {
        // The leader may be back, and a long pause would miss a starved one again and again.
        endPause(pauses - 1);
      }
      if (open) {
        // The ramp must not stall behind a slow answer.
        release(1);
      }
      if (!open || !held.isEmpty()) {
        scheduler.after(Router.SWEEP_NANOS, this::sweep);
      }
    }

    /**
     * A split may have left a call in a range that is not moving. It need not wait for this one.
     */
    private void passOnStrays() {
      List<Call> strays = new ArrayList<>();
      held.removeIf(
          call -> rangeOf(call) != null && !range.equals(rangeOf(call)) && strays.add(call));
      for (Call call : strays) {
        RangeKey own = requireNonNull(rangeOf(call));
        Gate owner = gates.get(own);
        if (owner == null) {
          Gate probing = newGate(own, refusal);
          scheduler.after(0, () -> probing.release(1));
          owner = probing;
        }
        owner.held.add(call);
      }
    }

    private void expire(Call call) {
      call.turnedAway(refusal);
      call.giveUp();
    }
  }
}
