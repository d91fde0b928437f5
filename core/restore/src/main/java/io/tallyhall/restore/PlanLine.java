package io.tallyhall.restore;

import io.tallyhall.api.PlanChange;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * A change of a plan that the old cluster acknowledged, as its sender logged it.
 *
 * @param timeMs when it was answered; for an apply, when the plan was no longer applying
 * @param version from its answer
 */
public record PlanLine(String place, PlanChange request, long sentAtMs, long timeMs, long version)
    implements LoggedChange.Timed {
  @Override
  public void write(ByteWriter out) {
    request.write(out.varint(sentAtMs).varint(timeMs).varint(version));
  }
}
