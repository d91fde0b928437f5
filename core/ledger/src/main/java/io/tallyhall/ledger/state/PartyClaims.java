package io.tallyhall.ledger.state;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Party;
import io.tallyhall.api.Position;
import io.tallyhall.api.Rules;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.LimitKind;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.command.Details;
import io.tallyhall.ledger.command.PendingClaim;
import io.tallyhall.ledger.limits.CounterKey;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Successors;
import io.tallyhall.ledger.subjects.SubjectRow;
import io.tallyhall.ledger.subjects.Undecided;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The pending claims, summed by the counter of a subject or member. No image has these sums. */
public final class PartyClaims implements Undecided {
  private static final BigInteger MAX_AMOUNT = BigInteger.valueOf(Rules.MAX_AMOUNT);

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

  /** By row. */
  private final Map<Position, Map<CounterKey, Exact>> sums = new HashMap<>();

  /**
   * By row, how many have each time. One may yet count in any period that had not ended by then.
   */
  private final Map<Position, NavigableMap<Long, Integer>> refundTimesMs = new HashMap<>();

  @Override
  public boolean hasRefundBefore(Position row, long timeMs) {
    NavigableMap<Long, Integer> timesMs = refundTimesMs.get(row);
    return timesMs != null && timesMs.firstKey() < timeMs;
  }

  private void noteRefund(Position row, long timeMs, int sign) {
    NavigableMap<Long, Integer> timesMs = refundTimesMs.computeIfAbsent(row, _ -> new TreeMap<>());
    if (timesMs.merge(timeMs, sign, Integer::sum) <= 0) {
      timesMs.remove(timeMs);
    }
    if (timesMs.isEmpty()) {
      refundTimesMs.remove(row);
    }
  }

  @Override
  public Sums of(Position row, int limit, long periodEndMs) {
    Exact sum = sums.isEmpty() ? null : ofRow(row).get(new CounterKey(limit, periodEndMs));
    return sum == null
        ? Sums.NONE
        : new Sums(
            sum.claims,
            sum.taking.min(MAX_AMOUNT).longValue(),
            sum.freeing.min(MAX_AMOUNT).longValue(),
            sum.holding.min(MAX_AMOUNT).longValue());
  }

  /** It goes by the few that have claims, since thousands of counters may go on in one. */
  @Override
  public Undecided across(LimitSet limitSet) {
    Successors successors = limitSet.successors();
    return successors.isEmpty()
        ? this
        : (row, limit, periodEndMs) ->
            ofRow(row).keySet().stream()
                .filter(key -> successors.leadsTo(key, new CounterKey(limit, periodEndMs)))
                .map(key -> of(row, key.limit(), key.periodEndMs()))
                .reduce(new Sums(hasRefundBefore(row, periodEndMs) ? 1 : 0, 0, 0, 0), Sums::plus);
  }

  private Map<CounterKey, Exact> ofRow(Position row) {
    return sums.getOrDefault(row, Map.of());
  }

  void add(Account account, PendingClaim pending) {
    change(account, pending, 1);
  }

  public void remove(Account account, PendingClaim pending) {
    change(account, pending, -1);
  }

  private void change(Account account, PendingClaim pending, int sign) {
    Party party = Details.partyOf(pending.details());
    if (party.isNone() || pending.claim().isDenied()) {
      return;
    }
    for (Claim.Line line : pending.claim().lines()) {
      LimitSpec spec = account.limitSet().limit(line.limit()).spec();
      if (applies(spec, party)) {
        Position row = SubjectRow.positionOf(account, party, spec.per());
        if (pending.claim().refund() != null) {
          noteRefund(row, pending.claim().timeMs(), sign);
        }
        long need =
            LimitKind.ofOneCounter(spec).need(pending.claim().use(), line.held(), line.asked());
        Map<CounterKey, Exact> ofRow = sums.computeIfAbsent(row, _ -> new HashMap<>());
        ofRow.merge(
            new CounterKey(line.limit(), line.period().endMs()),
            new Exact(
                sign,
                BigInteger.valueOf(sign * Math.max(need, 0)),
                BigInteger.valueOf(sign * Math.max(-need, 0)),
                BigInteger.valueOf(pending.claim().use().holds() ? sign * line.asked() : 0)),
            Exact::plus);
        if (ofRow.isEmpty()) {
          sums.remove(row);
        }
      }
    }
  }

  /** A late report passes over a limit that was put after its key, if it lacks the party for it. */
  public static boolean applies(LimitSpec spec, Party party) {
    return !spec.isPooled() && party.names(spec.per());
  }
}
