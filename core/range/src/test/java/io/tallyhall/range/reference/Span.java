package io.tallyhall.range.reference;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The keys that came between two changes of a wallet, and what each source pays for them. */
final class Span implements Tally {
  /** An amount that came once so many grants had ended. It is work if no job holds it. */
  private record Arrival(int endings, long amount, @Nullable Job holder) {}

  final Period period;
  final int number;
  final Map<Job, Long> holds = new HashMap<>();
  final Map<Source, Long> parts = new LinkedHashMap<>();
  private final PlainWallet wallet;

  /** Less what was refunded within the period. */
  private long work;

  /** Oldest first. Work that is refunded leaves the last of them. */
  private final List<Arrival> arrivals = new ArrayList<>();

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
  public boolean passesNothingBy(Limit live) {
    return period.endMs <= limit().lastLiveAtMs || wallet.spendsSizeOf(period, live);
  }

  @Override
  public long room() {
    return period.room();
  }

  @Override
  public long roomToGrow() {
    return period.room() + sum(period.lentBy(wallet.current()));
  }

  @Override
  public void hold(Job job, long more) {
    if (!isOpen()) {
      period.borrowFrom(wallet.current());
    }
    holds.merge(job, more, Long::sum);
    arrivals.add(new Arrival(wallet.endings, more, job));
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
    long rest = amount;
    for (int i = 0; i < arrivals.size(); i++) {
      Arrival held = arrivals.get(i);
      if (job.equals(held.holder)) {
        arrivals.set(i, new Arrival(held.endings, Math.min(rest, held.amount), null));
        rest -= arrivals.get(i).amount;
      }
    }
    arrivals.add(new Arrival(wallet.endings, rest, null));
    long surplus = limit().terms.soft() ? Math.max(-debt(), sum(unearned(_ -> true))) : unused;
    Map<Source, Long> freed = toGiveBack(surplus, _ -> true, lastSourceFirst());
    freed.forEach(this::giveBack);
    period.passOn(freed, this);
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
    long paid = amount - overage();
    List<Arrival> before = List.copyOf(arrivals);
    removeWork(amount);
    Map<Source, Long> freed = toGiveBack(paid, _ -> true, order);
    Collections.copy(arrivals, before);
    for (Source source : freed.keySet()) {
      if (!isOpen() && source.kind != Source.Kind.SIZE && !source.isTakenBack) {
        wallet.keepFree(source.isExpired ? period.refundedRoom : source);
      }
    }
    work -= amount;
    removeWork(amount);
    freed.forEach(
        (source, part) -> {
          giveBack(source, part);
          period.giveBack(period.refundedRoom, source.isExpired && !source.isTakenBack ? part : 0);
        });
    wallet.balance();
  }

  private void removeWork(long amount) {
    long rest = amount;
    for (int i = arrivals.size() - 1; i >= 0; i--) {
      Arrival done = arrivals.get(i);
      if (done.holder == null) {
        arrivals.set(i, new Arrival(done.endings, Math.max(0, done.amount - rest), null));
        rest = Math.max(0, rest - done.amount);
      }
    }
  }

  /** How much of those arrivals came while that grant was live. */
  private long cameBefore(Source ended, Predicate<Arrival> counts) {
    return arrivals.stream()
        .filter(it -> it.endings < ended.ending && counts.test(it))
        .mapToLong(Arrival::amount)
        .sum();
  }

  /** What that grant and those which ended before it pay here. */
  private Map<Source, Long> partsThrough(Source ended) {
    Map<Source, Long> some = new HashMap<>(parts);
    some.keySet().removeIf(it -> it.ending > ended.ending);
    return some;
  }

  private List<Source> ended() {
    return parts.keySet().stream()
        .filter(it -> !it.isLive())
        .sorted(Comparator.comparingInt(it -> it.ending))
        .toList();
  }

  /** What ended grants have here beyond those arrivals that came while they were live. */
  private Map<Source, Long> unearned(Predicate<Arrival> counts) {
    Map<Source, Long> unearned = new LinkedHashMap<>();
    for (Source ended : ended()) {
      if (arrivals.stream().anyMatch(it -> it.endings >= ended.ending && it.amount > 0)) {
        Map<Source, Long> through = partsThrough(ended);
        long goal = sum(through) - cameBefore(ended, counts);
        fill(unearned, goal, lastSourceFirst().stream().filter(through::containsKey).toList());
      }
    }
    return unearned;
  }

  private Map<Source, Long> toGiveBack(long amount, Predicate<Arrival> counts, List<Source> order) {
    Map<Source, Long> freed = new LinkedHashMap<>();
    unearned(counts)
        .forEach((source, part) -> freed.put(source, Math.clamp(amount - sum(freed), 0, part)));
    fill(freed, amount, order);
    freed.values().removeIf(part -> part == 0);
    return freed;
  }

  /** How much more an ended grant may pay here, so that no work is left unpaid. */
  private long roomFor(Source grant) {
    long most = Long.MAX_VALUE;
    for (Source ended : Stream.concat(Stream.of(grant), ended().stream()).toList()) {
      if (!grant.isLive() && ended.ending >= grant.ending) {
        long held = Math.min(cameBefore(ended, it -> it.holder != null), pledges());
        long early = cameBefore(ended, it -> it.holder == null) + held;
        most = Math.min(most, early - sum(partsThrough(ended)));
      }
    }
    return most;
  }

  private long pledges() {
    return held() - (debt() - overage());
  }

  /** If so, an expiry is nothing to its keys, and later ones join them. */
  boolean needsOnlyTheSize() {
    return !limit().terms.soft()
        && period.total(Span::overage) == 0
        && sum(parts) == part(period.size);
  }

  boolean isOpen() {
    return period.isCurrent() && equals(period.spans.getLast());
  }

  long work() {
    return work;
  }

  /** For its work and holds. */
  long paid() {
    return sum(parts);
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
    return limit().terms.soft()
        ? Math.max(0, debt() - held() + sum(unearned(it -> it.holder == null)))
        : debt();
  }

  long part(Source source) {
    return parts.getOrDefault(source, 0L);
  }

  /** Work has the first sources, and holds the last. */
  long pledged(Source source) {
    return holds.isEmpty()
        ? 0
        : toGiveBack(pledges(), it -> it.holder == null, lastSourceFirst())
            .getOrDefault(source, 0L);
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
    long all = sum(parts);
    Map.copyOf(parts).forEach(this::giveBack);
    return all;
  }

  /** The earlier source takes over up to that much of a live one's part. Returns how much. */
  long replace(Source later, Source earlier, long most) {
    boolean couldHaveUsed =
        (earlier.firstSpan <= number || drewOn.contains(earlier)) && number <= earlier.lastSpan;
    long amount =
        couldHaveUsed && later.isLive() && earlier.paysBefore(later)
            ? Math.clamp(Math.min(most, roomFor(earlier)), 0, part(later))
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

  /** Adds parts in that order, until they come to the goal. */
  private void fill(Map<Source, Long> chosen, long goal, List<Source> order) {
    for (Source source : order) {
      long amount = Math.min(goal - sum(chosen), part(source) - chosen.getOrDefault(source, 0L));
      if (amount > 0) {
        chosen.merge(source, amount, Long::sum);
      }
    }
  }

  private static long sum(Map<?, Long> amounts) {
    long sum = 0;
    for (long amount : amounts.values()) {
      sum += amount;
    }
    return sum;
  }
}
