package io.tallyhall.ledger.wallet;

import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/** What {@link Receipts} must keep of one period, because spans and sources forget it. */
final class Receipt {
  static final long NO_EXPIRIES = -1;

  /** What ended grants and credit have paid in spans that are folded. */
  long foldedGrants;

  long foldedCredit;

  /**
   * It tells of the credit that expired after this instant and by its period's end. Only a period
   * that was current at its end has one, so each expiry is told once.
   */
  long expiriesAfterMs = NO_EXPIRIES;

  /** What was unspent of those that are no longer among the sources. */
  long forgottenExpired;

  /** The balance at the period's end, less what its own work has taken since. */
  long creditLeft;

  boolean tellsOf(Source credit, long throughMs) {
    return expiriesAfterMs != NO_EXPIRIES
        && credit.endedByExpiry()
        && expiriesAfterMs < credit.expiresAtMs
        && credit.expiresAtMs <= throughMs;
  }

  void forget(Source expired) {
    forgottenExpired = Math.min(forgottenExpired + expired.left(), Rules.MAX_AMOUNT);
  }

  /** For a part that a span no longer has. */
  void fold(Source ended, long part) {
    foldedGrants += ended.kind == Source.Kind.PLAIN_GRANT ? part : 0;
    foldedCredit += ended.standsForBoughtCredit() ? part : 0;
  }

  void write(ByteWriter out) {
    out.varint(foldedGrants).varint(foldedCredit).varint(expiriesAfterMs - NO_EXPIRIES);
    out.varint(forgottenExpired).varint(creditLeft);
  }

  static Receipt read(ByteReader in) {
    Receipt receipt = new Receipt();
    receipt.foldedGrants = in.varint();
    receipt.foldedCredit = in.varint();
    receipt.expiriesAfterMs = in.varint() + NO_EXPIRIES;
    receipt.forgottenExpired = in.varint();
    receipt.creditLeft = in.varint();
    return receipt;
  }
}
