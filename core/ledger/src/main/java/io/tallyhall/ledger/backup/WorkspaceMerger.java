package io.tallyhall.ledger.backup;

import io.tallyhall.api.HoldState;
import io.tallyhall.api.InvalidRequestException;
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
  List<RestoreItem> finish(List<NewLimit> limits, KeyGaps gaps, long unsureSinceMs) {
    List<WorkLine> lines = input.work().linesOf(name);
    long firstMs = lines.isEmpty() ? input.timeMs() : lines.getFirst().timeMs();
    limits.forEach(limit -> attempt(name, () -> budgets.putIfAbsent(limit, firstMs)));
    // Before the calendar is asked, so that its periods are fitted to these too.
    holds.values().forEach(each -> budgetsOf(each.hold));
    WorkBiller biller = new WorkBiller(budgets, input.work(), gaps);
    List<Judged> work = lines.stream().map(line -> judge(line, biller)).toList();
    keepHolds();
    for (Judged each : work) {
      report.count(each.fate);
      if (each.getsRecord()) {
        attempt(
            each.line.place(),
            () -> keyItems.add(biller.bill(each.line, each.hold, each.fate == Fate.IN_DOUBT)));
      }
    }
    if (unsureSinceMs < Long.MAX_VALUE || work.stream().anyMatch(it -> it.fate == Fate.IN_DOUBT)) {
      work.forEach(
          each -> attempt(each.line.place(), () -> biller.noteLogged(each.line, each.hold)));
      nameUnsurePeriods(unsureSinceMs);
    }
    List<RestoreItem> items = new ArrayList<>();
    if (budgets.limitSet().version() > 0) {
      budgets.addItemsTo(items);
      items.addAll(keyItems);
    }
    return items;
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
    oldestFirst.sort(Comparator.comparingLong(each -> each.hold.decidedAtMs()));
    for (ImagedHold each : oldestFirst) {
      if (countIfItFits(each.hold)) {
        keyItems.add(new RestoreItem.OfHold(name, each.hold));
      } else {
        keyItems.add(expired(each.hold, each.imageTimeMs));
        report.endedHolds++;
      }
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

  private void attempt(String place, Runnable step) {
    try {
      step.run();
    } catch (InvalidRequestException e) {
      report.problems.add(place + ": " + e.getMessage());
    }
  }
}
