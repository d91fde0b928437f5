package io.tallyhall.ledger.earlier;

import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.limits.ChangeRule;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.subjects.SubjectRow;

/** Cluster format 8, of release 0.8. Its other differences are where the rules ask for format 9. */
class Format8Rules extends EarlyEntryRules {

  @Override
  public ChangeRule changeRule() {
    return ChangeRule.FORMAT_7;
  }

  @Override
  public void shorten(SubjectRow row, LimitSet limitSet) {
    row.forgetMembersSubject();
  }

  @Override
  public boolean namesAReplacedLimit(LimitSet limitSet, Claim claim) {
    return limitSet.settings().plan() != null
        && claim.lines().stream()
            .map(line -> limitSet.limit(line.limit()))
            .anyMatch(limit -> !limit.live() && limitSet.live(limit.name()) != null);
  }

  @Override
  public boolean standsFor(Limit admitting, Limit live) {
    return admitting.id() == live.id();
  }
}
