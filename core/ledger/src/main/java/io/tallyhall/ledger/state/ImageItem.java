package io.tallyhall.ledger.state;

/** The kinds of item in an image. Their order is part of the disk format. */
public enum ImageItem {
  ACCOUNT,
  HOLD,
  PENDING_CLAIMS,
  VERDICTS,
  WAITING_COMMIT,
  SUBJECT,
  PINNED_BINDING,
  HISTORY,
  PLAN,
  LATE_ROW,
  PURGED_PERIODS,
  HISTORY_WITH_PARTS,
  PARTY_ALERT,
  DEFAULT_COPY;

  public LedgerPart<?> partOf(LedgerState ledger) {
    return switch (this) {
      case ACCOUNT -> ledger.accounts();
      case HOLD, WAITING_COMMIT -> ledger.holds();
      case PENDING_CLAIMS, VERDICTS, LATE_ROW -> ledger.claims();
      case PURGED_PERIODS -> ledger.purgedPeriods();
      case PLAN, DEFAULT_COPY -> ledger.plans();
      case HISTORY, HISTORY_WITH_PARTS -> ledger.histories();
      case SUBJECT -> ledger.subjects();
      case PARTY_ALERT -> ledger.partyAlerts();
      case PINNED_BINDING -> ledger.pinnedBindings();
    };
  }
}
