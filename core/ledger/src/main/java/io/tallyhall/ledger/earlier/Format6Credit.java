package io.tallyhall.ledger.earlier;

import io.tallyhall.api.Request;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.Credit;
import io.tallyhall.ledger.budget.CreditPools;
import io.tallyhall.ledger.budget.Evidence;
import io.tallyhall.ledger.budget.Pool;
import io.tallyhall.ledger.budget.Rollover;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.claims.ClaimJudge;
import io.tallyhall.ledger.claims.Needs;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.ledger.command.BookCommand;
import io.tallyhall.ledger.command.CreditCommand;
import io.tallyhall.ledger.command.Outcome;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.rules.OldCredit;
import io.tallyhall.ledger.rules.Rulebook;
import io.tallyhall.ledger.state.LedgerState;
import java.util.List;

/** The rules for credit that lies in the periods themselves, as cluster format 6 kept it. */
final class Format6Credit implements OldCredit {
  @Override
  public Outcome settle(LedgerState ledger, Account account, CreditCommand command) {
    return new CreditChanges(ledger, account, command).apply();
  }

  @Override
  public void grant(LedgerState ledger, Account found, Limit live, Request.Grant grant) {
    Account home = ledger.accounts().edit(found);
    long nowMs = ledger.timeMs();
    Budget current = home.budgetAt(live.id(), nowMs);
    if (ledger.usesFormat6() && !home.isShared()) {
      bookEarlierWork(home, current);
    }
    if (grant.expiresAtMs() == null) {
      home.caps().grant(live.changed(live.size(), true), grant.key(), grant.amount(), nowMs);
      return;
    }
    Pool pool = home.peek(current).pool();
    Credit credit =
        Credit.of(grant.key(), grant.amount(), grant.expiresAtMs(), current.periodStartMs());
    home.define(live.changed(live.size(), true));
    home.caps().adjust(current, pool.with(pool.credits().plus(List.of(credit))));
  }

  /** A split workspace has had a {@link BookCommand} instead. */
  private static void bookEarlierWork(Account home, Budget current) {
    Allotment own = home.peek(current);
    long used = own.counters().used() + own.repaid();
    if (used > own.pool().capOncePaid() - own.pool().granted()) {
      home.caps().book(current, used);
    }
  }

  @Override
  public boolean callBack(LedgerState ledger, Account account, Needs onHold, Evidence evidence) {
    if (!account.hasCredit() || isDeniedAnyway(ledger, account, onHold, evidence)) {
      return true;
    }
    for (int i = 0; onHold.use().isAdmission() && i < onHold.lineCount(); i++) {
      Allotment own = onHold.share(account, i);
      // Another limit may yet deny the growth.
      if (own != null
          && !own.pool().credits().isLending()
          && onHold.need(account, i) > own.free()) {
        return false;
      }
    }
    boolean known = true;
    for (int i = 0; i < onHold.lineCount(); i++) {
      CallBack.Result result =
          new CallBack(account, evidence, ledger.timeMs())
              .cover(
                  onHold.limit(i),
                  onHold.timeMs(),
                  onHold.use(),
                  onHold.held(account, i),
                  onHold.asked(account, i));
      known &= result != CallBack.Result.UNKNOWN;
      if (result == CallBack.Result.MOVED) {
        ledger.accounts().measure(account);
      }
    }
    return known;
  }

  private static boolean isDeniedAnyway(
      LedgerState ledger, Account account, Needs onHold, Evidence evidence) {
    return onHold.use().isAdmission()
        && ClaimJudge.decide(
                    account,
                    onHold,
                    CallBack.withAllThatIsLent(evidence),
                    Rulebook.of(ledger).blame(ledger),
                    ledger.timeMs())
                .kind()
            == Verdict.Kind.DENIED;
  }

  @Override
  public boolean mayMiss(Account home, Claim claim, Verdict verdict, long nowMs) {
    return home.hasCredit()
        && !claim.kind().isOnHold()
        && claim.refund() == null
        && claim.lines().stream()
            .filter(line -> home.kind(line.limit()).isSoft() || !verdict.equals(Verdict.GRANTED))
            .anyMatch(
                line ->
                    line.period().endMs() <= nowMs || !home.limitSet().limit(line.limit()).live());
  }

  @Override
  public void stopRollover(Account account, Limit limit, long nowMs) {
    for (CreditPools.Place place : account.credits().of(limit.name())) {
      Rollover rest =
          place.allotment().period().endMs() <= nowMs
              ? place.credits().rollover().withoutGap()
              : Rollover.NONE;
      account
          .caps()
          .adjust(place.budget(), place.allotment().pool().with(place.credits().with(rest)));
    }
  }

  @Override
  public void endAll(Account account, long nowMs) {
    for (CreditPools.Place place : account.credits().all()) {
      account
          .caps()
          .adjust(
              place.budget(),
              place
                  .allotment()
                  .pool()
                  .with(
                      place
                          .credits()
                          .changing(credit -> credit.expiringBy(nowMs))
                          .with(Rollover.NONE)));
    }
  }
}
