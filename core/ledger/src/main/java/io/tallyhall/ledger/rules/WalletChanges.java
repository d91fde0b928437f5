package io.tallyhall.ledger.rules;

import io.tallyhall.api.Answer;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Credit;
import io.tallyhall.ledger.budget.Readiness;
import io.tallyhall.ledger.budget.WalletEvents;
import io.tallyhall.ledger.budget.WalletKeeper;
import io.tallyhall.ledger.budget.WalletOpener;
import io.tallyhall.ledger.command.Outcome;
import io.tallyhall.ledger.command.WalletCommand;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.ledger.wallet.Wallet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Applies a {@link WalletCommand}, and gets wallets ready for the changes of their limits. */
public record WalletChanges(LedgerState ledger, Account home) {
  public static final Answer ROLLOVER_STAYS =
      new Answer.Refused(Status.INVALID, "key: what has rolled over cannot be taken back");

  public WalletChanges {
    home = home.hasHadLimits() ? ledger.accounts().edit(home) : home;
  }

  /** {@code SHORT} if something is due and it could not get on. */
  Outcome apply(WalletCommand command) {
    switch (command) {
      case WalletCommand.Advance advance -> {
        return advance(advance) || home.dueAtMs() > ledger.timeMs()
            ? Outcome.Plain.DONE
            : Outcome.Plain.SHORT;
      }
      case WalletCommand.TakeBack(_, _, String name, String key) -> {
        return takeBack(name, key);
      }
      case WalletCommand.Counted counted ->
          counted
              .rounds()
              .forEach(it -> opener().noteCount(it.budget(), it.round(), counted.latestMs()));
      case WalletCommand.Fold fold -> keepers().forEach(keeper -> keeper.fold(fold.oldestKeyMs()));
    }
    return Outcome.Plain.DONE;
  }

  /** Before a change of that name that needs no new wallet, such as a deletion. */
  public Readiness prepare(String name) {
    return prepare(name, _ -> false);
  }

  public Readiness prepareGrant(Limit live) {
    return prepare(live.name(), live::equals);
  }

  public Readiness prepare(PlanLimit put, @Nullable Limit predecessor) {
    boolean needsOne =
        put.spec().extras().rollover() > 0
            || (predecessor != null
                && put.spec().takesGrants()
                && home.hasPeriod(predecessor.id(), ledger.timeMs()));
    return prepare(put.name(), it -> needsOne && it.spec().meter().equals(put.spec().meter()));
  }

  private Readiness prepare(String name, Predicate<Limit> needing) {
    if (overtakesAHold()) {
      return Readiness.AWAITS_A_HOLDS_END;
    } else if (!Rulebook.of(ledger).hasWallets()) {
      return Readiness.READY;
    }
    Readiness readiness =
        opener()
            .prepare(
                name,
                needing,
                home.isShared() ? 0 : throughMs(ledger.timeMs()),
                ledger.changeAllowance(),
                new PastLooks(ledger)::at);
    if (readiness.isReady()) {
      // No review has seen the events that have just applied, nor the count.
      new PastLooks(ledger).at(home, name, ledger.timeMs());
    }
    return readiness;
  }

  private boolean overtakesAHold() {
    return new ExpiryOrder(ledger, home, ledger.timeMs()).overtakesAHold(ledger.timeMs());
  }

  public void endAllCredit() {
    keepers().forEach(WalletKeeper::endAllCredit);
  }

  private boolean advance(WalletCommand.Advance command) {
    boolean moved = !home.order().isAnnounced();
    if (moved) {
      home.order().announce();
    }
    moved |= opener().openWaiting();
    // No wallet passes the waiting change, so none moves its instant.
    long throughMs = throughMs(command.throughMs());
    long countedThroughMs = Math.min(ledger.timeMs(), home.changeDueAtMs());
    for (WalletKeeper keeper : keepers()) {
      WalletEvents events = new WalletEvents(keeper, command.idleRuns(), new PastLooks(ledger)::at);
      moved |= events.advance(throughMs, ledger.changeAllowance());
      events.askForCounts(countedThroughMs);
    }
    return moved;
  }

  private long throughMs(long latestMs) {
    long timeMs = Math.min(Math.min(latestMs, ledger.timeMs()), home.changeDueAtMs());
    return ledger.holds().endedThroughMs(home.first(), timeMs);
  }

  private Outcome takeBack(String name, String key) {
    boolean replayed =
        home.wallets().having(name, key).filter(it -> it.isTakenBack(key)).isPresent();
    if (replayed
        ? overtakesAHold()
        : home.changeDueAtMs() <= ledger.timeMs()
            || !prepare(name, limit -> home.wallets().knowsGrant(limit, key)).isReady()) {
      return Outcome.Plain.SHORT;
    }
    Wallet wallet = home.wallets().having(name, key).orElse(null);
    if (wallet == null) {
      return new Outcome.Changed(
          key.equals(Credit.ROLLOVER_KEY) && home.wallets().haveCredit(name)
              ? ROLLOVER_STAYS
              : noSuchGrant(name),
          0);
    }
    replayed = wallet.isTakenBack(key);
    if (!replayed) {
      keepers().stream().filter(it -> it.keeps(wallet)).forEach(keeper -> keeper.takeBack(key));
    }
    return new Outcome.Changed(
        new Answer.TakenBack(wallet.takenBack(key), replayed), home.limitSet().version());
  }

  public static Answer noSuchGrant(String name) {
    return new Answer.Refused(
        Status.NOT_FOUND, "the limit " + name + " has no grant under this key");
  }

  private WalletOpener opener() {
    return new WalletOpener(home, ledger.timeMs(), ledger.entryTimeMs());
  }

  private List<WalletKeeper> keepers() {
    return WalletKeeper.all(home, ledger.entryTimeMs());
  }
}
