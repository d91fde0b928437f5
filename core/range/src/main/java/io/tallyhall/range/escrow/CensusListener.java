package io.tallyhall.range.escrow;

import io.tallyhall.api.Answer;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.range.leader.LeaderTerm;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Waits at home for a census that begins after it arrived. */
public abstract class CensusListener {
  /** Names the period of that limit that holds the instant, whether it is stored yet or not. */
  public record PeriodRef(int limit, long timeMs) {}

  protected final LeaderTerm term;
  final long sinceNanos;
  protected final long sinceMs;

  CensusListener(LeaderTerm term) {
    this.term = term;
    sinceNanos = term.node().nanos();
    sinceMs = term.time().nowMs();
  }

  /** What must be counted, if the call is answered at {@code timeMs}. */
  protected abstract List<PeriodRef> periodRefs(Account account, long timeMs);

  /** Those of {@link #periodRefs} whose periods are stored. */
  protected List<Budget> budgets(Account account, long timeMs) {
    List<Budget> budgets = new ArrayList<>();
    for (PeriodRef ref : periodRefs(account, timeMs)) {
      if (account.hasPeriod(ref.limit(), ref.timeMs())) {
        budgets.add(account.budgetAt(ref.limit(), ref.timeMs()));
      }
    }
    return budgets;
  }

  /** Logs the periods that the answer needs, so that they never change. False if it has refused. */
  public boolean openPeriods(Account account) {
    for (PeriodRef periodRef : periodRefs(account, term.time().nowMs())) {
      String unknownZone = term.periods().open(account, periodRef.limit(), periodRef.timeMs());
      if (unknownZone != null) {
        refuse(unknownZone);
        return false;
      }
    }
    return true;
  }

  boolean hasPeriods(Account account, long timeMs) {
    for (PeriodRef ref : periodRefs(account, timeMs)) {
      if (!account.hasPeriod(ref.limit(), ref.timeMs())) {
        return false;
      }
    }
    return true;
  }

  /** If two listeners have equal ones, they need the same periods and get the same answer. */
  protected Object question() {
    return this;
  }

  /**
   * False to wait for the next census.
   *
   * @param given this census's answers so far, by {@link #question}
   */
  abstract boolean tryAnswer(
      Account account, Census census, long timeMs, Map<Object, Answer> given);

  abstract void refuse(String reason);

  /** No census was complete in time. */
  protected abstract void giveUp();

  /** Home is elsewhere now. */
  protected abstract void evict();

  /** It takes no census that counts a hold which was overdue at this time. */
  protected long holdsEndedByMs(Account account) {
    return sinceMs;
  }

  boolean mayCloseASpan() {
    return false;
  }
}
