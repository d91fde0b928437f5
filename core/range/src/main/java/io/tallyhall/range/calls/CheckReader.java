package io.tallyhall.range.calls;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.Evidence;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.budget.Standing;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.claims.Ask;
import io.tallyhall.ledger.claims.ClaimJudge;
import io.tallyhall.ledger.claims.DenialGrounds;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.ledger.limits.Blame;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.range.escrow.Census;
import io.tallyhall.range.escrow.CensusWaiter;
import io.tallyhall.range.escrow.Escrow;
import io.tallyhall.range.escrow.Home;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.RangeAttempt;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers whether amounts would fit now, from a census. */
final class CheckReader extends CensusWaiter {
  private final Escrow escrow;
  private final Amounts amounts;

  /** By a limit that is full, while the room of one that resets later is unknown. */
  private @Nullable Answer knownDenial;

  CheckReader(LeaderTerm term, Escrow escrow, RangeAttempt attempt, Amounts amounts) {
    super(term, attempt);
    this.escrow = escrow;
    this.amounts = amounts;
  }

  /** What is free at home certainly fits, so most checks of a split workspace need no census. */
  boolean fitsInPool(Account account, long timeMs) {
    Cost cost = account.limitSet().costOf(amounts);
    return cost != null
        && account.hasFree(Use.HOLD, account.limitSet().limitsOn(cost), cost, timeMs);
  }

  /** An exact pool or the usage proof denies without a census. Null if neither does. */
  @Nullable Answer denialOn(DenialGrounds grounds, Account account) {
    long timeMs = term.ledger().timeMs();
    return account.limitSet().uncappedMeter(amounts) == null
        ? denial(account, timeMs, grounds.at(timeMs))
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
        : denial(account, timeMs, Proof.NONE);
  }

  /**
   * Holders are read at different times, so their sum may have a released hold beside its
   * successor, or neither. Only usage, which never falls, or a gathered pool can deny, and only the
   * pool can allow. Null if neither does yet.
   */
  private @Nullable Answer denialAtOneInstant(Account account, Census census, long timeMs) {
    Home home = escrow.home(account);
    Evidence evidence =
        (_, limit, pool) -> {
          Budget budget = new Budget(limit, pool.period().startMs());
          Standing standing = requireNonNull(census.total(budget)).standing();
          return Math.clamp(
              standing.limit() - standing.work(), 0, home.room(account, budget, sinceMs));
        };
    Answer denial = denial(account, timeMs, evidence);
    Ask ask = ask(account, timeMs);
    for (int i = 0; denial == null && i < ask.lineCount(); i++) {
      if (account.peek(ask.limit(i), timeMs).freeAt(timeMs) < ask.need(account, i)) {
        home.makeExact(account.budgetAt(ask.limit(i), timeMs));
      }
    }
    return denial;
  }

  private @Nullable Answer denial(Account account, long timeMs, Evidence evidence) {
    Ask ask = ask(account, timeMs);
    Verdict verdict = ClaimJudge.decide(account, ask, evidence, Blame.LAST_TO_RESET, timeMs);
    if (verdict.kind() != Verdict.Kind.DENIED) {
      return null;
    }
    Verdict last = ClaimJudge.namingTheLastToReset(account, ask, evidence, verdict, timeMs);
    boolean isSure = last.kind() == Verdict.Kind.DENIED;
    int limit = ask.limit((isSure ? last : verdict).deniedLine());
    long resetsAtMs = account.peek(limit, timeMs).period().endMs();
    knownDenial =
        new Answer.Denied(timeMs, account.limitSet().limit(limit).name(), resetsAtMs, false);
    return isSure ? knownDenial : null;
  }

  @Override
  protected void giveUp() {
    if (knownDenial == null) {
      super.giveUp();
    } else {
      attempt.reply(knownDenial);
    }
  }

  /** A check is judged as a hold would be, on the limits whose periods are stored. */
  private Ask ask(Account account, long timeMs) {
    int[] limits = budgets(account, timeMs).stream().mapToInt(Budget::limit).toArray();
    return new Ask(Use.HOLD, limits, timeMs, null, account.limitSet().costOf(amounts));
  }
}
