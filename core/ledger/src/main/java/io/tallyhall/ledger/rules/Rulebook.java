package io.tallyhall.ledger.rules;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.AccountShares;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.LimitKind;
import io.tallyhall.ledger.budget.PastChange;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.budget.ResizeRule;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.Details;
import io.tallyhall.ledger.command.HoldTerms;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.command.WorkspaceCommand;
import io.tallyhall.ledger.limits.Blame;
import io.tallyhall.ledger.limits.ChangeRule;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.state.Debts;
import io.tallyhall.ledger.state.Edition;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.ledger.subjects.SubjectRow;
import java.util.List;

/**
 * Today's version of each rule that an earlier cluster format had otherwise. A logged command keeps
 * its meaning, so a ledger of such a format gets a subclass from the package {@code earlier}.
 */
public class Rulebook implements Edition {
  private final OldCredit oldCredit;

  public Rulebook(OldCredit oldCredit) {
    this.oldCredit = oldCredit;
  }

  /** The state holds it under a narrower type, since it must not know the rules. */
  public static Rulebook of(LedgerState ledger) {
    return (Rulebook) ledger.edition();
  }

  public OldCredit oldCredit() {
    return oldCredit;
  }

  // Changes of limits and workspaces

  public LimitChanges limitChanges(LedgerState ledger, Account account, Command.Change change) {
    return new LimitChanges(ledger, account, change);
  }

  public WorkspaceChanges workspaceChanges(
      LedgerState ledger, Account account, WorkspaceCommand command) {
    return new WorkspaceChanges(ledger, account, command);
  }

  public LimitEditor limitEditor(LedgerState ledger, Account account, ResizeRule rule) {
    return new LimitEditor(ledger, account, rule);
  }

  @Override
  public ChangeRule changeRule() {
    return ChangeRule.FORMAT_9;
  }

  public ResizeRule resizeRule() {
    return ResizeRule.CUT_FALLS;
  }

  /** Whether credit goes into wallets, and expiries and changes keep their order. */
  public boolean hasWallets() {
    return true;
  }

  /** What is kept of a change, to answer its copies. */
  public PastChange pastOf(Request request, Answer answer) {
    return request instanceof Request.Grant grant && answer instanceof Answer.Granted made
        ? PastChange.ofGrant(made.amount(), grant.expiresAtMs(), made.periodStartMs())
        : PastChange.ofWhole(request, answer);
  }

  /** Away from home, just before it adopts that limit set. */
  public void noteLag(Account holder, LimitSet newer, long nowMs) {
    holder.noteLag(newer, nowMs, changeRule());
  }

  // Calls on keys

  /** Whether a new key must wait for the next millisecond, since a limit came or went in this. */
  public boolean followsASwitch(Account account, long timeMs) {
    return account.hasSwitchedAt(timeMs);
  }

  /** The limits may have changed since the leader checked the record. */
  public boolean lacksItsParty(Account account, Command.RecordWork work) {
    return work.link() == null
        && account.limitSet().needingMoreThan(Details.partyOf(work.details()), work.cost()) != null;
  }

  public Blame blame(LedgerState ledger) {
    return Blame.LAST_TO_RESET;
  }

  public KeyRecord asStored(KeyRecord record) {
    return record;
  }

  /** The part of a hold's new size that needs room. */
  public Cost growthOf(HoldTerms hold, Cost size) {
    return size.beyond(hold.cost()).withoutZeros();
  }

  /**
   * Whether room on the limit that admitted a hold may be room on that live one too. The growth's
   * judges then ask whether the one has really gone on from the other. A soft one never lacks room.
   */
  public boolean standsFor(Limit admitting, Limit live) {
    return admitting.id() == live.id()
        || LimitKind.ofOneCounter(live.spec()).isSoft()
        || (admitting.name().equals(live.name())
            && admitting.spec().sharesItsSizeWith(live.spec()));
  }

  /** Of a commit beyond its hold. */
  public Cost workToJudge(
      LedgerState ledger,
      Account account,
      HoldTerms hold,
      Cost asked,
      Command.Commit.Form form,
      Proof proof) {
    return asked;
  }

  public ReportedExcesses excesses(LedgerState ledger, Account account, long nowMs) {
    return ReportedExcesses.NONE;
  }

  // Claims and overage

  /** Whether the verdict of a claim's subject or member leaves nothing for home to judge. */
  public boolean endsAtItsHolder(Claim claim, Verdict ofParty) {
    return claim.kind() == Claim.Kind.GROWTH && ofParty.kind() == Verdict.Kind.DENIED;
  }

  /** A plan may have put other limits in its place, so new work must be claimed on those. */
  public boolean namesAReplacedLimit(LimitSet limitSet, Claim claim) {
    for (int line = 0; limitSet.settings().plan() != null && line < claim.lineCount(); line++) {
      if (!limitSet.limit(claim.limit(line)).live()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether a late verdict's key is remembered from its copy on, a hold may end in a period that
   * home has forgotten, and a commit that is short stays with its hold.
   */
  public boolean allowsForOutages(LedgerState ledger) {
    return true;
  }

  /** Whether overage is among home's {@link Debts}. */
  public boolean owesOverage() {
    return true;
  }

  @Override
  public void boundOverage(Allotment share) {}

  @Override
  public void boundAbsorbed(Account home) {
    AccountShares.boundKnownWork(home);
  }

  // Subjects and members

  /** Whether that use of a soft limit counts as work at once. */
  public boolean isWork(Use use) {
    return !use.holds();
  }

  /** The limits whose current periods a refund needs. */
  public List<Integer> limitsReachedBy(Command.Refund refund, LimitSet limitSet, long nowMs) {
    return PartyRefunds.withHeirs(limitSet, refund.limits(), nowMs);
  }

  public void countRefund(
      SubjectRow row, Account account, Claim.Line line, Claim.Refund work, long refundMs) {
    PartyRefunds.count(row, account, account.limitSet().limit(line.limit()), work, refundMs);
  }

  public void tidy(SubjectRow row, LimitSet limitSet, long nowMs) {
    // A counter that moves on is first repaid by its own size, which may be an ended override.
    row.follow(limitSet);
    row.dropEndedOverrides(limitSet, nowMs, changeRule());
  }

  @Override
  public void shorten(SubjectRow row, LimitSet limitSet) {}

  // Alerts

  public AlertRules alertRules(LedgerState ledger, Account home, long nowMs) {
    return new AlertRules(ledger, home, nowMs);
  }

  /** A refund may open another period of a limit that has been replaced or deleted. */
  public boolean hasHadAlerts(Account account) {
    return account.limitSet().remembered().stream().anyMatch(Limit::hasAlerts);
  }
}
