package io.tallyhall.range.plans;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.command.Outcome;
import io.tallyhall.ledger.command.PurgeCommand;
import io.tallyhall.ledger.command.WorkspaceCommand;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.state.Accounts;
import io.tallyhall.ledger.state.AlertTimes;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.LogStep;
import io.tallyhall.range.leader.RangeAttempt;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Logs the changes whose time has come. One that a call needs is logged at once, and the others at
 * the lane's pace.
 */
final class DueChanges {
  private static final int AT_ONCE = 256;
  private static final long RETRY_NANOS = 40_000_000;

  private final LeaderTerm term;
  private final WorkspaceProposer proposer;
  private final CreditProposer credits;
  private final WalletProposer wallets;
  private final Accounts accounts;

  /** By the accounts' slots. */
  private final Set<Position> inFlight = new HashSet<>();

  /** Those that could not be made, until {@link #retryAtNanos}. */
  private final Set<Position> putOff = new HashSet<>();

  private long retryAtNanos;
  private boolean awaitsItsTurn;

  DueChanges(
      LeaderTerm term, WorkspaceProposer proposer, CreditProposer credits, WalletProposer wallets) {
    this.wallets = wallets;
    this.credits = credits;
    this.term = term;
    this.proposer = proposer;
    accounts = term.ledger().accounts();
  }

  boolean isAnyDue() {
    return accounts.soonestDueMs() <= term.time().nowMs();
  }

  /** Those that these calls need go first, and so ahead of the calls. */
  void logBefore(RangeAttempt[] calls, int count) {
    for (int i = 0; i < count; i++) {
      for (Account account : accounts.sharingHash(calls[i].position())) {
        if (account.dueAtMs() <= term.time().nowMs() && !goesAhead(calls[i], account)) {
          log(account);
        }
      }
    }
  }

  /** For whatever else may wait for the changes of the workspace with that position. */
  void logOf(Position position) {
    if (!term.time().isKnown()) {
      return;
    }
    for (Account account : accounts.sharingHash(position)) {
      if (account.dueAtMs() <= term.time().nowMs()) {
        log(account);
      }
    }
  }

  /** What the sizes alone pay for comes out the same before the wallets' events and after them. */
  private boolean goesAhead(RangeAttempt call, Account account) {
    long nowMs = term.time().nowMs();
    if (!(call.request() instanceof Request.Decide request)
        || !request.op().admits()
        || !request.workspace().equals(account.name())
        || !account.hasOnlyWalletsDue(nowMs)
        || term.ledger().holds().hasOverdue(call.position(), nowMs)) {
      return false;
    }
    Cost cost = account.limitSet().costOf(request.amounts());
    Use use = request.op() == Op.RESERVE ? Use.HOLD : Use.CHARGE;
    return cost != null && account.hasFree(use, account.limitSet().limitsOn(cost), cost, nowMs);
  }

  void sweep() {
    if (isAnyDue()
        && term.time().isKnown()
        && term.pipeline().owns(term.ledger().bounds().first())) {
      if (term.node().nanos() - retryAtNanos >= 0) {
        putOff.clear();
      }
      int mostPutOff = putOff.size() + AT_ONCE;
      accounts.scanDue(
          term.time().nowMs(),
          account -> {
            if (!isUnderWay(account.slot()) && !term.node().tryChore()) {
              sweepAgainShortly();
              return false;
            }
            log(account);
            return inFlight.size() < AT_ONCE && putOff.size() < mostPutOff;
          });
    }
  }

  private void sweepAgainShortly() {
    if (!awaitsItsTurn) {
      awaitsItsTurn = true;
      term.node()
          .nextMillisecond(
              () -> {
                awaitsItsTurn = false;
                sweep();
              });
    }
  }

  private boolean isUnderWay(Position slot) {
    return putOff.contains(slot) || inFlight.contains(slot);
  }

  private void log(Account account) {
    Position slot = account.slot();
    if (!putOff.contains(slot)
        && inFlight.add(slot)
        && !term.guard().runChoreOf(slot, () -> logNext(account))) {
      ended(slot, false);
    }
  }

  private void logNext(Account account) {
    Position slot = account.slot();
    if (account.unpurgedFrom() != null) {
      term.pipeline()
          .submit(
              new PurgeCommand(slot.firstOfWorkspace(), account.name()),
              outcome -> ended(slot, outcome == Outcome.Plain.DONE));
    } else {
      if (account.hasOnlyWalletsDue(term.time().nowMs())) {
        // The wallets' step then raises the alerts too, which spares them a turn of their own.
        term.periods().openWatched(account);
      } else {
        term.periods().openMissedBalances(term.ledger(), account);
      }
      logEvents(account);
    }
  }

  /** A sole holder logs all whose turn has come, and a split workspace one at a time. */
  private void logEvents(Account account) {
    Position slot = account.slot();
    long nowMs = term.time().nowMs();
    LogStep last =
        outcome -> ended(slot, outcome instanceof Outcome.Changed || outcome == Outcome.Plain.DONE);
    Runnable failed = () -> ended(slot, false);
    boolean changes = account.limitSet().settings().dueAtMs() <= nowMs;
    List<String> ofFormat6 =
        account.credits().all().stream()
            .filter(place -> account.credits().dueAtMs(place) <= nowMs)
            .map(place -> place.limit().name())
            .filter(name -> !wallets.converts(account, name))
            .distinct()
            .limit(account.isShared() ? 1 : Long.MAX_VALUE)
            .toList();
    if (account.isShared() && term.node().usesFormat7() && !account.order().isAnnounced()) {
      // Holds wait for the announcement, so it waits for nothing.
      wallets.advance(account, last, failed);
    } else if (!ofFormat6.isEmpty()) {
      ofFormat6.stream().skip(1).forEach(name -> credits.settle(account, name, _ -> {}, () -> {}));
      credits.settle(account, ofFormat6.getFirst(), last, failed);
    } else if (wallets.isDue(account) && (account.isShared() || !changes)) {
      wallets.advance(account, last, failed);
    } else {
      if (wallets.isDue(account)) {
        wallets.advance(account, _ -> {}, () -> {});
      }
      Runnable change = () -> logChange(account, last, failed);
      if (!changes) {
        failed.run();
      } else if (account.isShared()
          && account.changeDueAtMs() == Answer.NEVER
          && account.limitSet().settings().life().awaitsHolds()) {
        proposer.afterHoldsHaveEnded(account, change, failed);
      } else if (account.hasAlerts() && AlertTimes.nextLookMs(account) <= nowMs) {
        // A census would judge the periods since the change's instant by the old limits.
        change.run();
      } else {
        // The workspace decides nothing until it is made, so an absent range must not stop it.
        proposer.afterCountForAlerts(account, change, change);
      }
    }
  }

  private void logChange(Account account, LogStep step, Runnable failed) {
    if (!term.pipeline().owns(account.first())
        || !term.time().isKnown()
        || proposer.submit(account.first(), account.name(), WorkspaceCommand.Cause.DUE, null, step)
            != null) {
      failed.run();
    }
  }

  private void ended(Position slot, boolean made) {
    inFlight.remove(slot);
    if (!made) {
      putOff.add(slot);
      retryAtNanos = term.node().nanos() + RETRY_NANOS;
    } else if (inFlight.isEmpty()) {
      term.node().soon(this::sweep);
    }
  }
}
