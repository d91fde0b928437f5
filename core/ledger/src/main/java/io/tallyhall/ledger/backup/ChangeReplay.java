package io.tallyhall.ledger.backup;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Request;
import io.tallyhall.ledger.KeyRecord;
import io.tallyhall.ledger.RestoreItem;
import io.tallyhall.ledger.backup.MissingChanges.Missing;
import io.tallyhall.ledger.budget.PastChange;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Makes again the changes that a workspace's images lack. Its limits are all defined first. What
 * each change does to a period's budget depends on the work before it, so that waits for its turn.
 */
final class ChangeReplay {
  private final MergedBudgets budgets;
  private final MergeReport report;
  private final Queue<Missing> waiting = new ArrayDeque<>();

  ChangeReplay(MergedBudgets budgets, MergeReport report) {
    this.budgets = budgets;
    this.report = report;
  }

  void define(List<ChangeLine> log, ChangeDates dates) {
    List<Missing> missing = MissingChanges.of(log, budgets, report);
    missing.addAll(dateTheRest(log, missing, dates));
    missing.sort(Missing.IN_TIME);
    LimitHistory history = budgets.history();
    for (Missing each : missing) {
      report.attempt(
          each.line().place(),
          () -> {
            if (each.line().request() instanceof Request.Grant) {
              noteGrant(each.line(), history);
            } else if (each.defined()) {
              budgets.replaySizesOf(each.line().name());
            } else {
              history.change(each.line().request(), each.line().timeMs());
            }
            waiting.add(each);
          });
    }
    report.changes += waiting.size();
  }

  /**
   * @param endHolds is given each change's time first, since a cut stops at the holds then open
   */
  void applyThrough(long timeMs, LongConsumer endHolds, Consumer<RestoreItem> records) {
    while (!waiting.isEmpty() && waiting.element().line().timeMs() <= timeMs) {
      ChangeLine line = waiting.remove().line();
      endHolds.accept(line.timeMs());
      report.attempt(line.place(), () -> apply(line, records));
    }
  }

  private List<Missing> dateTheRest(List<ChangeLine> log, List<Missing> dated, ChangeDates dates) {
    List<Missing> sizes =
        dated.stream().filter(it -> it.line().request() instanceof Request.LimitChange).toList();
    LimitHistory trial = new LimitHistory(budgets.imagedLimits());
    for (Missing each : sizes) {
      if (!each.defined()) {
        // The real history reports what is wrong.
        new MergeReport()
            .attempt("", () -> trial.change(each.line().request(), each.line().timeMs()));
      }
    }
    List<Missing> rest = new ArrayList<>();
    for (ChangeLine line : log) {
      if (!line.isDated()
          && line.request() instanceof Request.PutLimit put
          && !MissingChanges.isOutcomeOf(line, trial.latest().live(put.name()))) {
        long notBeforeMs =
            sizes.stream()
                .filter(each -> each.line().name().equals(put.name()))
                .mapToLong(each -> each.line().timeMs())
                .reduce(budgets.imagedAtMs(), Math::max);
        report.attempt(
            line.place(),
            () ->
                rest.add(new Missing(line.at(dates.of(put, trial.latest(), notBeforeMs)), false)));
      }
    }
    return rest;
  }

  private void noteGrant(ChangeLine grant, LimitHistory history) {
    Limit live = history.latest().live(grant.name());
    if (live != null && grant.timeMs() >= budgets.imagedAtMs()) {
      history.noteGrant(live.id(), grant.timeMs());
    }
  }

  private void apply(ChangeLine line, Consumer<RestoreItem> records) {
    if (line.request() instanceof Request.PutLimit put) {
      Limit limit = budgets.limitSet().find(put.name(), put.spec());
      if (limit != null) {
        budgets.resize(limit.id(), put.size(), line.timeMs());
      }
    } else if (line.request() instanceof Request.Grant grant) {
      MergedBudget budget = budgetOf(line);
      budgets.grant(budget, grant.key(), grant.amount());
      // The key may outlast its period.
      var answer = new Answer.Granted(grant.amount(), budget.period.startMs(), true);
      records.accept(
          new RestoreItem.OfRecord(
              requireNonNull(PastChange.positionOf(grant)),
              line.timeMs(),
              new KeyRecord.LimitChange(
                  line.timeMs(), new PastChange(0, answer), budgets.limitSet().version())));
    }
  }

  /** The answer's period tells what a grant that raced a period's end or a replacement was for. */
  private MergedBudget budgetOf(ChangeLine grant) {
    List<Limit> met =
        budgets.history().metAt(grant.timeMs(), limit -> limit.name().equals(grant.name()));
    if (met.isEmpty()) {
      throw new InvalidRequestException(
          "the workspace had no limit named %s then; add its PUT".formatted(grant.name()));
    }
    Long startMs = grant.periodStartMs();
    int id = met.getFirst().id();
    if (startMs == null) {
      return budgets.at(id, grant.timeMs());
    }
    List<Limit> candidates = new ArrayList<>(met);
    candidates.addAll(budgets.limitSet().namesakes(grant.name()));
    for (Limit limit : candidates) {
      if (budgets.periodAround(limit.id(), startMs).startMs() == startMs) {
        return budgets.at(limit.id(), startMs);
      }
    }
    // The old cluster's zone rules may have put that start a little earlier or later.
    Period around = budgets.periodAround(id, startMs);
    return budgets.at(id, around.isEndless() ? startMs : around.boundaryNear(startMs));
  }
}
