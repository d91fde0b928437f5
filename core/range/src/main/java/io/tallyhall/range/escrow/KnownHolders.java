package io.tallyhall.range.escrow;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.range.leader.LeaderContext;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.ProposalPipeline;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What home has heard from each holder of a workspace, and the notices that it sends them. */
final class KnownHolders {
  /** A holder that needs budget reports more often than this. */
  private static final long DEMAND_KEPT_NANOS = 1_000_000_000;

  private static final class HolderState {
    long limitSetVersion;
    long heardAtNanos;
    long grantedAtNanos;
    List<Claim.Line> lastGranted = List.of();
    List<EscrowMessage.BudgetStatus> statuses = List.of();
  }

  private final ProposalPipeline pipeline;
  private final LeaderContext node;
  private final Map<Position, HolderState> holders = new TreeMap<>();

  KnownHolders(LeaderTerm term, Position home) {
    pipeline = term.pipeline();
    node = term.node();
    holders.put(home, new HolderState());
  }

  int size() {
    return holders.size();
  }

  /** A copy, in order. */
  List<Position> positions() {
    return List.copyOf(holders.keySet());
  }

  /** True if it was not known. */
  boolean add(Position holder) {
    return holders.putIfAbsent(holder, new HolderState()) == null;
  }

  void heardFrom(EscrowMessage.Report report) {
    HolderState state = stateOf(report.holder());
    state.limitSetVersion = Math.max(state.limitSetVersion, report.limitSetVersion());
    state.heardAtNanos = node.nanos();
    state.statuses = report.statuses();
  }

  void judged(Position holder, Claim claim, Verdict verdict) {
    if (verdict.kind() == Verdict.Kind.GRANTED) {
      HolderState state = stateOf(holder);
      state.lastGranted = claim.lines();
      state.grantedAtNanos = node.nanos();
    }
  }

  /** A lone claim is no demand, and makes nothing scarce, but what can be spared follows it. */
  long wantOf(Position holder, EscrowMessage.BudgetStatus status) {
    HolderState state = stateOf(holder);
    long want = status.want();
    if (node.nanos() - state.grantedAtNanos < DEMAND_KEPT_NANOS) {
      for (Claim.Line line : state.lastGranted) {
        if (line.limit() == status.budget().limit()) {
          want = Math.max(want, DemandEstimate.wantAfter((double) line.need()));
        }
      }
    }
    return want;
  }

  /** How fast the holders that have reported lately use that budget. */
  double demandPerMs(Budget budget) {
    double wanted = 0;
    for (HolderState state : holders.values()) {
      for (EscrowMessage.BudgetStatus status : state.statuses) {
        if (status.budget().equals(budget)
            && node.nanos() - state.heardAtNanos < DEMAND_KEPT_NANOS) {
          wanted += (double) status.want();
        }
      }
    }
    return wanted / DemandEstimate.HORIZON_MS;
  }

  void sendNotice(
      Account account,
      Position holder,
      long census,
      Collection<Budget> budgets,
      Proof usage,
      boolean claimAgain) {
    boolean hasLimitSet = stateOf(holder).limitSetVersion == account.limitSet().version();
    List<EscrowMessage.Funding> fundings = new ArrayList<>();
    for (Budget budget : budgets) {
      if (account.has(budget)) {
        Allotment pool = account.peek(budget);
        fundings.add(
            new EscrowMessage.Funding(
                budget.limit(), pool.period(), pool.link(holder).given(), pool.round()));
      }
    }
    var notice =
        new EscrowMessage.Notice(
            account.name(),
            account.limitSet().version(),
            hasLimitSet ? null : account.limitSet(),
            pipeline.loggedMs(),
            census,
            fundings,
            usage,
            claimAgain);
    node.messenger().send(holder, notice.encode());
  }

  private HolderState stateOf(Position holder) {
    return holders.computeIfAbsent(holder, _ -> new HolderState());
  }
}
