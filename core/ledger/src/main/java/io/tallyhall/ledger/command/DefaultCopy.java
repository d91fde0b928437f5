package io.tallyhall.ledger.command;

import io.tallyhall.api.Plan;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * One range's copy of the default plan.
 *
 * @param number higher for a later copy
 * @param plan null if there is no default
 * @param isEverywhere every range with a workspace's home has this copy, or a later one
 */
public record DefaultCopy(long number, @Nullable Plan plan, boolean isEverywhere) {
  /** Says nothing of the default, since an earlier release may have set one. */
  public static final DefaultCopy NONE = new DefaultCopy(0, null, true);

  public boolean supersedes(DefaultCopy other) {
    return number > other.number || (number == other.number && isEverywhere);
  }

  public void write(ByteWriter out) {
    out.varint(number).optional(plan, Plan::write).bool(isEverywhere);
  }

  public static DefaultCopy read(ByteReader in) {
    return new DefaultCopy(in.varint(), in.optional(Plan::read), in.bool());
  }
}
