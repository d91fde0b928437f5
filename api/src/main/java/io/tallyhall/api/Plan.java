package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Limits that many workspaces get together.
 *
 * @param limits by name; none in the answer to a deletion or an apply
 * @param version rises with every change of any plan; 0 until it is stored
 */
public record Plan(String name, List<PlanLimit> limits, boolean itemise, long version) {
  public static final int MAX_LIMITS = 64;

  public Plan {
    Rules.checkName("plan", name);
    Rules.checkRange("the number of limits", limits.size(), 0, MAX_LIMITS);
    limits = limits.stream().sorted(Comparator.comparing(PlanLimit::name)).toList();
    for (int i = 1; i < limits.size(); i++) {
      Rules.check(
          !limits.get(i - 1).name().equals(limits.get(i).name()),
          "each name in limits must be given only once");
    }
  }

  public static Plan of(String name, PlanLimit... limits) {
    return new Plan(name, List.of(limits), false, 0);
  }

  public Plan withVersion(long newVersion) {
    return new Plan(name, limits, itemise, newVersion);
  }

  public Plan with(List<PlanLimit> others) {
    return new Plan(name, others, itemise, version);
  }

  public @Nullable PlanLimit limit(String limitName) {
    return limits.stream().filter(limit -> limit.name().equals(limitName)).findAny().orElse(null);
  }

  public void write(ByteWriter out) {
    out.string(name).list(limits, PlanLimit::write).bool(itemise).varint(version);
  }

  public static Plan read(ByteReader in) {
    return new Plan(in.string(), in.list(PlanLimit::read), in.bool(), in.varint());
  }
}
