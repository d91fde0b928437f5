package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/** One limit of a {@link Plan}: what a PUT of it would give. */
public record PlanLimit(String name, LimitSpec spec, long size) {
  public PlanLimit {
    Rules.checkName("each name in limits", name);
    Rules.checkAmount("limit", size);
  }

  public PlanLimit with(LimitSpec other) {
    return new PlanLimit(name, other, size);
  }

  void write(ByteWriter out) {
    spec.write(out.string(name));
    out.varint(size);
  }

  static PlanLimit read(ByteReader in) {
    return new PlanLimit(in.string(), LimitSpec.read(in), in.varint());
  }
}
