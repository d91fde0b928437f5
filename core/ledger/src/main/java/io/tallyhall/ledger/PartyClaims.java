package io.tallyhall.ledger;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Party;
import io.tallyhall.api.Position;
import io.tallyhall.api.Rules;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.LimitKind;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.subjects.SubjectRow;
import io.tallyhall.ledger.subjects.Undecided;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The pending claims, summed by the counter of a subject or member. No image has these sums. */
public final class PartyClaims implements Undecided {
  private static final BigInteger MAX_AMOUNT = BigInteger.valueOf(Rules.MAX_AMOUNT);

  private record CounterName(Position row, int limit, long periodEndMs) {}

  /** Records may have any amounts, so their sum need not fit a long. */
  private record Exact(int claims, BigInteger taking, BigInteger freeing, BigInteger holding) {
    @Nullable Exact plus(Exact other) {
      return claims + other.claims == 0
          ? null
          : new Exact(
              claims + other.claims,
              taking.add(other.taking),
              freeing.add(other.freeing),
              holding.add(other.holding));
    }
  }

  private final Map<CounterName, Exact> sums = new HashMap<>();

  /** By row. A refund may yet count in any of its periods that had not ended by then. */
  private final Map<Position, List<Long>> refundTimesMs = new HashMap<>();

  @Override
  public boolean hasRefundBefore(Position row, long timeMs) {
    return refundTimesMs.getOrDefault(row, List.of()).stream().anyMatch(atMs -> atMs < timeMs);
  }

  private void noteRefund(Position row, Long timeMs, int sign) {
    List<Long> timesMs = refundTimesMs.computeIfAbsent(row, _ -> new ArrayList<>());
    if (sign > 0) {
      timesMs.add(timeMs);
    } else if (timesMs.remove(timeMs) && timesMs.isEmpty()) {
      refundTimesMs.remove(row);
    }
  }

  @Override
  public Sums of(Position row, int limit, long periodEndMs) {
    Exact sum = sums.isEmpty() ? null : sums.get(new CounterName(row, limit, periodEndMs));
    return sum == null
        ? Sums.NONE
        : new Sums(
            sum.claims,
            sum.taking.min(MAX_AMOUNT).longValue(),
            sum.freeing.min(MAX_AMOUNT).longValue(),
            sum.holding.min(MAX_AMOUNT).longValue());
  }

  void add(Account account, PendingClaim pending) {
    change(account, pending, 1);
  }

  void remove(Account account, PendingClaim pending) {
    change(account, pending, -1);
  }

  private void change(Account account, PendingClaim pending, int sign) {
    Party party = Details.partyOf(pending.details());
    if (party.isNone()) {
      return;
    }
    for (Claim.Line line : pending.claim().lines()) {
      LimitSpec spec = account.limitSet().limit(line.limit()).spec();
      if (PartyBudgets.applies(spec, party)) {
        Position row = SubjectRow.positionOf(account, party, spec.per());
        if (pending.claim().refund() != null) {
          noteRefund(row, pending.claim().timeMs(), sign);
        }
        long need =
            LimitKind.ofOneCounter(spec).need(pending.claim().use(), line.held(), line.asked());
        sums.merge(
            new CounterName(row, line.limit(), line.period().endMs()),
            new Exact(
                sign,
                BigInteger.valueOf(sign * Math.max(need, 0)),
                BigInteger.valueOf(sign * Math.max(-need, 0)),
                BigInteger.valueOf(pending.claim().use().holds() ? sign * line.asked() : 0)),
            Exact::plus);
      }
    }
  }
}
