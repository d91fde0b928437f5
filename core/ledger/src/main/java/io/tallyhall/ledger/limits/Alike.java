package io.tallyhall.ledger.limits;

import org.jspecify.annotations.Nullable;

/**
 * Lets workspaces share what they have alike, such as a plan and its limits' names. It knows only
 * the values seen lately. Threads may race here, since a value never changes.
 */
final class Alike {
  private static final @Nullable Object[] RECENT = new Object[4_096];

  private Alike() {}

  /** An equal value, which is that one unless another is known. */
  @SuppressWarnings("unchecked")
  static <T> T shared(T value) {
    int hash = value.hashCode();
    int slot = (hash ^ hash >>> 16) & (RECENT.length - 1);
    Object known = RECENT[slot];
    if (known != null && known.equals(value)) {
      return (T) known;
    }
    RECENT[slot] = value;
    return value;
  }
}
