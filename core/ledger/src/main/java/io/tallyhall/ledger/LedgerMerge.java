package io.tallyhall.ledger;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Merges a range into its left neighbour. Only home absorbs a holder, since it alone has the other
 * end of every transfer and verdict.
 */
public final class LedgerMerge {
  private LedgerMerge() {}

  public static boolean isPossible(Ledger left, Ledger right) {
    Position cut = right.bounds().first();
    Position home = cut.firstOfWorkspace();
    return !left.restoreState().isLoading()
        && !right.restoreState().isLoading()
        && (right.isUpgraded() || right.accounts().isEmpty())
        && (cut.equals(home)
            || (left.bounds().contains(home) && left.accounts().ranksLike(right.accounts(), home)));
  }

  /** Only if it {@link #isPossible}, and the right range has no claim pending. */
  public static void absorb(Ledger left, Bounds bounds, Version1 version1, Iterator<byte[]> image) {
    // It may have been idle since before format 6.
    left.beginEntry(6, 0);
    List<Account> homes = left.accounts().sharingHash(bounds.first());
    Iterator<byte[]> pieces =
        homes.isEmpty()
            ? image
            : prepareHolders(
                left, homes, LedgerImage.restore(bounds, left.records(), version1, image));
    LedgerImage.join(left, bounds, version1, pieces);
    // A sole holder takes no census that would find what the other had caused.
    left.accounts().sharingHash(bounds.first()).forEach(home -> AlertRules.review(left, home));
  }

  /**
   * Returns their image, once they have their homes' limits and no claims of theirs are remembered.
   */
  private static Iterator<byte[]> prepareHolders(Ledger left, List<Account> homes, Ledger right) {
    if (right.claims().anyPending()) {
      throw new AssertionError("a range was sealed while claims were pending");
    }
    right.advanceTo(left.timeMs());
    right.beginEntry(left.usesFormat8() ? 8 : left.usesFormat7() ? 7 : 6, 0);
    for (Account home : homes) {
      right.apply(new Command.Adopt(home.first(), home.name(), home.limitSet()));
      Account holder = right.accounts().get(home.slot(), home.rank());
      right.claims().forgetNumbering(holder);
      left.claims().forgetVerdicts(holder);
    }
    List<byte[]> pieces = new ArrayList<>();
    right.freeze().encode(pieces::add);
    return pieces.iterator();
  }
}
