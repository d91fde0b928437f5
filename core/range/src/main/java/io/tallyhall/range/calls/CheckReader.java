package io.tallyhall.range.calls;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.ledger.Ledger;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.claims.DenialGrounds;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.range.escrow.Census;
import io.tallyhall.range.escrow.CensusWaiter;
import io.tallyhall.range.escrow.Escrow;
import io.tallyhall.range.escrow.Home;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.RangeAttempt;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Answers whether amounts would fit now, from a census. */
final class CheckReader extends CensusWaiter {
  private final Escrow escrow;
  private final Amounts amounts;

  CheckReader(LeaderTerm term, Escrow escrow, RangeAttempt attempt, Amounts amounts) {
    super(term, attempt);
    this.escrow = escrow;
    this.amounts = amounts;
  }

  /** What is free at home certainly fits, so most checks of a split workspace need no census. */
  boolean fitsInPool(Account account, long timeMs) {
    Cost cost = account.limitSet().costOf(amounts);
    return cost != null && Ledger.hasFree(account, cost, timeMs);
  }

  /** An exact pool or the usage proof denies without a census. Null if neither does. */
  @Nullable Answer denialOn(DenialGrounds grounds, Account account) {
    long timeMs = term.ledger().timeMs();
    return account.limitSet().uncappedMeter(amounts) == null
        ? denial(account, timeMs, budget -> grounds.room(account, budget, timeMs))
        : null;
  }

  @Override
  protected List<PeriodRef> periodRefs(Account account, long timeMs) {
    Cost cost = account.limitSet().costOf(amounts);
    if (cost == null) {
      return List.of();
    }
    List<PeriodRef> refs = new ArrayList<>();
    for (int limit : account.limitSet().limitsOn(cost)) {
      refs.add(new PeriodRef(limit, timeMs));
    }
    return refs;
  }

  @Override
  protected @Nullable Answer answer(Account account, Census census, long timeMs) {
    String uncapped = account.limitSet().uncappedMeter(amounts);
    if (uncapped != null) {
      return Replies.noLimit(uncapped);
    }
    if (fitsInPool(account, timeMs)) {
      return new Answer.Allowed(timeMs, null, false);
    }
    return account.isShared()
        ? denialAtOneInstant(account, census, timeMs)
        : denial(account, timeMs, budget -> account.peek(budget).free());
  }

  /**
   * Holders are read at different times, so their sum may have a released hold beside its
   * successor, or neither. Only usage, which never falls, or a gathered pool can deny, and only the
   * pool can allow. Null if neither does yet.
   */
  private @Nullable Answer denialAtOneInstant(Account account, Census census, long timeMs) {
    Home home = escrow.home(account);
    Answer denial =
        denial(
            account,
            timeMs,
            budget -> {
              Census.Total total = requireNonNull(census.total(budget));
              return Math.clamp(total.cap() - total.work(), 0, home.roomNow(account, budget));
            });
    if (denial == null) {
      for (Budget budget : budgets(account, timeMs)) {
        long amount = amounts.get(account.limitSet().limit(budget.limit()).spec().meter());
        if (account.peek(budget).free() < amount) {
          home.makeExact(budget);
        }
      }
    }
    return denial;
  }

  private @Nullable Answer denial(Account account, long timeMs, ToLongFunction<Budget> room) {
    Answer.Denied denial = null;
    for (Budget budget : budgets(account, timeMs)) {
      Limit limit = account.limitSet().limit(budget.limit());
      if (room.applyAsLong(budget) < amounts.get(limit.spec().meter())) {
        long resetsAtMs = account.peek(budget).period().endMs();
        if (denial == null || resetsAtMs > denial.resetsAtMs()) {
          denial = new Answer.Denied(timeMs, limit.name(), resetsAtMs, false);
        }
      }
    }
    return denial;
  }
}
