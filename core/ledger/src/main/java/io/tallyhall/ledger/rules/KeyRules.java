package io.tallyhall.ledger.rules;

import io.tallyhall.api.Party;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.SoftHolds;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.claims.Ask;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.CommandRow;
import io.tallyhall.ledger.command.Details;
import io.tallyhall.ledger.command.Fit;
import io.tallyhall.ledger.command.Hold;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.command.Outcome;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.state.Accounts;
import io.tallyhall.ledger.state.Claims;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.ledger.state.RestoreState;
import io.tallyhall.ledger.wallet.Wallet;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a command about a key within a ledger's bounds does, if this holder decides it alone. Those
 * about an open hold are left to {@link HoldRules}.
 */
final class KeyRules {
  private final LedgerState ledger;
  private final Accounts accounts;
  private final Claims claims;
  private final Effects effects;
  private final HoldRules holdRules;

  KeyRules(LedgerState ledger, Effects effects) {
    this.ledger = ledger;
    this.effects = effects;
    accounts = ledger.accounts();
    claims = ledger.claims();
    holdRules = new HoldRules(ledger, effects);
  }

  Outcome apply(CommandRow row) {
    if (claims.isPending(row.position)) {
      return Outcome.Plain.CLAIMED;
    }
    long timeMs = ledger.timeMs();
    return switch (row.tag) {
      case CHARGE -> charge(row, timeMs);
      case RESERVE, OWNED_RESERVE -> admit(row, timeMs);
      case RECORD, ADD_WORK -> recordWork((Command.RecordWork) row.onKey(), timeMs);
      case CLOSE -> close(row, timeMs);
      case REFUND -> Refunds.tryAlone(ledger, (Command.Refund) row.onKey());
      default -> holdRules.apply(row, timeMs);
    };
  }

  /** A shortcut to {@link #admit}, for a workspace whose last charge needed only free budget. */
  private Outcome charge(CommandRow charge, long timeMs) {
    Cost cost = charge.cost();
    if (charge.rank != 0
        || cost.size() > 1
        || ledger.callAllowance().isSpentByAny()
        || ledger.holds().hasOverdue(charge.position, timeMs)) {
      return admit(charge, timeMs);
    } else if (accounts.chargeRows().tryCharge(charge.position, cost, timeMs)) {
      effects.becomeCharged(charge.position, charge.details, cost);
      return Outcome.Plain.AS_ASKED;
    }
    Outcome outcome = admit(charge, timeMs);
    if (outcome == Outcome.Plain.AS_ASKED) {
      accounts.chargeRows().remember(accounts.get(charge.position, 0), cost, timeMs);
    }
    return outcome;
  }

  /** The whole decision on a charge or a reserve. The first reason that applies is the outcome. */
  private Outcome admit(CommandRow call, long timeMs) {
    Account account = accounts.editAmounts(accounts.get(call.position, call.rank));
    Use use = call.isReserve() ? Use.HOLD : Use.CHARGE;
    Cost cost = call.cost();
    int[] limits = account.limitSet().limitsOn(cost);
    Ask ask = new Ask(use, limits, timeMs, null, cost);

    // Whatever was due before the call goes first.
    if (account.changeDueAtMs() <= timeMs) {
      return Outcome.Wait.CHANGE_IS_DUE;
    }
    Outcome.Wait wait = reasonToWait(account, call.position, call.details, ask);
    if (wait != null) {
      return wait;
    }

    // The limits may have changed since the leader checked the call.
    if (limits.length == 0) {
      return Outcome.Plain.NO_LIMIT;
    } else if (account.limitSet().isSuspended()) {
      var denied = KeyRecord.Denied.bySuspension(timeMs, call.isReserve(), cost);
      return effects.become(call.position, call.details, denied, timeMs);
    } else if (use == Use.CHARGE && account.limitSet().needingAHold(cost) != null) {
      return Outcome.Plain.NEEDS_A_HOLD;
    }

    // What is free in this range fits, unless a subject or member has a limit too.
    boolean isFree = isFreeHere(account, use, limits, cost, timeMs);
    if (!isFree || account.limitSet().hasUnpooled()) {
      accounts.edit(account);
      Party party = Details.partyOf(call.details);
      if (account.limitSet().needingMoreThan(party, cost) != null) {
        return Outcome.Plain.NEEDS_A_PARTY;
      } else if (!isFree && !account.hasPeriods(limits, timeMs)) {
        return Outcome.Plain.NO_PERIOD;
      }
      PartyBudgets ofParty = new PartyBudgets(ledger, account, party);
      var judge = new LoneJudge(ledger);
      Verdict ofWorkspace = isFree ? Verdict.GRANTED : judge.judgeAlone(account, ask, call.proof);
      Verdict verdict = ofParty.judge(ask, ofWorkspace, call.position);
      // Without the leave to become a claim, a denial does not wait for other ranges.
      if (verdict != null && !isFree && (call.grounds != null || !account.isShared())) {
        verdict = judge.named(account, ask, call.proof, verdict);
      }
      if (verdict == null) {
        return Outcome.Wait.PARTYS_ROOM_IS_UNKNOWN;
      } else if (verdict.kind() == Verdict.Kind.AGAIN) {
        return Outcome.Plain.SHORT;
      } else if (verdict.kind() != Verdict.Kind.GRANTED) {
        return deny(call, account, ask, verdict.deniedLine(), ofParty);
      }
      ofParty.count(ask, cost);
    }

    // It fits. The spending and the key's new state are one step.
    effects.countAlone(
        account, use, limits, timeMs, null, cost, Verdict.GRANTED, Long.MAX_VALUE, Wallet.NO_HOLD);
    if (call.isReserve()) {
      hold(call, account, limits, timeMs);
    } else {
      effects.becomeCharged(call.position, call.details, cost);
    }
    return Outcome.Plain.AS_ASKED;
  }

