package io.tallyhall.ledger;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.Arrays;
import java.util.List;

/** Applies {@link Command.Restore}. A refused step changes nothing. */
final class RestoreSteps {
  private final Ledger ledger;
  private final Ledger.RecordSink records;
  private List<Account> lastAccounts = List.of();

  RestoreSteps(Ledger ledger, Ledger.RecordSink records) {
    this.ledger = ledger;
    this.records = records;
  }

  Outcome apply(Command.Restore command) {
    if (!command.bounds().equals(ledger.bounds())) {
      return Outcome.Plain.MOVED;
    }
    RestoreState state = ledger.restoreState();
    boolean begun = state.backup() == command.backup();
    boolean cancel = command.step() == Command.Restore.Step.CANCEL;
    if (!begun && !cancel && (!state.equals(RestoreState.NONE) || hasAccounts())) {
      return conflict(
          state.isLoading()
              ? "the cluster holds part of a restore of another backup or other work; repeat that one, or restore into a new cluster"
              : "the cluster has limits or keys already; restore into a new cluster");
    }
    boolean loading = begun && state.isLoading();
    switch (command.step()) {
      case CHECK -> {}
      case BEGIN -> {
        if (!begun) {
          ledger.advanceTo(command.timeMs());
          ledger.setRestoreState(RestoreState.loading(command.backup()));
        }
      }
      case CANCEL -> {
        if (loading && hasAccounts()) {
          return conflict("this restore cannot be cancelled; run it again");
        } else if (loading) {
          ledger.setRestoreState(RestoreState.NONE);
        }
      }
      case LOAD -> {
        if (!loading) {
          return conflict("this restore has finished, or has not begun");
        }
        command.items().forEach(this::load);
      }
      case FINISH -> {
        if (!begun) {
          return conflict("this restore has not begun");
        } else if (loading) {
          ledger.setRestoreState(state.finishedAt(ledger.timeMs()));
        }
      }
    }
    return Outcome.Plain.DONE;
  }

  private boolean hasAccounts() {
    return !ledger.accounts().isEmpty();
  }

  /** Skips an item that names a limit or meter which is not here, since no call could read it. */
  private void load(RestoreItem item) {
    switch (item) {
      case RestoreItem.OfAccount account -> load(account);
      case RestoreItem.OfPeriod period -> load(period);
      case RestoreItem.OfDebt debt -> load(debt);
      case RestoreItem.OfHold hold -> load(hold);
      case RestoreItem.OfLostKeys lost ->
          ledger.setRestoreState(ledger.restoreState().with(lost.keys()));
      case RestoreItem.OfRecord record -> {
        if (record.endedAtMs() <= ledger.timeMs() && isReadable(record)) {
          records.put(record.position(), record.endedAtMs(), record.record());
        }
      }
    }
  }

  private void load(RestoreItem.OfAccount item) {
    Accounts accounts = ledger.accounts();
    Position home = item.position().firstOfWorkspace();
    if (accounts.find(home, item.workspace()) == null) {
      Account account =
          accounts.edit(
              accounts.blank(home, item.workspace(), ledger.bounds(), ledger.generation()));
      account.adopt(item.limitSet());
      account.settle(item.limitSet().version());
      item.changes().forEach(account::remember);
      accounts.measure(account);
    }
  }

  private void load(RestoreItem.OfPeriod item) {
    Account found = ledger.accounts().find(item.position(), item.workspace());
    if (found != null && item.limit() < found.limitSet().limits().size()) {
      Account account = ledger.accounts().edit(found);
      account.restore(item.limit(), item.period(), item.pool(), item.counters(), ledger.timeMs());
      ledger.accounts().measure(account);
    }
  }

  private void load(RestoreItem.OfDebt item) {
    Account found = ledger.accounts().find(item.position(), item.workspace());
    if (found == null || item.limit() >= found.limitSet().limits().size()) {
      return;
    }
    Account account = ledger.accounts().edit(found);
    long timeMs = item.period().middleMs();
    account.open(item.limit(), item.period(), ledger.timeMs());
    Allotment share = account.touch(item.limit(), timeMs);
    if (account.isHome()) {
      Debts.raiseTo(account, item.limit(), timeMs, share.counters().overage());
    } else {
      // Home's first round, which its debt has begun.
      share.enterRound(1);
    }
    ledger.accounts().measure(account);
  }

  private void load(RestoreItem.OfHold item) {
    Hold hold = item.hold();
    Account account = ledger.accounts().find(hold.position(), item.workspace());
    if (account != null
        && hasMeters(account.limitSet(), hold.cost())
        && (hold.progress() == null
            || (hold.progress().totals().hasMetersOf(hold.cost())
                && hold.progress().reserved().hasMetersOf(hold.cost())))
        && hold.periods().stream().allMatch(period -> period.contains(hold.decidedAtMs()))
        && Arrays.stream(hold.limits()).allMatch(id -> id < account.limitSet().limits().size())) {
      ledger.holds().put(hold.ranked((int) account.slot().keyLow()));
    }
  }

  private boolean isReadable(RestoreItem.OfRecord item) {
    if (lastAccounts.isEmpty()
        || lastAccounts.getFirst().slot().workspace() != item.position().workspace()) {
      lastAccounts = ledger.accounts().sharingHash(item.position());
    }
    return isReadable(item.record(), LimitSet.EMPTY)
        || lastAccounts.stream().anyMatch(account -> isReadable(item.record(), account.limitSet()));
  }

  private static boolean isReadable(KeyRecord record, LimitSet limitSet) {
    return switch (record) {
      case KeyRecord.Charged charged -> hasMeters(limitSet, charged.cost());
      case KeyRecord.Denied denied ->
          hasMeters(limitSet, denied.cost()) && denied.limit() < limitSet.limits().size();
      case KeyRecord.Voided _ -> true;
      case KeyRecord.Unused unused -> hasMeters(limitSet, unused.cost());
      case KeyRecord.Work reported ->
          hasMeters(limitSet, reported.asked())
              && reported.fit().passedLimit() < limitSet.limits().size();
      case KeyRecord.LimitChange change -> change.limitSetVersion() <= limitSet.version();
    };
  }

  private static boolean hasMeters(LimitSet limitSet, Cost cost) {
    for (int i = 0; i < cost.size(); i++) {
      if (cost.meter(i) >= limitSet.meterCount()) {
        return false;
      }
    }
    return true;
  }

  private static Outcome conflict(String message) {
    return new Outcome.Changed(new Answer.Conflict(message, null), 0);
  }
}
