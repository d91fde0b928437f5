package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.List;

/**
 * A plan as it is stored.
 *
 * @param skipped how many workspaces could not take it in the last apply
 */
public record PlanView(Plan plan, boolean isDefault, boolean applying, long skipped)
    implements Answer.OfCustomers {
  public PlanView with(List<PlanLimit> limits) {
    return new PlanView(plan.with(limits), isDefault, applying, skipped);
  }

  public void write(ByteWriter out) {
    plan.write(out);
    out.bool(isDefault).bool(applying).varint(skipped);
  }

  public static PlanView read(ByteReader in) {
    return new PlanView(Plan.read(in), in.bool(), in.bool(), in.varint());
  }
}
