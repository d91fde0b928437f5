package io.tallyhall.range.escrow;

import io.tallyhall.ledger.Holds;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.budget.Units;
import io.tallyhall.ledger.claims.DenialGrounds;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What home's leader has learned from censuses about budget outside its pools. A gathered budget is
 * exact once every holder has answered in its round and the returns are credited. It stays so until
 * a hold may have expired unnoticed, or the round changes.
 */
final class Exactness {
  private final Map<Budget, Long> used = new LinkedHashMap<>();
  private List<DenialGrounds.Gathering> exact = List.of();
  private long untilMs;

  /** Of the reservations seen since the census under way began, which its answers may lack. */
  private long soonestExpiryMs = Long.MAX_VALUE;

  private Proof usage = Proof.NONE;

  void noteReservation(long expiresAtMs) {
    soonestExpiryMs = Math.min(soonestExpiryMs, expiresAtMs);
    untilMs = Math.min(untilMs, expiresAtMs + Holds.GRACE_MS);
  }

  void censusBegan() {
    soonestExpiryMs = Long.MAX_VALUE;
  }

  /** The credits for the census's returns must have been submitted. */
  void censusEnded(Account account, CensusRound round, Census sum) {
    exact = round.gathered(account);
    untilMs = Math.min(round.noExpiryBeforeMs(), soonestExpiryMs) + Holds.GRACE_MS;
    used.clear();
    sum.totals()
        .forEach(
            total -> used.put(total.budget(), round.countsDebts ? total.work() : total.used()));
    usage = Proof.NONE;
  }

  boolean isExact(Account account, Budget budget, long nowMs) {
    return nowMs <= untilMs
        && exact.contains(new DenialGrounds.Gathering(budget, account.peek(budget).round()));
  }

  /** Makes the usage proof cover that budget, if only by its cap. */
  void include(Budget budget) {
    if (used.putIfAbsent(budget, 0L) == null) {
      usage = Proof.NONE;
    }
  }

  /**
   * Usage with its overage never falls, and a cap rises only with the limit set's version, so any
   * census bounds the room.
   */
  Proof usageProof(Account account) {
    if (usage.limitSetVersion() != account.limitSet().version()) {
      List<Units> rooms = new ArrayList<>();
      used.forEach(
          (budget, amount) -> {
            if (account.has(budget)) {
              rooms.add(new Units(budget, Math.max(0, account.peek(budget).pool().cap() - amount)));
            }
          });
      usage = new Proof(account.limitSet().version(), rooms);
    }
    return usage;
  }

  DenialGrounds grounds(Account account) {
    return new DenialGrounds(usageProof(account), untilMs, exact);
  }
}
