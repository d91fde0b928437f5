package io.tallyhall.api;

/** Which fields each decision call takes. */
final class DecideRules {
  private DecideRules() {}

  static void check(
      Op op, byte[] key, Amounts amounts, long ttlMs, boolean finishOnly, String owner) {
    if (op == Op.CHECK) {
      Rules.check(key.length == 0, "key does not belong in a check");
    } else {
      Rules.checkText("key", key);
    }
    if (op.needsAmounts()) {
      Rules.check(!amounts.isEmpty(), "amounts must name at least one meter");
    } else if (op == Op.REFUND) {
      Rules.check(
          amounts.isEmpty() || !amounts.isZero(),
          "amounts must refund something; leave it out to refund all");
    } else if (op != Op.COMMIT) {
      Rules.check(amounts.isEmpty(), "amounts does not belong in this call");
    }
    if (op == Op.RESERVE || op == Op.EXTEND || op == Op.REPORT) {
      Rules.checkRange("ttl_ms", ttlMs, 1, Rules.MAX_TTL_MS);
    } else {
      Rules.check(ttlMs == 0, "ttl_ms belongs only in reserve, extend and report");
    }
    Rules.check(op.admits() || !finishOnly, "finish_only belongs only in charge and reserve");
    if (!owner.isEmpty()) {
      Rules.check(op == Op.RESERVE, "owner belongs only in reserve");
      Rules.checkOwner(owner);
    }
  }

  static void checkReport(Op op, Amounts amounts, boolean ends, Amounts sizes) {
    Rules.check(op == Op.REPORT, "final and hold belong only in report");
    Rules.check(!ends || sizes.isEmpty(), "hold does not belong in a final report");
    Rules.check(
        sizes.isEmpty() || amounts.toMap().keySet().containsAll(sizes.toMap().keySet()),
        "hold must name only meters that amounts names");
  }

  static void checkLabels(Op op, Labels labels) {
    Rules.check(
        labels.isEmpty() || op.takesBudget(), "labels belongs only in charge, reserve and record");
  }

  static void checkParty(Op op, Party party) {
    Rules.check(
        party.isNone() || op.takesParty(),
        "subject and member belong only in charge, reserve, record and check");
  }
}
