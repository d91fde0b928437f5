package io.tallyhall.raft;

/** What came of an operator's word at one replica. Only the first changes anything. */
public enum VouchOutcome {
  ACCEPTED,
  /** A node of release 0.5.0 may still hold a seal for this one. */
  TOO_SOON,
  /** The replica waits for nothing that an operator's word could end. */
  NOT_WAITING,
  /** It is still asking its members whether it may go on alone. */
  ASKING,
  /** Those that it waits for are not gone. */
  PEER_ANSWERS,
  /** The voters that remain are no majority. */
  NO_MAJORITY,
  /** Its disk was found damaged or old, and no majority of sound voters makes up for that. */
  DAMAGED,
  /** A member knows of a commit that no voter which remains has, so some disk is old. */
  LACKS_COMMITS,
  /** It is not one of two voters. */
  NOT_A_PAIR,
  /** A learner, which the other voter may have promoted, cannot say whether it was. */
  LEARNER_IN_DOUBT,
  /** A voter whose removal may be uncommitted cannot say whether the group went on with it. */
  FORMER_VOTER_IN_DOUBT,
  /** The other voter has been let go on alone, or is the only one that may be. */
  OTHERS_RIGHT,
  /** Nobody can say that the other voter is not going on alone too. */
  NO_ARBITER,
  /** The group has had other members since. */
  NEWER_MEMBERS
}
