package io.tallyhall.ledger.command;

import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanView;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * A plan, and its last apply.
 *
 * @param applied the plan as it was when it was last applied; null if it never was
 * @param run names the apply that is under way; 0 if none is
 */
public record StoredPlan(
    Plan plan, boolean isDefault, @Nullable Plan applied, long run, long skipped) {
  public PlanView view() {
    return new PlanView(plan, isDefault, run != 0, skipped);
  }

  public StoredPlan with(Plan content, boolean nowDefault) {
    return new StoredPlan(content, nowDefault, applied, run, skipped);
  }

  void write(ByteWriter out) {
    plan.write(out);
    out.bool(isDefault).optional(applied, Plan::write).varint(run).varint(skipped);
  }

  static StoredPlan read(ByteReader in) {
    var stored =
        new StoredPlan(Plan.read(in), in.bool(), in.optional(Plan::read), in.varint(), in.varint());
    if (stored.run != 0 && stored.applied == null) {
      throw new MalformedException("an apply has no plan");
    }
    return stored;
  }
}
