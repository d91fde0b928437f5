package io.tallyhall.range.reference;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The keys that came between two changes of a wallet, and what each source pays for them. */
final class Span implements Tally {
  final Period period;
  final int number;
  final Map<Job, Long> holds = new HashMap<>();
  final Map<Source, Long> parts = new LinkedHashMap<>();
  private final PlainWallet wallet;

  /** Less what was refunded within the period. */
  private long work;

  private final Set<Source> drewOn = new HashSet<>();

  Span(PlainWallet wallet, Period period, int number) {
    this.wallet = wallet;
    this.period = period;
    this.number = number;
  }

  @Override
  public Limit limit() {
    return period.limit;
  }

  @Override
  public long room() {
    return period.room();
  }

  @Override
  public void hold(Job job, long more) {
    holds.merge(job, more, Long::sum);
    if (!isOpen()) {
      draw(more);
    }
    wallet.balance();
  }

  @Override
  public void bill(Job job, long amount) {
    long unused = holds.getOrDefault(job, 0L) - amount;
    holds.remove(job);
    work += amount;
    period.billed += amount;
    period.passOn(shed(limit().terms.soft() ? -debt() : unused), this);
    wallet.balance();
  }

  @Override
  public void refund(long amount, long nowMs) {
    wallet.periodOf(period.limit, nowMs).refunded += amount;
    if (period.hasEnded) {
      return;
    }
    List<Source> order = lastSourceFirst();
    order.sort(Comparator.comparing(source -> source.isTakenBack));
    Map<Source, Long> freed = lastParts(amount - overage(), order);
    for (Source source : freed.keySet()) {
      if (!isOpen() && source.kind != Source.Kind.SIZE && !source.isTakenBack) {
        wallet.keepFree(source.isExpired ? period.refundedRoom : source);
      }
    }
    work -= amount;
    freed.forEach(
        (source, part) -> {
          giveBack(source, part);
          period.giveBack(period.refundedRoom, source.isExpired && !source.isTakenBack ? part : 0);
        });
    wallet.balance();
  }

  boolean isOpen() {
    return period.isCurrent() && equals(period.spans.getLast());
  }

  long held() {
    return sum(holds);
  }

  /** The work and holds that nothing pays for. */
  long debt() {
    return work + held() - sum(parts);
  }

  /** A hard limit's holds are paid before its work, and a soft limit's after it. */
  long overage() {
    return limit().terms.soft() ? Math.max(0, debt() - held()) : debt();
  }

  long part(Source source) {
    return parts.getOrDefault(source, 0L);
  }

  /** Work has the first sources, and holds the last. */
  long pledged(Source source) {
    long pledges = held() - (debt() - overage());
    for (Source other : parts.keySet()) {
      pledges -= source.paysBefore(other) ? part(other) : 0;
    }
    return Math.clamp(pledges, 0, part(source));
  }

  /** Takes as much of that amount as its period can reach. */
  void draw(long wanted) {
    long left = wanted;
    for (Source source : wanted > 0 ? period.sources() : List.<Source>of()) {
      long amount = period.take(source, left);
      if (amount > 0) {
        parts.merge(source, amount, Long::sum);
        drewOn.add(source);
      }
      left -= amount;
    }
  }

  long giveAllBack() {
    return sum(shed(Long.MAX_VALUE));
  }

  /** The earlier source takes over up to that much of a live one's part. Returns how much. */
  long replace(Source later, Source earlier, long most) {
    boolean couldHaveUsed =
        (earlier.firstSpan <= number || drewOn.contains(earlier)) && number <= earlier.lastSpan;
    long amount =
        couldHaveUsed && later.isLive() && earlier.paysBefore(later)
            ? Math.clamp(most, 0, part(later))
            : 0;
    if (amount > 0) {
      giveBack(later, amount);
      giveBack(earlier, -amount);
    }
    return amount;
  }

  void giveBack(Source source, long amount) {
    parts.put(source, part(source) - amount);
    parts.remove(source, 0L);
    period.giveBack(source, amount);
  }

  List<Source> lastSourceFirst() {
    List<Source> sources = new ArrayList<>(parts.keySet());
    sources.sort(Source.PAYING_ORDER.reversed());
    return sources;
  }

  private Map<Source, Long> shed(long surplus) {
    Map<Source, Long> freed = lastParts(surplus, lastSourceFirst());
    freed.forEach(this::giveBack);
    return freed;
  }

  private Map<Source, Long> lastParts(long surplus, List<Source> order) {
    Map<Source, Long> freed = new LinkedHashMap<>();
    for (Source source : order) {
      long amount = Math.min(surplus - sum(freed), part(source));
      if (amount > 0) {
        freed.put(source, amount);
      }
    }
    return freed;
  }

  private static long sum(Map<?, Long> amounts) {
    long sum = 0;
    for (long amount : amounts.values()) {
      sum += amount;
    }
    return sum;
  }
}
