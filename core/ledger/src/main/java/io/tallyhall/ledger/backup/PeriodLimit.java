package io.tallyhall.ledger.backup;

import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.ledger.budget.Pool;
import io.tallyhall.ledger.limits.Period;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one period allows, as the changes since the backup are made again by home's rules. A cut
 * stops at what was taken at its moment, which the logs may only bound, so the cap has bounds too.
 */
final class PeriodLimit {
  private record Bounds(long least, long most) {}

  private final Map<String, Long> grants;

  /** From each change on. */
  private final NavigableMap<Long, Bounds> since = new TreeMap<>();

  private long size;
  private long least;
  private long most;

  /** The cap if no cut had taken anything. */
  private long uncut;

  private long cap;
  private long lastCutMs = Long.MIN_VALUE;

  /** What would make the bounds meet. */
  private String lacking = "the end of a cut that was under way during the backup";

  private @Nullable String contradiction;

  /** The two caps differ while a cut is under way. */
  PeriodLimit(long size, long capOnceCut, long uncut, Map<String, Long> grants) {
    this.size = size;
    this.least = capOnceCut;
    this.uncut = Math.max(capOnceCut, uncut);
    this.most = this.uncut;
    this.cap = capOnceCut;
    this.grants = new TreeMap<>(grants);
    since.put(Long.MIN_VALUE, new Bounds(least, most));
  }

  /** The images' own until {@link #settle}. */
  long cap() {
    return cap;
  }

  /** The likeliest at that instant. */
  long capAt(long timeMs) {
    Bounds then = since.get(since.floorKey(timeMs));
    return then == null ? cap : Math.clamp(cap, then.least, then.most);
  }

  long lastCutMs() {
    return lastCutMs;
  }

  Pool pool() {
    return new Pool(size, cap, 0, 0, grants);
  }

  /** For a PUT within the period. No change but a cut lowers the cap. */
  void resize(TimedChange change, MergedBudget budget) {
    long newSize = sizeOf(change);
    long target = pool().capFor(newSize);
    uncut = Math.max(uncut, target);
    if (newSize < size) {
      least = Math.min(least, budget.leastTakenAt(change));
      most = Math.min(most, budget.mostTakenAt(change));
      lastCutMs = change.atMs();
      lacking =
          "the period_limit of %s with its period_start, a cut that may have stopped at holds or at work that raced it"
              .formatted(change.line().place());
    }
    least = Math.max(least, target);
    most = Math.max(most, least);
    size = newSize;
    Long read = periodLimitOf(change.line(), newSize, budget.period);
    if (read != null && target <= read && read <= uncut) {
      least = read;
      most = read;
    } else if (read != null) {
      contradiction = "a change that explains the period_limit of " + change.line().place();
    }
    since.put(change.atMs(), new Bounds(least, most));
  }

  /** Null if it may have been read in a later period, whose limit is just the size. */
  private static @Nullable Long periodLimitOf(ChangeLine put, long size, Period period) {
    Long startMs = put.periodStartMs();
    boolean isOfPeriod =
        startMs == null
            ? !Objects.equals(put.periodLimit(), size)
            : Math.abs(startMs - period.startMs()) < period.middleMs() - period.startMs();
    return isOfPeriod || period.isEndless() ? put.periodLimit() : null;
  }

  /** For a PUT before the period began. */
  void beginWith(TimedChange change) {
    size = sizeOf(change);
    uncut = pool().capFor(size);
    least = uncut;
    most = uncut;
    since.put(Long.MIN_VALUE, new Bounds(least, most));
  }

  void grant(TimedChange change) {
    Request.Grant grant = (Request.Grant) change.line().request();
    if (grants.size() == Pool.MAX_GRANTS) {
      throw new InvalidRequestException(
          "a limit may have " + Pool.MAX_GRANTS + " grants in one period");
    }
    grants.put(grant.key(), grant.amount());
    least = Math.min(least + grant.amount(), Rules.MAX_AMOUNT);
    most = Math.min(most + grant.amount(), Rules.MAX_AMOUNT);
    uncut = Math.min(uncut + grant.amount(), Rules.MAX_AMOUNT);
    since.put(change.atMs(), new Bounds(least, most));
  }

  /**
   * After the last change. Within its bounds the cap fits what is taken, so that no overage is
   * billed that may not be true, and no budget is free that may not have been.
   *
   * @param allowed what is known to have fitted
   */
  void settle(long allowed, long taken) {
    if (allowed > most) {
      contradiction = "a raise, grant or hold that gave room to the allowed work";
      most = uncut;
    }
    least = Math.clamp(allowed, least, most);
    cap = Math.clamp(taken, least, most);
  }

  /** What the logs lack to determine the cap; null if nothing. */
  @Nullable String missing() {
    return contradiction != null || least == most ? contradiction : lacking;
  }

  static long sizeOf(TimedChange put) {
    return ((Request.PutLimit) put.line().request()).size();
  }
}
