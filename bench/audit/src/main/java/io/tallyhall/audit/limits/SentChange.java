package io.tallyhall.audit.limits;

import static io.tallyhall.audit.history.AuditSettings.NEVER;

/** A put, delete or grant, which took effect between being sent and being acknowledged, if ever. */
public final class SentChange {
  /** The size or the grant. A delete keeps the last size. */
  public long amount;

  public boolean deletes;
  public long sentAt;
  public volatile long acknowledgedAt = NEVER;

  /** For a grant, the period that got it. */
  public long periodStartMs;

  static SentChange of(long amount, boolean deletes, long sentAt, long acknowledgedAt) {
    SentChange change = new SentChange();
    change.amount = amount;
    change.deletes = deletes;
    change.sentAt = sentAt;
    change.acknowledgedAt = acknowledgedAt;
    return change;
  }

  public void acknowledge(long now) {
    acknowledgedAt = Math.min(acknowledgedAt, now);
  }
}
