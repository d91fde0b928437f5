package io.tallyhall.cluster.load;

/**
 * How busy a node is, counting the moves that it has agreed to as done. Rates are requests a
 * second: {@code led} of the ranges that it leads, {@code applied} of all that it has a replica of.
 *
 * @param open whether it takes more; not while it starts, drains, stops or lacks disk
 */
public record Load(double led, double applied, int leaders, int replicas, boolean open) {
  /** What a range weighs before any request, so that an idle cluster balances by count. */
  public static final double IDLE_WEIGHT = 5;

  public static final Load NONE = new Load(0, 0, 0, 0, false);

  public double ledWeight() {
    return led + IDLE_WEIGHT * leaders;
  }

  public double appliedWeight() {
    return applied + IDLE_WEIGHT * replicas;
  }

  /** With that range's leadership and its replica each gained (1), lost (-1) or neither (0). */
  public Load plus(double rate, int leadership, int replica) {
    return new Load(
        led + rate * leadership,
        applied + rate * replica,
        leaders + leadership,
        replicas + replica,
        open);
  }
}
