package io.tallyhall.ledger.rules;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.HolderName;
import io.tallyhall.ledger.budget.SoftHolds;
import io.tallyhall.ledger.budget.Units;
import io.tallyhall.ledger.command.AlertCommand;
import io.tallyhall.ledger.command.BookCommand;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.CreditCommand;
import io.tallyhall.ledger.command.Outcome;
import io.tallyhall.ledger.command.PlanCommand;
import io.tallyhall.ledger.command.PurgeCommand;
import io.tallyhall.ledger.command.RefuseWaitingChange;
import io.tallyhall.ledger.command.WalletCommand;
import io.tallyhall.ledger.command.WorkspaceCommand;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.WorkspaceSettings;
import io.tallyhall.ledger.state.Accounts;
import io.tallyhall.ledger.state.Debts;
import io.tallyhall.ledger.state.LedgerState;
import java.math.BigInteger;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What a command about a workspace, and not about a key, does to its account in this range. */
final class AccountRules {
  private final LedgerState ledger;
  private final Accounts accounts;
  private final Effects effects;

  AccountRules(LedgerState ledger, Effects effects) {
    this.ledger = ledger;
    this.accounts = ledger.accounts();
    this.effects = effects;
  }

  Outcome apply(Command.OnAccount command) {
    Account before = accounts.find(command.home(), command.workspace());
    if (before != null && isAChange(command) && ledger.changeAllowance().isSpentBy(before)) {
      return Outcome.Plain.SHORT;
    }
    if (before != null
        && isAChange(command)
        && ledger.usesFormat8()
        && before.wallets().lackReceipts()) {
      // Only such a command ends credit or a period, or folds a span.
      accounts.edit(before).wallets().beginReceipts();
    }
    if (before != null && isAChange(command)) {
      bringWalletsToFormat9(before);
      if (ledger.usesFormat9() && before.isHome() && before.hasAlerts()) {
        WatchChain.watchMissedPeriods(ledger, before);
      }
    }
    int forgotten = before == null ? 0 : before.limitSet().forgottenLimits();
    Outcome outcome = applyHere(command);
    Account account = accounts.find(command.home(), command.workspace());
    if (account != null) {
      if (isAChange(command)) {
        bringWalletsToFormat9(account);
      }
      if (changesOneBudget(command, account)) {
        accounts.noteInstants(account);
      } else {
        accounts.measure(account);
        ledger.subjects().follow(account);
      }
      if (isAChange(command)) {
        ledger.changeAllowance().charge(account, account.wallets().weight());
      }
      if (needsAReview(command)) {
        new AlertWork(ledger, account).reviewAfter(command);
      }
    }
    if (account != null && account.limitSet().forgottenLimits() > forgotten) {
      ledger.histories().dropAllOf(account);
    }
    return outcome;
  }

  /** After an outage, dozens of past periods come ahead of one command that looks at them all. */
  private boolean needsAReview(Command.OnAccount command) {
    return switch (command) {
      case Command.Open open -> !ledger.usesFormat8() || ledger.timeMs() < open.period().endMs();
      case AlertCommand.TellParties _ -> false;
      case AlertCommand.Forget _ -> !ledger.usesFormat9();
      default -> true;
    };
  }

  private void bringWalletsToFormat9(Account account) {
    if (ledger.usesFormat9() && account.wallets().predateFormat9()) {
      accounts.edit(account).wallets().beginFormat9();
    }
  }

  private static boolean isAChange(Command.OnAccount command) {
    return command instanceof Command.Change
        || command instanceof WorkspaceCommand
        || (command instanceof WalletCommand && !(command instanceof WalletCommand.Counted));
  }

