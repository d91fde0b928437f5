package io.tallyhall.ledger.earlier;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.PastChange;
import io.tallyhall.ledger.budget.ResizeRule;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.HoldTerms;
import io.tallyhall.ledger.command.WorkspaceCommand;
import io.tallyhall.ledger.limits.ChangeRule;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.rules.AlertRules;
import io.tallyhall.ledger.rules.LimitChanges;
import io.tallyhall.ledger.rules.LimitEditor;
import io.tallyhall.ledger.rules.ReportedExcesses;
import io.tallyhall.ledger.rules.WorkspaceChanges;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.ledger.subjects.Destination;
import io.tallyhall.ledger.subjects.SubjectRow;
import java.util.List;

/** Cluster format 6, which had plans, subjects and alerts, but no wallets. */
class Format6Rules extends Format7Rules {
  @Override
  public LimitChanges limitChanges(LedgerState ledger, Account account, Command.Change change) {
    return new Format6LimitChanges(ledger, account, change);
  }

  @Override
  public WorkspaceChanges workspaceChanges(
      LedgerState ledger, Account account, WorkspaceCommand command) {
    return new Format6WorkspaceChanges(ledger, account, command);
  }

  @Override
  public LimitEditor limitEditor(LedgerState ledger, Account account, ResizeRule rule) {
    return new Format6LimitEditor(ledger, account, rule);
  }

  @Override
  public ChangeRule changeRule() {
    return ChangeRule.FORMAT_6;
  }

  @Override
  public boolean hasWallets() {
    return false;
  }

  @Override
  public PastChange pastOf(Request request, Answer answer) {
    return new PastChange(PastChange.idOf(request), answer);
  }

  @Override
  public boolean followsASwitch(Account account, long timeMs) {
    return false;
  }

  @Override
  public boolean lacksItsParty(Account account, Command.RecordWork work) {
    return false;
  }

  @Override
  public Cost growthOf(HoldTerms hold, Cost size) {
    return hold.cost();
  }

  @Override
  public ReportedExcesses excesses(LedgerState ledger, Account account, long nowMs) {
    return ReportedExcesses.NONE;
  }

  @Override
  public boolean endsAtItsHolder(Claim claim, Verdict ofParty) {
    return false;
  }

  @Override
  public void boundOverage(Allotment share) {
    share.boundOverageAsEarlier(false);
  }

  @Override
  public boolean isWork(Use use) {
    return true;
  }

  @Override
  public List<Integer> limitsReachedBy(Command.Refund refund, LimitSet limitSet, long nowMs) {
    return refund.limits();
  }

  @Override
  public void countRefund(
      SubjectRow row, Account account, Claim.Line line, Claim.Refund work, long refundMs) {
    Limit limit = account.limitSet().limit(line.limit());
    Destination counted = Destination.of(account.limitSet(), limit, line.period());
    row.count(counted.limit(), counted.period(), work.in(limit, line.period()));
  }

  @Override
  public void tidy(SubjectRow row, LimitSet limitSet, long nowMs) {
    row.dropEndedOverrides(limitSet, nowMs, changeRule());
  }

  @Override
  public void shorten(SubjectRow row, LimitSet limitSet) {
    super.shorten(row, limitSet);
    row.squeeze(limitSet);
  }

  @Override
  public AlertRules alertRules(LedgerState ledger, Account home, long nowMs) {
    return new Format6AlertRules(ledger, home, nowMs);
  }

  @Override
  public boolean hasHadAlerts(Account account) {
    return false;
  }
}
