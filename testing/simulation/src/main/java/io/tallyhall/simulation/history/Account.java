package io.tallyhall.simulation.history;

import static io.tallyhall.simulation.history.Exchange.CLOCK_ERROR;
import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One period of one limit: the least and the most that its figures can have been at any time. */
final class Account {
  /** A grant that was made between two instants. */
  record TopUp(long amount, long askedAt, long seenAt) {}

  final LimitStory limit;
  final Period period;
  final Map<KeyStory, Spending> spendings = new LinkedHashMap<>();
  final List<TopUp> topUps = new ArrayList<>();

  Account(LimitStory limit, Period period) {
    this.limit = limit;
    this.period = period;
  }

  long sum(ToLongFunction<Spending> part) {
    long sum = 0;
    for (Spending spending : spendings.values()) {
      sum += part.applyAsLong(spending);
    }
    return sum;
  }

  long leastTaken(long from, long to) {
    return sum(spending -> spending.leastTaken(from, to));
  }

  long mostTaken(long from, long to) {
    return sum(spending -> spending.mostTaken(from, to));
  }

  /** Whether nothing can have been left, had the key's commit or record used that much. */
  boolean mayBeFullWith(KeyStory key, long used) {
    Spending own = requireNonNull(spendings.get(key));
    long from = own.useAskedAt();
    long to = own.useSeenAt();
    long others = mostTaken(from, to) - own.mostTaken(from, to);
    return others + used >= leastLimit(from, to);
  }

  void tookExactly(KeyStory key, long used) {
    spendings.put(key, requireNonNull(spendings.get(key)).usingExactly(used));
  }

  long leastLimit(long from, long to) {
    long size = changes(from, to).mapToLong(LimitStory.Change::size).min().orElse(0);
    return size + topUps.stream().filter(t -> t.seenAt < from).mapToLong(TopUp::amount).sum();
  }

  /** A cut stops at what was used or held while it was made. */
  long mostLimit(long from, long to) {
    long size =
        changes(from, to).mapToLong(c -> Math.max(c.size(), floor(c.cut()))).max().orElse(0);
    return size + topUps.stream().filter(t -> t.askedAt < to).mapToLong(TopUp::amount).sum();
  }

  private long floor(LimitStory.@Nullable Cut cut) {
    return cut == null ? 0 : mostTaken(cut.askedAt(), cut.seenAt());
  }

  /** A change made after the period's end need not touch it. */
  private Stream<LimitStory.Change> changes(long from, long to) {
    long end = Exchange.nanos(period.endMs()) - CLOCK_ERROR;
    return limit.changesInForce(Math.min(from, end), to).stream();
  }

  @Override
  public String toString() {
    return limit.name + " from " + Instant.ofEpochMilli(period.startMs());
  }
}