  private Outcome applyHere(Command.OnAccount command) {
    Position home = command.home();
    boolean here =
        (command instanceof Command.Change
                || (command instanceof Command.OfPlans
                    && !(command instanceof PurgeCommand
                        || command instanceof AlertCommand.TellParties))
                || command instanceof Command.Judge
                || command instanceof Command.Expect
                || command instanceof Command.Owe)
            ? ledger.bounds().contains(home)
            : ledger.bounds().overlaps(Bounds.ofWorkspace(home));
    if (!here) {
      return Outcome.Plain.MOVED;
    }
    Account found = accounts.find(home, command.workspace());
    if (found != null
        && command instanceof WorkspaceCommand
        && found.changeDueAtMs() <= ledger.timeMs()) {
      found = new PastLooks(ledger).atAll(found, found.changeDueAtMs() - 1);
    }
    Account account =
        found == null
            ? accounts.blank(home, command.workspace(), ledger)
            : withoutPurgedChanges(found);
    switch (command) {
      case Command.Change change -> {
        return inOrder(
            account,
            ledger.timeMs(),
            () ->
                account.changeDueAtMs() <= ledger.timeMs()
                    ? Outcome.Plain.SHORT
                    : rules().limitChanges(ledger, account, change).apply());
      }
      case WorkspaceCommand change -> {
        long atMs =
            change.cause() == WorkspaceCommand.Cause.DUE
                ? account.changeDueAtMs()
                : ledger.timeMs();
        return inOrder(
            account, atMs, () -> rules().workspaceChanges(ledger, account, change).apply());
      }
      case RefuseWaitingChange refusal -> {
        return inOrder(account, account.changeDueAtMs(), () -> refuse(account, refusal));
      }
      case PlanCommand.Asked(PlanChange asked) -> {
        return requireNonNull(
            RecordedChange.apply(ledger, account, asked, false, () -> ledger.plans().make(asked)));
      }
      case WalletCommand ofWallets -> {
        return new WalletChanges(ledger, account).apply(ofWallets);
      }
      case CreditCommand credit -> {
        return rules().oldCredit().settle(ledger, account, credit);
      }
      case AlertCommand.Look look ->
          AlertRules.review(ledger, account, look.counts(), look.limitSetVersion());
      case AlertCommand.Forget forget -> {
        if (account.hasAlerts()) {
          accounts.edit(account).setAlerts(account.alerts().without(Set.copyOf(forget.ids())));
        }
      }
      case AlertCommand.TellParties _ -> {
        if (account.untoldFrom() != null) {
          new PartyLooks(ledger, accounts.edit(account)).sweepSome();
        }
      }
      case PurgeCommand _ -> {
        if (account.unpurgedFrom() != null) {
          ledger.subjects().purgeSome(accounts.edit(account));
        }
      }
      case BookCommand(_, _, Units used) ->
          accounts.edit(account).caps().book(used.budget(), used.amount());
      case PlanCommand.RenewCopy _ -> ledger.plans().renewCopy(ledger.timeMs());
      case PlanCommand.KeepCopy keep -> ledger.plans().keep(keep.copy());
      case PlanCommand.Applied done -> ledger.plans().finish(done);
      case Command.Open open -> {
        Account holder = accounts.edit(account);
        holder.periods(open.limit()).noteKeptAtHomeFrom(open.keptAtHomeFromMs());
        accounts.changePeriods(
            holder, open.limit(), () -> holder.open(open.limit(), open.period(), ledger.timeMs()));
      }
      case Command.Adopt adopt -> adopt(ledger, accounts.edit(account), adopt.limitSet());
      case Command.Settle settle -> accounts.edit(account).settle(settle.limitSetVersion());
      case Command.Give(_, _, HolderName peer, Units units) -> {
        // A holder whose clock is behind would spend it on keys from before the expiry.
        boolean isTooLate =
            ledger.usesFormat8() && account.wallets().isOvertaken(units.budget().limit(), 0);
        return transfer(
            account,
            units.budget(),
            own -> own.give(peer, own.isGathered() || isTooLate ? 0 : units.amount()));
      }
      case Command.Round(_, _, Budget budget, long round, BigInteger given) -> {
        return transfer(
            account,
            budget,
            account.isHome()
                ? own -> {
                  if (round % 2 == 1
                      || !ledger.usesFormat8()
                      || !SoftHolds.keepGathered(account, budget.limit(), own)) {
                    own.enterRound(round);
                  }
                }
                : own -> {
                  own.follow(account.holder().home(), round, given);
                  account.tellWallet(budget.limit(), own);
                });
      }
      case Command.Owe(_, _, Units(Budget budget, long total)) -> {
        if (!account.has(budget)) {
          return Outcome.Plain.NO_PERIOD;
        }
        Debts.raiseTo(accounts.edit(account), budget.limit(), budget.periodStartMs(), total);
      }
      case Command.Expect expect -> accounts.edit(account).expect(expect.overruns());
      case Command.Judge judge ->
          new ClaimCommands(ledger, effects).judge(accounts.edit(account), judge);
      case Command.Copy copy ->
          new ClaimCommands(ledger, effects).copy(accounts.edit(account), copy);
      case Command.Receive(_, _, HolderName peer, Budget budget, BigInteger total) -> {
        return transfer(
            account,
            budget,
            own -> {
              own.receive(peer, total);
              if (ledger.usesFormat8() && account.isHome()) {
                own.boundKnownWork();
              }
            });
      }
    }
    return Outcome.Plain.DONE;
  }

