package io.tallyhall.ledger.backup;

import io.tallyhall.api.HoldState;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.Hold;
import io.tallyhall.ledger.KeyRecord;
import io.tallyhall.ledger.RestoreItem;
import io.tallyhall.ledger.backup.MergeReport.Fate;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Makes one account of all that a workspace's holders had, and of its callers' logged work. */
final class WorkspaceMerger {
  /**
   * @param endMayBeCounted whether a later image's usage may have the hold's commit
   */
  private record ImagedHold(Hold hold, long imageTimeMs, boolean endMayBeCounted) {}

  private record Judged(WorkLine line, @Nullable Hold hold, Fate fate) {
    boolean getsRecord() {
      return fate == Fate.BILLED || fate == Fate.IN_DOUBT;
    }
  }

  private final String name;
  private final MergeInput input;
  private final MergeReport report;
  private final MergedBudgets budgets;
  private final Map<Position, ImagedHold> holds = new LinkedHashMap<>();
  private final List<RestoreItem> keyItems = new ArrayList<>();
  private final Queue<Hold> kept = new PriorityQueue<>(Comparator.comparingLong(Hold::expiresAtMs));
  private long countedThroughMs = Long.MIN_VALUE;

  WorkspaceMerger(String name, MergeInput input, MergeReport report) {
    this.name = name;
    this.input = input;
    this.report = report;
    budgets = new MergedBudgets(name, input.calendar());
  }

  String name() {
    return name;
  }

  /** The time of the latest image whose usage has been added. */
  long countedThroughMs() {
    return countedThroughMs;
  }

  void add(Account account, boolean withCounters, long imageTimeMs) {
    budgets.add(account, withCounters, imageTimeMs);
    if (withCounters) {
      countedThroughMs = Math.max(countedThroughMs, imageTimeMs);
    }
  }

  /**
   * @param handedOver whether a split has since taken the hold's position from the image's range
   */
  void add(Hold hold, long imageTimeMs, boolean handedOver) {
    boolean endMayBeCounted = handedOver && countedThroughMs > imageTimeMs;
    holds.put(hold.position(), new ImagedHold(hold, imageTimeMs, endMayBeCounted));
  }

  void addLaterLimits(Account home, long imageTimeMs) {
    budgets.addHome(home, imageTimeMs);
  }

  /** A record that no file of the backup has. */
  void add(RestoreItem.OfRecord record) {
    input.work().note(record);
    keyItems.add(record);
  }

  /**
   * Returns the workspace's items, its account first.
   *
   * @param unsureSinceMs usage since then may be missing though its keys are there, or the reverse
   */
  List<RestoreItem> finish(List<ChangeLine> changes, KeyGaps gaps, long unsureSinceMs) {
    List<WorkLine> lines = input.work().callsOf(name, budgets.limitSet(), holds::containsKey);
    // Before the calendar is asked, so that its periods are fitted to these too.
    holds.values().forEach(each -> budgetsOf(each.hold));
    WorkBiller biller = new WorkBiller(budgets, input.work(), gaps);
    List<Judged> work = lines.stream().map(line -> judge(line, biller)).toList();
    List<WorkLine> toBill = work.stream().filter(Judged::getsRecord).map(Judged::line).toList();
    long firstMs = lines.isEmpty() ? input.timeMs() : lines.getFirst().timeMs();
    ChangeReplay replay = new ChangeReplay(budgets, report);
    replay.define(changes, new ChangeDates(input, budgets, toBill, firstMs));
    keepHolds();
    boolean unsure =
        unsureSinceMs < Long.MAX_VALUE || work.stream().anyMatch(it -> it.fate == Fate.IN_DOUBT);
    for (Judged each : work) {
      replay.applyThrough(each.line.timeMs(), this::expireHolds, keyItems::add);
      report.count(each.fate);
      report.attempt(each.line.place(), () -> bill(each, biller, unsure));
    }
    replay.applyThrough(Long.MAX_VALUE, this::expireHolds, keyItems::add);
    kept.forEach(hold -> keyItems.add(new RestoreItem.OfHold(name, hold)));
    if (unsure) {
      nameUnsurePeriods(unsureSinceMs);
    }
    nameOverages();
    List<RestoreItem> items = new ArrayList<>();
    if (budgets.limitSet().version() > 0) {
      budgets.addItemsTo(items);
      items.addAll(keyItems);
    }
    return items;
  }

  private void bill(Judged work, WorkBiller biller, boolean unsure) {
    if (work.getsRecord()) {
      keyItems.add(biller.bill(work.line, work.hold, work.fate == Fate.IN_DOUBT));
    }
    if (unsure) {
      biller.noteLogged(work.line, work.hold);
    }
  }

