package io.tallyhall.restore;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Request;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Dates the changes that have no time, so that work which may have been allowed is no overage, and
 * budget which may have been spent is not free.
 *
 * @param toBill the workspace's work that the backup lacks, in order of time
 * @param firstMs the time of its first line of all
 */
record ChangeDates(MergeInput input, MergedBudgets budgets, List<WorkLine> toBill, long firstMs) {
  /**
   * The undated PUTs that change something, and a DELETE of each live limit that they leave out.
   * Each may have been made at any time since the backup and its name's {@code dated} changes.
   */
  List<TimedChange> ofUndated(List<ChangeLine> log, List<TimedChange> dated, Doubts doubts) {
    List<ChangeLine> rows = log.stream().filter(line -> !line.isDated()).toList();
    if (rows.isEmpty()) {
      return List.of();
    }
    LimitHistory trial = new LimitHistory(budgets.imagedLimits());
    Map<String, Long> lastMs = new HashMap<>();
    for (TimedChange each : dated) {
      if (!each.line().isGrant()) {
        lastMs.put(each.line().name(), each.atMs());
      }
      if (!each.defined()) {
        // The real history reports what is wrong.
        new Doubts().attempt("", () -> trial.make(each, true));
      }
    }
    LimitSet before = trial.latest();
    List<TimedChange> changes = new ArrayList<>();
    for (ChangeLine row : rows) {
      long fromMs = lastMs.getOrDefault(row.name(), budgets.imagedAtMs());
      if (row.request() instanceof Request.PutLimit put && !row.leaves(before.live(row.name()))) {
        doubts.attempt(row.place(), () -> changes.add(timed(row, of(put, before, fromMs), fromMs)));
      }
    }
    for (Limit gone : before.live()) {
      if (rows.stream().noneMatch(row -> row.name().equals(gone.name()))) {
        long fromMs = lastMs.getOrDefault(gone.name(), budgets.imagedAtMs());
        changes.add(deletionOf(gone, rows, fromMs));
        doubts.add(
            gone.name(),
            fromMs,
            Doubts.FROM_THEN_ON,
            "its DELETE in --changes, or else its row in --limits; it is taken as deleted");
      }
    }
    return changes;
  }

  /** It gets no work that another limit can have had. */
  private TimedChange deletionOf(Limit gone, List<ChangeLine> rows, long fromMs) {
    boolean succeeded =
        rows.stream()
            .anyMatch(
                row ->
                    row.request() instanceof Request.PutLimit put
                        && put.spec().meter().equals(gone.spec().meter()));
    String workspace = rows.getFirst().request().workspace();
    var delete = new Request.DeleteLimit(workspace, gone.name(), null, 0);
    return timed(
        ChangeLine.undated("the deletion of " + gone.name(), delete),
        (succeeded ? fromMs : input.timeMs()) + 1,
        fromMs);
  }

  private TimedChange timed(ChangeLine line, long atMs, long fromMs) {
    long earliestMs = Math.min(atMs, fromMs == Long.MIN_VALUE ? firstMs : fromMs);
    return new TimedChange(line, atMs, earliestMs, Math.max(atMs, input.timeMs()), 0, false);
  }

  /**
   * @param before the limits once every dated change is made
   * @param notBeforeMs the time of the name's last such change, or else of the backup
   */
  private long of(Request.PutLimit put, LimitSet before, long notBeforeMs) {
    if (before.namesakes(put.name()).isEmpty()) {
      // It must not seem to have counted the backup's work, or a refund of that would give it room.
      return budgets.homes().isLost() ? firstMs : Math.max(firstMs, notBeforeMs + 1);
    }
    Limit live = before.live(put.name());
    List<WorkLine> since = toBill.stream().filter(line -> line.timeMs() >= notBeforeMs).toList();
    if (live != null && !live.spec().isSameLimitAs(put.spec())) {
      return Math.max(notBeforeMs, ofReplacement(live, put, since));
    } else if (live != null && live.size() > put.size()) {
      return input.timeMs() + 1;
    }
    return since.isEmpty() ? input.timeMs() : since.getFirst().timeMs();
  }

  /** The new limit gets as much of the work as it can have allowed, and all that the old cannot. */
  private long ofReplacement(Limit old, Request.PutLimit put, List<WorkLine> since) {
    int fitOld = countThatFit(since, old.spec(), line -> budgets.roomAt(old, line.timeMs()));
    int fitNew = countThatFit(since.reversed(), put.spec(), _ -> put.size());
    int underOld = Math.min(fitOld, since.size() - fitNew);
    String oldMeter = old.spec().meter();
    for (int i = underOld; i < since.size() && !oldMeter.equals(put.spec().meter()); i++) {
      Map<String, Long> amounts = since.get(i).amounts().toMap();
      if (amounts.containsKey(oldMeter) && !amounts.containsKey(put.spec().meter())) {
        underOld = i + 1;
      }
    }
    if (underOld > 0) {
      return since.get(underOld - 1).timeMs() + 1;
    }
    return since.isEmpty() ? input.timeMs() : since.getFirst().timeMs();
  }

  private int countThatFit(List<WorkLine> lines, LimitSpec spec, ToLongFunction<WorkLine> room) {
    Map<Period, Long> left = new HashMap<>();
    Limit limit = Limit.first(0, spec.meter(), 0, spec, 0, 0, 1);
    int count = 0;
    for (WorkLine line : lines) {
      Period period = budgets.periods().calendarPeriod(limit, Period.ALL_TIME, line.timeMs());
      long rest = left.computeIfAbsent(period, _ -> room.applyAsLong(line));
      if (rest < line.amounts().get(spec.meter())) {
        break;
      }
      left.put(period, rest - line.amounts().get(spec.meter()));
      count++;
    }
    return count;
  }
}
