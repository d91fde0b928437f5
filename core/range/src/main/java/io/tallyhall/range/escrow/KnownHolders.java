package io.tallyhall.range.escrow;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.range.leader.ProposalPipeline;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** What home has heard from each holder of a workspace, and the notices that it sends them. */
final class KnownHolders {
  private static final class HolderState {
    long planVersion;
    Ticket ticket = Ticket.NONE;
  }

  private final ProposalPipeline pipeline;
  private final Map<Position, HolderState> holders = new TreeMap<>();
  private Census latestCensus = Census.NONE;
  private Map<Position, Ticket> latestTickets = Map.of();

  KnownHolders(ProposalPipeline pipeline, Position home) {
    this.pipeline = pipeline;
    holders.put(home, new HolderState());
  }

  int size() {
    return holders.size();
  }

  /** A copy, in order. */
  List<Position> positions() {
    return List.copyOf(holders.keySet());
  }

  /** What each holder had parked at its last report. */
  Map<Position, Ticket> tickets() {
    Map<Position, Ticket> tickets = new HashMap<>();
    holders.forEach((holder, state) -> tickets.put(holder, state.ticket));
    return tickets;
  }

  void heardFrom(EscrowMessage.Report report) {
    HolderState state = stateOf(report.bounds().first());
    state.planVersion = Math.max(state.planVersion, report.planVersion());
    state.ticket = report.ticket();
  }

  Census latestCensus() {
    return latestCensus;
  }

  /** Every later notice carries this census, and the holder's ticket from when it began. */
  void publish(Census census, Map<Position, Ticket> tickets) {
    latestCensus = census;
    latestTickets = tickets;
  }

  void sendNotice(
      Account account, Position holder, long census, List<Budget> budgets, Set<Budget> recalled) {
    boolean hasPlan = stateOf(holder).planVersion == account.plan().version();
    List<EscrowMessage.Funding> fundings =
        budgets.stream()
            .filter(account::has)
            .map(
                budget ->
                    new EscrowMessage.Funding(
                        budget.limit(),
                        account.peek(budget).period(),
                        account.peek(budget).link(holder).given(),
                        recalled.contains(budget)))
            .toList();
    var notice =
        new EscrowMessage.Notice(
            account.name(),
            account.plan().version(),
            hasPlan ? null : account.plan(),
            pipeline.nowMs(),
            census,
            fundings,
            latestCensus,
            latestTickets.getOrDefault(holder, Ticket.NONE));
    pipeline.node().messenger().send(holder, notice.encode());
  }

  private HolderState stateOf(Position holder) {
    return holders.computeIfAbsent(holder, _ -> new HolderState());
  }
}
