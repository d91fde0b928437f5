package io.tallyhall.range.escrow;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.AlertWatch;
import io.tallyhall.ledger.budget.Alerts;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.command.AlertCommand;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.rules.AlertRules;
import io.tallyhall.range.leader.LeaderTerm;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Has a split workspace with alerts counted now and then, and passes on what any census shows. */
final class AlertCensus {
  private static final long SHORTEST_GAP_NANOS = 1_000_000_000;

  /**
   * The gap doubles up to this while nothing changes, since a census writes to every holder's log.
   */
  private static final long LONGEST_GAP_NANOS = 8_000_000_000L;

  /** Holds can keep a day of minutes from being final. Censuses then take turns at them. */
  private static final int MOST_BUDGETS = 256;

  private final LeaderTerm term;
  private List<AlertCommand.Count> lastCounts = List.of();
  private long gapNanos = SHORTEST_GAP_NANOS;
  private long countedAtNanos;
  private int nextWatch;

  AlertCensus(LeaderTerm term) {
    this.term = term;
    countedAtNanos = term.node().nanos() - SHORTEST_GAP_NANOS;
  }

  boolean isDue(Account account) {
    return !account.alerts().watches().isEmpty()
        && term.node().nanos() - countedAtNanos >= gapNanos;
  }

  List<Budget> budgets(Account account) {
    List<AlertWatch> watches = account.alerts().watches();
    int from = nextWatch < watches.size() ? nextWatch : 0;
    nextWatch = from + MOST_BUDGETS;
    return watches.stream()
        .skip(from)
        .limit(MOST_BUDGETS)
        .map(AlertWatch::budget)
        .filter(account::has)
        .toList();
  }

  /**
   * What to log for a complete round, if anything.
   *
   * @param settles whether it ends a change, after which its counts may mean more than they do now
   */
  List<Command> commandsFor(Account account, CensusRound round, boolean settles) {
    if (account.alerts().watches().isEmpty()) {
      return List.of();
    }
    Census census = round.sum(account);
    Set<Budget> watched =
        account.alerts().watches().stream().map(AlertWatch::budget).collect(Collectors.toSet());
    List<AlertCommand.Count> counts = new ArrayList<>();
    for (Census.Total total : census.totals()) {
      if (watched.contains(total.budget()) && !total.awaitsRepayment()) {
        boolean closed =
            census.closes(account, total) && round.hasEveryDenialOfHome(account, total.budget());
        counts.add(new AlertCommand.Count(total.budget(), total.sum(), closed));
      }
    }
    gapNanos =
        counts.equals(lastCounts) && !settles
            ? Math.min(2 * gapNanos, LONGEST_GAP_NANOS)
            : SHORTEST_GAP_NANOS;
    lastCounts = counts;
    countedAtNanos = term.node().nanos();
    Alerts after =
        AlertRules.after(
            term.ledger(), account, counts, round.limitSetVersion, term.time().nowMs());
    return settles || !after.equals(account.alerts())
        ? List.of(
            new AlertCommand.Look(account.first(), account.name(), round.limitSetVersion, counts))
        : List.of();
  }
}
