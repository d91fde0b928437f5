package io.tallyhall.range.reference;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One subject's counters. They take no grants, so each is a few numbers. */
final class Subject {
  private final List<Counter> counters = new ArrayList<>();
  private final Map<String, Long> overrides = new HashMap<>();

  /** The room that each hold was given. A soft limit gives none. */
  private final Map<Job, Long> covered = new HashMap<>();

  private final Set<Job> admittedSoftly = new HashSet<>();

  private static final class Counter implements Tally {
    final Map<Job, Long> holds = new HashMap<>();
    final Subject subject;
    final Limit limit;
    final long endMs;
    @Nullable Counter successor;
    final long size;
    final List<Integer> alertAt;
    final Thresholds thresholds = new Thresholds();
    long used;
    long overage;
    long refunded;
    long roomBack;

    Counter(Subject subject, Limit limit, long endMs) {
      this.subject = subject;
      this.limit = limit;
      this.endMs = endMs;
      size = subject.sizeOf(limit);
      alertAt = limit.terms.alerting().at();
    }

    @Override
    public Limit limit() {
      return limit;
    }

    @Override
    public boolean passesNothingBy(Limit live) {
      Counter last = latest();
      return last.limit.equals(live) || last.endMs <= last.limit.lastLiveAtMs;
    }

    @Override
    public long room() {
      return Math.max(0, size + roomBack - used - overage - held());
    }

    @Override
    public void hold(Job job, long more) {
      holds.merge(job, more, Long::sum);
      if (!subject.covered.containsKey(job) && limit.terms.soft()) {
        subject.admittedSoftly.add(job);
      }
      boolean isCovered = !limit.terms.soft() && !subject.admittedSoftly.contains(job);
      subject.covered.merge(job, isCovered ? more : 0, Long::sum);
    }

    @Override
    public void bill(Job job, long work) {
      long covered =
          holds.containsKey(job) && !limit.terms.soft()
              ? Math.min(work, subject.covered.getOrDefault(job, 0L))
              : 0;
      holds.remove(job);
      used += covered;
      overage += work - covered;
      repay();
    }

    @Override
    public void refund(long amount, long nowMs) {
      if (nowMs < endMs) {
        refunded += amount;
        roomBack += amount;
        repay();
      } else {
        subject.counter(limit.latest(), nowMs).refunded += amount;
      }
    }

    void foldInto(Counter other) {
      successor = other;
      other.holds.putAll(holds);
      other.used += used;
      other.overage += overage;
      other.refunded += refunded;
      other.roomBack += roomBack;
      other.thresholds.goOnFrom(thresholds);
    }

    @Override
    public Counter latest() {
      return successor == null ? this : successor.latest();
    }

    void repay() {
      long free = size + roomBack - used - (limit.terms.soft() ? 0 : held());
      long repaid = Math.clamp(free, 0, overage);
      used += repaid;
      overage -= repaid;
    }

    long held() {
      return holds.values().stream().mapToLong(Long::longValue).sum();
    }
  }

  Tally tally(Limit limit, long nowMs) {
    return counter(limit, nowMs);
  }

  /** The predecessor's counter becomes this limit's, with its holds. */
  void enter(Limit limit, @Nullable Limit predecessor, long nowMs) {
    Counter counter = new Counter(this, limit, limit.endOfPeriod(nowMs));
    for (Limit former : predecessor == null ? List.of(limit) : List.of(limit, predecessor)) {
      Counter last = counter(former, nowMs).latest();
      if (!last.equals(counter) && last.endMs > nowMs) {
        last.foldInto(counter);
      }
    }
    for (Counter old : counters) {
      old.limit.isGoneForGood |= old.latest().equals(counter) && old.endMs != counter.endMs;
    }
    counters.addFirst(counter);
    counter.repay();
  }

  void lookForAlerts(String owner, DueAlerts due) {
    for (Counter it : counters) {
      if (it.successor == null) {
        long taken = it.used + (it.limit.terms.soft() ? 0 : it.held()) - it.roomBack;
        it.thresholds
            .look(it.used + it.overage - it.roomBack, Math.max(it.size, taken), it.alertAt)
            .forEach(percent -> due.add(new DueAlerts.Kind("threshold", owner, it.endMs, percent)));
      }
    }
  }

  void override(String name, @Nullable Long size) {
    overrides.compute(name, (_, _) -> size);
  }

  boolean hasOverride(String name) {
    return overrides.containsKey(name);
  }

  void read(String owner, Limit limit, long nowMs, Figures figures) {
    bill(owner, counter(limit, nowMs), limit, nowMs, figures);
    // A read of the instant before this period also shows the limits that have been replaced.
    long atMs = limit.startOfPeriod(nowMs) - 1;
    counters.stream()
        .filter(it -> limit.terms.hours() > 0 && it.successor == null)
        .filter(it -> it.limit.endOfPeriod(atMs) == it.endMs && it.endMs <= nowMs)
        .filter(it -> nowMs < it.limit.endOfPeriod(it.endMs))
        .forEach(last -> bill(owner, last, limit, nowMs, figures));
    figures.remaining(owner, counter(limit, nowMs).room());
  }

  private static void bill(String owner, Counter it, Limit live, long nowMs, Figures figures) {
    boolean isFinal = it.endMs <= nowMs && it.holds.isEmpty();
    var row =
        new Figures.Row(
            owner,
            it.limit.terms.soft(),
            !it.limit.isSameAs(live),
            it.limit.startOfPeriod(it.endMs - 1),
            it.endMs);
    figures.bill(row, it.used, it.overage, it.refunded, it.held(), isFinal);
  }

  private long sizeOf(Limit limit) {
    return overrides.getOrDefault(limit.terms.name(), limit.terms.size());
  }

  private Counter counter(Limit limit, long nowMs) {
    long endMs = limit.endOfPeriod(nowMs);
    for (Counter counter : counters) {
      if (counter.limit.equals(limit) && counter.endMs == endMs) {
        return counter;
      }
    }
    counters.add(new Counter(this, limit, endMs));
    return counters.getLast();
  }
}
