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
import io.tallyhall.range.leader.ReadRoom;
import io.tallyhall.range.leader.ReadStep;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads one range's share of a workspace's usage by hour or day. */
public final class HistoryRead {
  /** For 48 hours of all the labels that a range tells apart. */
  private static final long MOST_BYTES_OF_ROWS = 5 << 20;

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
    ReadRoom room = term.node().memory().reads();
    long bytes = bytesToRead(ledger.histories().heapBytesOf(account));
    if (!room.tryTake(bytes)) {
      return term.refusals().busy("busy: this node has too many large reads under way");
    }
    LabelTotals totals = ledger.histories().snapshot(account);
    List<String> meters = account.limitSet().meters();
    long merges = account.absorbed().count();
    term.node()
        .inWorker(
            () -> {
              try {
                return new HistoryPage(
                    rows(request, totals, meters, sinceMs), sinceMs, next, merges);
              } finally {
                room.giveBack(bytes);
              }
            },
            attempt::reply);
    return null;
  }

  /** The totals may be copied for it. A row takes twelve times its cell, but rows are bounded. */
  private static long bytesToRead(long storedBytes) {
    return 2 * storedBytes + Math.min(12 * storedBytes, MOST_BYTES_OF_ROWS);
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
    Map<StartAndMeter, Long> untold = new LinkedHashMap<>();
    Map<StartAndMeter, Long> toldApart = new HashMap<>();
    totals.forEach(
        cell -> {
          Labels all = cell.labels();
          if (cell.step() != request.by() || cell.startMs() < sinceMs) {
            return;
          }
          var key = new StartAndMeter(cell.startMs(), cell.meter());
          if (all == null) {
            untold.put(key, cell.amount());
          } else if (!cell.isPartOfOther() || all.toMap().keySet().equals(other.toMap().keySet())) {
            Labels labels = grouped.computeIfAbsent(all, _ -> all.only(request.group()));
            sum.add(cell.startMs(), labels, meters.get(cell.meter()), cell.amount());
            if (cell.isPartOfOther()) {
              toldApart.merge(key, cell.amount(), Long::sum);
            }
          }
        });
    untold.forEach(
        (key, amount) -> {
          Long told = toldApart.get(key);
          if (told == null || told < amount) {
            sum.add(key.startMs, other, meters.get(key.meter), amount - (told == null ? 0 : told));
          }
        });
    return sum.total().rows();
  }
}
