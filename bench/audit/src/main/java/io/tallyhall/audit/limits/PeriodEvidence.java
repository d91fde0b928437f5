package io.tallyhall.audit.limits;

import io.tallyhall.audit.limits.FactLog.Kind;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** All that was learned about one period of one limit, by tick and without keys. */
public final class PeriodEvidence {
  /**
   * A row of a usage read between two ticks.
   *
   * @param sizeApplies false if the limit's changes do not say what its size was in this period
   */
  public record Reading(
      long from,
      long to,
      long limit,
      boolean sizeApplies,
      long used,
      long held,
      long overage,
      boolean closed) {}

  /** A change made from this tick on need not touch the period. */
  public long mayEndAt;

  /** Effects that surely belong to this limit. */
  public final Map<Kind, Flow> sure = new EnumMap<>(Kind.class);

  /**
   * Effects that came while the limit was being put or deleted. They count in upper bounds only.
   */
  public final Map<Kind, Flow> unsure = new EnumMap<>(Kind.class);

  /** Triples of first tick, last tick and amount. */
  public final LongArrayList denials = new LongArrayList();

  /** Likewise, for {@code FELL_SHORT}. */
  public final LongArrayList shortfalls = new LongArrayList();

  /** Likewise, for checks that were allowed. */
  public final LongArrayList fits = new LongArrayList();

  /** Likewise, for {@code HELD_UNTIL_FREED}. */
  public final LongArrayList freedHolds = new LongArrayList();

  public final List<Reading> readings = new ArrayList<>();

  void add(Kind kind, boolean isSure, long amount, long first, long last) {
    switch (kind) {
      case DENIED -> addTriple(denials, first, last, amount);
      case FELL_SHORT -> addTriple(shortfalls, first, last, amount);
      case FITTED -> addTriple(fits, first, last, amount);
      case HELD_UNTIL_FREED -> addTriple(freedHolds, first, last, amount);
      default -> flow(isSure ? sure : unsure, kind).add(amount, first, last);
    }
  }

  void add(PeriodEvidence other) {
    mayEndAt = other.mayEndAt;
    other.sure.forEach((kind, flow) -> flow(sure, kind).add(flow));
    other.unsure.forEach((kind, flow) -> flow(unsure, kind).add(flow));
    denials.addAll(other.denials);
    shortfalls.addAll(other.shortfalls);
    fits.addAll(other.fits);
    freedHolds.addAll(other.freedHolds);
    readings.addAll(other.readings);
  }

  private static Flow flow(Map<Kind, Flow> flows, Kind kind) {
    return flows.computeIfAbsent(kind, _ -> new Flow());
  }

  private static void addTriple(LongArrayList triples, long first, long last, long amount) {
    triples.add(first);
    triples.add(last);
    triples.add(amount);
  }
}
