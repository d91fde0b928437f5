package io.tallyhall.restore;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.Ledger;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.HolderName;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.claims.NumberedQueue;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.PendingClaim;
import io.tallyhall.ledger.state.LedgerState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The verdicts in a home's image. A caller may have been answered from one that its holder has not
 * copied, and never will once home is lost.
 */
final class StoredVerdicts {
  private final Map<HolderName, NumberedQueue<Verdict>> byHolder = new HashMap<>();

  StoredVerdicts(LedgerState image, Account home) {
    for (HolderName holder : image.claims().claimingHolders(home)) {
      byHolder.put(holder, image.claims().verdicts(home, holder));
    }
  }

  /** Ends those claims of the holder's image that home had judged. */
  void copyInto(Ledger image, Account holder) {
    NumberedQueue<PendingClaim> pending = image.state().claims().pending(holder);
    NumberedQueue<Verdict> judged = byHolder.get(holder.holder());
    if (judged == null || judged.first() > pending.first()) {
      return;
    }
    List<PendingClaim> claims = pending.from(pending.first());
    List<Verdict> verdicts = judged.from(pending.first());
    int count = 0;
    while (count < Math.min(claims.size(), verdicts.size())
        && couldAnswer(verdicts.get(count), claims.get(count).claim())) {
      count++;
    }
    if (count > 0) {
      image.apply(
          new Command.Copy(
              Position.home(holder.name()),
              holder.name(),
              pending.first(),
              verdicts.subList(0, count)));
    }
  }

  /** A survivor's last entries may have been replaced, and their numbers given to other claims. */
  private static boolean couldAnswer(Verdict verdict, Claim claim) {
    boolean admission = claim.use().isAdmission();
    return verdict.kind() == Verdict.Kind.DENIED
        ? admission && verdict.deniedLine() < claim.lines().size()
        : verdict.overages().isEmpty()
            || (!admission && verdict.overages().size() == claim.lines().size());
  }
}
