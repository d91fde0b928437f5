package io.tallyhall.ledger.rules;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.command.Outcome;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.ledger.state.RestoreState;
import java.util.List;

/** Applies {@link Command.Restore}. A refused step changes nothing. */
final class RestoreSteps {
  private final LedgerState ledger;

  private List<Account> lastAccounts = List.of();

  RestoreSteps(LedgerState ledger) {
    this.ledger = ledger;
  }

  Outcome apply(Command.Restore command) {
    if (!command.bounds().equals(ledger.bounds())) {
      return Outcome.Plain.MOVED;
    }
    RestoreState state = ledger.restoreState();
    if (command.step() == Command.Restore.Step.RULE_OUT) {
      return ruleOut(state);
    }
    boolean begun = state.backup() == command.backup();
    boolean cancel = command.step() == Command.Restore.Step.CANCEL;
    if (!begun && !cancel && !state.takesARestore(ledger.accounts())) {
      return conflict(
          state.isLoading()
              ? "the cluster holds part of a restore of another backup or other work; repeat that one, or restore into a new cluster"
              : "the cluster has limits or keys already; restore into a new cluster");
    }
    boolean loading = begun && state.isLoading();
    switch (command.step()) {
      case CHECK, RULE_OUT -> {}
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

  /** If a restore came first, the call that asked for this must start over. */
  private Outcome ruleOut(RestoreState state) {
    if (state.equals(RestoreState.NONE)) {
      ledger.setRestoreState(RestoreState.HAS_CLOSED_KEYS);
    }
    return state.backup() == 0 ? Outcome.Plain.DONE : Outcome.Plain.MOVED;
  }

  private boolean hasAccounts() {
    return !ledger.accounts().isEmpty();
  }

  /** Skips a record that names a limit or meter which is not here, since no call could read it. */
  private void load(RestoreItem item) {
    switch (item) {
      case RestoreItem.OfAccountPiece piece -> {
        RestoreState state = ledger.restoreState();
        ledger.setRestoreState(state.with(state.arriving().with(piece, ledger)));
      }
      case RestoreItem.OfLostKeys lost ->
          ledger.setRestoreState(ledger.restoreState().with(lost.keys()));
      case RestoreItem.OfRecord(Position key, long sinceMs, KeyRecord.Bound binding, _)
          when sinceMs > ledger.timeMs() ->
          ledger.pinnedBindings().bind(key, binding, ledger);
      case RestoreItem.OfRecord record -> {
        if (record.endedAtMs() <= ledger.timeMs() && isReadable(record)) {
          ledger
              .records()
              .put(record.position(), record.endedAtMs(), record.record(), record.details());
        }
      }
      default -> ledger.parts().forEach(part -> part.restore(item, ledger));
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

  static boolean isReadable(KeyRecord record, LimitSet limitSet) {
    return switch (record) {
      case KeyRecord.Charged charged -> limitSet.hasMetersOf(charged.cost());
      case KeyRecord.Denied denied ->
          limitSet.hasMetersOf(denied.cost()) && denied.limit() < limitSet.limits().size();
      case KeyRecord.Voided _, KeyRecord.Bound _ -> true;
      case KeyRecord.Unused unused -> limitSet.hasMetersOf(unused.cost());
      case KeyRecord.Refund refund -> limitSet.hasMetersOf(refund.cost());
      case KeyRecord.Work reported ->
          limitSet.hasMetersOf(reported.asked())
              && reported.fit().passedLimit() < limitSet.limits().size();
      case KeyRecord.LimitChange change -> change.limitSetVersion() <= limitSet.version();
    };
  }

  private static Outcome conflict(String message) {
    return new Outcome.Changed(new Answer.Conflict(message, null), 0);
  }
}
