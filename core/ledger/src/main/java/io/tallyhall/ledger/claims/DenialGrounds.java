package io.tallyhall.ledger.claims;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.Proof;
import java.util.List;

/**
 * What home's leader knows about budget outside the pools. Apply checks that it still holds.
 *
 * @param usage what usage alone leaves of each budget
 * @param exactUntilMs after this, an expired hold might still count against a pool
 * @param exact the budgets that are wholly in their pools while they keep these rounds
 */
public record DenialGrounds(Proof usage, long exactUntilMs, List<Gathering> exact) {
  /** One odd round of a budget. */
  public record Gathering(Budget budget, long round) {}

  public static final DenialGrounds NONE = new DenialGrounds(Proof.NONE, 0, List.of());

  /**
   * At home: the most that can fit in the whole workspace, or {@link Long#MAX_VALUE} if unknown.
   */
  public long room(Account account, Budget budget, long nowMs) {
    Allotment pool = account.peek(budget);
    return nowMs <= exactUntilMs && exact.contains(new Gathering(budget, pool.round()))
        ? pool.free()
        : Math.max(pool.free(), usage.room(account.limitSet(), budget));
  }

  public void write(ByteWriter out) {
    usage.write(out);
    out.varint(exactUntilMs)
        .list(
            exact,
            (gathering, to) -> {
              gathering.budget.write(to);
              to.varint(gathering.round);
            });
  }

  public static DenialGrounds read(ByteReader in) {
    return new DenialGrounds(
        Proof.read(in),
        in.varint(),
        in.list(from -> new Gathering(Budget.read(from), from.varint())));
  }
}
