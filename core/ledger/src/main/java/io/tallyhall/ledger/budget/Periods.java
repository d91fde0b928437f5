package io.tallyhall.ledger.budget;

import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.plan.Limit;
import io.tallyhall.ledger.plan.Period;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One holder's allotments of one limit, over time. An untouched period takes no room. */
public final class Periods {
  /** How far back usage can be read, the current period included. */
  public static final int READABLE = 41;

  /** Longer than any hold lives or a grant may be resent. */
  private static final long SETTLING_MS = Rules.MAX_TTL_MS + 3_600_000;

  private final TreeMap<Long, Allotment> byStart = new TreeMap<>();
  private @Nullable Allotment lastUsed;

  public Collection<Allotment> all() {
    return byStart.values();
  }

  /** For reading only: an untouched period's allotment is made up and not kept. */
  Allotment peek(Limit limit, boolean home, long timeMs) {
    Allotment kept = find(timeMs);
    if (kept != null) {
      return kept;
    }
    Period period = limit.periodAt(timeMs);
    Pool pool = home ? Pool.of(sizeAt(limit, timeMs)) : Pool.NONE;
    return Allotment.unspent(period, pool, pool.cap());
  }

  Allotment touch(Limit limit, boolean home, long timeMs) {
    Allotment allotment = find(timeMs);
    if (allotment == null) {
      allotment = peek(limit, home, timeMs);
      keep(allotment);
    }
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
    all().forEach(allotment -> copy.keep(allotment.copy()));
    return copy;
  }

  void write(ByteWriter out) {
    out.list(all(), Allotment::write);
  }

  static Periods read(ByteReader in) {
    Periods periods = new Periods();
    in.list(Allotment::read).forEach(periods::keep);
    return periods;
  }

  @Nullable Allotment find(long timeMs) {
    if (lastUsed != null && lastUsed.period().contains(timeMs)) {
      return lastUsed;
    }
    Allotment nearest = nearest(timeMs);
    return nearest != null && nearest.period().contains(timeMs) ? nearest : null;
  }

  /** Every change touches its own period, so an untouched one has the size of the one before. */
  private long sizeAt(Limit limit, long timeMs) {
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