  /**
   * Null if a new key may have this entry's time. A refund tells a key's span and limits by that
   * time, so no key may share it with a change that came before.
   */
  private Outcome.@Nullable Wait reasonToWait(
      Account account, Position key, @Nullable Details details, Ask ask) {
    long timeMs = ask.timeMs();
    if (account.limitSet().liesInAClosedSpan(ask.limits(), timeMs)
        || isOvertaken(account, ask.limits(), timeMs)) {
      return Outcome.Wait.SPAN_HAS_CLOSED;
    } else if (Rulebook.of(ledger).followsASwitch(account, timeMs)) {
      return Outcome.Wait.LIMITS_HAVE_SWITCHED;
    } else if (new WalletCalls(ledger, account).awaitsTheNextEntry(ask)
        || new AlertWork(ledger, account).awaitsTheNextEntry(ask, Details.partyOf(details))) {
      return Outcome.Wait.ALLOWANCE_IS_SPENT;
    } else if (new ExpiryOrder(ledger, account, timeMs).waitsForAHold(key, ask, timeMs)) {
      return Outcome.Wait.BEHIND_AN_EXPIRED_HOLD;
    }
    return null;
  }

  /** Home's clock may be behind that of a holder whose claim it has granted. */
  private boolean isOvertaken(Account account, int[] limits, long timeMs) {
    return account.limitSet().hasWallets()
        && ledger.usesFormat8()
        && Arrays.stream(limits).anyMatch(limit -> account.wallets().isOvertaken(limit, timeMs));
  }

  private boolean isFreeHere(Account account, Use use, int[] limits, Cost cost, long timeMs) {
    return !Rulebook.of(ledger).excesses(ledger, account, timeMs).concern(limits)
        && account.hasFree(use, limits, cost, timeMs)
        && (use == Use.CHARGE
            || !ledger.usesFormat8()
            || SoftHolds.areWithinItsShare(account, limits, cost, timeMs));
  }

  private Outcome deny(CommandRow call, Account account, Ask ask, int line, PartyBudgets ofParty) {
    int limit = ask.limit(line);
    long timeMs = ask.timeMs();
    if (account.hasAlerts() && new AlertWork(ledger, account).isSpent()) {
      return Outcome.Wait.ALLOWANCE_IS_SPENT;
    }
    AlertRules.noteDenials(ledger, account, ask, line, call.proof);
    ofParty.noteDenial();
    long resetsAtMs = account.peek(limit, timeMs).period().endMs();
    var denied = new KeyRecord.Denied(timeMs, call.isReserve(), call.cost(), limit, resetsAtMs);
    return effects.become(call.position, call.details, denied, timeMs);
  }

  private void hold(CommandRow reserve, Account account, int[] limits, long timeMs) {
    Period[] periods = new Period[limits.length];
    for (int i = 0; i < limits.length; i++) {
      periods[i] = account.peek(limits[i], timeMs).period();
    }
    Hold hold =
        new Hold(
            reserve.position,
            reserve.rank,
            reserve.key,
            reserve.owner,
            reserve.cost(),
            limits,
            List.of(periods),
            timeMs,
            timeMs + reserve.ttlMs,
            null,
            reserve.details);
    effects.become(reserve.position, reserve.details, hold, timeMs);
  }

  private Outcome recordWork(Command.RecordWork work, long timeMs) {
    if (work.onlyNotesAReport()) {
      return effects.become(work.position(), work.details(), work.record(timeMs), timeMs);
    }
    Account account = accounts.edit(accounts.get(work.position(), work.rank()));
    Ask ask = Ask.of(account, Use.RECORD, work.cost(), timeMs);
    if (ask.lineCount() == 0) {
      return Outcome.Plain.NO_LIMIT;
    } else if (Rulebook.of(ledger).lacksItsParty(account, work)) {
      return Outcome.Plain.NEEDS_A_PARTY;
    } else if (!account.hasPeriods(ask.limits(), timeMs)) {
      return Outcome.Plain.NO_PERIOD;
    }
    Outcome.Wait wait = reasonToWait(account, work.position(), work.details(), ask);
    if (wait != null) {
      return wait;
    }
    PartyBudgets own = new PartyBudgets(ledger, account, Details.partyOf(work.details()));
    Verdict verdict =
        own.judge(
            ask, new LoneJudge(ledger).judgeAlone(account, ask, work.proof()), work.position());
    if (verdict == null) {
      return Outcome.Wait.PARTYS_ROOM_IS_UNKNOWN;
    } else if (verdict.kind() == Verdict.Kind.AGAIN) {
      return Outcome.Plain.SHORT;
    }
    effects.countAlone(account, ask, verdict);
    Fit fit = Fit.of(work.cost(), ask, verdict, account.limitSet());
    own.count(ask, fit.charged());
    return effects.become(work.position(), work.details(), work.record(timeMs).with(fit), timeMs);
  }

  private Outcome close(CommandRow row, long timeMs) {
    if (accounts.isEmpty() && ledger.restoreState().equals(RestoreState.NONE)) {
      ledger.setRestoreState(RestoreState.HAS_CLOSED_KEYS);
    }
    return effects.become(row.position, row.details, new KeyRecord.Voided(timeMs), timeMs);
  }
}
