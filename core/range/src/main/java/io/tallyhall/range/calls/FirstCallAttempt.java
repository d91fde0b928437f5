package io.tallyhall.range.calls;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Plan;
import io.tallyhall.range.leader.RangeAttempt;
import io.tallyhall.range.plans.PlanFetcher;
import org.jspecify.annotations.Nullable;

/** A new key's call on a workspace that has never had a limit, and so gets the default plan. */
final class FirstCallAttempt extends KeyAttempt implements PlanFetcher.Waiter {
  private @Nullable String uncappedByPlan;

  FirstCallAttempt(KeyCalls calls, RangeAttempt attempt) {
    super(calls, attempt);
  }

  void begin() {
    calls.plans.defaultPlan().fetch(this);
  }

  /** A call that the plan would answer {@code no_limit} changes nothing. */
  @Override
  public void fetched(@Nullable Plan plan) {
    if (!stillOwned()) {
      return;
    }
    uncappedByPlan = plan == null ? null : plan.uncappedMeter(request.amounts());
    if (plan == null || uncappedByPlan != null) {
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
    return uncappedByPlan != null && limitSet().takesDefaultPlan()
        ? Replies.noLimit(uncappedByPlan)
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
