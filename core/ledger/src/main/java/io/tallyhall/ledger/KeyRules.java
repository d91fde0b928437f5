package io.tallyhall.ledger;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.HoldState;
import io.tallyhall.api.Position;
import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Period;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a command about a key within a ledger's bounds does, if this holder decides it alone. */
final class KeyRules {
  private final Ledger ledger;
  private final Accounts accounts;
  private final Holds holds;
  private final Claims claims;
  private final Ledger.RecordSink records;
  private final ByteWriter payload = new ByteWriter();

  KeyRules(
      Ledger ledger, Accounts accounts, Holds holds, Claims claims, Ledger.RecordSink records) {
    this.ledger = ledger;
    this.accounts = accounts;
    this.holds = holds;
    this.claims = claims;
    this.records = records;
  }

  Outcome apply(CommandRow row) {
    if (claims.isPending(row.position)) {
      return Outcome.Plain.CLAIMED;
    }
    long timeMs = ledger.timeMs();
    return switch (row.tag) {
      case CHARGE, RESERVE, OWNED_RESERVE -> admit(row, timeMs);
      case RECORD -> recordWork(row, timeMs);
      case CLOSE -> close(row.position, timeMs);
      default -> applyOnHold(row, timeMs);
    };
  }

  void store(Position position, long endedAtMs, KeyRecord record) {
    (ledger.isUpgraded() ? record : record.asFormat2()).write(endedAtMs, payload);
    storePayload(position, endedAtMs);
  }

  private Outcome admit(CommandRow admit, long timeMs) {
    Account account = accounts.edit(accounts.get(admit.position, admit.rank));
    Cost cost = admit.cost();
    int[] limits = account.limitSet().limitsOn(cost);
    if (limits.length == 0) {
      return Outcome.Plain.NO_LIMIT;
    } else if (!Headroom.isFree(account, limits, cost, timeMs)) {
      return account.hasPeriods(limits, timeMs)
          ? deny(admit, account, limits, timeMs)
          : Outcome.Plain.NO_PERIOD;
    } else if (admit.isReserve()) {
      hold(admit, account, limits, timeMs);
      return Outcome.Plain.AS_ASKED;
    }
    for (int limit : limits) {
      account.touch(limit, timeMs).charge(Headroom.amountOn(account, limit, cost));
    }
    KeyRecord.Charged.write(cost, payload);
    storePayload(admit.position, timeMs);
    return Outcome.Plain.AS_ASKED;
  }

  private void hold(CommandRow reserve, Account account, int[] limits, long timeMs) {
    Period[] periods = new Period[limits.length];
    for (int i = 0; i < limits.length; i++) {
      Allotment allotment = account.touch(limits[i], timeMs);
      allotment.hold(Headroom.amountOn(account, limits[i], reserve.cost()));
      periods[i] = allotment.period();
    }
    holds.put(
        new Hold(
            reserve.position,
            reserve.rank,
            reserve.key,
            reserve.owner,
            reserve.cost(),
            limits,
            List.of(periods),
            timeMs,
            timeMs + reserve.ttlMs));
  }

  private Outcome deny(CommandRow admit, Account account, int[] limits, long timeMs) {
    int limit =
        Headroom.denyingLimit(account, limits, admit.cost(), timeMs, admit.proof, ledger.blame());
    if (limit == Headroom.NONE) {
      return Outcome.Plain.SHORT;
    }
    long resetsAtMs = account.peek(limit, timeMs).period().endMs();
    return record(
        admit.position,
        new KeyRecord.Denied(timeMs, admit.isReserve(), admit.cost(), limit, resetsAtMs));
  }

  private Outcome recordWork(CommandRow work, long timeMs) {
    Account account = accounts.edit(accounts.get(work.position, work.rank));
    int[] limits = account.limitSet().limitsOn(work.cost());
    if (limits.length == 0) {
      return Outcome.Plain.NO_LIMIT;
    } else if (!account.hasPeriods(limits, timeMs)) {
      return Outcome.Plain.NO_PERIOD;
    }
    Fit fit =
        charge(
            Excess.of(account, limits, work.cost(), ledger.forExcess(account, work.proof), timeMs));
    return fit == null
        ? Outcome.Plain.SHORT
        : record(work.position, new KeyRecord.Recorded(timeMs, work.cost(), fit));
  }

  private Outcome close(Position position, long timeMs) {
    if (accounts.isEmpty() && ledger.restoreState().equals(RestoreState.NONE)) {
      ledger.setRestoreState(RestoreState.HAS_CLOSED_KEYS);
    }
    return record(position, new KeyRecord.Voided(timeMs));
  }

