package io.tallyhall.ledger.earlier;

import io.tallyhall.ledger.budget.Adjustments;
import io.tallyhall.ledger.budget.Credit;
import io.tallyhall.ledger.budget.Credits;
import io.tallyhall.ledger.budget.KeyedAmounts;
import io.tallyhall.ledger.budget.Pool;
import io.tallyhall.ledger.budget.Rollover;
import io.tallyhall.ledger.budget.Spending;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The pools of an old period and the current one, once the old one has handed on what it does not
 * need.
 */
record CreditCarryover(Pool from, Pool to) {
  /**
   * Under this key, which no grant has, a period notes how much of what it lent was its own size.
   */
  private static final Credit OWN_SIZE = Credit.of("", 0, 0, 0);

  /**
   * @param old with all that the old period has used or holds
   * @param idlePeriods how many periods after it nobody has opened
   * @param forGood whether no hold or refund could still give some back
   * @param round see {@link Credits#handedOnInRound}
   */
  static CreditCarryover of(
      Spending old, long idlePeriods, Pool current, boolean forGood, long round, long nowMs) {
    Pool pool = old.pool();
    Rollover rule = pool.credits().rollover();
    Credits unneeded = Credits.NONE.plus(pool.credits().leftAfter(old.beyond()));
    // Only the first move has every key, and so the order of grants that are equally old.
    Credits arrived =
        pool.credits().movedAtMs() == 0
            ? current.credits().after(unneeded.entries())
            : current.credits().plus(unneeded.entries());
    long rolled = Math.clamp(rule.upTo() - arrived.rolledOver(), 0, old.unspentSize());
    if (rule.upTo() > 0) {
      long idle =
          rule.withGap()
              ? Math.min(idlePeriods, Math.ceilDiv(rule.upTo(), Math.max(1, pool.size())))
              : 0;
      // A balance from when the limit rolled more over stays.
      long most =
          Math.max(rule.upTo(), Math.max(unneeded.rolledOver(), current.credits().rolledOver()));
      arrived =
          arrived.withRolledOver(
              Math.min(most, arrived.rolledOver() + rolled + idle * pool.size()));
    }
    Credits kept =
        pool.credits()
            .keeping(
                old.beyond(),
                forGood,
                round,
                rolled < old.unspentSize() ? Rollover.NONE : rule.withoutGap());
    KeyedAmounts lent =
        kept.lent()
            .with(List.of(OWN_SIZE.withShare(rolled)), Long::sum)
            .with(arrived.entries(), Long::sum)
            .with(negated(current.credits().entries()), Long::sum);
    kept =
        kept.with(kept.booked(), forGood ? KeyedAmounts.NONE : lent).movedAt(forGood ? 0 : nowMs);
    Adjustments less = pool.adjustments().takingOver(pool.adjustments().takenOver() + rolled);
    return new CreditCarryover(pool.with(less).with(kept), current.with(arrived.movedAt(0)));
  }

  /**
   * The way back: up to {@code wanted} of what the old period lent, as far as it is still unspent.
   * Its own size comes first, as if it had never moved.
   */
  static CreditCarryover back(Pool old, Spending current, long wanted, long nowMs) {
    Map<String, Long> lent = old.credits().lent().toMap();
    List<Credit> unspent =
        current.pool().credits().leftAfter(current.beyond()).stream()
            .filter(left -> left.endsAtMs() > nowMs)
            .map(left -> left.withShare(Math.min(left.share(), lent.getOrDefault(left.key(), 0L))))
            .toList();
    long ofSize =
        Math.min(
            Math.min(wanted, lent.getOrDefault(OWN_SIZE.key(), 0L)),
            Credits.NONE.plus(unspent).rolledOver());
    long lacking = wanted - ofSize;
    List<Credit> returning = new ArrayList<>();
    for (Credit left : unspent) {
      long first = left.isRollover() ? ofSize : 0;
      long more = Math.min(lacking, left.share() - first);
      lacking -= more;
      if (first + more > 0) {
        returning.add(left.withShare(first + more));
      }
    }
    if (returning.isEmpty()) {
      return new CreditCarryover(old, current.pool());
    }
    Credits back = old.credits().plus(returning).movedAt(nowMs);
    return new CreditCarryover(
        old.with(
            back.with(
                back.booked(),
                back.lent()
                    .with(negated(returning), Long::sum)
                    .with(List.of(OWN_SIZE.withShare(-ofSize)), Long::sum))),
        current.pool().with(current.pool().credits().plus(negated(returning))));
  }

  private static List<Credit> negated(List<Credit> credits) {
    return credits.stream().map(credit -> credit.withShare(-credit.share())).toList();
  }
}
