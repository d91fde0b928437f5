package io.tallyhall.cluster.load;

import java.util.function.DoubleBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * How busy a node is, counting the moves that it has agreed to as done. Rates are requests a second
 * that callers offer: {@code led} of the ranges that it leads, {@code applied} of all that it has a
 * replica of.
 *
 * @param open whether it takes more; not while it starts, drains, stops or lacks disk
 * @param busy the part of its time that its decision thread works, from 0 to 1
 * @param fixedWorkNanos what its processor takes for a fixed piece of work; 0 if unknown
 * @param slow null unless it is much slower than its peers
 */
public record Load(
    double led,
    double applied,
    int leaders,
    int replicas,
    boolean open,
    double busy,
    long fixedWorkNanos,
    @Nullable SlowResource slow) {
  /** What a range weighs before any request, so that an idle cluster balances by count. */
  public static final double IDLE_WEIGHT = 5;

  public static final Load NONE = new Load(0, 0, 0, 0, false, 0, 0, null);

  /** Below this, busy time says little: a node with less load takes more and emptier turns. */
  private static final double STRAINED = 0.7;

  public double rate(boolean onlyLed) {
    return onlyLed ? led : applied;
  }

  public double weight(boolean onlyLed) {
    return onlyLed ? ledWeight() : appliedWeight();
  }

  public double ledWeight() {
    return led * (1 + strain()) + IDLE_WEIGHT * leaders;
  }

  public double appliedWeight() {
    return applied * (1 + strain()) + IDLE_WEIGHT * replicas;
  }

  /** 0 for a node with time to spare, rising to 1 for one that has none. */
  public double strain() {
    return Math.max(0, (busy - STRAINED) / (1 - STRAINED));
  }

  /** How many times as long as the other this node takes for the same work; 1 if unknown. */
  public double slowness(Load other) {
    return fixedWorkNanos == 0 || other.fixedWorkNanos == 0
        ? 1
        : (double) fixedWorkNanos / other.fixedWorkNanos;
  }

  /** With lower rates, and the same ranges. */
  public Load less(double ledRate, double appliedRate) {
    return new Load(
        led - ledRate, applied - appliedRate, leaders, replicas, open, busy, fixedWorkNanos, slow);
  }

  /** With the rates and busy time that are picked from its own and the other's. */
  Load combine(Load other, DoubleBinaryOperator pick) {
    return new Load(
        pick.applyAsDouble(led, other.led),
        pick.applyAsDouble(applied, other.applied),
        leaders,
        replicas,
        open,
        pick.applyAsDouble(busy, other.busy),
        fixedWorkNanos,
        slow);
  }

  public boolean canLead() {
    return open && slow == null;
  }

  /** Slow nodes share replicas among themselves, since a distant zone stays slow for good. */
  public boolean takesFrom(Load giver) {
    return open && (slow == null || giver.slow != null);
  }

  /** With that range's leadership and its replica each gained (1), lost (-1) or neither (0). */
  public Load plus(double rate, int leadership, int replica) {
    return new Load(
        led + rate * leadership,
        applied + rate * replica,
        leaders + leadership,
        replicas + replica,
        open,
        busy,
        fixedWorkNanos,
        slow);
  }
}
