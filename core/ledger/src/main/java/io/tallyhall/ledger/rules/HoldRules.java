package io.tallyhall.ledger.rules;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.HoldState;
import io.tallyhall.api.Party;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.claims.Ask;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.CommandRow;
import io.tallyhall.ledger.command.Details;
import io.tallyhall.ledger.command.Fit;
import io.tallyhall.ledger.command.Hold;
import io.tallyhall.ledger.command.HoldTerms;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.command.Outcome;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.state.Accounts;
import io.tallyhall.ledger.state.Holds;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.ledger.state.WaitingCommits;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a command about an open hold does, if this holder decides it alone. */
final class HoldRules {
  private final LedgerState ledger;
  private final Accounts accounts;
  private final Holds holds;
  private final Effects effects;

  HoldRules(LedgerState ledger, Effects effects) {
    this.ledger = ledger;
    this.effects = effects;
    accounts = ledger.accounts();
    holds = ledger.holds();
  }

  Outcome apply(CommandRow row, long timeMs) {
    HoldTerms hold = holds.terms(row.position);
    if (hold == null) {
      return Outcome.Plain.HOLD_GONE;
    } else if (row.isCommit() && row.keptOpen) {
      return commitInTime(hold, row, timeMs);
    } else if (holds.hasWaitingCommit(row.position)) {
      return Outcome.Plain.CLAIMED;
    } else if (hold.expiresAtMs() <= timeMs) {
      return expire(hold, timeMs);
    } else if (row.isCommit()) {
      return commit(hold, row.cost(), row.commitForm(), row.proof, timeMs);
    }
    return switch (row.tag) {
      case RELEASE -> giveBack(hold, HoldState.RELEASED, timeMs);
      case EXTEND -> become(whole(hold).lastingUntil(timeMs + row.ttlMs));
      case EXTEND_UNTIL -> become(whole(hold).lastingUntil(row.untilMs));
      case REPORT -> become(whole(hold).reporting(row.cost()).lastingUntil(timeMs + row.ttlMs));
      case RENEW ->
          become(whole(hold).renewedBy((Command.Renew) row.onKey(), timeMs, ledger.usesFormat9()));
      case GROW -> noting(grow(hold, row.cost(), row.proof), hold, row.call);
      case REVIEW -> whole(hold);
      default -> throw new AssertionError(row.tag);
    };
  }

  private Outcome commitInTime(HoldTerms hold, CommandRow commit, long timeMs) {
    Outcome outcome = commit(hold, commit.cost(), commit.commitForm(), commit.proof, timeMs);
    if (mustWait(outcome) && Rulebook.of(ledger).allowsForOutages(ledger)) {
      if (hold.isReportedBy(commit.commitForm())) {
        become(whole(hold).reporting(commit.cost()));
      }
      keepCommit(hold, commit.cost(), timeMs);
    }
    return outcome;
  }

  /**
   * Stored totals are a commit that comes with the expiry. Other expired holds may still count, so
   * one that is short is left for the leader to go on with.
   */
  private Outcome expire(HoldTerms hold, long timeMs) {
    if (hold.progress() == null) {
      return giveBack(hold, HoldState.EXPIRED, timeMs);
    }
    Cost totals = hold.progress().totals();
    Outcome outcome = commit(hold, totals, Command.Commit.Form.PLAIN, Proof.WITHHELD, timeMs);
    if (mustWait(outcome)) {
      keepCommit(hold, totals, timeMs);
      return Outcome.Plain.CLAIMED;
    }
    // The command that found it expired was not done as asked.
    return outcome == Outcome.Plain.AS_ASKED
        ? hold.committed(totals, Command.Commit.Form.PLAIN)
        : outcome;
  }

  private static boolean mustWait(Outcome outcome) {
    return outcome == Outcome.Plain.SHORT || outcome instanceof Outcome.Wait;
  }

  private void keepCommit(HoldTerms hold, Cost asked, long timeMs) {
    long sinceMs = Math.min(timeMs, hold.expiresAtMs());
    holds.waitingCommits().keep(new WaitingCommits.Kept(hold.position(), asked, sinceMs));
  }

