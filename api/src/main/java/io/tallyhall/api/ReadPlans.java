package io.tallyhall.api;

import org.jspecify.annotations.Nullable;

/** One plan, answered by its {@link PlanView}, or with null all, answered by a {@link PlanList}. */
public record ReadPlans(@Nullable String plan) implements Request.CustomerRead {
  public ReadPlans {
    if (plan != null) {
      Rules.checkName("plan", plan);
    }
  }

  @Override
  public String workspace() {
    return PlanChange.NEIGHBOUR;
  }
}
