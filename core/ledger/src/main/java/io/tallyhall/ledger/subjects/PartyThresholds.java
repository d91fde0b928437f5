package io.tallyhall.ledger.subjects;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Alert;
import io.tallyhall.api.LimitExtras;
import io.tallyhall.api.Party;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.ToldThresholds;
import io.tallyhall.ledger.limits.AlertPast.Stint;
import io.tallyhall.ledger.limits.LifeDate;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.limits.Sizes;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * Tells the thresholds that one subject's or member's counters have reached and that are not told
 * yet, from cluster format 9. A counter is judged after each of its own changes, and by each of its
 * limit's changes in turn. So the alerts and their ids do not depend on when it is met, and a
 * restore finds the same ones here.
 */
public final class PartyThresholds {
  private final String workspace;
  private final Party party;
  private final LimitSet limitSet;
  private final SubjectRow row;
  private final long nowMs;
  private final List<Alert> raised = new ArrayList<>(0);
  private boolean hasNews;

  public PartyThresholds(
      String workspace, Party party, LimitSet limitSet, SubjectRow row, long nowMs) {
    this.workspace = workspace;
    this.party = party;
    this.limitSet = limitSet;
    this.row = row;
    this.nowMs = nowMs;
  }

  /** If not, its counters need no look. */
  public static boolean concern(Limit limit) {
    return limit.spec().alertsParties() || !limit.alertPast().stints().isEmpty();
  }

  /** About how many of that counter's thresholds would be due after that much more work. */
  public static int countAhead(long work, SubjectRow row, Limit limit, long periodEndMs) {
    Counter counter = row.find(limit.id(), periodEndMs);
    long size = row.size(limit, periodEndMs);
    long before = row.unrefundedWork(limit, periodEndMs);
    Told told = counter == null ? null : counter.told;
    int due = 0;
    for (int threshold : limit.spec().extras().alertAt()) {
      boolean isTold =
          threshold <= percentOf(before, size)
              && (told == null || told.thresholds().has(threshold));
      due += !isTold && threshold <= percentOf(before + work, size) ? 1 : 0;
    }
    return due;
  }

  public List<Alert> raised() {
    return raised;
  }

  /** Whether a threshold was told or armed again. If not, the row need not be stored. */
  public boolean hasNews() {
    return hasNews;
  }

  /** Judges all the row's counters by the changes that they have missed. */
  public PartyThresholds catchUp() {
    for (Counter counter : row.counters()) {
      Limit limit = limitSet.limit(counter.limit);
      if (counter.limit >= limitSet.forgottenLimits() && concern(limit)) {
        catchUp(limit, counter);
      }
    }
    return this;
  }

  /**
   * Makes a change of that period's counter, and judges it before and after.
   *
   * @param period it must have its true end
   */
  public PartyThresholds around(Limit limit, Period period, Runnable change) {
    if (!concern(limit)) {
      change.run();
      return this;
    }
    // A new counter takes the place of old ones.
    catchUp();
    Counter counter = row.open(limit.id(), period);
    catchUp(limit, counter);
    change.run();
    long size = row.size(limit, counter.endMs);
    judge(counter, row.repaid(counter, limit, size), limit, period, size, listOf(limit, counter));
    return this;
  }

  private void catchUp(Limit limit, Counter counter) {
    if (counter.told == null) {
      counter.told = new Told(toldWithoutAMark(limit, counter), 0, 0);
    }
    Told before = counter.told;
    if (before.stint() >= limit.alertPast().lastVersion()) {
      return;
    }
    Counter then = counter;
    for (Stint stint : limit.alertPast().stints()) {
      if (before.stint() < stint.version() && stint.changedAtMs() < counter.endMs) {
        Limit ofItsTime = limitSet.limit(stint.limit());
        long size = sizeIn(stint);
        then = row.repaid(then, ofItsTime, size);
        judge(counter, then, ofItsTime, periodOf(stint, counter), size, stint.alertAt());
      }
    }
    Told told = requireNonNull(counter.told);
    counter.told = new Told(told.thresholds(), told.rearmings(), limit.alertPast().lastVersion());
  }