  private Outcome applyOnHold(CommandRow row, long timeMs) {
    HoldTerms hold = holds.terms(row.position);
    if (hold == null) {
      return Outcome.Plain.HOLD_GONE;
    } else if (row.isCommit() && row.keptOpen) {
      return commitInTime(hold, row, timeMs);
    } else if (holds.hasWaitingCommit(row.position)) {
      return Outcome.Plain.CLAIMED;
    } else if (hold.expiresAtMs() <= timeMs) {
      return giveBack(hold, HoldState.EXPIRED);
    } else if (row.isCommit()) {
      return commit(hold, row, timeMs);
    }
    return switch (row.tag) {
      case RELEASE -> giveBack(hold, HoldState.RELEASED);
      case EXTEND -> extend(whole(hold), timeMs + row.ttlMs);
      case REVIEW -> whole(hold);
      default -> throw new AssertionError(row.tag);
    };
  }

  private Outcome commitInTime(HoldTerms hold, CommandRow commit, long timeMs) {
    Outcome outcome = commit(hold, commit, timeMs);
    if (outcome == Outcome.Plain.SHORT && ledger.allowsForOutages()) {
      long sinceMs = Math.min(timeMs, hold.expiresAtMs());
      holds.waitingCommits().keep(new WaitingCommits.Kept(hold.position(), commit.cost(), sinceMs));
    }
    return outcome;
  }

  private Outcome commit(HoldTerms hold, CommandRow commit, long timeMs) {
    Account account = withPeriodsOf(hold);
    Cost asked = commit.cost();
    if (ClaimCommands.freesGathered(account, hold, asked)) {
      return Outcome.Plain.SHORT;
    } else if (!hold.cost().covers(asked)) {
      return commitExcess(account, hold, (Command.Commit) commit.onKey());
    }
    end(account, hold, asked);
    KeyRecord.Committed.write(
        timeMs, hold.decidedAtMs(), hold.expiresAtMs(), hold.cost(), asked, asked, payload);
    storePayload(hold.position(), timeMs);
    return Outcome.Plain.AS_ASKED;
  }

  private Outcome commitExcess(Account account, HoldTerms hold, Command.Commit commit) {
    Fit fit = charge(Excess.of(account, hold, commit, ledger.forExcess(account, commit.proof())));
    if (fit == null) {
      return Outcome.Plain.SHORT;
    }
    end(account, hold, commit.asked());
    return record(
        hold.position(),
        new KeyRecord.Committed(
            hold.decidedAtMs(), hold.expiresAtMs(), hold.cost(), commit.asked(), fit));
  }

  /** Null, with nothing charged, if this holder has too little. */
  private @Nullable Fit charge(Excess excess) {
    if (!excess.isFree()) {
      return null;
    }
    excess.charge(ledger.isUpgraded());
    return excess.fit();
  }

  private Outcome giveBack(HoldTerms hold, HoldState state) {
    Account account = withPeriodsOf(hold);
    if (ClaimCommands.freesGathered(account, hold, null)) {
      return Outcome.Plain.SHORT;
    }
    end(account, hold, null);
    KeyRecord record =
        record(
            hold.position(),
            new KeyRecord.Unused(hold.decidedAtMs(), hold.expiresAtMs(), hold.cost(), state));
    return state == HoldState.RELEASED ? Outcome.Plain.AS_ASKED : record;
  }

  private Hold extend(Hold hold, long untilMs) {
    long wanted = Math.min(untilMs, hold.decidedAtMs() + Rules.MAX_TTL_MS);
    Hold extended = hold.expiringAt(Math.max(hold.expiresAtMs(), wanted));
    holds.put(extended);
    return extended;
  }

  /** A hold is settled in the period that admitted it. */
  private void end(Account account, HoldTerms hold, @Nullable Cost charged) {
    for (int limit : hold.limits()) {
      Allotment allotment = account.touch(limit, hold.decidedAtMs());
      allotment.settle(
          Headroom.amountOn(account, limit, hold.cost()),
          charged == null ? 0 : Headroom.amountOn(account, limit, charged));
      allotment.repay();
    }
    holds.remove(hold.position());
  }

  private Account withPeriodsOf(HoldTerms hold) {
    Account account = accounts.edit(accounts.get(hold.position(), hold.rank()));
    if (!account.hasPeriods(hold.limits(), hold.decidedAtMs())) {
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

  private KeyRecord record(Position position, KeyRecord record) {
    store(position, ledger.timeMs(), record);
    return record;
  }

  private void storePayload(Position position, long endedAtMs) {
    records.put(position, endedAtMs, payload.array(), payload.size());
    payload.clear();
  }
}
