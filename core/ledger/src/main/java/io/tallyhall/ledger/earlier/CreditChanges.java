package io.tallyhall.ledger.earlier;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.BudgetCounters;
import io.tallyhall.ledger.budget.Credit;
import io.tallyhall.ledger.budget.CreditPools.Place;
import io.tallyhall.ledger.budget.Periods;
import io.tallyhall.ledger.budget.Spending;
import io.tallyhall.ledger.command.CreditCommand;
import io.tallyhall.ledger.command.Outcome;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.rules.WalletChanges;
import io.tallyhall.ledger.state.Accounts;
import io.tallyhall.ledger.state.LedgerState;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link CreditCommand}. It comes out {@code SHORT} unless it knows each budget exactly.
 * A take-back has begun even then, and comes out {@code DONE} if this command began it.
 */
final class CreditChanges {

  private final Accounts accounts;
  private final CreditCommand command;
  private final String key;
  private final long nowMs;
  private Account account;

  CreditChanges(LedgerState ledger, Account account, CreditCommand command) {
    this.account = account;
    this.command = command;
    accounts = ledger.accounts();
    key = command.takeBack();
    nowMs = ledger.timeMs();
  }

  Outcome apply() {
    Credit known = account.credits().get(command.name(), key);
    if (known != null && known.isTakenBack()) {
      return answer(known.takenBack(), true);
    } else if (known != null && known.isRollover()) {
      return new Outcome.Changed(WalletChanges.ROLLOVER_STAYS, 0);
    } else if (!key.isEmpty() && having(key).isEmpty()) {
      return new Outcome.Changed(WalletChanges.noSuchGrant(command.name()), 0);
    } else if (!account.credits().withGrants(command.name()).stream()
        .allMatch(this::hasHeirsPeriod)) {
      return Outcome.Plain.NO_PERIOD;
    }
    boolean begins = !key.isEmpty() && (known == null || !known.isBeingTakenBack());
    if (begins) {
      account = accounts.edit(account);
      having(key)
          .forEach(
              place ->
                  account
                      .caps()
                      .adjust(place.budget(), place.spending(0).beginningToTakeBack(key)));
    }
    if (places().isEmpty()) {
      return answer(0, false);
    } else if (!places().stream().allMatch(this::isCounted)) {
      return begins ? Outcome.Plain.DONE : Outcome.Plain.SHORT;
    }
    account = accounts.edit(account);
    Set<String> ended =
        Set.copyOf(
            account.isShared()
                ? command.ended()
                : account.credits().endedBy(command.name(), nowMs));
    places()
        .forEach(place -> handOn(new Place(place.limit(), account.peek(place.budget())), ended));
    end(ended);

    Credit taken = account.credits().get(command.name(), key);
    return answer(taken == null ? 0 : taken.takenBack(), !begins);
  }

  private List<Place> places() {
    return account.credits().toSettle(command.name(), nowMs);
  }

  private List<Place> having(String grant) {
    return account.credits().withGrants(command.name()).stream()
        .filter(
            it ->
                it.credits().get(grant) != null
                    || it.allotment().pool().grants().containsKey(grant))
        .toList();
  }

  private boolean hasHeirsPeriod(Place place) {
    Limit heir = account.credits().heirOf(place);
    return heir == null || account.hasPeriod(heir.id(), nowMs);
  }

  private boolean isCounted(Place place) {
    return sumOf(place) != null
        && (!account.isShared()
            || account.knowsUsage(
                place.limit().id(), place.budget().periodStartMs(), command.grounds().at(nowMs)));
  }

  private void expire(Place place, Set<String> ended, long throughMs) {
    account
        .caps()
        .adjust(
            place.budget(),
            spending(place)
                .afterEnding(it -> it.expiresAtMs() <= throughMs && ended.contains(it.key())));
  }

  private void end(Set<String> ended) {
    places().forEach(place -> expire(place, ended, nowMs));
    places().stream()
        .flatMap(place -> place.credits().entries().stream())
        .filter(credit -> credit.isBeingTakenBack() && ended.contains(credit.key()))
        .map(Credit::key)
        .distinct()
        .toList()
        .forEach(this::takeBack);
  }

  private void takeBack(String grant) {
    List<Place> having = having(grant);
    long unspent = having.stream().mapToLong(place -> spending(place).leftOf(grant)).sum();
    having.forEach(
        place ->
            account.caps().adjust(place.budget(), spending(place).afterTakingBack(grant, unspent)));
  }

  /** Credit that has ended since the census must be counted first, or it could pay overage. */
  private void handOn(Place old, Set<String> ended) {
    if (old.credits().isEmpty() || !account.credits().isSuperseded(old, nowMs)) {
      return;
    }
    long fromMs = Math.min(nowMs, account.credits().movesFromMs(old));
    expire(old, ended, fromMs);
    if (old.credits().entries().stream()
        .noneMatch(it -> it.share() > 0 && it.expiresAtMs() <= fromMs)) {
      Budget next = account.credits().destinationOf(old, nowMs);
      CreditCarryover carried =
          CreditCarryover.of(
              old.spending(old.allotment().taken()),
              idlePeriodsAfter(old),
              account.peek(next).pool(),
              !mayGetSomeBack(old),
              old.allotment().round(),
              nowMs);
      account.caps().adjust(old.budget(), carried.from());
      account.caps().adjust(next, carried.to());
    }
  }

  private long idlePeriodsAfter(Place old) {
    Periods periods = account.periods(old.limit().id());
    long endMs = old.allotment().period().endMs();
    return endMs > nowMs || periods.find(endMs) != null
        ? 0
        : old.limit().spec().periodsIn(Math.min(nowMs, periods.gapAround(endMs).endMs()) - endMs);
  }

  /** From a refund while the period lasts, or from a hold, even one that the census missed. */
  private boolean mayGetSomeBack(Place place) {
    Period period = place.allotment().period();

    return period.endMs() > nowMs
        || ((requireNonNull(sumOf(place)).openHolds() > 0
                || used(place) < place.allotment().taken())
            && !Periods.isSettled(period, nowMs));
  }

  /** Nothing is admitted against credit from its end on, so the census has all that spent it. */
  private Spending spending(Place place) {
    return place.spending(used(place));
  }

  private long used(Place place) {
    Allotment pool = place.allotment();
    return account
        .kind(place.limit().id())
        .read(pool.pool().cap(), requireNonNull(sumOf(place)), pool.repaid())
        .used();
  }

  private @Nullable BudgetCounters sumOf(Place place) {
    return !account.isShared()
        ? place.allotment().counters()
        : command.tallies().stream()
            .filter(tally -> tally.budget().equals(place.budget()))
            .map(CreditCommand.Tally::sum)
            .findAny()
            .orElse(null);
  }

  private Outcome answer(long amount, boolean replayed) {
    return new Outcome.Changed(
        new Answer.TakenBack(amount, replayed), account.limitSet().version());
  }
}
