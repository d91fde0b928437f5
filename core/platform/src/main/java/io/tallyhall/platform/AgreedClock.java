package io.tallyhall.platform;

/** The time of day that most of this node's peers support. */
public interface AgreedClock {
  /** False while there is no such time; nothing may then be stamped or expired. */
  boolean isKnown();

  /** Milliseconds since 1970; meaningful only while {@link #isKnown}. */
  long millis();

  /** Whether a leader may decide by the time: not while it and its witness may both have leapt. */
  default boolean mayStampBy() {
    return isKnown();
  }

  /** Whether the time is sure enough for what cannot be undone: a minority's word is not. */
  default boolean mayForgetBy() {
    return isKnown();
  }

  /** False if the time rests on this machine's clocks alone, as in a cluster of one. */
  default boolean isWitnessed() {
    return true;
  }
}
