package io.tallyhall.ledger.claims;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.Evidence;
import io.tallyhall.ledger.budget.Proof;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What home's leader knows about budget outside the pools. Apply checks that it still holds.
 *
 * @param usage what usage alone leaves of each budget
 * @param exactUntilMs only entries of release 0.5.0 and earlier have such a deadline
 * @param exact the budgets that are wholly in their pools while they keep these rounds
 * @param turn if set, they are so only once the ends before it have been granted
 */
public record DenialGrounds(
    Proof usage, long exactUntilMs, List<Gathering> exact, @Nullable EndTurn turn) {
  /** In place of a deadline, it says that a turn follows. */
  private static final long IN_TURN = Long.MAX_VALUE - 1;

  /** One odd round of a budget. */
  public record Gathering(Budget budget, long round) {
    public void write(ByteWriter out) {
      budget.write(out);
      out.varint(round);
    }

    public static Gathering read(ByteReader in) {
      return new Gathering(Budget.read(in), in.varint());
    }
  }

  public static final DenialGrounds NONE = new DenialGrounds(Proof.NONE, 0, List.of());

  public DenialGrounds(Proof usage, long exactUntilMs, List<Gathering> exact) {
    this(usage, exactUntilMs, exact, null);
  }

  public DenialGrounds(Proof usage, List<Gathering> exact) {
    this(usage, exact.isEmpty() ? 0 : Long.MAX_VALUE, exact);
  }

  public DenialGrounds in(EndTurn newTurn) {
    return new DenialGrounds(usage, IN_TURN, exact, newTurn);
  }

  /** Whether every range has ended the holds that were overdue when the request began to wait. */
  public boolean followEarlierHolds() {
    return !exact.isEmpty();
  }

  /** At home. */
  public Evidence at(long nowMs) {
    return (account, limit, pool) ->
        nowMs <= exactUntilMs && isExact(limit, pool)
            ? pool.free()
            : Math.max(pool.free(), usage.provenRoom(account, limit, pool));
  }

  private boolean isExact(int limit, Allotment pool) {
    for (Gathering gathering : exact) {
      if (gathering.budget.isOf(limit, pool) && gathering.round == pool.round()) {
        return true;
      }
    }
    return false;
  }

  public void write(ByteWriter out) {
    usage.write(out);
    out.varint(exactUntilMs).list(exact, Gathering::write);
    if (turn != null) {
      turn.write(out);
    }
  }

  public static DenialGrounds read(ByteReader in) {
    var grounds = new DenialGrounds(Proof.read(in), in.varint(), in.list(Gathering::read));
    return grounds.exactUntilMs == IN_TURN ? grounds.in(EndTurn.read(in)) : grounds;
  }
}
