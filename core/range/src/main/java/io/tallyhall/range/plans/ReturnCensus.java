package io.tallyhall.range.plans;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.ReturningUsage;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.range.escrow.Census;
import io.tallyhall.range.escrow.CensusWaiter;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.RangeAttempt;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Counts the soft limits that a change will put again, which must not take over their own usage.
 */
final class ReturnCensus extends CensusWaiter {
  private static final Answer COUNTED = new Answer.Usage(List.of());

  private final List<Limit> limits;
  private final Consumer<List<ReturningUsage>> counted;

  ReturnCensus(
      LeaderTerm term,
      Account account,
      List<Limit> limits,
      Consumer<List<ReturningUsage>> counted,
      Runnable failed) {
    super(
        term,
        RangeAttempt.of(
            new Request.ListLimits(account.name()),
            account.first(),
            Long.MAX_VALUE,
            answer -> {
              if (!answer.equals(COUNTED)) {
                term.node().soon(failed);
              }
            }));
    this.limits = limits;
    this.counted = counted;
  }

  @Override
  protected List<PeriodRef> periodRefs(Account account, long timeMs) {
    return limits.stream().map(limit -> new PeriodRef(limit.id(), sinceMs)).toList();
  }

  @Override
  protected Answer answer(Account account, Census census, long timeMs) {
    List<ReturningUsage> found = new ArrayList<>();
    for (Limit limit : limits) {
      Budget budget = account.budgetAt(limit.id(), sinceMs);
      found.add(
          new ReturningUsage(budget, limit.version(), requireNonNull(census.total(budget)).sum()));
    }
    term.node().soon(() -> counted.accept(found));
    return COUNTED;
  }

  @Override
  protected void evict() {
    giveUp();
  }
}
