package io.tallyhall.range.calls;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.Credit;
import io.tallyhall.ledger.budget.CreditPools.Place;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.wallet.Balance;
import io.tallyhall.range.escrow.Census;
import io.tallyhall.range.escrow.CensusWaiter;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.RangeAttempt;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers what is left of each of a limit's grants, from a census. */
final class GrantsReader extends CensusWaiter {
  private final String name;

  GrantsReader(LeaderTerm term, RangeAttempt attempt, String name) {
    super(term, attempt);
    this.name = name;
  }

  @Override
  protected List<PeriodRef> periodRefs(Account account, long timeMs) {
    Limit live = account.limitSet().live(name);
    if (live != null && account.wallets().openFor(live) != null) {
      return List.of(new PeriodRef(live.id(), timeMs));
    }
    return places(account, timeMs)
        .map(place -> new PeriodRef(place.limit().id(), place.budget().periodStartMs()))
        .toList();
  }

  @Override
  protected @Nullable Answer answer(Account account, Census census, long timeMs) {
    Limit live = account.limitSet().live(name);
    if (account.order().isBehind(name, timeMs)) {
      return null;
    } else if (live == null) {
      return new Answer.Refused(Status.NOT_FOUND, "the workspace has no limit named " + name);
    }
    List<Answer.Balance> grants =
        account.wallets().openFor(live) == null
            ? ofFormat6(account, census, timeMs)
            : ofWallet(account, live, census, timeMs);
    // Only credit expires, and each has an end of its own.
    return grants == null
        ? null
        : new Answer.Balances(
            grants, byExpiry(account.wallets().expiredCredit(live), Answer.NEVER).reversed());
  }

  private static List<Answer.Balance> ofWallet(
      Account account, Limit live, Census census, long timeMs) {
    Budget budget = account.budgetAt(live.id(), timeMs);
    Allotment pool = account.peek(budget);
    long work = requireNonNull(census.total(budget)).standing().work();
    return byExpiry(account.wallets().balances(live.id(), pool, work), pool.period().endMs());
  }

  private static List<Answer.Balance> byExpiry(List<Balance> balances, long periodEndMs) {
    return balances.stream()
        .map(
            it ->
                new Answer.Balance(
                    it.grant().key(),
                    Math.max(it.grant().amount(), it.left()),
                    requireNonNullElse(it.grant().expiresAtMs(), periodEndMs),
                    it.left()))
        .sorted(Comparator.comparingLong(Answer.Balance::expiresAtMs))
        .toList();
  }

  /** For grants that have yet to go into a wallet. */
  private @Nullable List<Answer.Balance> ofFormat6(Account account, Census census, long timeMs) {
    if (account.credits().of(name).stream()
        .anyMatch(
            it -> it.credits().rollover().upTo() > 0 && account.credits().dueAtMs(it) <= sinceMs)) {
      return null;
    }
    Map<String, Answer.Balance> byKey = new LinkedHashMap<>();
    for (Place place : places(account, timeMs).toList()) {
      long used = requireNonNull(census.total(place.budget())).standing().used();
      for (Credit left : place.spending(used).left()) {
        if (left.expiresAtMs() > timeMs
            && left.share() > 0
            && (place.limit().live() || place.credits().get(left.key()) != null)) {
          Answer.Balance earlier = byKey.get(left.key());
          long sum = left.share() + (earlier == null ? 0 : earlier.left());

          byKey.put(
              left.key(),
              new Answer.Balance(
                  left.key(), Math.max(left.amount(), sum), left.expiresAtMs(), sum));
        }
      }
    }
    return byKey.values().stream()
        .sorted(Comparator.comparingLong(Answer.Balance::expiresAtMs))
        .toList();
  }

  private Stream<Place> places(Account account, long timeMs) {
    return account.credits().withGrants(name).stream()
        .filter(place -> account.credits().heirOf(place) != null)
        .filter(
            place -> place.credits().shares() > 0 || place.allotment().period().contains(timeMs));
  }
}
