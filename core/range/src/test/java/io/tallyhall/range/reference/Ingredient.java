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
  SAME_MILLISECOND
}
