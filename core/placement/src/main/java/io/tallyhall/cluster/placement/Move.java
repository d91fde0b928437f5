package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.routes.RangePage;
import java.util.List;

/**
 * A change to one group's voters. Nobody remembers it but the node that wants it, which repeats it
 * to each leader in turn; the next step always follows from the group's membership alone.
 *
 * @param id the same in every repetition
 * @param from the voter to remove, or nobody
 * @param to the node to make a voter, or nobody
 * @param lead whether {@code to} should end up leading
 */
public record Move(long id, long group, long from, long to, boolean lead) {
  /** How far a move has come. */
  public enum State {
    UNDER_WAY,
    /** Another move has the group, or the {@link HandoffHook} holds this one up. */
    BLOCKED,
    DONE,
    NO_REPLICA_TO_MOVE,
    ALREADY_A_REPLICA,
    /**
     * Given up, because its destination is silent, full or draining, or would give doubtful clocks
     * most of the votes, or because it ran out of time.
     */
    ABANDONED
  }

  /**
   * A move, with its destination's address and the size that it must not shrink the group below.
   */
  record StepRequest(Move move, List<Member> destination, int votersToKeep) {}

  /** A node's answer to a move, with what it knows of the group. */
  record Progress(State state, RangePage page) {}
}
