package io.tallyhall.restore;

import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import java.util.HashMap;
import java.util.Map;

/** Tells which lines of a log only repeat an earlier change under its key. */
final class Resends {
  private final Map<Request.LimitChange, Long> madeAtMs = new HashMap<>();

  /** For each line, in order of time. A key that may have been forgotten counts as new. */
  boolean isResend(Request.LimitChange change, long timeMs) {
    Long firstMs = change.key().isEmpty() ? null : madeAtMs.get(change);
    if (firstMs != null && timeMs - firstMs < Rules.MAX_TTL_MS) {
      return true;
    }
    madeAtMs.put(change, timeMs);
    return false;
  }
}
