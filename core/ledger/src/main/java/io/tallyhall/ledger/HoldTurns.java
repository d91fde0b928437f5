package io.tallyhall.ledger;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.Evidence;
import io.tallyhall.ledger.claims.Ask;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.claims.Needs;
import io.tallyhall.ledger.limits.Cost;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps ends of holds, and refunds, behind the events that were due before them. Only home knows
 * those, so it judges every end that may have one in its way.
 */
public record HoldTurns(Holds holds, Account account, long nowMs) {
  /** The hold's end, with its instant. */
  Ask askToEnd(HoldTerms hold, @Nullable Cost work) {
    Ask ask = hold.askToEnd(work);
    return account.keepsOrder() ? ask.endingAt(holds.endOf(hold, nowMs)) : ask;
  }

  /** In a split workspace: whether the hold may end only by a claim. */
  public boolean needsAClaim(HoldTerms hold) {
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
    if (!account.keepsOrder()) {
      return false;
    } else if (account.isShared()) {
      return lacksItsPartysLimits(hold);
    }
    Ask end = askToEnd(hold, work);
    return followsAnEvent(end, end.timeMs(), end.endsByMs() - 1)
        || awaitsItsWallet(end)
        || (end.endsByMs() <= nowMs
            && followsAnotherHold(end, _ -> holds.hasOverdue(hold.position(), end.endsByMs())));
  }

  /** The holder judges a subject or member itself, so it must have heard of an earlier change. */
  private boolean lacksItsPartysLimits(HoldTerms hold) {
    return account.changeDueAtMs() < holds.endOf(hold, nowMs)
        && account.limitSet().hasUnpooled()
        && !Details.partyOf(hold.details()).isNone();
  }

  /** For an end that must wait: whether more than other holds' ends is in its way. */
  public boolean awaitsAnEvent(HoldTerms hold, @Nullable Cost work) {
    Ask end = askToEnd(hold, work);
    return followsAnEvent(end, end.timeMs(), end.endsByMs() - 1) || awaitsItsWallet(end);
  }

  /** At home: whether the claim must be put off. */
  boolean mustWait(Claim claim, Evidence evidence) {
    if (!account.keepsOrder()) {
      return false;
    } else if (claim.refund() != null) {
      return followsAnEvent(claim, claim.refund().billedAtMs(), claim.timeMs());
    } else if (!claim.namesItsEnd()) {
      return false;
    }
    return followsAnEvent(claim, claim.timeMs(), claim.endsByMs() - 1)
        || (account.isShared()
            && claim.endsByMs() <= nowMs - Holds.GRACE_MS
            && followsAnotherHold(
                claim,
                rival -> !account.knowsUsage(rival.limit(), rival.periodStartMs(), evidence)));
  }

  private boolean followsAnEvent(Needs needs, long afterMs, long throughMs) {
    for (int line = 0; line < needs.lineCount(); line++) {
      if (account.order().hasEventBetween(needs.limit(line), afterMs, throughMs)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Within an open span the order of ends changes no total, since what they free repays overage.
   * Otherwise it decides which hold gets the credit.
   */
  private boolean followsAnotherHold(Needs end, Predicate<Budget> mayHaveAnEarlierEnd) {
    for (int line = 0; account.limitSet().hasWallets() && line < end.lineCount(); line++) {
      if (account.order().rivalsOf(end.limit(line)).stream().anyMatch(mayHaveAnEarlierEnd)) {
        return true;
      }
    }
    return false;
  }
}
