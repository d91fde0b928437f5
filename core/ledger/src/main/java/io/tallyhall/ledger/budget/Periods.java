package io.tallyhall.ledger.budget;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One holder's allotments of one limit, over time. A period is stored once a command has opened it,
 * and stored periods never overlap. Nothing was admitted in the gaps between them.
 */
public final class Periods {
  /** How far back usage can be read, the current period included. */
  public static final int READABLE = 41;

  /** Longer than any hold lives or a grant may be resent. */
  static final long SETTLING_MS = Rules.MAX_TTL_MS + 3_600_000;

  /** Added to the stored number of periods. */
  private static final int KEPT_AT_HOME_FOLLOWS = 1 << 30;

  final LimitKind kind;

  /** Away from home: it may yet have to count the periods that end later, however old they are. */
  private long keptAtHomeFromMs = Answer.NEVER;

  private final TreeMap<Long, Allotment> byStart = new TreeMap<>();

  /** Periods that are over and have no grants and no cut under way. Touching one unpacks it. */
  private PackedPeriods packed = PackedPeriods.NONE;

  private @Nullable Allotment lastUsed;

  /** The instants that {@link #lastUsed} holds, so that finding it reads no other object. */
  private long lastUsedFromMs;

  private long lastUsedBeforeMs;

  public Periods(LimitSpec spec) {
    this(LimitKind.of(spec));
  }

  private Periods(LimitKind kind) {
    this.kind = kind;
  }

  /** The stored periods of the limit that the PUT would change; none if it makes a new one. */
  public static Periods changedBy(PlanLimit put, @Nullable Account account) {
    Limit same = account == null ? null : account.limitSet().find(put.name(), put.spec());
    return account == null || same == null ? new Periods(put.spec()) : account.periods(same.id());
  }

  /** Whether every hold of that period has long expired, so that it may be forgotten. */
  public static boolean isSettled(Period period, long nowMs) {
    return period.endMs() < nowMs - SETTLING_MS;
  }

  /** Every period that has not ended, has grants or is being cut, and perhaps others. */
  public Collection<Allotment> unpacked() {
    return byStart.values();
  }

  /** For reading only, in order of time. */
  public List<Allotment> all() {
    List<Allotment> all = new ArrayList<>(unpacked());
    packed.entries().forEach(entry -> all.add(entry.unpack().ofKind(kind)));
    all.sort(Comparator.comparingLong(allotment -> allotment.period().startMs()));
    return all;
  }

  /** The allotment of the stored period that holds the instant, for reading only. */
  public @Nullable Allotment find(long timeMs) {
    return lastUsedFromMs <= timeMs && timeMs < lastUsedBeforeMs ? lastUsed : search(timeMs);
  }

  long prefetch() {
    return lastUsed == null ? 0 : lastUsed.free();
  }

  private @Nullable Allotment search(long timeMs) {
    // An endless period also holds the instants before its start.
    Map.Entry<Long, Allotment> before = byStart.floorEntry(timeMs);
    Map.Entry<Long, Allotment> nearest = before == null ? byStart.firstEntry() : before;
    if (nearest != null && nearest.getValue().period().contains(timeMs)) {
      return nearest.getValue();
    }
    PackedPeriods.Entry entry = packed.at(packed.startedBy(timeMs) - 1);
    return entry != null && entry.period.contains(timeMs) ? entry.unpack().ofKind(kind) : null;
  }

  private @Nullable Period lastStartedBy(long timeMs) {
    Map.Entry<Long, Allotment> loose = byStart.floorEntry(timeMs);
    PackedPeriods.Entry entry = packed.at(packed.startedBy(timeMs) - 1);
    if (entry != null && (loose == null || loose.getKey() < entry.period.startMs())) {
      return entry.period;
    }
    return loose == null ? null : loose.getValue().period();
  }

  private @Nullable Period firstStartedAfter(long timeMs) {
    Map.Entry<Long, Allotment> loose = byStart.higherEntry(timeMs);
    PackedPeriods.Entry entry = packed.at(packed.startedBy(timeMs));
    if (entry != null && (loose == null || loose.getKey() > entry.period.startMs())) {
      return entry.period;
    }
    return loose == null ? null : loose.getValue().period();
  }

  /**
   * From the stored end before the instant to the stored start after it; open where there is none.
   */
  public Period gapAround(long timeMs) {
    Period before = lastStartedBy(timeMs);
    Period after = firstStartedAfter(timeMs);
    return new Period(
        before == null ? Period.ALL_TIME.startMs() : before.endMs(),
        after == null ? Period.ALL_TIME.endMs() : after.startMs());
  }

