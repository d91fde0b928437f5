package io.tallyhall.ledger.wallet;

import io.tallyhall.api.Rules;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Of a group of live grants, those that have something left, and the sum of that. */
final class Payers {
  private static final int LOW_BITS = 32;
  private static final long LOW_MASK = (1L << LOW_BITS) - 1;
  private static final long MOST = 4 * Rules.MAX_AMOUNT;

  /** In the order of paying. */
  final NavigableSet<Source> available = new TreeSet<>();

  /** With those that are spent. */
  int plainGrants;

  int members;

  /** Thousands of huge grants pass a long. */
  private long high;

  private long low;

  /** {@code sign} is 1 if it joins, and -1 if it leaves. */
  void count(Source source, int sign) {
    members += sign;
    plainGrants += source.kind == Source.Kind.PLAIN_GRANT ? sign : 0;
    change(source, sign > 0 ? 0 : source.available(), sign > 0 ? source.available() : 0);
  }

  void change(Source source, long before, long after) {
    high += (after >>> LOW_BITS) - (before >>> LOW_BITS);
    low += (after & LOW_MASK) - (before & LOW_MASK);
    if (before == 0 && after > 0) {
      available.add(source);
    } else if (before > 0 && after == 0) {
      available.remove(source);
    }
  }

  /** It stops well above the greatest amount. */
  long sum() {
    return Math.min(MOST, (Math.min(high, (MOST >>> LOW_BITS) + 1) << LOW_BITS) + low);
  }
}
