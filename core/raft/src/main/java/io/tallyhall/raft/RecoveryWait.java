package io.tallyhall.raft;

import java.util.List;

/** Why a recovering replica is not yet a full member, and which nodes could end the wait. */
public record RecoveryWait(Reason reason, List<Long> nodes) {
  /** In the order in which a replica passes through them. */
  public enum Reason {
    /** It has no state, and no leader has sent any. It needs these nodes' answers to elect one. */
    SNAPSHOT,
    /** It has not heard from these members since it started; it neither votes nor counts. */
    UNHEARD_VOTERS,
    /** These nodes reported a more recent log; it votes only for one as recent. */
    BETTER_LOG
  }
}
