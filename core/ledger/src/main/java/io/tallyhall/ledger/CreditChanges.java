package io.tallyhall.ledger;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.BudgetCounters;
import io.tallyhall.ledger.budget.Credit;
import io.tallyhall.ledger.budget.CreditPools.Place;
import io.tallyhall.ledger.budget.Credits;
import io.tallyhall.ledger.budget.Pool;
import io.tallyhall.ledger.budget.Spending;
import io.tallyhall.ledger.limits.Limit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link CreditCommand}. It comes out {@code SHORT} unless it knows each budget exactly.
 */
final class CreditChanges {
  private final Accounts accounts;
  private final CreditCommand command;
  private final String key;
  private final long nowMs;
  private Account account;

  CreditChanges(Ledger ledger, Account account, CreditCommand command) {
    this.account = account;
    this.command = command;
    accounts = ledger.accounts();
    key = command.takeBack();
    nowMs = ledger.timeMs();
  }

  Outcome apply() {
    Credit known = account.credits().get(command.name(), key);
    List<Place> places = places();
    if (known != null && known.takenBack() != Credit.NOT_TAKEN_BACK) {
      return answer(known.takenBack(), true);
    } else if (!key.isEmpty() && places.stream().noneMatch(this::hasTheKey)) {
      return new Outcome.Changed(
          new Answer.Refused(
              Status.NOT_FOUND, "the limit " + command.name() + " has no grant under this key"),
          0);
    }
    for (Place place : places) {
      Limit heir = account.credits().heirOf(place);
      if (heir != null && !account.hasPeriod(heir.id(), nowMs)) {
        return Outcome.Plain.NO_PERIOD;
      } else if (tallyOf(place) == null
          || !account.hasAllThatIsFree(
              place.limit().id(), place.budget().periodStartMs(), command.grounds().at(nowMs))) {
        return Outcome.Plain.SHORT;
      }
    }
    if (places.isEmpty()) {
      return answer(0, false);
    }
    account = accounts.edit(account);
    places().forEach(place -> account.adjust(place.budget(), spending(place).afterExpiries(nowMs)));
    long unspent = key.isEmpty() ? 0 : takeBack();
    places().forEach(this::handOn);
    return answer(unspent, false);
  }

  private List<Place> places() {
    return account.credits().withGrants(command.name()).stream()
        .filter(place -> !place.credits().isEmpty() || hasTheKey(place))
        .toList();
  }

  private boolean hasTheKey(Place place) {
    return place.credits().get(key) != null || place.allotment().pool().grants().containsKey(key);
  }

  private long takeBack() {
    List<Place> having = places().stream().filter(this::hasTheKey).toList();
    long unspent = having.stream().mapToLong(place -> spending(place).leftOf(key)).sum();
    having.forEach(
        place -> account.adjust(place.budget(), spending(place).afterTakingBack(key, unspent)));
    return unspent;
  }

  private void handOn(Place old) {
    Limit heir = account.credits().heirOf(old);
    Budget current = heir == null ? null : account.budgetAt(heir.id(), nowMs);
    if (current != null && !current.equals(old.budget())) {
      Allotment from = old.allotment();
      Credits credits = old.credits();
      long needed = new Spending(from.pool(), from.period(), from.taken()).beyond();
      boolean forGood = requireNonNull(tallyOf(old)).openHolds() == 0 && !mayHaveHeldSince(old);
      account.adjust(
          old.budget(), from.pool().with(credits.keeping(needed, forGood, from.round())));
      Pool to = account.peek(current).pool();
      account.adjust(current, to.with(to.credits().plus(credits.leftAfter(needed))));
    }
  }

  /** Home may have granted a hold after its holder had answered the census. */
  private boolean mayHaveHeldSince(Place place) {
    return requireNonNull(tallyOf(place)).used() < place.allotment().taken();
  }

  /**
   * What has been admitted since the census counts as used, so that nothing spent is given back.
   */
  private Spending spending(Place place) {
    CreditCommand.Tally tally = requireNonNull(tallyOf(place));
    Allotment pool = place.allotment();
    return new Spending(
        pool.pool(), pool.period(), Math.max(tally.used(), pool.taken() - tally.held()));
  }

  private CreditCommand.@Nullable Tally tallyOf(Place place) {
    if (account.isShared()) {
      return command.tallies().stream()
          .filter(tally -> tally.budget().equals(place.budget()))
          .findAny()
          .orElse(null);
    }
    BudgetCounters own = place.allotment().counters();
    return new CreditCommand.Tally(
        place.budget(), place.allotment().taken() - own.held(), own.held(), own.openHolds());
  }

  private Outcome answer(long amount, boolean replayed) {
    return new Outcome.Changed(
        new Answer.TakenBack(amount, replayed), account.limitSet().version());
  }
}
