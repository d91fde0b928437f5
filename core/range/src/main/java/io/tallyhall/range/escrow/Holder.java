package io.tallyhall.range.escrow;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.Command;
import io.tallyhall.ledger.Ledger;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.budget.Units;
import io.tallyhall.range.leader.ProposalPipeline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One range's side of escrow for one workspace: asks ahead, parks what is short, answers home. */
public final class Holder {
  private static final long PARK_NANOS = 250_000_000;
  private static final long ASK_AGAIN_NANOS = 40_000_000;
  private static final long TOP_UP_NANOS = 200_000_000;

  /** Each notice visits them all, so more would slow the very censuses that they wait for. */
  private static final int MAX_PARKED_ON_NODE = 3_072;

  private static final int MIN_PARKED = 128;

  private static final int MAX_CLAIMS_PER_REPORT = 256;

  private final ProposalPipeline pipeline;
  private final String workspace;
  private final Position home;
  private final long incarnation;
  private final DemandEstimate demand = new DemandEstimate();

  /** In order of arrival. */
  private final TreeMap<Long, ParkedRequest> parked = new TreeMap<>();

  /** Half of what the last notice left free. Below that, the holder reports at once. */
  private List<Units> lowWaterMarks = List.of();

  private Proof byUsageAlone = Proof.NONE;
  private long lastSerial;
  private boolean unreportedClaims;
  private boolean expectingNotice;
  private long reportedAtNanos;
  private long tickedAtNanos;

  Holder(ProposalPipeline pipeline, String workspace, Position home) {
    this.pipeline = pipeline;
    this.workspace = workspace;
    this.home = home;
    incarnation = pipeline.node().random().nextLong() | 1;
    tickedAtNanos = pipeline.node().nanos();
    reportedAtNanos = tickedAtNanos - TOP_UP_NANOS;
  }

  /** The command to propose at once, or null if the request should be parked instead. */
  public Command.@Nullable Spending prepare(Account account, Command.OnNewKey command) {
    demand.note(account.plan(), command.cost());
    if (Ledger.hasFree(account, command.cost(), pipeline.nowMs())) {
      if (!expectingNotice && isLow(account)) {
        askSoon();
      }
      return command;
    }
    Command.Spending proven = command.with(byUsageAlone);
    List<Units> needs = pipeline.ledger().needs(proven, pipeline.nowMs());
    // At home, a period that is not stored yet is opened by the same entry.
    return (needs == null ? account.isHome() : areFree(account, needs, Map.of())) ? proven : null;
  }

  public void park(ParkedRequest request) {
    if (parked.size() >= Math.max(MIN_PARKED, MAX_PARKED_ON_NODE / pipeline.node().ledRanges())
        || isOverdue(request)) {
      request.giveUp();
      return;
    }
    if (request.serial == 0) {
      request.serial = ++lastSerial;
    }
    parked.put(request.serial, request);
    pipeline.node().noteParked();
    unreportedClaims = true;
    if (!expectingNotice) {
      askSoon();
    }
  }

  /** Takes in the plan and the budget, serves the parked, and returns the rest, in that order. */
  void receive(EscrowMessage.Notice notice) {
    pipeline.catchUpTo(notice.timeMs());
    Account account = account();
    if (account == null || account.plan().version() < notice.planVersion()) {
      // Without the plan, the notice was meant for a later leader of this range.
      if (notice.plan() != null) {
        pipeline.submit(
            new Command.Adopt(home, workspace, notice.plan()),
            _ -> {
              if (account() != null) {
                receive(notice);
              }
            });
      }
      return;
    }
    learn(notice.latest(), notice.covered());
    Map<Budget, Long> arriving = new HashMap<>();
    for (EscrowMessage.Funding funding : notice.fundings()) {
      if (!account.isHome() && !account.peek(funding.budget()).period().equals(funding.period())) {
        pipeline.periods().log(account, funding.limit(), funding.period());
        unreportedClaims = true;
      }
      long due = account.peek(funding.budget()).link(home).dueFrom(funding.given());
      if (due > 0) {
        pipeline.submit(
            new Command.Receive(home, workspace, home, funding.budget(), funding.given()));
        arriving.put(funding.budget(), due);
      }
    }
    serveParked(account, arriving);
    for (EscrowMessage.Funding funding : notice.fundings()) {
      if (funding.recall() && !account.isHome()) {
        pipeline.submit(
            new Command.Give(home, workspace, home, new Units(funding.budget(), Long.MAX_VALUE)));
      }
    }
    expectingNotice = true;
    pipeline.afterLog(() -> afterNotice(notice));
  }

  /** True while something waits on a timer. */
  boolean tick() {
    long now = pipeline.node().nanos();
    demand.fade(now - tickedAtNanos);
    tickedAtNanos = now;
    while (!parked.isEmpty() && isOverdue(parked.firstEntry().getValue())) {
      parked.pollFirstEntry().getValue().giveUp();
    }
    Account account = account();
    if (account == null) {
      return false;
    }
    long sinceReport = now - reportedAtNanos;
    if (sinceReport >= ASK_AGAIN_NANOS) {
      // Home is silent, but holds that ended here may have freed enough.
      serveParked(account, new HashMap<>());
    }
    Map<Budget, Long> wants = demand.wants(account, pipeline.nowMs());
    boolean lacksPeriod = demand.lacksPeriod(account, pipeline.nowMs());
    boolean runningLow =
        !account.isHome()
            && (lacksPeriod
                || wants.entrySet().stream()
                    .anyMatch(want -> account.peek(want.getKey()).free() < want.getValue() / 2));

    if ((!parked.isEmpty() && sinceReport >= ASK_AGAIN_NANOS)
        || (runningLow && sinceReport >= TOP_UP_NANOS)) {
      report(EscrowMessage.NO_CENSUS, List.of());
    } else if (sinceReport >= ASK_AGAIN_NANOS) {
      expectingNotice = false;
    }
    return !parked.isEmpty() || !wants.isEmpty() || lacksPeriod;
  }

