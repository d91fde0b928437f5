package io.tallyhall.ledger.wallet;

import io.tallyhall.ledger.limits.CounterKey;
import io.tallyhall.ledger.limits.Period;

/**
 * One period of one limit, as it is put.
 *
 * @param rollover the balance up to which its unused size rolls over
 */
public record Terms(int limit, Period period, long size, boolean soft, long rollover) {
  public CounterKey key() {
    return new CounterKey(limit, period.endMs());
  }
}
