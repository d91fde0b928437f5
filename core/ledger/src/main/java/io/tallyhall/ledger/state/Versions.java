package io.tallyhall.ledger.state;

import io.tallyhall.api.Answer;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks the {@code if_version} and {@code if_limits} of a change. */
public final class Versions {
  private Versions() {}

  public static @Nullable Answer conflict(@Nullable Long wanted, long version) {
    return wanted == null || wanted == version
        ? null
        : new Answer.Conflict("if_version is " + wanted + ", but the version is " + version, null);
  }

  public static @Nullable Answer conflict(@Nullable Map<String, Long> wanted, LimitSet limits) {
    if (wanted == null) {
      return null;
    }
    Map<String, Long> versions = new TreeMap<>();
    limits.live().forEach(limit -> versions.put(limit.name(), limit.version()));
    return versions.equals(wanted)
        ? null
        : new Answer.Conflict("if_limits differs from the limits' versions, " + versions, null);
  }
}
