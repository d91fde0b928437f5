package io.tallyhall.ledger.budget;

/** What a request does with a limit. */
public enum Use {
  CHARGE,
  HOLD,
  /** More for an open hold. */
  GROW,
  /** Work that was done with no hold. */
  RECORD,
  END_HOLD;

  /** Whether it asks for leave, so that all its limits allow it or none. The rest report work. */
  public boolean isAdmission() {
    return this == CHARGE || holds();
  }

  public boolean holds() {
    return this == HOLD || this == GROW;
  }

  public boolean isOnHold() {
    return this == GROW || this == END_HOLD;
  }
}
