package io.tallyhall.client;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Rules;
import java.math.BigInteger;
import java.util.Map;

/** One model's prices, for a scope. The cluster sees only the amounts. */
public record Prices(String meter, String version, String model, Amounts perMillion) {
  private static final BigInteger MILLION = BigInteger.valueOf(1_000_000);

  public Prices {
    Rules.checkName("meter", meter);
    Rules.check(
        !perMillion.isEmpty() && !perMillion.has(meter),
        model + " must have prices, and none for " + meter + " itself");
  }

  /** Rounded up once, so it never falls as the totals rise. */
  public long cost(Amounts totals) {
    BigInteger millionths = BigInteger.valueOf(999_999);
    for (int i = 0; i < perMillion.size(); i++) {
      BigInteger total = BigInteger.valueOf(totals.get(perMillion.meter(i)));
      millionths = millionths.add(total.multiply(BigInteger.valueOf(perMillion.value(i))));
    }
    BigInteger cost = millionths.divide(MILLION);
    Rules.check(cost.bitLength() <= 53, "the cost must be at most 2^53 - 1");
    return cost.longValue();
  }

  /** With every kind that has a price, and the money. */
  Amounts applyTo(Amounts totals) {
    Map<String, Long> all = totals.toMap();
    perMillion.toMap().keySet().forEach(kind -> all.putIfAbsent(kind, 0L));
    all.put(meter, cost(totals));
    return Amounts.of(all);
  }

  void checkNotIn(Amounts counted) {
    Rules.check(!counted.has(meter), meter + " follows from the prices");
  }
}
