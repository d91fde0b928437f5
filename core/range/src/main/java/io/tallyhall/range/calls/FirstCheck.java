package io.tallyhall.range.calls;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Request;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.limits.ChangeRule;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.limits.Transition;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.PeriodOpener;
import io.tallyhall.range.leader.RangeAttempt;
import io.tallyhall.range.leader.ReadStep;
import io.tallyhall.range.plans.PlanFetcher;
import org.jspecify.annotations.Nullable;

/**
 * A check on a workspace that has never had a limit. It answers as a first call would, and enrols
 * nobody.
 */
record FirstCheck(LeaderTerm term, RangeAttempt attempt, Request.Decide request)
    implements PlanFetcher.Waiter {
  @Override
  public void fetched(@Nullable Plan plan) {
    if (term.pipeline().owns(attempt.position()) && term.time().isKnown()) {
      ReadStep.submit(term, attempt, () -> answer(plan));
    } else {
      startOver();
    }
  }

  private @Nullable Answer answer(@Nullable Plan plan) {
    Account account = term.ledger().accounts().find(attempt.position(), request.workspace());
    if (account != null && !account.limitSet().takesDefaultPlan()) {
      startOver();
      return null;
    }
    long nowMs = term.ledger().timeMs();
    LimitSet unused = limitsBy(plan, account, term);
    Answer refusal = Replies.refusalByLimits(request, unused);
    if (refusal != null) {
      return refusal;
    }
    return unused.isSuspended() ? Answer.Denied.bySuspension(nowMs, false) : judge(unused, nowMs);
  }

  /** Those that the workspace would have once it had got that default plan. */
  static LimitSet limitsBy(@Nullable Plan plan, @Nullable Account account, LeaderTerm term) {
    LimitSet limits = account == null ? LimitSet.EMPTY : account.limitSet();
    if (plan != null) {
      long nowMs = term.ledger().timeMs();
      for (PlanLimit put :
          Transition.ofDefault(ChangeRule.of(term.node().clusterFormat()), limits, plan).puts()) {
        limits = limits.with(limits.afterPut(put.name(), put.spec(), put.size(), nowMs));
      }
    }
    return limits;
  }

  private Answer judge(LimitSet limits, long nowMs) {
    Answer.Denied denial = null;
    for (PlanLimit limit : limits.live().stream().map(Limit::terms).toList()) {
      if (request.amounts().get(limit.spec().meter()) > limit.size()) {
        Period period = term.periods().find(null, limit);
        if (period == null) {
          return term.refusals().busy(PeriodOpener.unknownZone(limit.spec()));
        } else if (denial == null || period.endMs() > denial.resetsAtMs()) {
          denial =
              new Answer.Denied(nowMs, limit.name(), period.endMs(), false)
                  .of(request.party(), limit.spec().per());
        }
      }
    }
    return denial != null ? denial : new Answer.Allowed(nowMs, null, false);
  }

  @Override
  public void refuse(String reason) {
    term.refusals().busy(attempt, reason);
  }

  @Override
  public void startOver() {
    term.node().redispatch(attempt);
  }
}
