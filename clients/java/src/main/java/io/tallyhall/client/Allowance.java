package io.tallyhall.client;

import io.tallyhall.api.Amounts;
import java.util.HashMap;
import java.util.Map;

/** The shares of the cap on unchecked work that scopes have taken, by their keys. */
final class Allowance {
  private static final int MAX_SCOPES = 100_000;

  private final Amounts atMost;
  private final Map<String, Amounts> shares = new HashMap<>();
  private final long[] taken;

  Allowance(Amounts atMost) {
    this.atMost = atMost;
    taken = new long[atMost.size()];
  }

  boolean capsAnyOf(Amounts amounts) {
    return amounts.toMap().keySet().stream().anyMatch(atMost::has);
  }

  synchronized boolean take(String key, Amounts more) {
    for (int i = 0; i < taken.length; i++) {
      if (more.get(atMost.meter(i)) > Math.max(0, atMost.value(i) - taken[i])) {
        return false;
      }
    }
    if (shares.size() >= MAX_SCOPES && !shares.containsKey(key)) {
      return false;
    }
    Amounts share = shares.getOrDefault(key, Amounts.NONE);
    resize(key, atMost.map((meter, cap) -> share.get(meter) + more.get(meter)));
    return true;
  }

  /** To the work that was really done, whether or not it fits. */
  synchronized void resize(String key, Amounts share) {
    giveBack(key);
    shares.put(key, share);
    count(share, 1);
  }

  synchronized void raiseTo(String key, Amounts work) {
    resize(key, work.atLeast(shares.getOrDefault(key, Amounts.NONE)));
  }

  synchronized void lowerTo(String key, Amounts work) {
    Amounts share = shares.get(key);
    if (share != null) {
      resize(key, share.map((meter, taken) -> Math.min(taken, work.get(meter))));
    }
  }

  /** A share that is larger than a bill waits for its scope's next one. */
  synchronized void billed(String key, Amounts totals) {
    if (shares.getOrDefault(key, Amounts.NONE).beyond(totals).isZero()) {
      giveBack(key);
    }
  }

  synchronized void giveBack(String key) {
    Amounts share = shares.remove(key);
    if (share != null) {
      count(share, -1);
    }
  }

  private void count(Amounts share, int sign) {
    for (int i = 0; i < taken.length; i++) {
      taken[i] += sign * share.get(atMost.meter(i));
    }
  }
}
