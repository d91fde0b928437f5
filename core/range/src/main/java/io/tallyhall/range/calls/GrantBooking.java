package io.tallyhall.range.calls;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.Units;
import io.tallyhall.ledger.command.BookCommand;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.range.escrow.Census;
import io.tallyhall.range.escrow.CensusWaiter;
import io.tallyhall.range.escrow.Escrow;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.RangeAttempt;
import java.util.List;

/**
 * Counts a split workspace's usage before a grant is logged, so that the grant pays for none of it.
 */
final class GrantBooking extends CensusWaiter {
  private static final Answer BOOKED = new Answer.Usage(List.of());

  private final String name;

  private GrantBooking(LeaderTerm term, RangeAttempt attempt, String name) {
    super(term, attempt);
    this.name = name;
  }

  /** Runs one of the two, and the first at once if there is nothing to count. */
  static void before(
      Request.Grant grant, LeaderTerm term, Escrow escrow, Runnable booked, Runnable failed) {
    Account account = term.ledger().accounts().find(grant.position(), grant.workspace());
    Limit live = account == null ? null : account.limitSet().live(grant.name());
    if (account == null
        || live == null
        || !account.isShared()
        || !term.node().usesFormat6()
        || term.node().usesFormat7()
        || account.preview(live.id(), term.time().nowMs()).pool().granted() == 0) {
      booked.run();
      return;
    }
    var attempt =
        RangeAttempt.of(
            grant,
            grant.position(),
            Long.MAX_VALUE,
            answer -> term.node().soon(answer.equals(BOOKED) ? booked : failed));
    escrow.home(account).await(new GrantBooking(term, attempt, grant.name()));
  }

  @Override
  protected List<PeriodRef> periodRefs(Account account, long timeMs) {
    Limit live = account.limitSet().live(name);
    return live == null ? List.of() : List.of(new PeriodRef(live.id(), timeMs));
  }

  @Override
  protected Answer answer(Account account, Census census, long timeMs) {
    for (Budget budget : budgets(account, timeMs)) {
      long used = requireNonNull(census.total(budget)).standing().used();
      term.pipeline()
          .submit(new BookCommand(account.first(), account.name(), new Units(budget, used)));
    }
    return BOOKED;
  }

  @Override
  protected void evict() {
    giveUp();
  }
}
