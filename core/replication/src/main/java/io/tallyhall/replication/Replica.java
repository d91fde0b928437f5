package io.tallyhall.replication;

/** One of this node's replicas, as its state machine sees it while leading. */
public interface Replica {
  /** Half a frame. Only an entry with all the limits that a workspace has had comes near it. */
  int MAX_COMMAND_BYTES = 8 << 20;

  long group();

  /** False while leadership is being handed over, or the log has no room. */
  boolean canPropose();

  /** Whether new calls should go to the successor, which the range's route already names. */
  default boolean isHandingOver() {
    return false;
  }

  /** Runs when {@link #isHandingOver} turns true in this term, which may still propose then. */
  default void onHandingOver(Runnable action) {}

  /**
   * Whether a new request must wait for {@link #afterTimeIsConfirmed}. Usually it need not, because
   * the followers check this node's time as they take the entry.
   */
  default boolean mustConfirmTime() {
    return false;
  }

  /**
   * See {@link io.tallyhall.raft.Raft#latestStampMillis}. It holds for the leader's own work too.
   */
  default long latestStampMillis() {
    return Long.MAX_VALUE;
  }

  /** Runs once this node's time is known to have reached the present, or it has ceased to lead. */
  default void afterTimeIsConfirmed(Runnable action) {
    action.run();
  }

  /**
   * Takes no more proposals. Once those made are applied, the machine is told to follow and to lead
   * again, with no election.
   */
  default void leadAnew() {
    throw new AssertionError("this replica cannot lead anew");
  }

  /** Only while {@link #canPropose}. Never applies the command before returning. */
  void propose(byte[] command, Object proposal);
}
