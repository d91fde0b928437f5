package io.tallyhall.range.escrow;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.HolderName;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.range.leader.LeaderContext;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.RangeTime;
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
    final HolderName name;
    long limitSetVersion;
    long heardAtNanos;
    long grantedAtNanos;
    List<Claim.Line> lastGranted = List.of();
    List<EscrowMessage.BudgetStatus> statuses = List.of();

    HolderState(HolderName name) {
      this.name = name;
    }
  }

  private final RangeTime time;
  private final LeaderContext node;

  /** The newest holder at each position. */
  private final Map<Position, HolderState> holders = new TreeMap<>();

  KnownHolders(LeaderTerm term, Position home) {
    time = term.time();
    node = term.node();
    add(HolderName.of(home, 0));
  }

  int size() {
    return holders.size();
  }

  /** A copy, in order. */
  List<Position> positions() {
    return List.copyOf(holders.keySet());
  }

  /** True if it was not known. */
  boolean add(HolderName holder) {
    HolderState known = holders.get(holder.first());
    boolean isNew = known == null || holder.succeeds(known.name);
    if (isNew) {
      holders.put(holder.first(), new HolderState(holder));
    }
    return isNew;
  }

  void heardFrom(EscrowMessage.Report report) {
    HolderState state = stateOf(report.holder().first());
    state.limitSetVersion = Math.max(state.limitSetVersion, report.limitSetVersion());
    state.heardAtNanos = node.nanos();
    state.statuses = report.statuses();
  }

  void judged(HolderName holder, Claim claim, Verdict verdict) {
    if (verdict.kind() == Verdict.Kind.GRANTED) {
      HolderState state = stateOf(holder.first());
      state.lastGranted = claim.lines();
      state.grantedAtNanos = node.nanos();
    }
  }

  /** A lone claim is no demand, and makes nothing scarce, but what can be spared follows it. */
  long wantOf(HolderName holder, EscrowMessage.BudgetStatus status) {
    HolderState state = stateOf(holder.first());
    long want = status.want();
    if (node.nanos() - state.grantedAtNanos < DEMAND_KEPT_NANOS) {
      for (Claim.Line line : state.lastGranted) {
        if (line.limit() == status.budget().limit()) {
          want = Math.max(want, DemandEstimate.wantAfter((double) (line.asked() - line.held())));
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
      Position first,
      long census,
      Collection<Budget> budgets,
      Proof usage,
      Recall recall) {
    // An earlier leader may have given to a holder that this one has not heard from.
    budgets.forEach(budget -> account.peek(budget).newestPeerAt(first).ifPresent(this::add));
    HolderName holder = stateOf(first).name;
    boolean hasLimitSet = stateOf(first).limitSetVersion == account.limitSet().version();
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
            time.loggedMs(),
            census,
            fundings,
            usage,
            recall,
            node.usesFormat7() ? oldestToCount(account, fundings) : List.of());
    node.messenger().send(holder.address(), notice.encodeFrom(account));
  }

  /** After an outage, wallets and alerts go through ended periods however old they are. */
  private static List<Budget> oldestToCount(Account account, List<EscrowMessage.Funding> funded) {
    LimitSet limitSet = account.limitSet();
    return funded.stream()
        .map(EscrowMessage.Funding::limit)
        .distinct()
        .filter(limit -> limitSet.hasWallets() || limitSet.limit(limit).hasAlerts())
        .map(limit -> new Budget(limit, account.periods(limit).oldestStartMs()))
        .toList();
  }

  private HolderState stateOf(Position first) {
    return holders.computeIfAbsent(first, _ -> new HolderState(HolderName.of(first, 0)));
  }
}