  /** The operator can tell whether the old cluster had these, or a change is missing. */
  private void nameOverages() {
    for (MergedBudget budget : budgets.readable()) {
      long over = budget.excessOver(budgets.limitOf(budget).cap());
      if (over > 0) {
        String limit = budgets.limitSet().limit(budget.limit).name();
        report.overages.add(new MergeReport.Overage(name, limit, budget.period, over));
      }
    }
  }

  private Judged judge(WorkLine line, WorkBiller biller) {
    ImagedHold open = holds.get(line.position());
    Hold hold = open == null ? null : open.hold;
    Fate fate = biller.fateOf(line, hold);
    boolean doubtful = fate == Fate.BILLED && open != null && open.endMayBeCounted;
    Judged judged = new Judged(line, hold, doubtful ? Fate.IN_DOUBT : fate);
    if (judged.getsRecord()) {
      holds.remove(line.position());
    }
    return judged;
  }

  /** Names spans, since a lost part may have used periods of which no other part has a trace. */
  private void nameUnsurePeriods(long sinceMs) {
    List<MergedBudget> readable = budgets.readable();
    for (Limit limit : budgets.limitSet().limits()) {
      Period span = null;
      if (sinceMs < Long.MAX_VALUE) {
        long fromMs = Math.max(sinceMs, limit.createdAtMs());
        span =
            budgets
                .periodAround(limit.id(), fromMs)
                .spanning(budgets.periodAround(limit.id(), Math.max(fromMs, input.timeMs())));
      }
      for (MergedBudget budget : readable) {
        if (budget.limit != limit.id()) {
          continue;
        }
        if (span != null && budget.period.endMs() > sinceMs) {
          budget.unsure = true;
          span = span.spanning(budget.period);
        } else if (budget.unsure) {
          report.unsure.add(new MergeReport.Unsure(name, limit.name(), budget.period));
        }
      }
      if (span != null) {
        report.unsure.add(new MergeReport.Unsure(name, limit.name(), span));
      }
    }
  }

  private void keepHolds() {
    List<ImagedHold> oldestFirst = new ArrayList<>(holds.values());
    // These become lost keys. Open or expired, they would let a resent commit be billed again.
    oldestFirst.removeIf(ImagedHold::endMayBeCounted);
    report.lostHolds += holds.size() - oldestFirst.size();
    oldestFirst.sort(Comparator.comparingLong(each -> each.hold.decidedAtMs()));
    for (ImagedHold each : oldestFirst) {
      if (countIfItFits(each.hold)) {
        kept.add(each.hold);
      } else {
        keyItems.add(expired(each.hold, each.imageTimeMs));
        report.endedHolds++;
      }
    }
  }

  /** They would expire as the restore ends, and must not keep a later cut from taking effect. */
  private void expireHolds(long timeMs) {
    while (!kept.isEmpty() && kept.element().expiresAtMs() < timeMs) {
      Hold hold = kept.remove();
      for (MergedBudget budget : budgetsOf(hold)) {
        budget.release(budgets.limitSet().amountOn(budget.limit, hold.cost()));
      }
      keyItems.add(expired(hold, timeMs));
    }
  }

  /**
   * A hold may have been released after its image, and its budget spent before a later one.
   * Counting both would raise the limit.
   */
  private boolean countIfItFits(Hold hold) {
    MergedBudget[] held = budgetsOf(hold);
    for (MergedBudget budget : held) {
      if (!budgets.hasRoomForHold(budget, budgets.limitSet().amountOn(budget.limit, hold.cost()))) {
        return false;
      }
    }
    for (MergedBudget budget : held) {
      budget.hold(budgets.limitSet().amountOn(budget.limit, hold.cost()));
    }
    return true;
  }

  private MergedBudget[] budgetsOf(Hold hold) {
    int[] limits = hold.limits();
    MergedBudget[] held = new MergedBudget[limits.length];
    Arrays.setAll(held, i -> budgets.at(limits[i], hold.periods().get(i), hold.decidedAtMs()));
    return held;
  }

  private static RestoreItem expired(Hold hold, long timeMs) {
    long expiresAtMs = Math.min(hold.expiresAtMs(), timeMs);
    return new RestoreItem.OfRecord(
        hold.position(),
        timeMs,
        new KeyRecord.Unused(hold.decidedAtMs(), expiresAtMs, hold.cost(), HoldState.EXPIRED));
  }
}
