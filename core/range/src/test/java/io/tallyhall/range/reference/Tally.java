package io.tallyhall.range.reference;

/** The place where one limit counts a key. */
interface Tally {
  Limit limit();

  /** Where it counts now, since a subject's counter follows a change of its limit. */
  default Tally latest() {
    return this;
  }

  /** Whether what it takes comes off that live limit, or lies in a period before the change. */
  boolean passesNothingBy(Limit live);

  /** How much more would fit. */
  long room();

  default long roomToGrow() {
    return room();
  }

  /** Makes or grows a hold. */
  void hold(Job job, long more);

  /** Ends the key's hold, if it has one, and bills that work. */
  void bill(Job job, long work);

  void refund(long amount, long nowMs);
}
