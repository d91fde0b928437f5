package io.tallyhall.ledger.rules;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.claims.Ask;
import io.tallyhall.ledger.claims.ClaimJudge;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.Details;
import io.tallyhall.ledger.command.HoldTerms;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.state.LedgerState;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Judges what a range can decide from its own share, with no claim on the workspace's home. */
public record LoneJudge(LedgerState ledger) {
  /** Whether this holder could decide the command at {@code nowMs} with that proof and no claim. */
  public boolean decidesAlone(Account account, Command.OnNewKey command, Proof proof, long nowMs) {
    Ask ask = Ask.of(account, command.use(), command.cost(), nowMs);
    return account.hasPeriods(ask.limits(), nowMs)
        && named(account, ask, proof, judgeAlone(account, ask, proof)).kind() != Verdict.Kind.AGAIN;
  }

  /**
   * From cluster format 9. Null unless this holder knows one of several limits to deny the command.
   * Otherwise those that reset later, and whose room it does not know.
   */
  public int @Nullable [] limitsBesideADenial(Account account, Command.Admit admit, long nowMs) {
    Ask ask = Ask.of(account, admit.use(), admit.cost(), nowMs);
    if (ask.lineCount() < 2 || !ledger.usesFormat9() || !account.hasPeriods(ask.limits(), nowMs)) {
      return null;
    }
    Verdict verdict =
        new PartyBudgets(ledger, account, Details.partyOf(admit.details()))
            .judge(ask, judgeAlone(account, ask, admit.proof()), admit.position());
    if (verdict == null || verdict.kind() != Verdict.Kind.DENIED) {
      return null;
    } else if (named(account, ask, admit.proof(), verdict).kind() == Verdict.Kind.DENIED) {
      return new int[0];
    }
    long resetsAtMs = account.peek(ask.limit(verdict.deniedLine()), nowMs).period().endMs();
    return Arrays.stream(ask.limits())
        .filter(it -> account.limitSet().limit(it).spec().isPooled() && !account.kind(it).isSoft())
        .filter(it -> account.peek(it, nowMs).period().endMs() > resetsAtMs)
        .toArray();
  }

  /** See {@link ClaimJudge#namingTheLastToReset}. */
  Verdict named(Account account, Ask ask, Proof proof, Verdict verdict) {
    return ledger.usesFormat9()
        ? ClaimJudge.namingTheLastToReset(account, ask, proof, verdict, ledger.timeMs())
        : verdict;
  }

  /** {@code AGAIN} if it takes a claim on home. */
  Verdict judgeAlone(Account account, Ask ask, Proof proof) {
    Verdict verdict = judgeByRoom(account, ask, proof);
    if (ledger.usesFormat9()) {
      verdict = ClaimJudge.boundingGrowth(account, ask, proof, verdict, ledger.timeMs());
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
