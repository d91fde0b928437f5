package io.tallyhall.platform;

import java.util.Arrays;

/**
 * Messages between nodes by identity, with {@link Network}'s lack of guarantees. What is sent to
 * one peer in one turn shares a frame. Identities are positive and never reused.
 */
public interface Peers {
  long NOBODY = 0;

  /** Who a message is for. The order is part of the wire format. */
  enum Topic {
    CLUSTER,
    RAFT,
    SNAPSHOT,
    RANGE_MESSAGE,
    PULSE,
    SNAPSHOT_ORDER,
    DISK_WORD,
    /** From cluster format 6. */
    HISTORY
  }

  /** Runs on the decision thread, never inside a call to {@link #send}. */
  interface Listener {
    void receive(long from, byte[] message);

    /** A message inside its frame. A busy listener reads it there. */
    default void receive(long from, byte[] frame, int offset, int length) {
      receive(from, Arrays.copyOfRange(frame, offset, offset + length));
    }
  }

  long self();

  /** For logs. */
  default String nameOf(long node) {
    return "node " + node;
  }

  /** Since the last frame from that node; 0 for this one. */
  default long silenceMillis(long node) {
    return 0;
  }

  /** Whether what release 0.6.0 added may be sent and stored. Once true, it stays so. */
  default boolean allReadFormat6() {
    return true;
  }

  /** Likewise for release 0.7.0. */
  default boolean allReadFormat7() {
    return allReadFormat6();
  }

  /** Likewise for release 0.8.0. */
  default boolean allReadFormat8() {
    return allReadFormat7();
  }

  /** Likewise for release 0.9.0. */
  default boolean allReadFormat9() {
    return allReadFormat8();
  }

  /**
   * Whether other nodes have confirmed that a group of which this is the only voter has no more.
   */
  default boolean confirmOnlyVoter(long group) {
    return true;
  }

  /** Shared by this node's lanes. It is asked for once. */
  default LaneVerdicts verdicts() {
    return new LaneVerdicts();
  }

  void send(long node, Topic topic, byte[] message);

  /** Sends the first {@code length} bytes, which the caller may then use again. */
  default void send(long node, Topic topic, byte[] buffer, int length) {
    send(node, topic, Arrays.copyOf(buffer, length));
  }

  void listen(Topic topic, Listener listener);
}
