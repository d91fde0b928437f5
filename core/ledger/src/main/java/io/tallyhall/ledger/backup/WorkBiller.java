package io.tallyhall.ledger.backup;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Op;
import io.tallyhall.ledger.Fit;
import io.tallyhall.ledger.Hold;
import io.tallyhall.ledger.KeyRecord;
import io.tallyhall.ledger.RestoreItem;
import io.tallyhall.ledger.backup.MergeReport.Fate;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Bills one workspace's lines of work, each unless the backup has done so or may have. */
record WorkBiller(MergedBudgets budgets, WorkLog work, KeyGaps gaps) {
  /** A line's time may be this far from its decision: by a wrong clock, or when its work ended. */
  static final long MISDATED_MS = 3_600_000;

  /** {@code hold} is the key's open hold, if it has one. */
  Fate fateOf(WorkLine line, @Nullable Hold hold) {
    KeyRecord billed = work.billedAs(line, hold != null);
    if (billed != null) {
      return costOf(billed).equals(budgets.limitSet().costOf(line.amounts()))
          ? Fate.IN_BACKUP
          : Fate.IN_BACKUP_OTHERWISE;
    }
    long missingMs = gaps.missingThroughMsAt(work.recordPosition(line));
    if (hold != null) {
      // Its work could have been recorded only once it had expired.
      return hold.expiresAtMs() <= missingMs ? Fate.IN_DOUBT : Fate.BILLED;
    } else if (work.recordAt(line.position()) == null) {
      missingMs = Math.max(missingMs, gaps.missingThroughMsAt(line.position()));
    }
    long earliestMs = line.timeMs() - MISDATED_MS;
    if (earliestMs > missingMs) {
      return Fate.BILLED;
    }
    // A salvaged image may be older than keys that have expired, and so never have seen them.
    boolean seen = line.timeMs() + MISDATED_MS < gaps.imageTimeMsAt(line.position());
    boolean expired = gaps.forgottenThroughMs() > 0 && earliestMs <= gaps.forgottenThroughMs();
    return seen && expired ? Fate.OLDER_THAN_KEYS : Fate.IN_DOUBT;
  }

  /**
   * Counts the line, or if it is in doubt marks its periods, and returns its key's record. Throws
   * {@link InvalidRequestException} if no limit would count it.
   */
  RestoreItem.OfRecord bill(WorkLine line, @Nullable Hold hold, boolean inDoubt) {
    LimitSet limitSet = budgets.limitSet();
    Cost asked = limitSet.costOf(line.amounts());
    int[] limits =
        asked != null && hold != null && asked.hasMetersOf(hold.cost())
            ? hold.limits()
            : limitsMetBy(line);
    requireNonNull(asked, "a meter that has had a limit has an index");
    Fit fit = Fit.of(asked);
    for (int limit : limits) {
      MergedBudget budget = budgets.at(limit, line.timeMs());
      if (inDoubt) {
        budget.unsure = true;
      } else {
        long amount = limitSet.amountOn(limit, asked);
        long held = hold == null ? 0 : limitSet.amountOn(limit, hold.cost());
        PeriodLimit allowed = budgets.limitOf(budget);
        if (amount > 0 && (hold != null || line.op() != Op.RECORD)) {
          // It was admitted, so the work before it fitted, and so did what it asked for.
          long admitted = line.op() == Op.CHARGE ? amount : Math.min(amount, held);
          allowed.noteRoomFor(budget.work() + admitted);
        }
        long fits = budget.bill(amount, allowed.cap());
        fit = fit.within(limitSet.limit(limit), fits);
      }
    }
    return hold == null ? recordOf(line, asked, fit) : commitOf(line, hold, asked, fit);
  }

  private int[] limitsMetBy(WorkLine line) {
    List<Limit> met = new ArrayList<>();
    for (String meter : line.amounts().toMap().keySet()) {
      if (!met.addAll(
          budgets.history().metAt(line.timeMs(), limit -> limit.spec().meter().equals(meter)))) {
        throw new InvalidRequestException(
            "the backup has no limit on the meter %s of the workspace %s; give it in --changes or --limits, or take it out of the work"
                .formatted(meter, line.workspace()));
      }
    }
    return met.stream().mapToInt(Limit::id).toArray();
  }

  /** Adds the line to its periods' logged work, as the backup has it if it does. */
  void noteLogged(WorkLine line, @Nullable Hold hold) {
    KeyRecord billed = work.billedAs(line, hold != null);
    long timeMs = billed == null ? line.timeMs() : billed.decidedAtMs();
    for (Limit limit : budgets.history().liveAt(timeMs, _ -> true)) {
      long amount =
          billed == null
              ? line.amounts().get(limit.spec().meter())
              : costOf(billed).on(limit.meter());
      if (amount > 0) {
        budgets.at(limit.id(), timeMs).noteLogged(amount);
      }
    }
  }

  private static Cost costOf(KeyRecord billed) {
    return billed instanceof KeyRecord.Charged charged
        ? charged.cost()
        : ((KeyRecord.Reported) billed).asked();
  }

  private RestoreItem.OfRecord recordOf(WorkLine line, Cost asked, Fit fit) {
    long timeMs = line.timeMs();
    KeyRecord recorded = new KeyRecord.Recorded(timeMs, asked, fit);
    if (work.recordAt(line.position()) != null) {
      // A record never changes, so the work goes where the clients would put it.
      return new RestoreItem.OfRecord(work.recordPosition(line), timeMs, recorded);
    }
    return new RestoreItem.OfRecord(
        line.position(),
        timeMs,
        switch (line.op()) {
          case CHARGE -> new KeyRecord.Charged(timeMs, asked);
          case COMMIT -> new KeyRecord.Committed(timeMs, timeMs, asked, asked, fit);
          default -> recorded;
        });
  }

  private static RestoreItem.OfRecord commitOf(WorkLine line, Hold hold, Cost asked, Fit fit) {
    // The decision's time must name the periods that were charged.
    boolean samePeriods = hold.periods().stream().allMatch(each -> each.contains(line.timeMs()));
    long decidedAtMs = samePeriods ? hold.decidedAtMs() : line.timeMs();
    return new RestoreItem.OfRecord(
        hold.position(),
        Math.max(hold.decidedAtMs(), line.timeMs()),
        new KeyRecord.Committed(
            decidedAtMs, Math.max(decidedAtMs, hold.expiresAtMs()), hold.cost(), asked, fit));
  }
}
