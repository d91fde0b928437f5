package io.tallyhall.range.calls;

import io.tallyhall.api.Answer;
import io.tallyhall.api.HistoryPage;
import io.tallyhall.api.HistorySum;
import io.tallyhall.api.Labels;
import io.tallyhall.api.Position;
import io.tallyhall.api.ReadHistory;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.command.LabelTotals;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.RangeAttempt;
import io.tallyhall.range.leader.ReadStep;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads one range's share of a workspace's usage by hour or day. */
public final class HistoryRead {
  private record StartAndMeter(long startMs, int meter) {}

  private HistoryRead() {}

  public static void start(LeaderTerm term, RangeAttempt attempt, ReadHistory request) {
    ReadStep.submit(term, attempt, () -> readInLogOrder(term, attempt, request));
  }

  private static @Nullable Answer readInLogOrder(
      LeaderTerm term, RangeAttempt attempt, ReadHistory request) {
    LedgerState ledger = term.ledger();
    Position position = request.position();
    Account account = ledger.accounts().find(position, request.workspace());
    long sinceMs = request.by().oldestAt(ledger.timeMs());
    Position next = RangeListings.after(ledger, position.lastOfWorkspace());
    if (account == null) {
      return position.equals(position.firstOfWorkspace())
          ? HomeCalls.noSuchWorkspace()
          : new HistoryPage(List.of(), sinceMs, next, 0);
    }
    LabelTotals totals = ledger.histories().snapshot(account);
    List<String> meters = account.limitSet().meters();
    long merges = account.absorbed().count();
    term.node()
        .inWorker(
            () -> new HistoryPage(rows(request, totals, meters, sinceMs), sinceMs, next, merges),
            attempt::reply);
    return null;
  }

  private static List<HistoryPage.Row> rows(
      ReadHistory request, LabelTotals totals, List<String> meters, long sinceMs) {
    Labels other =
        Labels.of(
            request.group().stream()
                .distinct()
                .collect(Collectors.toMap(name -> name, _ -> ReadHistory.OTHER)));
    Map<Labels, Labels> grouped = new HashMap<>();
    HistorySum sum = new HistorySum();
    List<LabelTotals.Cell> cells =
        totals.cells().stream()
            .filter(cell -> cell.step() == request.by() && cell.startMs() >= sinceMs)
            .toList();
    Map<StartAndMeter, Long> toldApart = new HashMap<>();
    for (LabelTotals.Cell cell : cells) {
      Labels all = cell.labels();
      if (all == null
          || (cell.isPartOfOther() && !all.toMap().keySet().equals(other.toMap().keySet()))) {
        continue;
      }
      Labels labels = grouped.computeIfAbsent(all, _ -> all.only(request.group()));
      sum.add(cell.startMs(), labels, meters.get(cell.meter()), cell.amount());
      if (cell.isPartOfOther()) {
        toldApart.merge(new StartAndMeter(cell.startMs(), cell.meter()), cell.amount(), Long::sum);
      }
    }
    for (LabelTotals.Cell cell : cells) {
      Long told = toldApart.get(new StartAndMeter(cell.startMs(), cell.meter()));
      if (cell.labels() == null && (told == null || told < cell.amount())) {
        long rest = cell.amount() - (told == null ? 0 : told);
        sum.add(cell.startMs(), other, meters.get(cell.meter()), rest);
      }
    }
    return sum.total().rows();
  }
}
