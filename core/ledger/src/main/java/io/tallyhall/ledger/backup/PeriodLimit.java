package io.tallyhall.ledger.backup;

import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.ledger.budget.Adjustments;
import io.tallyhall.ledger.budget.Pool;
import io.tallyhall.ledger.budget.Rollover;
import io.tallyhall.ledger.limits.Period;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one period allows, as the changes since the backup are made again by home's rules. Where a
 * cut ends depends on what was used and held at its moment, which the logs may only bound, so the
 * cap has bounds too.
 */
final class PeriodLimit {
  private record Bounds(long least, long most) {}

  private final Map<String, Long> grants;

  /** False for a cluster from before format 6, whose cuts stopped. */
  private final boolean cutsFall;

  /** From each change on. */
  private final NavigableMap<Long, Bounds> since = new TreeMap<>();

  private Adjustments adjustments;
  private long size;
  private long least;
  private long most;

  /** The cap if nothing were used or held. */
  private long aim;

  private @Nullable FallingCut cut;

  /** The cap if no cut had taken anything. */
  private long uncut;

  private long cap;
  private long lastCutMs = Long.MIN_VALUE;
  private long refundedThroughMs = Long.MIN_VALUE;
  private long loggedRoom;

  /** What would make the bounds meet. */
  private String lacking = "the end of a cut that was under way during the backup";

  private @Nullable String contradiction;

  /** About a logged limit that only credit could explain. */
  private @Nullable String unexplained;

  /** The two caps differ while a cut is under way. */
  PeriodLimit(
      long size,
      long capOnceCut,
      long uncut,
      Map<String, Long> grants,
      Adjustments adjustments,
      boolean cutsFall) {
    this.adjustments = adjustments;
    this.cutsFall = cutsFall;
    this.aim = capOnceCut;
    this.size = size;
    this.least = capOnceCut;
    this.uncut = Math.max(capOnceCut, uncut);
    this.most = this.uncut;
    this.cap = capOnceCut;
    this.grants = new TreeMap<>(grants);
    since.put(Long.MIN_VALUE, new Bounds(least, most));
  }

  /**
   * For a cut that the images have.
   *
   * @param bindsEveryImage whether each holder obeyed it before its image was taken. Of a soft
   *     limit, whether the cut had stopped by home's last image.
   * @param puts those that the images have; their rows may show more used than a holder's image
   */
  void continueCut(MergedBudget budget, boolean bindsEveryImage, List<ChangeLine> puts) {
    if (cutsFall && most > aim) {
      long used = puts.stream().mapToLong(put -> usedAfter(put, budget.period)).max().orElse(0);
      if (budget.isSoft()) {
        long highest = Math.min(most, budget.work());
        long lowest = Math.min(highest, Math.max(used, budget.imagedWork()));
        cut =
            new FallingCut(
                bindsEveryImage ? highest : lowest,
                used > 0 && !bindsEveryImage ? lowest : highest,
                lacking);
      } else {
        cut = new FallingCut(used, Math.min(most, budget.mostUsed(bindsEveryImage)), lacking);
      }
    }
  }

  /** Once no hold is open. The images' own until {@link #settle}. */
  long cap() {
    return cap;
  }

  Set<Long> timesOfChanges() {
    return since.keySet();
  }

  /** The likeliest at that instant. */
  long capAt(long timeMs) {
    Bounds then = since.get(since.floorKey(timeMs));
    return then == null ? cap : Math.clamp(cap, then.least, then.most);
  }

  /** Whether that much can have been used and held together, beside the work that surely fitted. */
  boolean hasRoomForHolds(long used, long held) {
    return cut == null ? used + held <= cap : Math.max(used, cut.least()) + held <= most;
  }

  /** Beside holds that are still open. */
  Pool pool(long used, long held) {
    long taken = cut == null ? 0 : Math.clamp(most - held, cut.least(), cut.most());
    long now = Math.max(cut == null ? cap : aim, Math.max(used, taken) + held);
    return new Pool(size, now, cut == null ? 0 : now - aim, 0, true, grants, adjustments);
  }

