package io.tallyhall.ledger.budget;

/**
 * The pools of an old period and the current one, once the old one has handed on what it does not
 * need.
 */
public record Handover(Pool from, Pool to) {
  /**
   * @param old with all that the old period has used or holds
   * @param idlePeriods how many periods after it nobody has opened
   * @param forGood whether no hold or refund could still give some back
   * @param round see {@link Credits#handedOnInRound}
   */
  public static Handover of(
      Spending old, long idlePeriods, Pool current, boolean forGood, long round) {
    Pool pool = old.pool();
    Rollover rule = pool.credits().rollover();
    Credits unneeded = Credits.NONE.plus(pool.credits().leftAfter(old.beyond()));
    Credits arrived = current.credits().plus(unneeded.entries());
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
    Adjustments less = pool.adjustments().takingOver(pool.adjustments().takenOver() + rolled);
    return new Handover(pool.with(less).with(kept), current.with(arrived));
  }
}
