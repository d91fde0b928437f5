package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * Selects the periods that end at {@code fromMs} or later, and before {@code beforeMs}.
 *
 * @param name only of the limits with this name; empty for all
 */
public record UsageWindow(long fromMs, long beforeMs, String name) {
  public UsageWindow {
    Rules.checkInstant("ended_from", fromMs);
    Rules.checkInstant("ended_before", beforeMs);
    Rules.check(fromMs < beforeMs, "the window must end after it starts");
    if (!name.isEmpty()) {
      Rules.checkName("name", name);
    }
  }

  public boolean holds(long periodEndMs) {
    return fromMs <= periodEndMs && periodEndMs < beforeMs;
  }

  public boolean covers(String limitName) {
    return name.isEmpty() || name.equals(limitName);
  }

  public void write(ByteWriter out) {
    out.varint(fromMs).varint(beforeMs).string(name);
  }

  public static UsageWindow read(ByteReader in) {
    return new UsageWindow(in.varint(), in.varint(), in.string());
  }
}
