package io.tallyhall.ledger.rules;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Overruns;
import io.tallyhall.ledger.budget.WalletRoute;
import io.tallyhall.ledger.claims.Ask;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.claims.DenialGrounds;
import io.tallyhall.ledger.claims.Needs;
import io.tallyhall.ledger.command.Details;
import io.tallyhall.ledger.command.HoldTerms;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.state.Holds;
import io.tallyhall.ledger.state.LedgerState;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps calls and ends of holds behind the events and the other ends that were due before them.
 * Only home knows the events, so it judges every end that may have one in its way.
 *
 * <p>In a split workspace, work beyond a hold has no claim on room until it is billed. Home cannot
 * know what a range that is cut off has been told, so a call may go ahead of such a hold's end.
 */
public record ExpiryOrder(LedgerState ledger, Account account, long nowMs) {

  /** Whether something of that instant may be judged wrongly beside this range's expired holds. */
  boolean overtakesAHold(long atMs) {
    if (account.isShared()) {
      return overruns().areOverdue(atMs);
    }
    return Rulebook.of(ledger).hasWallets()
        && holds().hasOverdue(account.slot(), atMs)
        && (account.limitSet().hasWallets()
            || holds().overrunning().hasOverdue(account.slot(), atMs));
  }

  /** Whether a call of that instant must wait here until those holds have ended. */
  boolean waitsForAHold(Position key, Ask call, long atMs) {
    if (!overtakesAHold(atMs)) {
      return false;
    } else if (account.isShared()) {
      return overruns().holdUp(key, call, atMs);
    }
    // Expired holds keep their order, which spares each of them a visit of all grants.
    return call.endsByMs() <= nowMs
        || !IntStream.range(0, call.lineCount()).allMatch(line -> commutes(call, line));
  }

  /** For a sole holder: whether that line comes out the same before those holds and after them. */
  private boolean commutes(Ask call, int line) {
    int limit = call.limit(line);
    long overrun = ownOverruns().on(account.limitSet().limit(limit).meter());
    if (account.limitSet().walletOf(limit) == null) {
      return overrun == 0;
    }
    Allotment pool = call.share(account, line);
    long need = Math.max(0, call.need(account, line));
    return pool != null
        && !account.wallets().isBehind(limit, pool, nowMs)
        && account.order().hasOnePayerFor(limit, pool, need + overrun);
  }

  private ReportedExcesses overruns() {
    return Rulebook.of(ledger).excesses(ledger, account, nowMs);
  }

  private Overruns ownOverruns() {
    return holds().overrunning().of(account.slot());
  }

  /** The hold's end, with its instant. */
  Ask askToEnd(HoldTerms hold, @Nullable Cost work) {
    Ask ask = hold.askToEnd(work);
    return account.keepsOrder() ? ask.endingAt(holds().endOf(hold, nowMs)) : ask;
  }

  /** In a split workspace: whether the hold may end only by a claim. */
  public boolean needsAClaim(HoldTerms hold) {
    return isOrderedAtHome(hold)
        || (account.keepsOrder() && overruns().needHome(hold.limits(), nowMs));
  }

  private boolean isOrderedAtHome(HoldTerms hold) {
    return account.keepsOrder()
        && account.isShared()
        && (hold.expiresAtMs() <= nowMs
            || account.changeDueAtMs() <= nowMs
            || awaitsItsWallet(askToEnd(hold, null)));
  }

  private boolean awaitsItsWallet(Needs end) {
    return end.waitsForAWallet(account, nowMs);
  }

  /** Whether the hold's end must wait at its holder. */
  public boolean mustWait(HoldTerms hold, @Nullable Cost work) {
    long atMs = Math.min(nowMs, holds().endOf(hold, nowMs));
    if ((overtakesAHold(atMs)
            && waitsForAHold(hold.position(), hold.askToEnd(work), atMs)
            && !isOrderedAtHome(hold))
        || (!account.keepsOrder() && overruns().needHome(hold.limits(), atMs))) {
      return true;
    } else if (!account.keepsOrder()) {
      return false;
    } else if (account.isShared()) {
      return lacksItsPartysLimits(hold);
    }
    return awaitsAnEvent(hold, work);
  }

  /** The holder judges a subject or member itself, so it must have heard of an earlier change. */
  private boolean lacksItsPartysLimits(HoldTerms hold) {
    return account.changeDueAtMs() < holds().endOf(hold, nowMs)
        && account.limitSet().hasUnpooled()
        && !Details.partyOf(hold.details()).isNone();
  }

  /** For an end that must wait: whether more than other holds' ends is in its way. */
  public boolean awaitsAnEvent(HoldTerms hold, @Nullable Cost work) {
    Ask end = askToEnd(hold, work);
    return followsAnEvent(end, end.timeMs(), end.endsByMs() - 1) || awaitsItsWallet(end);
  }

  /** At home: whether the claim must be put off. */
  boolean mustWait(Claim claim, DenialGrounds grounds) {
    if (claim.kind() != Claim.Kind.SETTLEMENT
        && overtakesAHold(nowMs)
        && (!account.isShared() || overruns().holdUp(claim))) {
      return true;
    } else if (!account.keepsOrder()) {
      return false;
    } else if (claim.refund() != null) {
      return followsAnEvent(claim, claim.refund().billedAtMs(), claim.timeMs());
    } else if (!claim.namesItsEnd()) {
      return false;
    }
    return followsAnEvent(claim, claim.timeMs(), claim.endsByMs() - 1)
        || (account.isShared() && !grounds.followEarlierHolds() && hasRivals(claim));
  }

  /** At home: whether the hold's end may be counted by a wallet, which visits all its grants. */
  public boolean mayCallAWallet(HoldTerms hold) {
    Ask end = askToEnd(hold, hold.totals());
    for (int line = 0; line < end.lineCount(); line++) {
      Allotment own = end.share(account, line);
      int limit = end.limit(line);
      if (own == null
          || end.route(account, line, nowMs) != WalletRoute.BY_BUDGET
          || (!account.kind(limit).isSoft()
              && ownOverruns().on(account.limitSet().limit(limit).meter()) > own.free())) {
        return true;
      }
    }
    return false;
  }

  private boolean followsAnEvent(Needs needs, long afterMs, long throughMs) {
    for (int line = 0; line < needs.lineCount(); line++) {
      if (account.order().hasEventBetween(needs.limit(line), afterMs, throughMs)) {
        return true;
      }
    }
    return false;
  }

  /** An end in the open span that comes on time is like any new call, which has none. */
  private boolean hasRivals(Claim end) {
    boolean isLate = end.endsByMs() <= nowMs - Holds.GRACE_MS;
    for (int line = 0; line < end.lineCount(); line++) {
      boolean overruns = end.asked(account, line) > end.held(account, line);
      if ((isLate || end.route(account, line, nowMs) == WalletRoute.BY_WALLET)
          && !account.order().rivalsOf(end.limit(line), overruns).isEmpty()
          && !hasOnePayer(end, line)) {
        return true;
      }
    }
    return false;
  }

  private boolean hasOnePayer(Claim end, int line) {
    Allotment pool = end.share(account, line);
    long need = Math.max(0, end.need(account, line)) + overruns().on(end.limit(line));
    return pool != null && account.order().hasOnePayerFor(end.limit(line), pool, need);
  }

  private Holds holds() {
    return ledger.holds();
  }
}
