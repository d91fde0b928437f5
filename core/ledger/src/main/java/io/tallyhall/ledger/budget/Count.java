package io.tallyhall.ledger.budget;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What one holder has for a {@link Recount}, or the sum of all that tile a workspace.
 *
 * @param limitsBeyondHomes those that home has lost
 * @param merges see {@link AbsorbedHolders#count}
 * @param latestMs no key is later
 * @param totals without home's own, and without the periods in which nothing has happened
 * @param holdings home's too
 */
public record Count(
    long limitSetVersion,
    List<Limit> limitsBeyondHomes,
    long merges,
    long latestMs,
    List<Total> totals,
    List<Holding> holdings) {

  /** The counters of one budget. */
  public record Total(int limit, Period period, BudgetCounters counters) {
    private Budget budget() {
      return new Budget(limit, period.startMs());
    }

    private Total plus(Total other) {
      return new Total(limit, period, counters.plus(other.counters));
    }

    private void write(ByteWriter out) {
      period.write(out.varint(limit));
      counters.write(out);
    }

    private static Total read(ByteReader in) {
      return new Total(in.upTo(LimitSet.MAX_LIMITS_EVER), Period.read(in), BudgetCounters.read(in));
    }
  }

  /**
   * Open holds on one limit, which were admitted from {@code fromMs} through {@code throughMs}.
   *
   * @param stretch the start of their period, or the last of {@link Recount#cuts} within it
   */
  public record Holding(
      int limit, long stretch, long fromMs, long throughMs, long amount, long holds) {
    public Budget key() {
      return new Budget(limit, stretch);
    }

    public Holding plus(Holding other) {
      return new Holding(
          limit,
          stretch,
          Math.min(fromMs, other.fromMs),
          Math.max(throughMs, other.throughMs),
          amount + other.amount,
          holds + other.holds);
    }

    /** As an excess: what is left of it once that much may stay. */
    Holding beyond(long mostAmount, long mostHolds) {
      return new Holding(
          limit,
          stretch,
          fromMs,
          throughMs,
          Math.max(0, amount - mostAmount),
          Math.max(0, holds - mostHolds));
    }

    /** As an excess: whether ending those holds would make it smaller. */
    public boolean isEasedBy(Holding ending) {
      return includes(ending) && (holds > 0 || (amount > 0 && ending.amount > 0));
    }

    /** As an excess. */
    public Holding afterEnding(Holding ending) {
      return includes(ending) ? beyond(ending.amount, ending.holds) : this;
    }

    private boolean includes(Holding other) {
      return limit == other.limit && fromMs <= other.fromMs && other.throughMs <= throughMs;
    }

    public void write(ByteWriter out) {
      out.varint(limit).varint(stretch).varint(fromMs).varint(throughMs);
      out.varint(amount).varint(holds);
    }

    public static Holding read(ByteReader in) {
      return new Holding(
          in.upTo(LimitSet.MAX_LIMITS_EVER),
          in.varint(),
          in.varint(),
          in.varint(),
          in.varint(),
          in.varint());
    }
  }

  /** By limit, and then by time. */
  public static final Comparator<Budget> ORDER =
      Comparator.comparingInt(Budget::limit).thenComparingLong(Budget::periodStartMs);

  public static Count sum(List<Count> counts) {
    Map<Budget, Total> totals = new TreeMap<>(ORDER);
    Map<Budget, Holding> holdings = new TreeMap<>(ORDER);
    for (Count count : counts) {
      count.totals.forEach(total -> totals.merge(total.budget(), total, Total::plus));
      count.holdings.forEach(holding -> holdings.merge(holding.key(), holding, Holding::plus));
    }
    Count newest =
        counts.stream().max(Comparator.comparingLong(Count::limitSetVersion)).orElseThrow();
    return new Count(
        newest.limitSetVersion,
        counts.stream()
            .max(
                Comparator.comparingInt((Count count) -> count.limitsBeyondHomes.size())
                    .thenComparingLong(Count::limitSetVersion))
            .orElseThrow()
            .limitsBeyondHomes,
        counts.stream().mapToLong(Count::merges).max().orElseThrow(),
        counts.stream().mapToLong(Count::latestMs).max().orElseThrow(),
        List.copyOf(totals.values()),
        List.copyOf(holdings.values()));
  }

  public void write(ByteWriter out) {
    out.varint(limitSetVersion).list(limitsBeyondHomes, Limit::write);
    out.varint(merges).varint(latestMs).list(totals, Total::write).list(holdings, Holding::write);
  }

  public static Count read(ByteReader in) {
    return new Count(
        in.varint(),
        in.list(Limit::read),
        in.varint(),
        in.varint(),
        in.list(Total::read),
        in.list(Holding::read));
  }
}
