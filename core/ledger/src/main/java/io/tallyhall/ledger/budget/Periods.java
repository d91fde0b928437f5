package io.tallyhall.ledger.budget;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.plan.Limit;
import io.tallyhall.ledger.plan.Period;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One holder's allotments of one limit, over time. A period is stored once a command has opened it,
 * and stored periods never overlap. Nothing was admitted in the gaps between them.
 */
public final class Periods {
  /** How far back usage can be read, the current period included. */
  public static final int READABLE = 41;

  /** Longer than any hold lives or a grant may be resent. */
  private static final long SETTLING_MS = Rules.MAX_TTL_MS + 3_600_000;

  private final TreeMap<Long, Allotment> byStart = new TreeMap<>();
  private @Nullable Allotment lastUsed;

  /** The stored periods of the limit that the PUT would change; none if it makes a new one. */
  public static Periods changedBy(Request.PutLimit put, @Nullable Account account) {
    Limit same = account == null ? null : account.plan().find(put.name(), put.spec());
    return account == null || same == null ? new Periods() : account.periods(same.id());
  }

  public Collection<Allotment> all() {
    return byStart.values();
  }

  /**
   * From the stored end before the instant to the stored start after it; open where there is none.
   */
  public Period gapAround(long timeMs) {
    Map.Entry<Long, Allotment> before = byStart.floorEntry(timeMs);
    Long after = byStart.higherKey(timeMs);
    return new Period(
        before == null ? Period.ALL_TIME.startMs() : before.getValue().period().endMs(),
        after == null ? Period.ALL_TIME.endMs() : after);
  }

  @Nullable Allotment startingAt(long startMs) {
    return lastUsed != null && lastUsed.period().startMs() == startMs
        ? lastUsed
        : byStart.get(startMs);
  }

  /**
   * Makes way for one of home's periods. They can differ from a holder's only where version 1, in
   * which each holder worked out its own, ran on nodes with different zone rules.
   */
  void conformTo(Period homes) {
    for (Allotment own : List.copyOf(all())) {
      Period period = own.period();
      if (period.overlaps(homes) && !period.equals(homes)) {
        byStart.remove(period.startMs());
        keep(own.copyAs(period.contains(homes.middleMs()) ? homes : period.outside(homes)));
        lastUsed = null;
      }
    }
  }

  Allotment touch(long timeMs) {
    Allotment allotment = requireNonNull(find(timeMs));
    // A store costs the collector more than a comparison does.
    if (!allotment.equals(lastUsed)) {
      lastUsed = allotment;
    }
    return allotment;
  }

  /** Drops periods that can be neither read nor changed. Only a sole holder knows its holds. */
  void forgetOld(boolean soleHolder, long nowMs) {
    Iterator<Allotment> oldest = byStart.values().iterator();
    // One more is kept for the period that is funded ahead.
    for (int spare = byStart.size() - READABLE - 1; spare > 0; spare--) {
      Allotment old = oldest.next();
      boolean settled = old.period().endMs() < nowMs - SETTLING_MS;
      if (soleHolder
          ? old.figures().openHolds() == 0 && (settled || old.pool().grants().isEmpty())
          : settled) {
        oldest.remove();
        lastUsed = null;
      }
    }
  }

  void keep(Allotment allotment) {
    byStart.put(allotment.period().startMs(), allotment);
  }

  Periods copy() {
    Periods copy = new Periods();
    all().forEach(allotment -> copy.keep(allotment.copyAs(allotment.period())));
    return copy;
  }

  void write(ByteWriter out) {
    out.list(all(), Allotment::write);
  }

  static Periods read(ByteReader in) {
    return of(in.list(Allotment::read));
  }

  static Periods readVersion1(ByteReader in) {
    return of(in.list(Allotment::readVersion1));
  }

  private static Periods of(List<Allotment> allotments) {
    Periods periods = new Periods();
    allotments.forEach(periods::keep);
    return periods;
  }

  /** The allotment of the stored period that holds the instant. */
  public @Nullable Allotment find(long timeMs) {
    if (lastUsed != null && lastUsed.period().contains(timeMs)) {
      return lastUsed;
    }
    Allotment nearest = nearest(timeMs);
    return nearest != null && nearest.period().contains(timeMs) ? nearest : null;
  }

  /** At home. Every change opens its own period, so a gap has the size of the period before it. */
  long sizeAt(Limit limit, long timeMs) {
    Allotment nearest = nearest(timeMs);
    return nearest == null ? limit.size() : nearest.pool().size();
  }

  private @Nullable Allotment nearest(long timeMs) {
    Map.Entry<Long, Allotment> entry = byStart.floorEntry(timeMs);
    if (entry == null) {
      entry = byStart.firstEntry();
    }
    return entry == null ? null : entry.getValue();
  }
}
