package io.tallyhall.range.reference;

import java.util.List;
import java.util.stream.Collectors;

/** A limit's {@code alert_at} and {@code alert_below}. */
public record Alerting(List<Integer> at, long below) {
  public static final Alerting NONE = new Alerting(List.of(), 0);

  boolean isOn() {
    return !equals(NONE);
  }

  @Override
  public String toString() {
    return at.stream().map(percent -> " at " + percent).collect(Collectors.joining())
        + (below > 0 ? " below " + below : "");
  }
}