  private Outcome commit(
      HoldTerms hold, Cost asked, Command.Commit.Form form, Proof proof, long timeMs) {
    Account account = withPeriodsOf(hold);
    Cost work = hold.totalsWith(asked);
    ExpiryOrder order = expiryOrder(account);
    if (order.mustWait(hold, work)) {
      return Outcome.Wait.END_IS_NOT_NEXT;
    } else if (awaitsTheNextEntry(account, hold, work)) {
      return Outcome.Wait.ALLOWANCE_IS_SPENT;
    } else if (ClaimCommands.freesGathered(account, hold, work)
        || order.needsAClaim(hold)
        || ((account.hasCredit() || account.limitSet().hasWallets())
            && !prepare(account, order.askToEnd(hold, work), proof))) {
      return Outcome.Plain.SHORT;
    } else if (!hold.cost().covers(work)) {
      return commitExcess(accounts.edit(account), hold, hold.committed(asked, form), form, proof);
    }
    countCoveredEnd(account, hold, work);
    if (!hold.isReportedBy(form)) {
      effects.becomeCommitted(hold, work);
      return Outcome.Plain.AS_ASKED;
    }
    KeyRecord record =
        effects.become(hold.position(), hold.details(), hold.committed(asked, form), timeMs);
    return work.equals(asked) ? Outcome.Plain.AS_ASKED : record;
  }

  private Outcome commitExcess(
      Account account,
      HoldTerms hold,
      KeyRecord.Committed wanted,
      Command.Commit.Form form,
      Proof proof) {
    Cost work = Rulebook.of(ledger).workToJudge(ledger, account, hold, wanted.asked(), form, proof);
    Ask ask = expiryOrder(account).askToEnd(hold, work);
    PartyBudgets own = budgetsOf(account, hold);
    Verdict verdict =
        own.judge(ask, new LoneJudge(ledger).judgeAlone(account, ask, proof), hold.position());
    if (verdict == null) {
      return Outcome.Wait.PARTYS_ROOM_IS_UNKNOWN;
    } else if (verdict.kind() == Verdict.Kind.AGAIN) {
      return Outcome.Plain.SHORT;
    }
    effects.countAlone(account, ask, verdict);
    LateWork.note(ledger, account, hold, work);
    lookIfOverdue(account, hold);
    Fit fit = Fit.of(work, ask, verdict, account.limitSet());
    own.count(ask, fit.charged());
    return effects.become(hold.position(), hold.details(), wanted.with(fit), ledger.timeMs());
  }

  private Outcome giveBack(HoldTerms hold, HoldState state, long timeMs) {
    Account account = withPeriodsOf(hold);
    if (expiryOrder(account).mustWait(hold, null)) {
      return Outcome.Wait.END_IS_NOT_NEXT;
    } else if (awaitsTheNextEntry(account, hold, null)
        || (ledger.callAllowance().isSpentBy(account)
            && new WalletCalls(ledger, account)
                .awaitsTheNextEntry(expiryOrder(account).askToEnd(hold, null)))) {
      return Outcome.Wait.ALLOWANCE_IS_SPENT;
    } else if (ClaimCommands.freesGathered(account, hold, null)
        || expiryOrder(account).needsAClaim(hold)) {
      return Outcome.Plain.SHORT;
    }
    countCoveredEnd(account, hold, null);
    KeyRecord record = effects.become(hold.position(), hold.details(), hold.unused(state), timeMs);
    return state == HoldState.RELEASED ? Outcome.Plain.AS_ASKED : record;
  }

  private Outcome noting(Outcome ofAGrowth, HoldTerms hold, long call) {
    if (ofAGrowth == Outcome.Plain.NOT_GROWN && call != 0) {
      become(whole(hold).afterTheGrowthOf(call));
    }
    return ofAGrowth;
  }

