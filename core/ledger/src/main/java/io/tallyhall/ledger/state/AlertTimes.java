package io.tallyhall.ledger.state;

import io.tallyhall.api.Answer;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.AlertWatch;
import java.util.HashSet;
import java.util.Set;

/** When a workspace's alerts next need a look. */
public final class AlertTimes {
  private AlertTimes() {}

  /** When home's leader has something to do. In a split workspace it must keep counting. */
  static long dueAtMs(Account account) {
    if (account.untoldFrom() != null && !account.isFenced()) {
      return 0;
    }
    if (!account.isHome() || !account.hasAlerts() || account.isFenced()) {
      return Answer.NEVER;
    }
    return account.isShared() || !account.alerts().unsent().isEmpty() ? 0 : nextLookMs(account);
  }

  /** When a period ends; or at once, if a limit's next period has yet to be opened. */
  public static long nextLookMs(Account home) {
    long soonestMs = Answer.NEVER;
    Set<Integer> watched = new HashSet<>();
    for (AlertWatch watch : home.alerts().watches()) {
      soonestMs = Math.min(soonestMs, watch.lookAtMs());
      if (watch.lookAtMs() == home.peek(watch.budget()).period().endMs()) {
        watched.add(watch.budget().limit());
      }
    }
    return home.limitSet().live().stream()
            .anyMatch(limit -> limit.hasAlerts() && !watched.contains(limit.id()))
        ? 0
        : soonestMs;
  }
}