  /** A change of an override judges the row first, so the latest is the one that applied. */
  private long sizeIn(Stint stint) {
    long own = row.overrideSince(stint.lineageBegunIn());
    return own == Sizes.UNSET ? stint.size() : own;
  }

  /** A range that heard of the change late may have begun the next period by the old terms. */
  private static Period periodOf(Stint stint, Counter counter) {
    return counter.limit == stint.limit() && counter.endMs > stint.period().endMs()
        ? new Period(stint.period().endMs(), counter.endMs)
        : stint.period();
  }

  /**
   * Its limit had no alerts when it was last met, or that was before cluster format 9. Its bills
   * have then told what it had reached by the terms until the limit's first change.
   */
  private ToldThresholds toldWithoutAMark(Limit limit, Counter counter) {
    List<Stint> stints = limit.alertPast().stints();
    long size =
        stints.isEmpty() || counter.endMs <= stints.getFirst().changedAtMs()
            ? row.size(limit, counter.endMs)
            : sizeIn(stints.getFirst());
    return ToldThresholds.NONE.reaching(
        percentOf(row.repaid(counter, limit, size), limit, size),
        stints.isEmpty() ? limit.spec().extras().alertAt() : stints.getFirst().alertAt());
  }

  /** A period that is over keeps the list that it had at its end. */
  private static List<Integer> listOf(Limit limit, Counter counter) {
    List<Stint> stints = limit.alertPast().stints();
    for (int i = stints.size() - 1; i >= 0; i--) {
      if (i == 0 || stints.get(i).changedAtMs() < counter.endMs) {
        return stints.get(i).alertAt();
      }
    }
    return limit.spec().extras().alertAt();
  }

  /** {@code then} has the counter's figures under that size. */
  private void judge(
      Counter counter, Counter then, Limit limit, Period period, long size, List<Integer> alertAt) {
    Told told = requireNonNull(counter.told);
    int percent = percentOf(then, limit, size);
    ToldThresholds kept = told.thresholds().upTo(percent);
    ToldThresholds reached = kept.reaching(percent, alertAt);
    if (reached.equals(told.thresholds())) {
      return;
    }
    long rearmings = told.rearmings() + (kept.equals(told.thresholds()) ? 0 : 1);
    counter.told = new Told(reached, rearmings, told.stint());
    hasNews = true;
    for (int threshold : reached.percentages()) {
      if (!kept.has(threshold)) {
        raised.add(
            new Alert(
                idOf(limit, period, rearmings, threshold),
                Alert.Type.THRESHOLD,
                nowMs,
                workspace,
                threshold,
                row.usage(then, size, limit, period, nowMs, Undecided.NOTHING, false),
                party.upTo(limit.spec().per()),
                0));
      }
    }
  }

  /** Of the row's limit, with refunded work left out of both. A cut stops at what is taken. */
  private static int percentOf(Counter counter, Limit limit, long size) {
    long refunded = counter.refunded.room();
    long work = counter.used + counter.overage - refunded;
    return percentOf(work, Math.max(size, SubjectRow.taken(limit, counter) - refunded));
  }

  private static int percentOf(long work, long cap) {
    if (work <= 0 || cap == 0) {
      return work <= 0 ? 0 : LimitExtras.HIGHEST_PERCENT;
    }
    return (int) Math.min(work * 100 / cap, LimitExtras.HIGHEST_PERCENT);
  }

  /** It lies beside the row. */
  private Position idOf(Limit limit, Period period, long rearmings, int percent) {
    ByteWriter counter = new ByteWriter();
    party.upTo(limit.spec().per()).write(counter);
    limit.spec().identity().write(counter);
    List<Object> cause =
        List.of(
            limit.name(),
            HexFormat.of().formatHex(counter.toArray()),
            period.endMs(),
            LifeDate.of(limitSet),
            rearmings,
            percent);
    Position beside = row.position();
    return new Position(
        beside.workspace(), beside.keyHigh(), Position.of(workspace, cause.toString()).keyLow());
  }
}