  private Outcome refuse(Account account, RefuseWaitingChange refusal) {
    WorkspaceSettings settings = account.limitSet().settings();
    if (settings.version() != refusal.version() || settings.dueAtMs() > ledger.timeMs()) {
      return Outcome.Plain.SHORT;
    }
    accounts.edit(account).define(settings.withScheduledRefused(refusal.reason()));
    return Outcome.Plain.DONE;
  }

  static void adopt(LedgerState ledger, Account holder, LimitSet ofHome) {
    Rulebook.of(ledger).noteLag(holder, ofHome, ledger.timeMs());
    if (ledger.usesFormat8()) {
      UncountedRaises.beforeAdopting(ledger, holder, ofHome);
    }
    holder.adopt(ofHome);
  }

  /** An account can outlast its purge. Done here, this covers the purges of earlier formats. */
  private Account withoutPurgedChanges(Account account) {
    if (!ledger.usesFormat8() || !account.mayRememberAPastLife()) {
      return account;
    }
    Account edited = accounts.edit(account);
    edited.rememberOnly(edited.changesOfThisLife());
    return edited;
  }

  /** Makes a change as of that instant, if it is past. */
  private Outcome inOrder(Account before, long atMs, Supplier<Outcome> change) {
    return ledger.asOf(
        atMs,
        () -> {
          boolean hasWaited = before.changeDueAtMs() <= ledger.timeMs();
          Outcome outcome = change.get();
          Account home = requireNonNullElse(accounts.find(before.slot(), before.name()), before);
          if (rules().hasWallets() && !home.order().isAnnounced()) {
            accounts.edit(home).order().announce();
          }
          if (hasWaited && outcome instanceof Outcome.Changed) {
            home = new PastLooks(ledger).atAll(home, ledger.timeMs());
            if (ledger.usesFormat9()) {
              WatchChain.armPeriodsAfter(ledger.timeMs(), ledger, home);
            }
          }
          return outcome;
        });
  }

  private Outcome transfer(Account account, Budget budget, Consumer<Allotment> action) {
    if (!account.has(budget)) {
      return Outcome.Plain.NO_PERIOD;
    }
    Account holder = accounts.edit(account);
    accounts.changePeriods(
        holder,
        budget.limit(),
        () -> action.accept(holder.touch(budget.limit(), budget.periodStartMs())));
    return Outcome.Plain.DONE;
  }

  /**
   * One entry may have such a command for each of thousands of limits, so each measures only its
   * own. Credit of cluster format 6, which home's new period may bring, needs the whole measure.
   */
  private static boolean changesOneBudget(Command.OnAccount command, Account account) {
    return !account.hasCredit()
        && (command instanceof Command.Give
            || (command instanceof Command.Open open && !mayBringCredit(open, account))
            || command instanceof Command.Round
            || command instanceof Command.Receive);
  }

  private static boolean mayBringCredit(Command.Open open, Account account) {
    Limit limit = account.limitSet().limit(open.limit());
    return account.isHome()
        && limit.spec().extras().rollover() > 0
        && account.wallets().openFor(limit) == null;
  }

  private Rulebook rules() {
    return Rulebook.of(ledger);
  }
}
