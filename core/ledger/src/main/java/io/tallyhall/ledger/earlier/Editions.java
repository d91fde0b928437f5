package io.tallyhall.ledger.earlier;

import io.tallyhall.ledger.rules.Rulebook;
import io.tallyhall.ledger.state.Edition;
import io.tallyhall.ledger.state.LedgerState;

/** Picks a ledger's rules. Each class extends the next later one, and has only what differed. */
public final class Editions {
  private static final Rulebook TODAY = new Rulebook(new Format6Credit());
  private static final Rulebook EARLY_ENTRIES = new EarlyEntryRules();
  private static final Rulebook FORMAT_8 = new Format8Rules();
  private static final Rulebook FORMAT_7 = new Format7Rules();
  private static final Rulebook FORMAT_6 = new Format6Rules();
  private static final Rulebook FORMAT_5 = new Format5Rules();
  private static final Rulebook FORMAT_2 = new Format2Rules();

  private Editions() {}

  public static Edition of(LedgerState ledger) {
    if (ledger.usesFormat9()) {
      return ledger.entryVersion() >= 5 ? TODAY : EARLY_ENTRIES;
    } else if (ledger.usesFormat8()) {
      return FORMAT_8;
    } else if (ledger.usesFormat7()) {
      return FORMAT_7;
    } else if (ledger.usesFormat6()) {
      return FORMAT_6;
    }
    return ledger.isUpgraded() ? FORMAT_5 : FORMAT_2;
  }
}
