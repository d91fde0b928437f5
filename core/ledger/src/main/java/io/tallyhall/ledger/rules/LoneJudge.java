package io.tallyhall.ledger.rules;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.claims.Ask;
import io.tallyhall.ledger.claims.ClaimJudge;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.HoldTerms;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.state.LedgerState;
import org.jspecify.annotations.Nullable;

/** Judges what a range can decide from its own share, with no claim on the workspace's home. */
public record LoneJudge(LedgerState ledger) {
  /** Whether this holder could decide the command at {@code nowMs} with that proof and no claim. */
  public boolean decidesAlone(Account account, Command.OnNewKey command, Proof proof, long nowMs) {
    Ask ask = Ask.of(account, command.use(), command.cost(), nowMs);
    return account.hasPeriods(ask.limits(), nowMs)
        && judgeAlone(account, ask, proof).kind() != Verdict.Kind.AGAIN;
  }

  /** {@code AGAIN} if it takes a claim on home. */
  Verdict judgeAlone(Account account, Ask ask, Proof proof) {
    Verdict verdict = judgeByRoom(account, ask, proof);
    if (ledger.usesFormat9()) {
      verdict = ClaimJudge.boundingGrowth(account, ask, proof, verdict, ledger.timeMs());
      verdict = ClaimJudge.namingTheLastToReset(account, ask, proof, verdict, ledger.timeMs());
    }
    return ledger.usesFormat8()
        ? ClaimJudge.boundingSoftHolds(account, ask, proof, verdict)
        : verdict;
  }

  /** The same for a call that has been admitted before. */
  public Verdict judgeByRoom(Account account, Ask ask, Proof proof) {
    Proof usable = ask.use().isAdmission() ? proof : forWork(account, proof);
    Verdict verdict =
        ClaimJudge.decide(account, ask, usable, Rulebook.of(ledger).blame(ledger), ledger.timeMs());
    return verdict.kind() == Verdict.Kind.GRANTED
            && Rulebook.of(ledger).excesses(ledger, account, ledger.timeMs()).needAClaim(ask)
        ? Verdict.AGAIN
        : verdict;
  }

  /** One holder of several may not make overage alone, since home must know every debt. */
  public Proof forWork(Account account, Proof proof) {
    return Rulebook.of(ledger).owesOverage() && account.isShared() ? Proof.NONE : proof;
  }

  /** The hold's account if ending the hold would free gathered budget, and so needs a claim. */
  public @Nullable Account accountIfEndIsClaimed(HoldTerms hold, @Nullable Cost charged) {
    if (hold.position().workspace() != ledger.bounds().first().workspace()) {
      return null;
    }
    Account account = ledger.accounts().get(hold.position(), hold.rank());
    return ClaimCommands.freesGathered(account, hold, charged) ? account : null;
  }
}
