package io.tallyhall.api;

/** The calls that decide something. The order is part of the wire format. */
public enum Op {
  CHARGE,
  RESERVE,
  COMMIT,
  RELEASE,
  EXTEND,
  CHECK,
  LOOKUP,
  RECORD,
  REPORT,
  REFUND;

  /** Whether the call asks for budget under a new key. */
  public boolean admits() {
    return this == CHARGE || this == RESERVE;
  }

  /** Whether it is a charge, a reserve or a record. */
  public boolean takesBudget() {
    return admits() || this == RECORD;
  }

  /** Whether it may name a subject and a member. */
  public boolean takesParty() {
    return takesBudget() || this == CHECK;
  }

  public boolean needsAmounts() {
    return takesParty() || this == REPORT;
  }

  /** Whether the call never changes anything. */
  public boolean onlyReads() {
    return this == CHECK || this == LOOKUP;
  }

  /** Whether the call is about a hold that exists already. */
  public boolean settles() {
    return this == COMMIT || this == RELEASE || this == EXTEND || this == REPORT;
  }

  /** Whether it can move an open hold's expiry. */
  public boolean renews() {
    return this == EXTEND || this == REPORT;
  }
}
