package io.tallyhall.range.calls;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.ReadPlans;
import io.tallyhall.api.ReadWorkspace;
import io.tallyhall.api.Request;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Credit;
import io.tallyhall.ledger.budget.CreditPools;
import io.tallyhall.ledger.claims.DenialGrounds;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.range.escrow.CensusWaiter;
import io.tallyhall.range.escrow.Escrow;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.RangeAttempt;
import io.tallyhall.range.leader.ReadStep;
import io.tallyhall.range.leader.TicketOrder;
import io.tallyhall.range.plans.PlanWork;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The calls without a key, which go to the workspace's home: checks, usage and limits. */
public final class HomeCalls {
  private final LeaderTerm term;
  private final LedgerState ledger;
  private final Escrow escrow;
  private final PlanWork plans;
  private final Set<Position> changesInFlight = new HashSet<>();
  private final ReadAllowance reads = new ReadAllowance();

  public HomeCalls(LeaderTerm term, Escrow escrow, PlanWork plans) {
    this.plans = plans;
    this.term = term;
    ledger = term.ledger();
    this.escrow = escrow;
  }

  public void check(RangeAttempt attempt, Request.Decide request) {
    CheckReader reader = new CheckReader(term, escrow, attempt, request.amounts());
    Account known = account(attempt, request);
    if (term.node().usesFormat6() && limitSet(attempt, request).takesDefaultPlan()) {
      plans
          .defaultPlan()
          .fetch(attempt.position().firstOfWorkspace(), new FirstCheck(term, attempt, request));
      return;
    } else if (known != null && !reader.openPeriods(known)) {
      return;
    }
    DenialGrounds grounds =
        known != null && known.isShared()
            ? escrow.home(known).grounds(known, term.time().nowMs())
            : DenialGrounds.NONE;
    ReadStep.submit(
        term,
        attempt,
        () -> {
          Account account = account(attempt, request);
          if (account == null) {
            return Replies.noLimit(request.amounts().meter(0));
          }
          Answer refusal = Replies.refusalByLimits(request, account.limitSet());
          if (refusal != null) {
            return refusal;
          } else if (account.limitSet().isSuspended()) {
            return Answer.Denied.bySuspension(ledger.timeMs(), false);
          } else if (reader.fitsInPool(account, ledger.timeMs())) {
            return new Answer.Allowed(ledger.timeMs(), null, false);
          }
          Answer denial = reader.denialOn(grounds, account);
          return denial != null ? denial : answerFromCensus(account, reader);
        });
  }

  public void usage(RangeAttempt attempt, Request.ReadUsage request) {
    Account known = account(attempt, request);
    if (known != null && !reads.take(request, known.limitSet(), term.node().nanos())) {
      term.refusals().busy(attempt, "busy: this workspace reads its past usage too often");
      return;
    }
    UsageReader reader = new UsageReader(term, attempt, request);
    if (known != null && !reader.openPeriods(known)) {
      return;
    }
    if (known != null && known.isShared() && known.limitSet().isFound(request.includeDeleted())) {
      // The census is itself a linearizable read of home.
      escrow.home(known).await(reader);
      return;
    }
    ReadStep.submit(
        term,
        attempt,
        () -> {
          Account account = account(attempt, request);
          if (account == null) {
            return noSuchWorkspace();
          }
          return account.limitSet().isFound(request.includeDeleted())
              ? answerFromCensus(account, reader)
              : account.limitSet().notFound();
        });
  }

  public void listLimits(RangeAttempt attempt, Request.ListLimits request) {
    ReadStep.submit(
        term,
        attempt,
        () -> {
          LimitSet limitSet = limitSet(attempt, request);
          return limitSet.isFound(false)
              ? new Answer.Limits(limitSet.live().stream().map(Limit::view).toList())
              : limitSet.notFound();
        });
  }

  public void read(RangeAttempt attempt, Request.CustomerRead request) {
    ReadStep.submit(
        term,
        attempt,
        () ->
            switch (request) {
              case ReadPlans(String plan) -> ledger.plans().read(plan);
              case ReadWorkspace read -> {
                LimitSet limitSet = limitSet(attempt, request);
                yield limitSet.isFound(read.includeDeleted())
                    ? limitSet.settings().view()
                    : limitSet.notFound();
              }
            });
  }

  public void listGrants(RangeAttempt attempt, Request.ListGrants request) {
    var reader = new GrantsReader(term, attempt, request.name());
    Account known = account(attempt, request);
    if (known != null && !reader.openPeriods(known)) {
      return;
    }
    ReadStep.submit(
        term,
        attempt,
        () -> {
          Account account = account(attempt, request);
          return account == null ? noSuchWorkspace() : answerFromCensus(account, reader);
        });
  }

  public void findGrants(RangeAttempt attempt, Request.FindGrants request) {
    ReadStep.submit(
        term,
        attempt,
        () -> {
          Account account = account(attempt, request);
          return account == null ? noSuchWorkspace() : grantsUnder(request.key(), account);
        });
  }

  public void giveTicket(RangeAttempt attempt, Request.TakeTicket request) {
    attempt.reply(new Answer.Ticket(TicketOrder.giveTicket(term, request)));
  }

  public void change(RangeAttempt attempt, Request.OnWorkspace request) {
    new ChangeAttempt(term, escrow, plans, changesInFlight, attempt, request).start();
  }

  static Answer noSuchWorkspace() {
    return LimitSet.EMPTY.notFound();
  }

  private static Answer grantsUnder(String key, Account account) {
    List<Answer.Grant> grants = new ArrayList<>();
    for (Limit limit : account.limitSet().limits()) {
      for (Allotment allotment : account.periods(limit.id()).unpacked()) {
        Long amount = allotment.pool().grants().get(key);
        if (amount != null) {
          grants.add(new Answer.Grant(limit.name(), key, amount, allotment.period().startMs()));
        }
      }
    }
    for (CreditPools.Place place : account.credits().all()) {
      Credit credit = place.credits().get(key);
      if (credit != null && !credit.isRollover()) {
        grants.add(
            new Answer.Grant(place.limit().name(), key, credit.amount(), credit.grantedInMs()));
      }
    }
    for (String name :
        account.limitSet().remembered().stream().map(Limit::name).distinct().toList()) {
      account
          .wallets()
          .having(name, key)
          .flatMap(wallet -> wallet.findGrant(key))
          .ifPresent(it -> grants.add(new Answer.Grant(name, key, it.amount(), it.grantedInMs())));
    }
    return new Answer.Grants(grants.stream().distinct().toList());
  }

  private @Nullable Answer answerFromCensus(Account account, CensusWaiter reader) {
    if (!account.isShared()) {
      return reader.answerLocally(account);
    }
    escrow.home(account).await(reader);
    return null;
  }

  private LimitSet limitSet(RangeAttempt attempt, Request.OnWorkspace request) {
    Account account = account(attempt, request);
    return account == null ? LimitSet.EMPTY : account.limitSet();
  }

  private @Nullable Account account(RangeAttempt attempt, Request.OnWorkspace request) {
    Account account = ledger.accounts().find(attempt.position(), request.workspace());
    return account != null && account.hasHadLimits() ? account : null;
  }
}
