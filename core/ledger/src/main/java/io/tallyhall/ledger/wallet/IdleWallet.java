package io.tallyhall.ledger.wallet;

import io.tallyhall.ledger.limits.CounterKey;

/** Makes a wallet to look ahead with. */
public final class IdleWallet {
  private IdleWallet() {}

  /** A copy in which the current period has that much work in all, and every hold has ended. */
  public static Wallet copyOf(Wallet wallet, long work) {
    Wallet idle = wallet.copy();
    CounterKey current = idle.outlook().current();
    if (current != null) {
      Span open = idle.state().findPeriod(current).orElseThrow().spans.getLast();
      Reading counted = idle.reading(current);
      end(idle, open, Math.max(0, work - counted.used() - counted.overage()));
    }
    idle.state().spans().filter(span -> span.holds() > 0).toList().forEach(it -> end(idle, it, 0));
    return idle;
  }

  private static void end(Wallet idle, Span span, long work) {
    // Cluster format 7 could leave a negative sum of holds, after thousands of huge records.
    idle.count(
        span.period.key,
        span.number,
        new Usage(work, -Math.max(0, span.held()), -span.holds()),
        idle.leastNextSpan());
  }
}
