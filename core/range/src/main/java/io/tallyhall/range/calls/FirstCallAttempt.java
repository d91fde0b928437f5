package io.tallyhall.range.calls;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Plan;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.range.leader.RangeAttempt;
import io.tallyhall.range.plans.PlanFetcher;
import org.jspecify.annotations.Nullable;

/** A new key's call on a workspace that has never had a limit, and so gets the default plan. */
final class FirstCallAttempt extends KeyAttempt implements PlanFetcher.Waiter {
  private @Nullable Answer refusedByPlan;

  FirstCallAttempt(KeyCalls calls, RangeAttempt attempt) {
    super(calls, attempt);
  }

  void begin() {
    calls.plans.defaultPlan().fetch(attempt.position().firstOfWorkspace(), this);
  }

  /** A call that the plan would answer {@code no_limit} or {@code invalid} changes nothing. */
  @Override
  public void fetched(@Nullable Plan plan) {
    if (!stillOwned()) {
      return;
    }
    Account account = term.ledger().accounts().find(attempt.position(), request.workspace());
    refusedByPlan =
        plan == null || (account != null && !account.limitSet().takesDefaultPlan())
            ? null
            : Replies.refusalByLimits(request, FirstCheck.limitsBy(plan, account, term));
    if (plan == null || refusedByPlan != null) {
      propose(null);
    } else {
      calls
          .plans
          .defaultPlan()
          .give(plan, attempt.position().firstOfWorkspace(), request.workspace(), this::goOn);
    }
  }

  @Override
  @Nullable Answer refusalByLimits() {
    return refusedByPlan != null && limitSet().takesDefaultPlan()
        ? refusedByPlan
        : super.refusalByLimits();
  }

  private void goOn(@Nullable Answer refusal) {
    if (refusal == null) {
      startOver();
    } else {
      reply(refusal);
    }
  }
}
