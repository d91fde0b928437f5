package io.tallyhall.ledger.backup;

import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Rules;
import io.tallyhall.ledger.budget.Pool;
import java.util.Map;
import java.util.TreeMap;

/** What one period allows, as the changes since the backup are made again by home's rules. */
final class PeriodLimit {
  private final Map<String, Long> grants;
  private long size;
  private long cap;

  /** The cap if no cut had taken anything. A cut stopped somewhere between the two. */
  private long uncut;

  PeriodLimit(long size, long cap, long uncut, Map<String, Long> grants) {
    this.size = size;
    this.cap = cap;
    this.uncut = Math.max(cap, uncut);
    this.grants = new TreeMap<>(grants);
  }

  long cap() {
    return cap;
  }

  long uncut() {
    return uncut;
  }

  Pool pool() {
    return new Pool(size, cap, 0, 0, grants);
  }

  /** The old cluster had room for that much, so no cut went below it. */
  void noteRoomFor(long amount) {
    cap = Math.clamp(amount, cap, uncut);
  }

  /** A cut stops at {@code taken}, and no other change lowers the cap. */
  void resize(long newSize, long taken) {
    cap = Math.max(newSize < size ? Math.min(cap, taken) : cap, pool().capFor(newSize));
    uncut = Math.max(uncut, cap);
    size = newSize;
  }

  /** For a change before the period began. */
  void beginWith(long newSize) {
    size = newSize;
    cap = pool().capFor(newSize);
    uncut = cap;
  }

  void grant(String key, long amount) {
    if (grants.size() == Pool.MAX_GRANTS) {
      throw new InvalidRequestException(
          "a limit may have " + Pool.MAX_GRANTS + " grants in one period");
    }
    grants.put(key, amount);
    cap = Math.min(cap + amount, Rules.MAX_AMOUNT);
    uncut = Math.min(uncut + amount, Rules.MAX_AMOUNT);
  }
}
