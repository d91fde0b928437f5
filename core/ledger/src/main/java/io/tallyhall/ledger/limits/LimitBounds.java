package io.tallyhall.ledger.limits;

import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Refuses a PUT for which a limit set has no room. From cluster format 7. */
public final class LimitBounds {
  /**
   * A holder logs the whole set in one entry. This is half the longest, which leaves room for the
   * live limits to be resized and deleted.
   */
  private static final int MOST_BYTES = 4 << 20;

  private final LimitSet limitSet;
  private final boolean isFull;

  public LimitBounds(LimitSet limitSet) {
    this.limitSet = limitSet;
    isFull = bytesOf(limitSet) > MOST_BYTES;
  }

  public static int bytesOf(LimitSet limitSet) {
    ByteWriter out = new ByteWriter();
    limitSet.write(out);
    return out.size();
  }

  /** Why the set cannot take that PUT, or null. */
  public @Nullable String refusal(PlanLimit put) {
    Limit same = limitSet.find(put.name(), put.spec());
    if (isFull && (same == null || !same.live())) {
      return "a workspace's limits may take " + (MOST_BYTES >> 20) + " MiB, deleted ones included";
    }
    return null;
  }
}
