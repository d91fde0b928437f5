package io.tallyhall.raft;

import java.util.List;
import java.util.function.Consumer;

/** Has the last word before one of a pair goes on alone, since the other may be about to too. */
@FunctionalInterface
public interface Arbiter {
  /**
   * @param term no lower than any that the pair can have committed in
   * @param committedTerm of the last entry known to be committed
   * @param learners in ascending order; all have just answered
   * @param sharesALearner one was added for certain and is not being removed, so the other voter
   *     knows of it
   */
  record Claim(long term, long committedTerm, List<Long> learners, boolean sharesALearner) {}

  /** Answers once, now or later: {@link VouchOutcome#ACCEPTED}, or why not. */
  void decide(Claim claim, Consumer<VouchOutcome> verdict);
}
