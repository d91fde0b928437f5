package io.tallyhall.ledger.rules;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.CommandCodec;
import io.tallyhall.ledger.command.CommandRow;
import io.tallyhall.ledger.command.Details;
import io.tallyhall.ledger.command.Outcome;
import io.tallyhall.ledger.command.RecountCommand;
import io.tallyhall.ledger.command.SubjectCommand;
import io.tallyhall.ledger.state.Debts;
import io.tallyhall.ledger.state.LedgerState;

/** Hands each command to the rules of its kind. */
public final class CommandRules {
  private final LedgerState ledger;
  private final Effects effects;
  private final KeyRules keyRules;
  private final AccountRules accountRules;
  private final RecountRules recountRules;

  public CommandRules(LedgerState ledger) {
    this.ledger = ledger;
    effects = new Effects(ledger);
    keyRules = new KeyRules(ledger, effects);
    accountRules = new AccountRules(ledger, effects);
    recountRules = new RecountRules(ledger, effects);
  }

  public LedgerState state() {
    return ledger;
  }

  /** For a command that is in no entry, and so is never left for the next one. */
  public Outcome apply(Command command) {
    ledger.renewAllowances(false);
    if (!(command instanceof Command.OnKey)) {
      return applyOnNoKey(command);
    }
    ByteWriter encoded = new ByteWriter();
    CommandCodec.write(command, encoded);
    CommandRow row = new CommandRow();
    row.read(new ByteReader(encoded.array(), 0, encoded.size()));
    return apply(row);
  }

  public Outcome apply(CommandRow row) {
    if (row.other != null) {
      return applyOnNoKey(row.other);
    } else if (ledger.restoreState().isLoading()
        || !ledger.bounds().contains(row.position)
        || ledger.accounts().isFenced(row.position)
        || lostItsBinding(row)) {
      return Outcome.Plain.MOVED;
    }
    Outcome alone = keyRules.apply(row);
    return alone == Outcome.Plain.SHORT && row.grounds != null
        ? new ClaimCommands(ledger, effects).claim(new Command.MayClaim(row.onKey(), row.grounds))
        : alone;
  }

  /** Whether a split took the key's own position away before the binding ahead was applied. */
  private boolean lostItsBinding(CommandRow row) {
    Details details = row.details;
    return details != null
        && details.besideBinding()
        && !ledger.bounds().contains(row.position.movedBy(details.offset()));
  }

  private Outcome applyOnNoKey(Command command) {
    return switch (command) {
      case Command.OnAccount _ when ledger.restoreState().isLoading() -> Outcome.Plain.MOVED;
      case Command.OnAccount onAccount when recountRules.keepsOut(onAccount) -> Outcome.Plain.MOVED;
      case Command.OnAccount onAccount -> accountRules.apply(onAccount);
      case RecountCommand ofRecounts -> recountRules.apply(ofRecounts);
      case SubjectCommand ofSubjects -> new SubjectChanges(ledger).apply(ofSubjects);
      case Command.Restore restore -> restore(restore);
      case Command.Upgrade _ -> {
        ledger.upgrade();
        yield Outcome.Plain.DONE;
      }
      case Command.OnKey _ -> throw new AssertionError(command);
    };
  }

  private Outcome restore(Command.Restore command) {
    boolean wasLoading = ledger.restoreState().isLoading();
    Outcome outcome = new RestoreSteps(ledger).apply(command);
    if (Rulebook.of(ledger).owesOverage() && wasLoading && !ledger.restoreState().isLoading()) {
      Debts.oweStoredOverage(ledger.accounts());
    }
    return outcome;
  }
}
