package io.tallyhall.ledger.rules;

import static java.util.Objects.requireNonNull;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.budget.WalletKeeper;
import io.tallyhall.ledger.budget.WalletRoute;
import io.tallyhall.ledger.budget.Wallets;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.claims.Needs;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.ledger.wallet.Wallet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Brings the calls on keys to home's wallets. The account must be ready to be changed. */
record WalletCalls(LedgerState ledger, Account account) {
  /** Whether the call needs a wallet, and the workspace has called those enough for one entry. */
  boolean awaitsTheNextEntry(Needs call) {
    return ledger.callAllowance().isSpentBy(account)
        && IntStream.range(0, call.lineCount())
            .anyMatch(line -> call.route(account, line, ledger.timeMs()) == WalletRoute.BY_WALLET);
  }

  /** Before a call is judged. False if it must wait; any count that it needs has been asked for. */
  boolean prepare(Needs call) {
    if (awaitsTheNextEntry(call)) {
      return false;
    }
    if (call.use() == Use.GROW && ledger.usesFormat9() && account.wallets().predateFormat9()) {
      // It lends a successor's room only in that format, which else comes with its next change.
      account.wallets().beginFormat9();
    }
    boolean isReady = true;
    boolean asksAWallet = false;
    for (int line = 0; line < call.lineCount(); line++) {
      WalletRoute route = call.route(account, line, ledger.timeMs());
      if (route == WalletRoute.BY_WALLET || route == WalletRoute.AFTER_A_COUNT) {
        requireNonNull(keeperOf(call.limit(line))).countOpenSpan();
      }
      asksAWallet |= route == WalletRoute.BY_WALLET;
      isReady &= !route.waits() && !isAheadOfTheClock(call, line);
    }
    if (asksAWallet && call.use() == Use.GROW) {
      // The wallets work out their room, even if that then refuses it. One charge covers them all,
      // and leaves enough for the claim that may follow in the same command.
      charge();
    }
    return isReady;
  }

  /**
   * Whether a hold needs more room after an expiry that another holder's clock has passed, and
   * home's has not. The credit would still pay. An end from before the expiry must go on, since the
   * expiry waits for it.
   */
  private boolean isAheadOfTheClock(Needs call, int line) {
    return call.use().isOnHold()
        && ledger.usesFormat8()
        && account.isShared()
        && account.wallets().isOvertaken(call.limit(line), ledger.timeMs())
        && !account.wallets().isOvertaken(call.limit(line), call.endsByMs() - 1)
        && call.need(account, line) > 0;
  }

  /**
   * Counts one line of a granted call, and returns whether the wallet was called. If any was,
   * {@link #finish} must follow the last line.
   *
   * @param inBudget enters it in this holder's allotment
   */
  boolean count(Needs call, int line, long overage, Runnable inBudget) {
    int limit = call.limit(line);
    WalletKeeper keeper = keeperOf(limit);
    WalletRoute route = call.route(account, line, ledger.timeMs());
    if (keeper != null && route == WalletRoute.BY_WALLET) {
      if (call.use() == Use.END_HOLD
          && (account.isShared() || call.endsByMs() <= ledger.timeMs())) {
        // It may hand credit back to the current period.
        new PastLooks(ledger).at(account, limit, Math.min(call.endsByMs() - 1, ledger.timeMs()));
      }
      if (isOfAnEndedHold(call, line, keeper)) {
        if (!(call instanceof Claim)) {
          countAsAnotherHolderWould(call, line, overage);
        }
        return false;
      }
      long hold = ledger.usesFormat9() ? call.hold() : Wallet.NO_HOLD;
      keeper.count(limit, call.timeMs(), hold, call.need(account, line) - overage, inBudget);
    } else {
      inBudget.run();
    }
    // A plain charge must leave the same state with a ChargeRows row as without.
    if (call instanceof Claim || route != WalletRoute.BY_BUDGET) {
      WalletKeeper.noteKey(account, limit, call.timeMs());
    }
    return route == WalletRoute.BY_WALLET;
  }

  /**
   * Before format 9, an old disk could bring back a hold whose end home has counted. Counting it
   * again threw, which stopped the range. So home leaves it to the recount that follows an upgrade.
   */
  private boolean isOfAnEndedHold(Needs call, int line, WalletKeeper keeper) {
    boolean ends = call.use() == Use.END_HOLD;
    return !ledger.usesFormat9()
        && (!(call instanceof Claim claim) || claim.talliesOn(account, call.limit(line)))
        && (ends || (call.use() == Use.GROW && call.need(account, line) > 0))
        && !keeper.takes(call.limit(line), call.timeMs(), ends ? -1 : 0);
  }

  /** The second end of another hold has taken this one's place. The recount needs its work. */
  private void countAsAnotherHolderWould(Needs call, int line, long overage) {
    Allotment own = account.touch(call.limit(line), call.timeMs());
    long held = call.held(account, line);
    long asked = call.asked(account, line);
    account.kind(call.limit(line)).countClaim(own, call.use(), held, asked, overage);
    own.tallyClaim(call.use(), held, asked, -1);
  }

  /** Likewise before a refund gives room back in that period. */
  boolean prepareRefund(Claim.Line line, long timeMs) {
    Allotment pool = account.peek(line.budget());
    WalletKeeper keeper = keeperOf(line.limit());
    return !account.wallets().hasLeft(line.limit(), line.period())
        && !account.wallets().isBehind(line.limit(), pool, timeMs)
        && (keeper == null
            || (!ledger.callAllowance().isSpentBy(account) && keeper.countOpenSpan()));
  }

  /** False if no wallet has that period. */
  boolean refund(int limit, long billedAtMs, long amount) {
    WalletKeeper keeper = keeperOf(limit);
    if (keeper == null || !account.wallets().keepsOpen(limit, account.peek(limit, billedAtMs))) {
      return false;
    }
    if (account.isShared()) {
      new PastLooks(ledger).at(account, limit, ledger.timeMs());
    }
    keeper.refund(limit, billedAtMs, amount);
    finish();
    return true;
  }

  void finish() {
    ledger.accounts().measure(account);
    charge();
  }

  private void charge() {
    Wallets wallets = account.wallets();
    ledger
        .callAllowance()
        .charge(account, ledger.usesFormat9() ? wallets.callWeight() : wallets.weight());
  }

  private @Nullable WalletKeeper keeperOf(int limit) {
    return WalletKeeper.of(account, account.limitSet().limit(limit), ledger.entryTimeMs());
  }
}
