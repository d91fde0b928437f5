package io.tallyhall.replication;

/** One of this node's replicas, as its state machine sees it while leading. */
public interface Replica {
  int MAX_COMMAND_BYTES = 1 << 20;

  long group();

  /** False while leadership is being handed over, or the log has no room. */
  boolean canPropose();

  /** Only while {@link #canPropose}. Never applies the command before returning. */
  void propose(byte[] command, Object proposal);
}
