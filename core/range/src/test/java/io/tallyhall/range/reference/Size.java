package io.tallyhall.range.reference;

import org.jspecify.annotations.Nullable;

/** A period's size, which its successors share. */
final class Size extends Source {
  long amount;

  /** The balance that it rolls into, once its period has ended. */
  @Nullable Source balance;

  /** The limit's {@code rollover} at that end. */
  long cap;

  private long rolled;

  Size() {
    super(Kind.SIZE, "size", Step.NEVER, 0);
  }

  /** A cut that takes only free room is like a raise: it closes no span. */
  boolean isCutIntoBy(long newAmount) {
    return amount - newAmount > Math.max(0, free);
  }

  void resize(long newAmount) {
    free += newAmount - amount;
    amount = newAmount;
  }

  /** Once the cap has kept some of it back, no more rolls over. */
  void rollOver(Source into, long saved) {
    long rolling = Math.max(0, Math.min(free, cap - saved));
    free -= rolling;
    rolled += rolling;
    into.free += rolling;
    cap = free > 0 ? 0 : cap;
  }

  /** What has rolled over and could still be called back. */
  long callable() {
    return balance == null ? 0 : Math.min(rolled, balance.spare());
  }

  @Override
  long spare() {
    return super.spare() + callable();
  }

  @Override
  void take(long taken) {
    long calledBack = Math.clamp(taken - super.spare(), 0, callable());
    if (balance != null) {
      balance.free -= calledBack;
    }
    rolled -= calledBack;
    free -= taken - calledBack;
  }
}
