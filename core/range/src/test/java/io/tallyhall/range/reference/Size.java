package io.tallyhall.range.reference;

import org.jspecify.annotations.Nullable;

/** A period's size, which its successors share. */
final class Size extends Source {
  long amount;

  /** The balance that it rolls into, once its period has ended. */
  @Nullable Source balance;

  /** The limit's {@code rollover} at that end. */
  private long cap;

  /** What had rolled over by then, and what the balance lacked of that. */
  private long mostToRoll;

  private long rolled;

  /** What the cap has kept from rolling over. It gets no second chance. */
  private long lapsed;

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

  /** For a limit that comes back. What has rolled over stays in the balance. */
  void stopRolling() {
    cap = 0;
  }

  void startRolling(Source into, long upTo, long saved) {
    balance = into;
    cap = upTo;
    lapsed = 0;
    mostToRoll = rolled + Math.max(0, upTo - saved);
  }

  void rollOver(Source into, long saved) {
    long rolling = Math.max(0, Math.min(free - lapsed, Math.min(cap - saved, mostToRoll - rolled)));
    free -= rolling;
    rolled += rolling;
    into.free += rolling;
    lapsed = Math.max(0, free);
  }

  boolean hasRolledOver() {
    return rolled > 0 && balance != null && balance.isLive();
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
