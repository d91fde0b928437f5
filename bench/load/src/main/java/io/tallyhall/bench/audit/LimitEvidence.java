package io.tallyhall.bench.audit;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * All that clients learned about one limit, without keys. Evidence from processes that shared the
 * limit adds up, and is judged only then.
 */
public final class LimitEvidence {
  /** A usage read between two ticks. {@code limit} is -1 if it is not about the current period. */
  public record Reading(
      long from, long to, long limit, long used, long held, long overage, boolean closed) {}

  /** One period's part of the evidence. */
  public static final class OfPeriod {
    public final Flow admitted = new Flow();
    public final Flow used = new Flow();
    public final Flow freed = new Flow();
    public final Flow overage = new Flow();
    public final Flow usedOrOverage = new Flow();

    /** Triples of first tick, last tick and amount. */
    public final LongArrayList denials = new LongArrayList();

    /** Likewise, for checks that were allowed. */
    public final LongArrayList fits = new LongArrayList();

    public final List<Reading> readings = new ArrayList<>();
  }

  public String workspace = "";
  public String label = "";
  public String name = "";
  public final List<Account.Change> sizes = new ArrayList<>();
  public final List<Account.Change> grants = new ArrayList<>();
  public final Map<Long, OfPeriod> periods = new TreeMap<>();

  /** The most that keys of unknown outcome can have added to any period. */
  public long inDoubt;

  public void add(LimitEvidence other) {
    sizes.addAll(other.sizes);
    grants.addAll(other.grants);
    doubt(other.inDoubt);
    other.periods.forEach(
        (startMs, theirs) -> {
          OfPeriod ours = period(startMs);
          ours.admitted.add(theirs.admitted);
          ours.used.add(theirs.used);
          ours.freed.add(theirs.freed);
          ours.overage.add(theirs.overage);
          ours.usedOrOverage.add(theirs.usedOrOverage);
          ours.denials.addAll(theirs.denials);
          ours.fits.addAll(theirs.fits);
          ours.readings.addAll(theirs.readings);
        });
  }

  /** Adds this limit's violations and figures, with {@code seconds} of unspent budget. */
  public void judge(AuditSettings settings, int seconds, Findings findings) {
    periods
        .keySet()
        .forEach(start -> new PeriodJudge(this, start, settings, findings).judge(seconds));
  }

  OfPeriod period(long startMs) {
    return periods.computeIfAbsent(startMs, _ -> new OfPeriod());
  }

  void doubt(long amount) {
    inDoubt = Math.min(inDoubt + amount, AuditSettings.NEVER);
  }
}
