package io.tallyhall.range.escrow;

import io.tallyhall.api.Answer;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.RangeAttempt;
import io.tallyhall.range.leader.RangeRefusals;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call at home that waits for a census that begins after it arrived. */
public abstract class CensusWaiter {
  /** Names the period of that limit that holds the instant, whether it is stored yet or not. */
  public record PeriodRef(int limit, long timeMs) {}

  protected final LeaderTerm term;
  protected final RangeAttempt attempt;
  final long sinceNanos;
  protected final long sinceMs;

  protected CensusWaiter(LeaderTerm term, RangeAttempt attempt) {
    this.term = term;
    this.attempt = attempt;
    this.sinceNanos = term.node().nanos();
    this.sinceMs = term.time().nowMs();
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
        term.refusals().busy(attempt, unknownZone);
        return false;
      }
    }
    return true;
  }

  /** Null to wait for the next census. The census has every one of {@link #budgets}. */
  protected abstract @Nullable Answer answer(Account account, Census census, long timeMs);

  /** No census was complete in time. */
  protected void giveUp() {
    term.refusals().busy(attempt, "busy: one of the workspace's ranges does not answer");
  }

  /** Home is elsewhere now. */
  protected void evict() {
    term.node().redispatch(attempt);
  }

  /**
   * For a workspace inside one range, from inside an entry proposed after the call arrived. Null if
   * the call has been refused instead.
   */
  public @Nullable Answer answerLocally(Account account) {
    if (term.overdue().areApplied(attempt.position())) {
      term.refusals().busy(attempt, RangeRefusals.EXPIRING);
      return null;
    }
    long timeMs = term.ledger().timeMs();
    if (!hasPeriods(account, timeMs)) {
      term.node().redispatch(attempt);
      return null;
    }
    return answer(account, Census.local(account, budgets(account, timeMs), timeMs), timeMs);
  }

  /**
   * False if the period or the limit set has changed under the census, or a debt is being repaid.
   */
  boolean tryAnswer(Account account, Census census, long timeMs) {
    boolean counted =
        hasPeriods(account, timeMs)
            && budgets(account, timeMs).stream()
                .map(census::total)
                .allMatch(total -> total != null && !total.awaitsRepayment());
    Answer answer = counted ? answer(account, census, timeMs) : null;
    if (answer != null) {
      attempt.reply(answer);
    }
    return answer != null;
  }

  private boolean hasPeriods(Account account, long timeMs) {
    for (PeriodRef ref : periodRefs(account, timeMs)) {
      if (!account.hasPeriod(ref.limit(), ref.timeMs())) {
        return false;
      }
    }
    return true;
  }
}
