package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.Storage;
import io.tallyhall.cluster.load.Traffic;
import org.jspecify.annotations.Nullable;

/**
 * A range's leadership, its replica or both, for a node that works out what that would cost it.
 *
 * @param voters how many the range has
 * @param urgent the giver is overloaded, so even a cold taker is better
 * @param most the highest {@link #after} at which the taker may accept; 0 for any
 * @param terms null unless it is a slice that {@link SliceDealer} gives
 */
record Offer(
    long group,
    double rate,
    int callers,
    double claims,
    int voters,
    long heapBytes,
    long recordBytes,
    boolean lead,
    boolean replica,
    Reason reason,
    boolean urgent,
    Load giver,
    double most,
    Parts.@Nullable Terms terms) {
  enum Reason {
    BALANCE,
    REGROUP,
    /** A repair or a drain, which may use the memory that is kept in reserve. */
    NEEDED
  }

  boolean isNeeded() {
    return reason == Reason.NEEDED;
  }

  Traffic traffic() {
    return new Traffic(rate, callers, claims);
  }

  Offer upTo(double limit) {
    return with(limit, terms);
  }

  Offer as(Parts.Terms slice) {
    return with(most, slice);
  }

  private Offer with(double limit, Parts.@Nullable Terms slice) {
    return new Offer(
        group,
        rate,
        callers,
        claims,
        voters,
        heapBytes,
        recordBytes,
        lead,
        replica,
        reason,
        urgent,
        giver,
        limit,
        slice);
  }

  /** The giver's figure that this offer would lower. */
  double ofGiver(Load load) {
    return !lead ? load.stored() : replica ? load.fullnessWithStandby() : load.fullness();
  }

  double relief() {
    return ofGiver(giver) - ofGiver(giver.plus(traffic(), lead ? -1 : 0, replica ? -1 : 0));
  }

  /**
   * The same figure of a taker. One that leads less than its share of what it follows is counted as
   * if it did: it has just restarted, and handovers will fill it with no copy.
   */
  double before(Load taker) {
    if (!lead || !replica) {
      return ofGiver(taker);
    }
    double workOfARequest = rate == 0 ? 1 : traffic().leading() / rate;
    double owed = taker.price() * workOfARequest * (taker.applied() / voters - taker.led());
    double owedRanges = Load.IDLE_WEIGHT * ((double) taker.replicas() / voters - taker.leaders());
    return Math.max(taker.fullnessWithStandby(), taker.fullness() + owed + owedRanges);
  }

  double after(Load taker) {
    Load with = taker.plus(traffic(), lead ? 1 : 0, replica ? 1 : 0);
    return before(taker) + ofGiver(with) - ofGiver(taker);
  }

  /** A spare lane takes only a slice, which keeps to the lanes of one number. */
  boolean suits(Load taker) {
    return (lead ? taker.canLead() : taker.takesFrom(giver))
        && !(lead && !urgent && taker.isClearlyLessSteadyThan(giver))
        && (terms != null || !taker.spare())
        && leavesRoomOn(taker)
        && !isBarredFrom(taker);
  }

  boolean isBarredFrom(Load taker) {
    return replica && !isNeeded() && taker.standsIn();
  }

  /** Balancing may nearly fill a node only to relieve a fuller one. */
  boolean leavesRoomOn(Load taker) {
    Storage after = taker.storage().plus(recordBytes);
    return !replica
        || reason == Reason.NEEDED
        || !after.isNearlyFull()
        || (reason == Reason.BALANCE && after.fill() <= giver.storage().fill());
  }
}