  /** All or none, on the limits and in the periods that admitted it. */
  private Outcome grow(HoldTerms hold, Cost size, Proof proof) {
    Account account = accounts.edit(withPeriodsOf(hold));
    Cost growing = Rulebook.of(ledger).growthOf(hold, size);
    if (account.limitSet().isSuspended() || !countsAgainstAll(hold, account.limitSet(), growing)) {
      // Growth is new room, which must not pass by a limit that was put since.
      return Outcome.Plain.NOT_GROWN;
    }
    Ask ask = hold.askToGrow(size);
    if (expiryOrder(account).waitsForAHold(hold.position(), ask, ledger.timeMs())) {
      return Outcome.Wait.BEHIND_AN_EXPIRED_HOLD;
    } else if (new AlertWork(ledger, account).awaitsTheNextEntry(ask, Party.NONE)
        || new PastPeriodWork(ledger, account)
            .awaitsTheNextEntry(hold.limits(), hold.decidedAtMs())) {
      return Outcome.Wait.ALLOWANCE_IS_SPENT;
    } else if (!prepare(account, ask, proof)) {
      return Outcome.Plain.SHORT;
    }
    PartyBudgets own = budgetsOf(account, hold);
    Verdict verdict =
        own.judge(ask, new LoneJudge(ledger).judgeAlone(account, ask, proof), hold.position());
    if (verdict == null) {
      return Outcome.Wait.PARTYS_ROOM_IS_UNKNOWN;
    } else if (verdict.kind() != Verdict.Kind.GRANTED) {
      return verdict.kind() == Verdict.Kind.AGAIN ? Outcome.Plain.SHORT : Outcome.Plain.NOT_GROWN;
    }
    effects.countAlone(account, ask, verdict);
    own.count(ask, null);
    return become(whole(hold).grownTo(size));
  }

  /** False if a meter has no limit, as a reservation would be refused then. */
  private boolean countsAgainstAll(HoldTerms hold, LimitSet limitSet, Cost growing) {
    Rulebook rules = Rulebook.of(ledger);
    int[] live = limitSet.limitsOn(growing);
    return live.length > 0
        && Arrays.stream(live)
            .mapToObj(limitSet::limit)
            .allMatch(
                limit ->
                    Arrays.stream(hold.limits())
                        .anyMatch(own -> rules.standsFor(limitSet.limit(own), limit)));
  }

  private boolean awaitsTheNextEntry(Account account, HoldTerms hold, @Nullable Cost work) {
    var alerts = new AlertWork(ledger, account);
    return alerts.isSpent()
        && (alerts.awaitsTheNextEntry(hold.askToEnd(work), Details.partyOf(hold.details()))
            || new PastPeriodWork(ledger, account)
                .awaitsTheNextEntry(hold.limits(), hold.decidedAtMs()));
  }

  private boolean prepare(Account account, Ask ask, Proof proof) {
    return effects.prepare(account, ask, new LoneJudge(ledger).forWork(account, proof));
  }

  private void countCoveredEnd(Account account, HoldTerms hold, @Nullable Cost work) {
    effects.countAlone(
        account,
        Use.END_HOLD,
        hold.limits(),
        hold.decidedAtMs(),
        hold.cost(),
        work,
        Verdict.GRANTED,
        account.keepsOrder() ? holds.endOf(hold, ledger.timeMs()) : hold.expiresAtMs(),
        hold.id());
    LateWork.note(ledger, account, hold, work);
    lookIfOverdue(account, hold);
    if (hold.details() != null) {
      budgetsOf(account, hold).count(hold.askToEnd(work), work);
    }
  }

  /** After its end is counted. Its period may be over before the next review. */
  private void lookIfOverdue(Account account, HoldTerms hold) {
    if (account.hasAlerts() && !account.isShared() && hold.expiresAtMs() <= ledger.timeMs()) {
      for (int limit : hold.limits()) {
        new PastLooks(ledger).at(account, limit, holds.endOf(hold, ledger.timeMs()) - 1);
      }
    }
  }

  private ExpiryOrder expiryOrder(Account account) {
    return new ExpiryOrder(ledger, account, ledger.timeMs());
  }

  private PartyBudgets budgetsOf(Account account, HoldTerms hold) {
    return new PartyBudgets(ledger, account, Details.partyOf(hold.details()));
  }

  private Account withPeriodsOf(HoldTerms hold) {
    Account account = accounts.editAmounts(accounts.get(hold.position(), hold.rank()));
    if (!account.hasPeriods(hold.limits(), hold.decidedAtMs())) {
      accounts.edit(account);
      List<Period> periods = whole(hold).periods();
      for (int i = 0; i < periods.size(); i++) {
        account.open(hold.limits()[i], periods.get(i), hold.decidedAtMs(), ledger.timeMs());
      }
    }
    return account;
  }

  private Hold whole(HoldTerms hold) {
    return requireNonNull(holds.get(hold.position()));
  }

  private Hold become(Hold hold) {
    return effects.become(hold.position(), hold.details(), hold, ledger.timeMs());
  }
}
