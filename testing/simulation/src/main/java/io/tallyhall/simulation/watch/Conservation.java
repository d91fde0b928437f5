package io.tallyhall.simulation.watch;

import static java.util.Objects.requireNonNull;

import io.tallyhall.ledger.budget.Periods;
import io.tallyhall.range.RangeMachine.Balance;
import io.tallyhall.simulation.world.Violation;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Sums over all ranges, for each period of each limit. Budget may move, and never appear or vanish.
 */
final class Conservation {
  private record Account(String workspace, String ledger, long periodStartMs) {}

  private static final class Totals {
    long minted;
    long atRest;
    long held;
    long inTransit;

    /** Ranges forget a period one by one, so its sums mean nothing once the first has. */
    boolean forgotten;

    /** A recount takes all free budget away, and home puts it back at the end. */
    int recounts;
  }

  private final Map<Account, Totals> totals = new HashMap<>();
  private final Set<Account> changed = new LinkedHashSet<>();

  /** Takes one range's change; true if it sent or received budget. */
  boolean replace(List<Balance> before, List<Balance> after) {
    long moved = 0;
    for (Balance balance : before) {
      add(balance, -1);
      totalsOf(balance).forgotten |= isForgotten(balance, after);
      moved -= balance.sent() + balance.received();
    }
    for (Balance balance : after) {
      if (balance.free() < 0 || balance.used() < 0) {
        throw new Violation("conservation", "a negative figure in " + balance);
      }
      add(balance, 1);
      moved += balance.sent() + balance.received();
    }
    return moved > 0;
  }

  void check() {
    for (Account account : changed) {
      Totals sum = requireNonNull(totals.get(account));
      if (sum.forgotten || sum.recounts > 0) {
        continue;
      }
      if (sum.held < 0 || sum.inTransit < 0 || sum.atRest + sum.inTransit != sum.minted) {
        throw new Violation(
            "conservation",
            "%s has %d in ranges (%d held) and %d in transit, of a limit of %d"
                .formatted(account, sum.atRest, sum.held, sum.inTransit, sum.minted));
      }
    }
    changed.clear();
  }

  /** Only if all the readable periods have taken its place. A wallet may keep an older one. */
  private static boolean isForgotten(Balance old, List<Balance> kept) {
    int newer = 0;
    for (Balance other : kept) {
      if (other.workspace().equals(old.workspace()) && other.ledger().equals(old.ledger())) {
        if (other.periodStartMs() == old.periodStartMs()) {
          return false;
        }
        newer += other.periodStartMs() > old.periodStartMs() ? 1 : 0;
      }
    }
    return newer >= Periods.READABLE;
  }

  private static Account accountOf(Balance balance) {
    return new Account(balance.workspace(), balance.ledger(), balance.periodStartMs());
  }

  private Totals totalsOf(Balance balance) {
    return totals.computeIfAbsent(accountOf(balance), _ -> new Totals());
  }

  private void add(Balance balance, int sign) {
    Totals sum = totalsOf(balance);
    sum.minted += sign * balance.minted();
    sum.atRest += sign * (balance.free() + balance.held() + balance.used() + balance.claimsPaid());
    sum.held += sign * balance.held();
    sum.recounts += balance.isBeingRecounted() ? sign : 0;
    sum.inTransit += sign * (balance.sent() - balance.received());
    changed.add(accountOf(balance));
  }
}