  private long capFor(long newSize) {
    return Pool.of(size).withGrants(grants).with(adjustments).capFor(newSize);
  }

  /** For a PUT within the period. No change but a cut lowers the cap. */
  void resize(TimedChange change, @Nullable Long takenOver, MergedBudget budget) {
    adjustments = takenOver == null ? adjustments : adjustments.takingOver(takenOver);
    takeRolloverOf(change);
    long newSize = sizeOf(change);
    long target = capFor(newSize);
    long leastBefore = least;
    boolean cuts =
        newSize < size || (cutsFall && (newSize == size || takenOver != null) && target < aim);
    aim = cuts ? target : Math.max(aim, target);
    uncut = Math.max(uncut, target);
    if (cuts) {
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
      unexplained = "a change that explains the period_limit of " + change.line().place();
    }
    if (cuts && cutsFall) {
      cut = restOf(change, budget, read, leastBefore);
    }
    least = cut == null ? least : Math.max(aim, cut.least());
    since.put(change.atMs(), new Bounds(least, most));
  }

  /**
   * @param read the period's limit just after the cut, if that was logged
   */
  private FallingCut restOf(
      TimedChange change, MergedBudget budget, @Nullable Long read, long leastCapBefore) {
    if (budget.isSoft()) {
      // It stops at once, at what is used.
      long highest = Math.min(most, budget.workBegunBy(change));
      return new FallingCut(Math.min(least, highest), highest, lacking);
    }
    long mostTaken = read == null ? budget.mostTakenAt(change) : read;
    long used = cut == null ? 0 : cut.least();
    if (mostTaken < leastCapBefore) {
      used = Math.max(used, budget.leastUsedIfNoneOwedAt(change));
    } else if (read == null && !budget.mayHaveHeldAt(change)) {
      used = Math.max(used, Math.min(leastCapBefore, budget.leastTakenAt(change)));
    }
    Long logged = read == null ? null : change.line().periodUsed();
    return new FallingCut(
        Math.max(used, Objects.requireNonNullElse(logged, 0L)),
        Math.min(most, budget.workBegunBy(change)),
        "the period_limit of %s with its period_start and period_used, and each shortfall: work near that cut may be usage or overage"
            .formatted(change.line().place()));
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

  /** 0 unless the PUT's row is known to be of that period. */
  private static long usedAfter(ChangeLine put, Period period) {
    Long used = put.periodUsed();
    boolean isOfPeriod =
        period.isEndless()
            || (put.periodStartMs() != null && periodLimitOf(put, 0, period) != null);
    return used != null && isOfPeriod ? used : 0;
  }

  /** After the last change. It counts as if the period had had that credit throughout. */
  void takeCreditOf(Pool pool) {
    long before = capFor(size);
    unexplained = null;
    grants.keySet().retainAll(pool.grants().keySet());
    adjustments = pool.adjustments();
    long shift = capFor(size) - before;
    aim += shift;
    least += shift;
    most += shift;
    uncut += shift;
    since.replaceAll((_, bounds) -> new Bounds(bounds.least + shift, bounds.most + shift));
    if (shift != 0 && cut != null) {
      contradiction = "how far a cut had fallen when the period's credit changed";
      cut = null;
      most = Math.max(most, least);
    }
  }

  /** For a PUT before the period began. */
  void beginWith(TimedChange change) {
    takeRolloverOf(change);
    size = sizeOf(change);
    uncut = capFor(size);
    aim = uncut;
    cut = null;
    least = uncut;
    most = uncut;
    since.put(Long.MIN_VALUE, new Bounds(least, most));
  }

  void grant(TimedChange change) {
    Request.Grant grant = (Request.Grant) change.line().request();
    if (grant.expiresAtMs() != null) {
      return;
    } else if (grants.size() == Pool.MAX_GRANTS) {
      throw new InvalidRequestException(
          "a limit may have " + Pool.MAX_GRANTS + " grants in one period");
    }
    grants.put(grant.key(), grant.amount());
    raise(grant.amount(), change.atMs());
  }

  /** Those that leave are negative, and unspent. */
  void moveGrants(Map<String, Long> moved, long atMs) {
    moved.forEach(
        (key, amount) -> {
          grants.merge(key, amount, Long::sum);
          grants.remove(key, 0L);
          raise(amount, atMs);
        });
  }

  /**
   * Gives back the room of the holders' refunds, and of the logged ones until then. Home's image is
   * from another instant, so it may have some of that room already.
   */
  void refundThrough(long timeMs, MergedBudget budget) {
    giveBackUpTo(budget.imagedRoom(), Long.MIN_VALUE);
    budget
        .roomGivenBack
        .subMap(refundedThroughMs, false, Math.max(refundedThroughMs, timeMs), true)
        .forEach(
            (atMs, room) -> {
              loggedRoom = Math.min(loggedRoom + room, Rules.MAX_AMOUNT);
              giveBackUpTo(budget.imagedRoom() + loggedRoom, atMs);
            });
    refundedThroughMs = Math.max(refundedThroughMs, timeMs);
  }

  private void giveBackUpTo(long room, long atMs) {
    long more = room - adjustments.refunded();
    if (more > 0) {
      adjustments = adjustments.refunding(more);
      raise(more, atMs);
    }
  }

  /** A refund that no key remembers can be made again, so its room stays only if it was spent. */
  private void dropRoomOfUnknownRefunds(MergedBudget budget) {
    long unknown = adjustments.refunded() - budget.imagedRoom() - loggedRoom;
    if (unknown > 0) {
      adjustments = adjustments.refunding(-unknown);
      aim = Math.max(0, aim - unknown);
      least = Math.max(0, least - unknown);
      if (cut == null) {
        most = Math.max(most - unknown, Math.min(most, budget.allowed()));
      }
    }
  }

  private void raise(long amount, long atMs) {
    aim = Math.min(aim + amount, Rules.MAX_AMOUNT);
    long raise = cut == null ? amount : 0;
    least = Math.clamp(least + raise, aim, Rules.MAX_AMOUNT);
    most = Math.clamp(most + raise, aim, Rules.MAX_AMOUNT);
    uncut = Math.min(uncut + amount, Rules.MAX_AMOUNT);
    since.put(atMs, new Bounds(least, most));
  }

  /**
   * After the last change. Within its bounds the cap fits what is taken, so that no overage is
   * billed that may not be true, and no budget is free that may not have been.
   */
  void settle(MergedBudget budget) {
    dropRoomOfUnknownRefunds(budget);
    long allowed = cut == null ? budget.allowed() : budget.fitted();
    if (allowed > (cut == null ? most : Math.max(aim, cut.most()))) {
      contradiction = "a raise, grant or hold that gave room to the allowed work";
      most = uncut;
    }
    if (cut == null) {
      least = Math.clamp(allowed, least, most);
      cap = Math.clamp(budget.takenAt(lastCutMs), least, most);
    } else {
      long used = Math.clamp(allowed, cut.least(), most);
      cut = new FallingCut(used, Math.max(used, cut.most()), cut.lacking());
      cap = Math.max(aim, cut.most());
    }
  }

  /** What the logs lack to determine the cap, beside the holds that are open; null if nothing. */
  @Nullable String missing(long held) {
    if (contradiction != null || unexplained != null) {
      return contradiction != null ? contradiction : unexplained;
    } else if (cut == null) {
      return least == most ? null : lacking;
    }
    return cut.least() == cut.most() || Math.min(most, cut.most() + held) <= aim
        ? null
        : cut.lacking();
  }

  private void takeRolloverOf(TimedChange put) {
    Rollover rollover = Rollover.of(((Request.PutLimit) put.line().request()).spec());
    adjustments = adjustments.with(adjustments.credits().with(rollover));
  }

  static long sizeOf(TimedChange put) {
    return ((Request.PutLimit) put.line().request()).size();
  }
}
