package io.tallyhall.platform;

import org.jspecify.annotations.Nullable;

/** The latest life that a node knows of each identity, its own included. */
public interface KnownLives {
  /**
   * @param recalled only a disk that may be old, or from another history, speaks for it
   */
  record Known(Life life, boolean recalled) {}

  @Nullable Known of(long node);

  /** Stores it ahead of any later promise, and voids the answers of the node's earlier lives. */
  void put(long node, Known known);

  /** The replicas that are asking must hear from that node again. */
  void voidAnswersOf(long node);

  /** Whether this node is sure to know that life after a restart, or else to ask again. */
  boolean isKept(long node);

  /** Rises with every {@link #put}. */
  long changes();

  /** Whether some replica here still asks what it may have forgotten. */
  boolean isAsking();

  /** Whether that node is known to have this one's history. If not, they compare theirs. */
  boolean compareHistoryWith(long node);

  /** True until a peer is found to have this node's history, and while that is disputed. */
  boolean mayBeFromATrial();

  /** Whether peers share the last commit of every range here, as they would not a trial's. */
  boolean isFromNoTrial();

  /**
   * Whether all peers run and have this node's history, and still no replica that it shares with
   * that one has a leader. That must have held at every call for many seconds.
   */
  boolean isShunnedBy(long node);
}
