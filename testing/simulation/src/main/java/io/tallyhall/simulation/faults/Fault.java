package io.tallyhall.simulation.faults;

/** What can be done to a running cluster. Each seed draws its own subset. */
public enum Fault {
  SPLIT,
  MOVE,
  JOIN,
  DRAIN,
  /** A node is drained, switched off for good, and removed. */
  RETIREMENT,
  /** Reads of the cluster's state, and changes of a setting. */
  INSPECTION,
  GRACEFUL_RESTART,
  LOSS,
  /** Some kinds of message between a split workspace's ranges are all lost. */
  LOST_RANGE_MESSAGES,
  DUPLICATION,
  REORDERING,
  /** Frames to or from a node wait, and then all arrive, as when TCP retransmits. */
  STALLED_LINKS,
  CONNECTION_RESET,
  PARTITION,
  ONE_WAY_PARTITION,
  /** A node's frames to and from its peers take up to 3 s there and back. */
  STEADY_DELAY,
  /** A node runs for only 30 ms at a time, as seldom as every 2 s. */
  STARVED_NODE,
  /** A node loses up to 70% of its time, in random pieces of milliseconds. */
  ROBBED_NODE,
  PAUSE,
  /** The machine stays up, and so keeps the boot note. */
  KILL,
  POWER_CUT,
  POWER_CUT_EVERYWHERE,
  DEATH_IN_A_DISK_CALL,
  SLOW_DISK,
  /** Each disk call takes up to 6 s, so that the node gives its disk up for a while. */
  HUNG_DISK,
  /** For a spell; or between rounds, see {@link FullUntilExpiry}. */
  FULL_DISK,
  /**
   * A node restarts with little index memory, or with less than its records take. Some runs also
   * have a spell in which all nodes have little room.
   */
  FULL_INDEX,
  /** A node is at or over its memory limit for accounts, holds and replicas. */
  FULL_HEAP,
  FAILED_SYNC,
  /** For a spell, some or all reads and listings fail, on one machine or on every one. */
  FAILED_READS,
  /** A bit flips, or a write is misdirected. */
  BIT_ROT,
  OLD_DISK,
  /** See {@link OldDiskAtSplit}. */
  OLD_DISK_AT_A_SPLIT,
  /** See {@link ForgottenHandover}. */
  OLD_DISK_AT_A_HANDOVER,
  /** A node restarts with some files missing, older, newer or another node's. */
  MIXED_FILES,
  /** Files are deleted under a running node. */
  VANISHING_FILES,
  /** Copies of data folders are started at other addresses. See {@link FolderCopies}. */
  COPIED_FOLDERS,
  /** Some or all nodes move to other peer addresses. */
  NEW_ADDRESSES,
  /** A voter goes on alone, and later gets its disk from then back. See {@link Outage}. */
  DISK_FROM_WHEN_ALONE,
  EMPTY_DISK,
  MACHINE_LOST,
  /** A restart on a JDK whose zone rules differ. */
  ZONE_UPDATE,
  /** A spell on a JDK that lacks some zones. */
  MISSING_ZONE,
  CLOCK_JUMP,
  /** Both clocks of one machine leap ahead together. */
  CLOCK_LEAP,
  /** Both clocks of one machine run fast. */
  FAST_CLOCK,
  /** Every clock is a year ahead, which no node may believe. */
  EVERY_CLOCK_AHEAD,
  /** A node restarts with another retention. */
  NEW_RETENTION,
  /** A pause during which the monotonic clock stands still, as when a machine sleeps. */
  SLEEP,
  /** A pause that stops both clocks. The time of day is put right only later. */
  SUSPENSION,
  /** The same on as many machines at once as are a minority of every range. */
  MINORITY_SUSPENSION,
  /** Everything freezes for up to a few minutes, so periods end and holds expire. */
  FREEZE_EVERYWHERE;

  /** Whether it makes some machines' clocks wrong, and leaves the others' right. */
  public boolean spoilsOneClock() {
    return switch (this) {
      case CLOCK_JUMP, CLOCK_LEAP, FAST_CLOCK, SLEEP, SUSPENSION, MINORITY_SUSPENSION -> true;
      default -> false;
    };
  }

  /** Whether it takes from a node something that the node had acknowledged. */
  public boolean losesData() {
    return this == BIT_ROT
        || this == OLD_DISK
        || this == OLD_DISK_AT_A_SPLIT
        || this == OLD_DISK_AT_A_HANDOVER
        || this == MIXED_FILES
        || this == VANISHING_FILES
        || this == EMPTY_DISK
        || this == MACHINE_LOST;
  }
}
