package io.tallyhall.range.escrow;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.Command;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.plan.Limit;
import io.tallyhall.ledger.plan.Period;
import io.tallyhall.range.leader.ProposalPipeline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Home's side of escrow for one workspace: funds the holders and runs the censuses.
 *
 * <p>It works in steps, one at a time. A step logs the credits and debits that the newest reports
 * call for, ends a complete census and begins the next. Once its commands are applied it sends the
 * notices. Steps do not wait for a census, so a silent holder starves nobody else.
 */
public final class Home {
  private static final long ASK_AGAIN_NANOS = 40_000_000;
  private static final long GIVE_UP_NANOS = 1_000_000_000;
  private static final int MAX_READERS = 50_000;

  /** What home has heard from a holder. */
  private static final class Heard {
    long planVersion;
    Ticket ticket = Ticket.NONE;
  }

  private final ProposalPipeline pipeline;
  private final String workspace;
  private final Position home;
  private final BudgetAllocator allocator = new BudgetAllocator();
  private final Map<Position, Heard> holders = new TreeMap<>();
  private final Map<Position, EscrowMessage.Report> unserved = new TreeMap<>();

  /** Budgets that holders have claims on, which the next census must count. */
  private final Set<Budget> claimed = new LinkedHashSet<>();

  private final List<CensusWaiter> waiting = new ArrayList<>();
  private final List<CensusWaiter> beingCounted = new ArrayList<>();
  private @Nullable CensusRound count;
  private Census latest = Census.NONE;
  private Map<Position, Ticket> latestTickets = Map.of();
  private long nextCensusId;
  private long askedAtNanos;
  private boolean stepping;
  private boolean stepWanted;

  Home(ProposalPipeline pipeline, String workspace, Position home) {
    this.pipeline = pipeline;
    this.workspace = workspace;
    this.home = home;
    // Consecutive from a random start: ordered within this spell, and unlike any other spell's.
    nextCensusId = pipeline.node().random().nextLong(1, 1L << 62);
    holders.put(home, new Heard());
  }

