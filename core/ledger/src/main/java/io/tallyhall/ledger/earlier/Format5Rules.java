package io.tallyhall.ledger.earlier;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.ResizeRule;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.limits.LimitSet;

/** Cluster formats 3 to 5. */
class Format5Rules extends Format6Rules {
  @Override
  public ResizeRule resizeRule() {
    return ResizeRule.CUT_STOPS;
  }

  @Override
  public void noteLag(Account holder, LimitSet newer, long nowMs) {}

  @Override
  public boolean namesAReplacedLimit(LimitSet limitSet, Claim claim) {
    return false;
  }
}
