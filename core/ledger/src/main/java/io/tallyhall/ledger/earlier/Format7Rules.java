package io.tallyhall.ledger.earlier;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.PastChange;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.rules.ReportedExcesses;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.ledger.subjects.SubjectRow;

/** Cluster format 7, of release 0.7. Its other differences are where the rules ask for format 8. */
class Format7Rules extends Format8Rules {
  @Override
  public PastChange pastOf(Request request, Answer answer) {
    return request instanceof Request.Grant && answer instanceof Answer.Granted
        ? super.pastOf(request, answer)
        : new PastChange(PastChange.idOf(request), answer);
  }

  @Override
  public ReportedExcesses excesses(LedgerState ledger, Account account, long nowMs) {
    return account.isShared() ? new Format7Overruns(ledger, account, nowMs) : ReportedExcesses.NONE;
  }

  @Override
  public void shorten(SubjectRow row, LimitSet limitSet) {
    row.forgetMembersName();
  }

  @Override
  public void boundOverage(Allotment share) {
    share.boundOverageAsEarlier(true);
  }

  @Override
  public void boundAbsorbed(Account home) {
    for (Limit limit : home.limitSet().limits()) {
      home.periods(limit.id()).unpacked().forEach(this::boundOverage);
    }
  }
}
