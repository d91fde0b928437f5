package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.Set;

/**
 * Selects the periods that end at {@code fromMs} or later, and before {@code beforeMs}.
 *
 * @param name only of the limits with this name; empty for all
 * @param kinds only of the limits with such periods; empty for all
 */
public record UsageWindow(long fromMs, long beforeMs, String name, Set<PeriodKind> kinds) {
  public UsageWindow(long fromMs, long beforeMs, String name) {
    this(fromMs, beforeMs, name, Set.of());
  }

  public UsageWindow {
    Rules.checkInstant("ended_from", fromMs);
    Rules.checkInstant("ended_before", beforeMs);
    Rules.check(fromMs < beforeMs, "the window must end after it starts");
    if (!name.isEmpty()) {
      Rules.checkName("name", name);
    }
    kinds = Set.copyOf(kinds);
  }

  public boolean holds(long periodEndMs) {
    return fromMs <= periodEndMs && periodEndMs < beforeMs;
  }

  public boolean covers(String limitName) {
    return name.isEmpty() || name.equals(limitName);
  }

  public boolean covers(PeriodKind kind) {
    return kinds.isEmpty() || kinds.contains(kind);
  }

  /** Leaves out the kinds. */
  public void write(ByteWriter out) {
    out.varint(fromMs).varint(beforeMs).string(name);
  }

  public static UsageWindow read(ByteReader in) {
    return new UsageWindow(in.varint(), in.varint(), in.string());
  }

  public void writeWithKinds(ByteWriter out) {
    write(out);
    out.varint(kinds.size());
    kinds.stream().sorted().forEach(kind -> out.varint(kind.ordinal()));
  }

  public static UsageWindow readWithKinds(ByteReader in) {
    return new UsageWindow(
        in.varint(),
        in.varint(),
        in.string(),
        Set.copyOf(in.list(each -> each.oneOf(PeriodKind.values()))));
  }
}