  @Nullable Allotment startingAt(long startMs) {
    Allotment found = find(startMs);
    return found != null && found.period().startMs() == startMs ? found : null;
  }

  /** At home. Every change opens its own period, so a gap has the size of the period before it. */
  Pool poolAt(Limit limit, long timeMs, boolean hasWallet) {
    Period before = lastStartedBy(timeMs);
    Period after = firstStartedAfter(timeMs);
    Period nearest = before == null ? after : before;
    Pool pool = Pool.of(nearest == null ? limit.size() : get(nearest).pool().size());
    Rollover rollover = before == null ? Rollover.NONE : get(before).pool().credits().rollover();
    rollover = after == null && limit.live() ? Rollover.of(limit.spec()) : rollover;
    return rollover.withGap() && !hasWallet ? pool.with(Credits.NONE.with(rollover)) : pool;
  }

  /**
   * Trims or replaces the periods that overlap one of home's. They can differ from a holder's only
   * where version 1, in which each holder worked out its own, ran on nodes with different zone
   * rules.
   */
  void conformTo(Period homes) {
    for (Period period : periods()) {
      if (period.overlaps(homes) && !period.equals(homes)) {
        Allotment own = get(period);
        remove(Set.of(period));
        boolean same = period.contains(homes.middleMs()) || homes.contains(period.middleMs());
        keep(own.copyAs(same ? homes : period.outside(homes)));
      }
    }
  }

  Allotment touch(long timeMs) {
    Allotment allotment = requireNonNull(find(timeMs));
    // Comparing first avoids the collector's write barrier.
    if (!allotment.equals(lastUsed)) {
      if (byStart.putIfAbsent(allotment.period().startMs(), allotment) == null) {
        packed = packed.without(Set.of(allotment.period()));
      }
      Period period = allotment.period().isEndless() ? Period.ALL_TIME : allotment.period();
      lastUsed = allotment;
      lastUsedFromMs = period.startMs();
      lastUsedBeforeMs = period.endMs();
    }
    return allotment;
  }

  /**
   * Drops periods that can be neither read nor changed, and packs the others that are over. Only a
   * sole holder knows its holds.
   *
   * @param neededFromMs a wallet has yet to pass through the periods that end after this
   */
  void tidy(boolean soleHolder, long neededFromMs, long nowMs) {
    List<Period> periods = periods();
    Set<Period> forgotten = new HashSet<>();
    Iterator<PackedPeriods.Entry> entries = packed.entries().iterator();
    // One more is kept for the period that is funded ahead.
    for (Period old : periods.subList(0, Math.max(0, periods.size() - READABLE - 1))) {
      boolean settled = isSettled(old, nowMs);
      Allotment loose = byStart.get(old.startMs());
      if (old.endMs() > neededFromMs) {
        break;
      } else if (loose != null && (!loose.pool().credits().isEmpty() || isInAWallet(loose))) {
        continue;
      }
      if (soleHolder ? isDone(loose == null ? entries.next().unpack() : loose, settled) : settled) {
        forgotten.add(old);
      }
    }
    remove(forgotten);
    pack(nowMs);
  }

  /** Before a hold of that instant ends. Otherwise every past period could be unpacked at once. */
  public void makeRoomToUnpack(long timeMs, long nowMs) {
    if (byStart.size() > mostUnpacked()
        && !(lastUsedFromMs <= timeMs && timeMs < lastUsedBeforeMs)) {
      Map.Entry<Long, Allotment> loose = byStart.floorEntry(timeMs);
      if (loose == null || !loose.getValue().period().contains(timeMs)) {
        forgetLastUsed();
        pack(nowMs);
      }
    }
  }

  /**
   * What the end of a hold of that age may visit, since packing goes through all periods. It does
   * not go by which are packed now, for replicas differ in that.
   */
  public int visitsToUnpack(long ageMs, LimitSpec spec) {
    int stored = byStart.size() + packed.size();
    return stored > mostUnpacked() && ageMs / mostUnpacked() > spec.longestPeriodMs() ? stored : 0;
  }

  private int mostUnpacked() {
    return 2 + (byStart.size() + packed.size()) / 16;
  }

  private void pack(long nowMs) {
    List<PackedPeriods.Entry> over = new ArrayList<>();
    byStart
        .values()
        .removeIf(each -> canPack(each, nowMs) && over.add(PackedPeriods.Entry.of(each)));
    packed = packed.with(over);
  }

  /** {@link Answer#NEVER} if none is stored. */
  public long oldestStartMs() {
    Period oldest = firstStartedAfter(Long.MIN_VALUE);
    return oldest == null ? Answer.NEVER : oldest.startMs();
  }

