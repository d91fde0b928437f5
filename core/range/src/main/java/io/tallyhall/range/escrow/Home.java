package io.tallyhall.range.escrow;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.Command;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.plan.Limit;
import io.tallyhall.range.leader.ProposalPipeline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Home's side of escrow for one workspace: funds the holders, and drives its {@link CensusTaker}.
 *
 * <p>It works in steps, one at a time. A step logs the credits and debits that the newest reports
 * call for, ends a complete census and begins the next. Once its commands are applied it sends the
 * notices. Steps do not wait for a census, so a silent holder starves nobody else.
 */
public final class Home {
  private final ProposalPipeline pipeline;
  private final String workspace;
  private final Position home;
  private final BudgetAllocator allocator = new BudgetAllocator();
  private final Map<Position, EscrowMessage.Report> unserved = new TreeMap<>();

  private final KnownHolders holders;
  private final CensusTaker census;
  private boolean stepping;
  private boolean stepWanted;

  Home(ProposalPipeline pipeline, String workspace, Position home) {
    this.pipeline = pipeline;
    this.workspace = workspace;
    this.home = home;
    holders = new KnownHolders(pipeline, home);
    census = new CensusTaker(pipeline, holders, allocator);
  }

  public void await(CensusWaiter reader) {
    if (census.enqueue(reader) && !census.isUnderWay()) {
      stepSoon();
    }
  }

  void receive(EscrowMessage.Report report) {
    Account account = account();
    // A holder with a newer plan has heard from a successor of this leader.
    if (account == null || report.planVersion() > account.plan().version()) {
      return;
    }
    Position holder = report.bounds().first();
    holders.heardFrom(report);
    pipeline.catchUpTo(report.timeMs());
    if (census.accept(account, report)) {
      unserved.put(holder, report);
      if (census.completeRound() != null) {
        stepSoon();
      }
    } else if (report.census() == EscrowMessage.NO_CENSUS) {
      unserved.put(holder, report);
      stepSoon();
    }
  }

  /** True while something waits on a timer. */
  boolean tick() {
    census.giveUpOnLateReaders();
    Account account = account();
    if (account == null) {
      return false;
    }
    if (census.askAgain(account) || census.shouldBegin(account)) {
      stepSoon();
    }
    return census.isUnderWay() || stepWanted;
  }

  /** After a split, or the end of the term. */
  void evictUnowned() {
    if (!pipeline.owns(home)) {
      census.evictReaders();
    }
  }

  private void stepSoon() {
    if (!stepWanted && !stepping) {
      pipeline.node().soon(this::step);
    }
    stepWanted = true;
  }

  private void step() {
    stepWanted = false;
    Account account = account();
    if (account == null) {
      return;
    }
    for (Limit limit : account.plan().live()) {
      pipeline.periods().openCurrent(account, limit.id(), DemandEstimate.HORIZON_MS);
    }
    List<EscrowMessage.Report> reports = List.copyOf(unserved.values());
    unserved.clear();
    Map<Budget, Long> pools = new HashMap<>();
    List<Command> commands = creditReturns(account, reports, pools);
    CensusRound complete = census.completeRound();
    CensusRound settling =
        complete != null && complete.planVersion > account.settledVersion() ? complete : null;
    if (settling != null) {
      // A late report may have displaced an answer, and a cut must see all that was returned.
      commands.addAll(creditReturns(account, settling.tiling(), new HashMap<>()));
      commands.add(new Command.Settle(home, workspace, settling.planVersion));
    }
    Census newest = complete == null ? holders.latestCensus() : complete.sum(account);
    for (BudgetAllocator.Transfer transfer :
        allocator.allot(account, reports, pools, holders.size(), newest)) {
      commands.add(new Command.Give(home, workspace, transfer.holder(), transfer.units()));
    }
    commands.forEach(pipeline::submit);
    // Only the end of a cut makes a census wait for the log; denials and reads need no write here.
    if (settling == null) {
      census.advance(account, complete, newest);
    }
    stepping = true;
    Runnable end = () -> endStep(reports, settling);
    if (commands.isEmpty() && !pipeline.periods().isLogging()) {
      end.run();
    } else {
      pipeline.afterLog(end);
    }
  }

  private List<Command> creditReturns(
      Account account, List<EscrowMessage.Report> reports, Map<Budget, Long> pools) {
    List<Command> credits = new ArrayList<>();
    for (EscrowMessage.Report report : reports) {
      Position holder = report.bounds().first();
      census.noteClaims(report);
      for (EscrowMessage.BudgetStatus status : report.statuses()) {
        Allotment pool = account.peek(status.budget());
        long returned = pool.link(holder).dueFrom(status.link().given());
        pools.put(status.budget(), pools.getOrDefault(status.budget(), pool.free()) + returned);
        if (returned > 0) {
          credits.add(
              new Command.Receive(home, workspace, holder, status.budget(), status.link().given()));
        }
      }
    }
    return credits;
  }

  private void endStep(List<EscrowMessage.Report> served, @Nullable CensusRound settled) {
    stepping = false;
    Account account = account();
    if (account == null) {
      return;
    }
    if (settled != null) {
      census.advance(account, settled, settled.sum(account));
    }
    for (EscrowMessage.Report report : served) {
      if (needsNotice(account, report)) {
        // A holder cannot ask for a period that it has not been told of.
        Set<Budget> budgets = CensusTaker.liveBudgets(account, pipeline.nowMs());
        budgets.addAll(
            CensusTaker.liveBudgets(account, pipeline.nowMs() + DemandEstimate.HORIZON_MS));
        report.statuses().forEach(status -> budgets.add(status.budget()));
        holders.sendNotice(
            account,
            report.bounds().first(),
            EscrowMessage.NO_CENSUS,
            List.copyOf(budgets),
            Set.of());
      }
    }
    if (stepWanted) {
      pipeline.node().soon(this::step);
    }
  }

  /** While censuses follow each other, their questions carry the totals. */
  private boolean needsNotice(Account account, EscrowMessage.Report report) {
    boolean unprompted = report.census() == EscrowMessage.NO_CENSUS;
    if (census.isUnderWay() && allocator.hasUnpaidClaims()) {
      return unprompted
          && (isOwedNotice(account, report) || !allocator.isUnpaid(report.bounds().first()));
    }
    return unprompted || !report.claims().isEmpty() || isOwedNotice(account, report);
  }

  private static boolean isOwedNotice(Account account, EscrowMessage.Report report) {
    return report.statuses().stream()
        .anyMatch(
            status ->
                status
                        .link()
                        .dueFrom(
                            account.peek(status.budget()).link(report.bounds().first()).given())
                    > 0);
  }

  private @Nullable Account account() {
    return pipeline.owns(home) ? pipeline.ledger().accounts().find(home, workspace) : null;
  }
}
