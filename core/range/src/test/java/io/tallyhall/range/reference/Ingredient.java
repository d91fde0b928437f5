package io.tallyhall.range.reference;

/** What a history may have beside charges, records and waits. */
public enum Ingredient {
  HOLDS,
  REPORTS,
  REFUNDS,
  PLAIN_GRANTS,
  CREDIT,
  EXPIRIES,
  TAKE_BACKS,
  ROLLOVER,
  SOFTNESS,
  RESIZES,
  REPLACEMENTS,
  PLANS,
  ANCHORS,
  WAITING_CHANGES,
  DELETIONS,
  SECOND_LIMIT,
  SUBJECTS,
  SPLITS,
  OUTAGES,
  /** A call right after an outage, before what came due in it has been swept. */
  EARLY_CALLS,
  SAME_MILLISECOND
}
