package io.tallyhall.ledger.state;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.limits.ChangeRule;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.subjects.SubjectRow;

/** The rules of one cluster format, as far as the parts of the state apply them themselves. */
public interface Edition {
  ChangeRule changeRule();

  /** Follows whatever adds overage to a budget. */
  void boundOverage(Allotment share);

  /** After a home has taken in another holder of its workspace. */
  void boundAbsorbed(Account home);

  /** Before a subject's row is stored. */
  void shorten(SubjectRow row, LimitSet limitSet);
}
