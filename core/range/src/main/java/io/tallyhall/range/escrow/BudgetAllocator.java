package io.tallyhall.range.escrow;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.Units;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Decides what the pool gives to whom. Parked requests get exact amounts, oldest first. While a
 * budget is plentiful, holders are also topped up towards their demand. It turns scarce when the
 * pool cannot pay a request that would fit; holders then return what they have at each census.
 */
final class BudgetAllocator {
  /** Scarcity ends once the pool could pay all that is claimed this many times over. */
  private static final int PLENTY = 8;

  /** What the pool should give to one holder. */
  record Transfer(Position holder, Units units) {}

  private record Share(Position holder, Budget budget) {}

  private record Waiting(Position holder, EscrowMessage.Claim claim) {}

  private final Set<Budget> scarce = new LinkedHashSet<>();
  private final Set<Position> unpaid = new TreeSet<>();

  Set<Budget> scarce() {
    return scarce;
  }

  /** Whether a parked request has neither been funded nor denied. */
  boolean hasUnpaidClaims() {
    return !unpaid.isEmpty();
  }

  boolean isUnpaid(Position holder) {
    return unpaid.contains(holder);
  }

  /** For a census that is given up: holders that still have claims will repeat them. */
  void forgetClaims() {
    unpaid.clear();
  }

  /**
   * @param reports the holders' newest reports, each given here once
   * @param pools what each pool will have once the returns in those reports are credited
   */
  List<Transfer> allot(
      Account account,
      Collection<EscrowMessage.Report> reports,
      Map<Budget, Long> pools,
      int holders,
      Census latest) {
    Map<Share, Long> inHand = new HashMap<>();
    Map<Budget, Double> claimed = new HashMap<>();
    List<Waiting> claims = new ArrayList<>();
    for (EscrowMessage.Report report : reports) {
      Position holder = report.bounds().first();
      unpaid.remove(holder);
      report.claims().forEach(claim -> claims.add(new Waiting(holder, claim)));
      for (EscrowMessage.BudgetStatus status : report.statuses()) {
        long inTransit = status.link().dueFrom(account.peek(status.budget()).link(holder).given());
        // What home's own holder has free is the pool itself.
        inHand.put(
            new Share(holder, status.budget()),
            holder.equals(account.holder()) ? 0 : status.counters().free() + inTransit);
      }
    }
    Map<Share, Long> transfers = new LinkedHashMap<>();
    Set<Budget> wanting = new LinkedHashSet<>();
    claims.sort(Comparator.comparingLong(waiting -> waiting.claim().sinceMs()));
    for (Waiting waiting : claims) {
      waiting
          .claim()
          .needs()
          .forEach(need -> claimed.merge(need.budget(), (double) need.amount(), Double::sum));
      if (!pay(waiting, pools, inHand, transfers)) {
        unpaid.add(waiting.holder());
        if (fits(waiting.claim(), latest)) {
          waiting.claim().needs().stream()
              .filter(need -> need.amount() > pools.getOrDefault(need.budget(), 0L))
              .forEach(need -> wanting.add(need.budget()));
        }
      }
    }
    scarce.removeIf(
        budget -> pools.getOrDefault(budget, 0L) > PLENTY * claimed.getOrDefault(budget, 0.0));
    scarce.addAll(wanting);
    for (EscrowMessage.Report report : reports) {
      topUp(report, pools, holders, inHand, transfers);
    }
    List<Transfer> result = new ArrayList<>();
    transfers.forEach(
        (share, amount) -> {
          if (amount > 0 && !share.holder().equals(account.holder())) {
            result.add(new Transfer(share.holder(), new Units(share.budget(), amount)));
          }
        });
    return result;
  }

  private static boolean pay(
      Waiting waiting,
      Map<Budget, Long> pools,
      Map<Share, Long> inHand,
      Map<Share, Long> transfers) {
    for (Units need : waiting.claim().needs()) {
      if (need.amount()
          > pools.getOrDefault(need.budget(), 0L)
              + inHand.getOrDefault(new Share(waiting.holder(), need.budget()), 0L)) {
        return false;
      }
    }
    for (Units need : waiting.claim().needs()) {
      Share share = new Share(waiting.holder(), need.budget());
      long own = Math.min(need.amount(), inHand.getOrDefault(share, 0L));
      inHand.merge(share, -own, Long::sum);
      give(share, need.amount() - own, pools, transfers);
    }
    return true;
  }

  /** No holder gets more than half of an equal share of the pool, so the pool runs out last. */
  private void topUp(
      EscrowMessage.Report report,
      Map<Budget, Long> pools,
      int holders,
      Map<Share, Long> inHand,
      Map<Share, Long> transfers) {
    for (EscrowMessage.BudgetStatus status : report.statuses()) {
      Share share = new Share(report.bounds().first(), status.budget());
      long target =
          Math.min(status.want(), pools.getOrDefault(share.budget(), 0L) / (2L * holders));
      long has = inHand.getOrDefault(share, 0L);
      if (!scarce.contains(share.budget()) && has < target - target / 4) {
        give(share, target - has, pools, transfers);
      }
    }
  }

  private static void give(
      Share share, long amount, Map<Budget, Long> pools, Map<Share, Long> transfers) {
    pools.merge(share.budget(), -amount, Long::sum);
    transfers.merge(share, amount, Long::sum);
  }

  /** A request that cannot fit anyway must not make every holder return its budget. */
  private static boolean fits(EscrowMessage.Claim claim, Census latest) {
    for (Units need : claim.needs()) {
      Census.Total total = latest.total(need.budget());
      if (total == null || need.amount() > total.remaining()) {
        return false;
      }
    }
    return true;
  }
}
