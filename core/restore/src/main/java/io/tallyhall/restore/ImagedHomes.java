package io.tallyhall.restore;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.PastChange;
import io.tallyhall.ledger.budget.Pool;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.wallet.Grant;
import io.tallyhall.ledger.wallet.Restatement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the images of a workspace's home say. A backup may have several, or none. */
final class ImagedHomes {
  /** The newest first. */
  private final List<Account> homes = new ArrayList<>();

  private long firstTimeMs = Long.MIN_VALUE;
  private long timeMs = Long.MIN_VALUE;
  private boolean lacksCredit;

  void add(Account home, long imageTimeMs) {
    firstTimeMs = homes.isEmpty() ? imageTimeMs : firstTimeMs;
    homes.addFirst(home);
    timeMs = imageTimeMs;
  }

  /** The image whose wallets and alerts are restored, if any are. */
  @Nullable Account withCredit() {
    return homes.isEmpty() || lacksCredit ? null : homes.getFirst();
  }

  void leaveOutCredit() {
    lacksCredit = true;
  }

  /** Whether a wallet sets the caps of a limit of that name. */
  boolean hasWallet(String name) {
    return limits().namesakes(name).stream().anyMatch(it -> limits().walletOf(it.id()) != null);
  }

  LimitSet limits() {
    return homes.isEmpty() ? LimitSet.EMPTY : homes.getFirst().limitSet();
  }

  /** The least long if home is lost. */
  long timeMs() {
    return timeMs;
  }

  /** Of the image that was taken before any holder's. */
  long firstTimeMs() {
    return firstTimeMs;
  }

  /** Oldest first. */
  List<PastChange> changes() {
    return homes.isEmpty() ? List.of() : homes.getFirst().changesOfThisLife();
  }

  boolean isSplit() {
    return homes.isEmpty() || homes.getFirst().isShared();
  }

  /** Those on the limits of that name, by key. */
  Map<String, KnownGrant> grants(String name) {
    Map<String, KnownGrant> grants = new HashMap<>();
    for (Account home : homes) {
      home.wallets().of(name).stream()
          .flatMap(it -> Restatement.grantsOf(it).stream())
          .forEach(it -> grants.put(it.key(), knownGrant(home, name, it)));
      for (Limit limit : home.limitSet().namesakes(name)) {
        for (Allotment each : home.periods(limit.id()).unpacked()) {
          each.pool()
              .grants()
              .forEach((key, amount) -> grants.put(key, KnownGrant.in(each.period(), amount)));
          each.pool()
              .credits()
              .entries()
              .forEach(
                  it ->
                      grants.put(
                          it.key(),
                          new KnownGrant(it.amount(), it.grantedInMs(), Answer.NEVER / 2)));
        }
      }
    }
    return grants;
  }

  /** A plain grant is known for as long as its period. */
  private static KnownGrant knownGrant(Account home, String name, Grant grant) {
    return home.limitSet().namesakes(name).stream()
        .map(limit -> new Budget(limit.id(), grant.grantedInMs()))
        .filter(budget -> grant.expiresAtMs() == null && home.has(budget))
        .map(budget -> KnownGrant.in(home.peek(budget).period(), grant.amount()))
        .min(Comparator.comparingLong(KnownGrant::keptThroughMs))
        .orElse(new KnownGrant(grant.amount(), grant.grantedInMs(), Answer.NEVER / 2));
  }

  boolean isLost() {
    return homes.isEmpty();
  }

  /** Some image must have the limit. */
  Pool poolOf(MergedBudget budget) {
    return requireNonNull(keeperOf(budget)).preview(budget.limit, budget.period.middleMs()).pool();
  }

  /** Home is copied before its holders, so a cut that had settled by then binds them all. */
  boolean isCutInEveryImage(MergedBudget budget) {
    Account first = homes.getLast();
    if (budget.limit >= first.limitSet().limits().size()) {
      return false;
    }
    Pool pool = first.preview(budget.limit, budget.period.middleMs()).pool();
    return pool.falls()
        && !pool.isBeingCut()
        && first.limitSet().limit(budget.limit).equals(limits().limit(budget.limit));
  }

  /** Whether a limit of that name was changed while the holders were copied. */
  boolean differOn(String name) {
    return !homes.isEmpty()
        && homes.getLast().limitSet().versionOf(name) != limits().versionOf(name);
  }

  /** Whether a limit of that name had credit or a rollover. */
  boolean hasCredit(String name) {
    return !homes.isEmpty()
        && (!homes.getFirst().credits().of(name).isEmpty()
            || homes.getFirst().wallets().haveCredit(name));
  }

  /** The newest that has the period stored, or else the limit. Null if none has. */
  @Nullable Account keeperOf(MergedBudget budget) {
    List<Account> keepers =
        homes.stream().filter(home -> budget.limit < home.limitSet().limits().size()).toList();
    return keepers.stream()
        .filter(home -> home.hasPeriod(budget.limit, budget.period.middleMs()))
        .findFirst()
        .orElse(keepers.isEmpty() ? null : keepers.getFirst());
  }
}
