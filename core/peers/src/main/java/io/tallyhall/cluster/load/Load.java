package io.tallyhall.cluster.load;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * What a node carries, and what that costs it.
 *
 * @param led requests a second of the ranges that it leads
 * @param leading the work of leading those, and of a large cluster's directory; see {@link Traffic}
 * @param applied requests a second of all the ranges that it has a replica of
 * @param standby the work of the hot ranges that it follows, and must be ready to lead
 * @param open whether it takes more; not while it starts, drains, stops or lacks disk
 * @param price how many times as long as a usual machine it takes; see {@link Price}
 * @param priced whether it has measured that, or only taken it from its peers
 * @param slow null unless it is much slower than its peers
 * @param standsIn ranges still list the folder that it replaced. An operator may yet put that one
 *     back, so this one takes no replica except as a repair.
 * @param spare a lane that its node does not need now. Balancing gives it nothing.
 * @param lostShare of the last seconds, in which it was kept from running. It is under 0.05 on a
 *     steady machine. After the node has given up ranges for that, it stays high for a while.
 * @param ioShare how much of their time its I/O threads have lately run or waited for a core. It is
 *     0 unless the node has HTTP callers.
 */
public record Load(
    double led,
    double leading,
    double applied,
    double standby,
    int leaders,
    int replicas,
    boolean open,
    double price,
    boolean priced,
    @Nullable SlowResource slow,
    long recordBytes,
    long recordCapacity,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean standsIn,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean spare,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) double lostShare,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) double ioShare) {
  /** What a range weighs before any request, so that an idle cluster balances by count. */
  public static final double IDLE_WEIGHT = 5;

  public static final Load NONE =
      new Load(0, 0, 0, 0, 0, 0, false, 1, false, null, 0, 0, false, false, 0, 0);

  /** Less than any difference for which a leader steps aside, so that no range goes back. */
  private static final double STEADIER_BY = 0.1;

  /** A node of release 0.3 tells neither its price nor its work. */
  public Load {
    leading = price == 0 ? led : leading;
    price = price == 0 ? 1 : price;
  }

  /** The one figure that leaders are placed by: its work at its own price. */
  public double fullness() {
    return cost() + IDLE_WEIGHT * leaders;
  }

  /** The same, of its requests alone. */
  public double cost() {
    return price * (leading + Traffic.APPLYING * applied);
  }

  /** With the room that it keeps for hot ranges, which only a copy of another range gives back. */
  public double fullnessWithStandby() {
    return fullness() + price * standby;
  }

  /** What followers are placed by. Disk and memory follow it, whatever the machine's speed. */
  public double stored() {
    return applied + IDLE_WEIGHT * replicas;
  }

  /** Unknown for a node of release 0.5.0. */
  public Storage storage() {
    return new Storage(recordBytes, recordCapacity);
  }

  public boolean canLead() {
    return open && slow == null;
  }

  public boolean isClearlyLessSteadyThan(Load other) {
    return lostShare > other.lostShare + STEADIER_BY;
  }

  /** Slow nodes share replicas among themselves, since a distant zone stays slow for good. */
  public boolean takesFrom(Load giver) {
    return open && !standsIn && (slow == null || giver.slow != null);
  }

  /** With that range's leadership and its replica each gained (1), lost (-1) or neither (0). */
  public Load plus(Traffic range, int leadership, int replica) {
    return new Load(
        led + range.rate() * leadership,
        leading + range.leading() * leadership,
        applied + range.rate() * replica,
        standby,
        leaders + leadership,
        replicas + replica,
        open,
        price,
        priced,
        slow,
        recordBytes,
        recordCapacity,
        standsIn,
        spare,
        lostShare,
        ioShare);
  }
}
