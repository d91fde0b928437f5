package io.tallyhall.ledger.budget;

import io.tallyhall.ledger.limits.WalletMark;

/** How one holder may decide a call on one limit, as far as the limit's wallet goes. */
public enum WalletRoute {
  /** By its budget. The wallet, if there is one, counts it later as part of a sum. */
  BY_BUDGET,
  /**
   * Home may allow what surely fits the size, though the wallet has yet to reach the key's time.
   */
  WITHIN_SIZE,
  /** The wallet says what fits, and counts this call by itself. */
  BY_WALLET,
  /** Not until the other holders have told their usage. */
  AFTER_A_COUNT,
  /** Not here, or not until an earlier event has applied. */
  NOT_YET;

  /**
   * @param keyMs when the key was admitted
   * @param atMs the instant of this call
   * @param need as {@link LimitKind#need} gives it
   */
  public static WalletRoute of(
      Account account, int limit, Allotment own, Use use, long keyMs, long atMs, long need) {
    WalletMark mark = account.limitSet().walletOf(limit);
    if (mark == null) {
      return BY_BUDGET;
    } else if (!account.isHome()) {
      boolean isOpen =
          use.isOnHold()
              ? mark.openFromMs() <= keyMs && atMs < mark.dueAtMs()
              : keyMs < mark.creditEndsAtMs();
      return isOpen && !own.isGathered() ? BY_BUDGET : NOT_YET;
    }
    Tally.Stage stage = own.peekTally().stage;
    if (stage == Tally.Stage.ABSENT && !account.wallets().isAhead(limit, own)) {
      return !use.isOnHold() && account.wallets().isBehindACut(limit, own) ? NOT_YET : BY_BUDGET;
    } else if (stage == Tally.Stage.ABSENT || mark.dueAtMs() <= atMs) {
      return atMs < own.period().endMs()
          ? aheadOfTheWallet(account, limit, mark, stage, keyMs, atMs)
          : NOT_YET;
    } else if (stage == Tally.Stage.OPEN
        && (use.isAdmission() || need <= own.free())
        && (!use.isOnHold()
            || mark.openFromMs() <= keyMs
            || account.wallets().isInOpenSpan(limit, own, keyMs))) {
      return BY_BUDGET;
    }
    return account.wallets().knowsOpenSpan(limit) ? BY_WALLET : AFTER_A_COUNT;
  }

  /** What only the size pays for comes out the same before an event and after it. */
  private static WalletRoute aheadOfTheWallet(
      Account home, int limit, WalletMark mark, Tally.Stage stage, long keyMs, long atMs) {
    if (home.kind(limit).isSoft()) {
      return stage == Tally.Stage.ABSENT && atMs < mark.creditEndsAtMs() ? WITHIN_SIZE : NOT_YET;
    }
    return stage == Tally.Stage.ABSENT
            || (stage == Tally.Stage.OPEN
                && home.isShared()
                && Math.max(mark.dueAtMs(), mark.openFromMs()) <= keyMs)
        ? WITHIN_SIZE
        : NOT_YET;
  }

  public boolean waits() {
    return this == AFTER_A_COUNT || this == NOT_YET;
  }
}