  /** After a split, or the end of the term. */
  void evictUnowned() {
    removeWhere(request -> !pipeline.owns(request.command.position()), ParkedRequest::evict);
  }

  private void learn(Census census, Ticket covered) {
    byUsageAlone = census.prove(Census.NONE);
    if (covered.incarnation() == incarnation) {
      // Neighbours in the queue mostly share their first census, and so their proof.
      Census first = Census.NONE;
      Census kept = census;
      Proof proof = census.prove(kept);
      for (ParkedRequest request : parked.headMap(covered.serial(), true).values()) {
        if (request.first.id() != first.id()) {
          first = request.first;
          kept = first.leadsTo(census) ? first : census;
          proof = census.prove(kept);
        }
        request.first = kept;
        request.command = request.command.with(proof);
      }
    }
  }

  /** Oldest first, skipping those too large. {@code spare} starts as what is about to arrive. */
  private void serveParked(Account account, Map<Budget, Long> spare) {
    removeWhere(
        request -> {
          List<Units> needs = pipeline.ledger().needs(request.command, pipeline.nowMs());
          if (needs == null || !areFree(account, needs, spare)) {
            return false;
          }
          needs.forEach(need -> spare.merge(need.budget(), -need.amount(), Long::sum));
          return true;
        },
        request -> request.retry(request.command));
  }

  private static boolean areFree(Account account, List<Units> needs, Map<Budget, Long> spare) {
    for (Units need : needs) {
      if (need.amount()
          > account.peek(need.budget()).free() + spare.getOrDefault(need.budget(), 0L)) {
        return false;
      }
    }
    return true;
  }

  private void afterNotice(EscrowMessage.Notice notice) {
    Account account = account();
    if (account == null) {
      return;
    }
    List<Budget> budgets = notice.fundings().stream().map(EscrowMessage.Funding::budget).toList();
    lowWaterMarks =
        account.isHome()
            ? List.of()
            : budgets.stream()
                .map(budget -> new Units(budget, account.peek(budget).free() / 2))
                .toList();
    expectingNotice = false;
    // A census must not count overdue holds. Home asks again until they are gone.
    long census = pipeline.hasOverdueHolds(home) ? EscrowMessage.NO_CENSUS : notice.census();
    if (census != EscrowMessage.NO_CENSUS || (unreportedClaims && !parked.isEmpty())) {
      report(census, budgets);
    }
  }

  private boolean isLow(Account account) {
    for (int i = 0; i < lowWaterMarks.size(); i++) {
      Units mark = lowWaterMarks.get(i);
      if (account.peek(mark.budget()).free() < mark.amount()) {
        return true;
      }
    }
    return false;
  }

  /** At the end of this turn, so that requests that arrived together share a report. */
  private void askSoon() {
    expectingNotice = true;
    lowWaterMarks = List.of();
    pipeline.node().soon(() -> report(EscrowMessage.NO_CENSUS, List.of()));
  }

  private void report(long census, List<Budget> asked) {
    Account account = account();
    if (account == null) {
      return;
    }
    Map<Budget, Long> wants = demand.wants(account, pipeline.nowMs());
    asked.forEach(budget -> wants.putIfAbsent(budget, 0L));
    List<EscrowMessage.Claim> claims = new ArrayList<>();
    for (Iterator<ParkedRequest> oldest = parked.values().iterator();
        oldest.hasNext() && claims.size() < MAX_CLAIMS_PER_REPORT; ) {
      ParkedRequest request = oldest.next();
      List<Units> needs = pipeline.ledger().needs(request.command, pipeline.nowMs());
      if (needs != null) {
        needs.forEach(need -> wants.putIfAbsent(need.budget(), 0L));
        claims.add(new EscrowMessage.Claim(request.sinceMs, needs));
      }
    }
    List<EscrowMessage.BudgetStatus> statuses = new ArrayList<>();
    wants.forEach(
        (budget, want) -> {
          Allotment allotment = account.peek(budget);
          statuses.add(
              new EscrowMessage.BudgetStatus(
                  budget, allotment.counters(), allotment.link(home), want));
        });
    Ledger ledger = pipeline.ledger();
    Bounds bounds = new Bounds(account.holder(), ledger.bounds().last());
    pipeline
        .node()
        .messenger()
        .send(
            home,
            new EscrowMessage.Report(
                    workspace,
                    bounds,
                    account.plan().version(),
                    ledger.timeMs(),
                    census,
                    statuses,
                    claims,
                    new Ticket(incarnation, lastSerial))
                .encode());
    unreportedClaims = false;
    expectingNotice = census == EscrowMessage.NO_CENSUS || !claims.isEmpty();
    reportedAtNanos = pipeline.node().nanos();
  }

  /** The action may park the request again, so it runs only once the request is out. */
  private void removeWhere(Predicate<ParkedRequest> chosen, Consumer<ParkedRequest> action) {
    List<ParkedRequest> leaving = new ArrayList<>();
    parked.values().removeIf(request -> chosen.test(request) && leaving.add(request));
    leaving.forEach(action);
  }

  private boolean isOverdue(ParkedRequest request) {
    return pipeline.node().nanos()
        > Math.min(request.sinceNanos + PARK_NANOS, request.deadlineNanos);
  }

  private @Nullable Account account() {
    Account account = pipeline.ledger().accounts().find(home, workspace);
    return account != null && pipeline.owns(account.holder()) ? account : null;
  }
}