  long keptAtHomeFromMs() {
    return keptAtHomeFromMs;
  }

  public void noteKeptAtHomeFrom(long timeMs) {
    keptAtHomeFromMs = timeMs;
  }

  /** For a change that applies as of that instant, which may be long past. */
  void unpackAfter(long timeMs) {
    PackedPeriods.Entry last = packed.at(packed.size() - 1);
    for (; last != null && last.period.endMs() > timeMs; last = packed.at(packed.size() - 1)) {
      touch(last.period.startMs());
    }
  }

  void keep(Allotment allotment) {
    byStart.put(allotment.period().startMs(), allotment.ofKind(kind));
  }

  Periods copy() {
    Periods copy = new Periods(kind);
    copy.packed = packed;
    copy.keptAtHomeFromMs = keptAtHomeFromMs;
    unpacked().forEach(allotment -> copy.keep(allotment.copyAs(allotment.period())));
    return copy;
  }

  Footprint footprint(long historyBytes) {
    long links = 0;
    long grants = 0;
    for (Allotment allotment : unpacked()) {
      links += allotment.links().size();
      grants +=
          allotment.pool().grants().size()
              + (long) allotment.pool().credits().entries().size()
              + allotment.pool().credits().booked().parts().size()
              + allotment.pool().credits().lent().parts().size();
    }
    return Footprint.ofLimit(
        historyBytes, byStart.size(), packed.size(), packed.heapBytes(), links, grants);
  }

  /** Each period may begin a new piece, so that no piece is much larger than one period. */
  void write(Supplier<ByteWriter> pieces) {
    int count = byStart.size() + packed.size();
    if (keptAtHomeFromMs == Answer.NEVER) {
      pieces.get().varint(count);
    } else {
      pieces.get().varint(count | KEPT_AT_HOME_FOLLOWS).varint(keptAtHomeFromMs);
    }
    Iterator<Allotment> loose = unpacked().iterator();
    Iterator<PackedPeriods.Entry> entries = packed.entries().iterator();
    for (Period period : periods()) {
      if (byStart.containsKey(period.startMs())) {
        loose.next().write(pieces.get());
      } else {
        entries.next().write(pieces.get());
      }
    }
  }

  static Periods read(
      LimitSpec spec,
      Supplier<ByteReader> pieces,
      Function<ByteReader, Allotment> readAllotment,
      long nowMs) {
    Periods periods = new Periods(spec);
    List<PackedPeriods.Entry> over = new ArrayList<>();
    ByteReader in = pieces.get();
    int head = in.upTo(Integer.MAX_VALUE);
    periods.keptAtHomeFromMs = head < KEPT_AT_HOME_FOLLOWS ? Answer.NEVER : in.varint();
    for (int left = head % KEPT_AT_HOME_FOLLOWS; left > 0; left--) {
      Allotment allotment = readAllotment.apply(pieces.get());
      if (canPack(allotment, nowMs)) {
        over.add(PackedPeriods.Entry.of(allotment));
      } else {
        periods.keep(allotment);
      }
    }
    periods.packed = periods.packed.with(over);
    return periods;
  }

  private static boolean isDone(Allotment old, boolean settled) {
    return old.counters().openHolds() == 0 && (settled || old.pool().grants().isEmpty());
  }

  private static boolean canPack(Allotment allotment, long nowMs) {
    Pool pool = allotment.pool();
    return allotment.period().endMs() <= nowMs
        && pool.grants().isEmpty()
        && pool.credits().isEmpty()
        && !pool.isBeingCut()
        && !isInAWallet(allotment);
  }

  private static boolean isInAWallet(Allotment allotment) {
    Tally tally = allotment.peekTally();
    return tally.stage != Tally.Stage.ABSENT || tally.count == Tally.Count.AWAITED;
  }

  private Allotment get(Period stored) {
    return requireNonNull(find(stored.startMs()));
  }

  private void remove(Set<Period> periods) {
    periods.forEach(period -> byStart.remove(period.startMs()));
    packed = packed.without(periods);
    forgetLastUsed();
  }

  private void forgetLastUsed() {
    lastUsed = null;
    lastUsedBeforeMs = lastUsedFromMs;
  }

  /** In order of time. */
  public List<Period> periods() {
    List<Period> periods = new ArrayList<>(byStart.size() + packed.size());
    packed.entries().forEach(entry -> periods.add(entry.period));
    unpacked().forEach(allotment -> periods.add(allotment.period()));
    periods.sort(Comparator.comparingLong(Period::startMs));
    return periods;
  }
}