  public void await(CensusWaiter reader) {
    if (waiting.size() >= MAX_READERS) {
      reader.giveUp();
      return;
    }
    waiting.add(reader);
    if (count == null) {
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
    Heard heard = holders.computeIfAbsent(holder, _ -> new Heard());
    heard.planVersion = Math.max(heard.planVersion, report.planVersion());
    heard.ticket = report.ticket();
    pipeline.catchUpTo(report.timeMs());
    CensusRound current = count;
    if (current != null && report.census() == current.id && !current.isComplete()) {
      current.accept(report);
      unserved.put(holder, report);
      Position next = CensusRound.successor(report);
      if (next != null && current.ask(next)) {
        question(account, current, next);
      }
      if (current.isComplete()) {
        stepSoon();
      }
    } else if (report.census() == EscrowMessage.NO_CENSUS) {
      unserved.put(holder, report);
      stepSoon();
    }
  }

  /** False once there is nothing left to watch. */
  boolean tick() {
    long now = pipeline.node().nanos();
    dismiss(reader -> now - reader.sinceNanos > GIVE_UP_NANOS, CensusWaiter::giveUp);
    Account account = account();
    if (account == null) {
      return false;
    }
    CensusRound current = count;
    if (current != null && !current.isComplete() && now - askedAtNanos >= ASK_AGAIN_NANOS) {
      askedAtNanos = now;
      current.silent().forEach(holder -> question(account, current, holder));
      if (now - current.startedAtNanos > GIVE_UP_NANOS) {
        allocator.forgetClaims();
        endCount();
      }
      stepSoon();
    } else if (current == null && needsCensus(account)) {
      stepSoon();
    }
    return count != null || stepWanted;
  }

  /** After a split, or the end of the term. */
  void evictStrangers() {
    dismiss(_ -> !pipeline.owns(home), CensusWaiter::evict);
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
    CensusRound complete = count != null && count.isComplete() ? count : null;
    CensusRound settling =
        complete != null && complete.planVersion > account.settledVersion() ? complete : null;
    if (settling != null) {
      // A late report may have displaced an answer, and a cut must see all that was returned.
      commands.addAll(creditReturns(account, settling.tiling(), new HashMap<>()));
      commands.add(new Command.Settle(home, workspace, settling.planVersion));
    }
    Census newest = complete == null ? latest : complete.sum(account);
    for (BudgetAllocator.Gift gift :
        allocator.allot(account, reports, pools, holders.size(), newest)) {
      commands.add(new Command.Give(home, workspace, gift.holder(), gift.units()));
    }
    commands.forEach(pipeline::submit);
    // Only the end of a cut makes a census wait for the log; denials and reads need no write here.
    if (settling == null) {
      turnCensus(account, complete, newest);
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
      report.claims().forEach(claim -> claim.needs().forEach(need -> claimed.add(need.budget())));
      for (EscrowMessage.Standing standing : report.standings()) {
        Allotment pool = account.peek(standing.budget());
        long returned = pool.link(holder).dueFrom(standing.link().given());
        pools.put(standing.budget(), pools.getOrDefault(standing.budget(), pool.free()) + returned);
        if (returned > 0) {
          credits.add(
              new Command.Receive(
                  home, workspace, holder, standing.budget(), standing.link().given()));
        }
      }
    }
    return credits;
  }

  /** Ends a complete census, and begins the next if anyone needs one. */
  private void turnCensus(Account account, @Nullable CensusRound complete, Census sum) {
    if (complete != null) {
      latest = sum;
      latestTickets = complete.tickets;
      long timeMs = Math.max(latest.latestMs(), pipeline.ledger().timeMs());
      beingCounted.removeIf(reader -> reader.tryAnswer(account, latest, timeMs));
      endCount();
    }
    if (count == null && needsCensus(account)) {
      beginCount(account);
    }
  }

  private void endStep(List<EscrowMessage.Report> served, @Nullable CensusRound settled) {
    stepping = false;
    Account account = account();
    if (account == null) {
      return;
    }
    if (settled != null) {
      turnCensus(account, settled, settled.sum(account));
    }
    for (EscrowMessage.Report report : served) {
      if (needsNotice(account, report)) {
        // A holder cannot ask for a period that it has not been told of.
        Set<Budget> budgets = liveBudgets(account, pipeline.nowMs());
        budgets.addAll(liveBudgets(account, pipeline.nowMs() + DemandEstimate.HORIZON_MS));
        report.standings().forEach(standing -> budgets.add(standing.budget()));
        notify(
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
    if (count != null && allocator.hasUnpaidClaims()) {
      return unprompted
          && (isOwedNotice(account, report) || !allocator.isUnpaid(report.bounds().first()));
    }
    return unprompted || !report.claims().isEmpty() || isOwedNotice(account, report);
  }

  private static boolean isOwedNotice(Account account, EscrowMessage.Report report) {
    return report.standings().stream()
        .anyMatch(
            standing ->
                standing
                        .link()
                        .dueFrom(
                            account.peek(standing.budget()).link(report.bounds().first()).given())
                    > 0);
  }

  private boolean needsCensus(Account account) {
    return !waiting.isEmpty()
        || allocator.hasUnpaidClaims()
        || account.settledVersion() < account.plan().version();
  }

  private void beginCount(Account account) {
    long nowMs = pipeline.nowMs();
    Set<Budget> budgets = new LinkedHashSet<>();
    claimed.forEach(budget -> budgets.addAll(storedAs(account, budget)));
    claimed.clear();
    budgets.addAll(liveBudgets(account, nowMs));
    waiting.removeIf(reader -> !reader.openPeriods(account));
    waiting.forEach(reader -> budgets.addAll(reader.budgets(account, nowMs)));
    beingCounted.addAll(waiting);
    waiting.clear();
    allocator.scarce().retainAll(budgets);
    Set<Budget> recalled = new LinkedHashSet<>(allocator.scarce());
    if (account.settledVersion() < account.plan().version()) {
      recalled.addAll(account.budgetsBeingCut());
      budgets.addAll(recalled);
    }
    Map<Position, Ticket> tickets = new HashMap<>();
    holders.forEach((holder, heard) -> tickets.put(holder, heard.ticket));
    askedAtNanos = pipeline.node().nanos();
    CensusRound begun =
        new CensusRound(
            nextCensusId++, account, askedAtNanos, List.copyOf(budgets), recalled, tickets);
    count = begun;
    for (Position holder : List.copyOf(holders.keySet())) {
      begun.ask(holder);
      question(account, begun, holder);
    }
  }

  /**
   * Under version 1 a holder worked out its own periods, so it may claim one that home lacks. That
   * would be counted with a cap of 0. It is told of home's periods around it, and takes those.
   */
  private List<Budget> storedAs(Account account, Budget budget) {
    if (account.has(budget)) {
      return List.of(budget);
    }
    int limit = budget.limit();
    Period around = pipeline.periods().find(account, limit, budget.periodStartMs());
    List<Budget> stored = new ArrayList<>();
    if (around != null) {
      for (long timeMs : List.of(around.startMs(), around.endMs())) {
        pipeline.periods().open(account, limit, timeMs);
        if (account.hasPeriod(limit, timeMs)) {
          stored.add(account.budgetAt(limit, timeMs));
        }
      }
    }
    return stored;
  }

  private static Set<Budget> liveBudgets(Account account, long timeMs) {
    return account.plan().live().stream()
        .filter(limit -> account.hasPeriod(limit.id(), timeMs))
        .map(limit -> account.budgetAt(limit.id(), timeMs))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private void endCount() {
    waiting.addAll(beingCounted);
    beingCounted.clear();
    count = null;
  }

  private void question(Account account, CensusRound current, Position holder) {
    notify(account, holder, current.id, current.budgets, current.recalled);
  }

  private void notify(
      Account account, Position holder, long census, List<Budget> budgets, Set<Budget> recalled) {
    boolean hasPlan =
        holders.computeIfAbsent(holder, _ -> new Heard()).planVersion == account.plan().version();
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
    Ticket covered = latestTickets.getOrDefault(holder, Ticket.NONE);
    pipeline
        .node()
        .messenger()
        .send(
            holder,
            new EscrowMessage.Notice(
                    workspace,
                    account.plan().version(),
                    hasPlan ? null : account.plan(),
                    pipeline.nowMs(),
                    census,
                    fundings,
                    latest,
                    covered)
                .encode());
  }

  private void dismiss(Predicate<CensusWaiter> chosen, Consumer<CensusWaiter> action) {
    for (List<CensusWaiter> readers : List.of(beingCounted, waiting)) {
      List<CensusWaiter> leaving = new ArrayList<>();
      readers.removeIf(reader -> chosen.test(reader) && leaving.add(reader));
      leaving.forEach(action);
    }
  }

  private @Nullable Account account() {
    return pipeline.owns(home) ? pipeline.ledger().accounts().find(home, workspace) : null;
  }
}
