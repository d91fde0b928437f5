package io.tallyhall.range;

import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.Accounts;
import io.tallyhall.ledger.Ledger;
import io.tallyhall.range.calls.HomeCalls;
import io.tallyhall.range.calls.KeyCalls;
import io.tallyhall.range.calls.Listings;
import io.tallyhall.range.escrow.Escrow;
import io.tallyhall.range.leader.Call;
import io.tallyhall.range.leader.Intake;
import io.tallyhall.range.leader.LoadMeter;
import io.tallyhall.range.leader.Rate;
import io.tallyhall.range.leader.Term;
import io.tallyhall.replication.LedRange;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** A range while this node leads it: admits calls and hands each to the part that answers it. */
final class RangeLeader implements LedRange {
  private final Term term;
  private final Intake intake;
  private final Escrow escrow;
  private final KeyCalls keyCalls;
  private final HomeCalls homeCalls;
  private final Rate started;
  private LoadMeter load;
  private long stalledUntilNanos = Long.MIN_VALUE;

  RangeLeader(Term term) {
    this.term = term;
    intake = new Intake(term, this::start);
    escrow = new Escrow(term);
    keyCalls = new KeyCalls(term, escrow);
    homeCalls = new HomeCalls(term, escrow);
    started = new Rate(term.node().nanos());
    load = new LoadMeter(term.node().nanos());
  }

  Term term() {
    return term;
  }

  void accept(Call call) {
    if (term.node().nanos() < stalledUntilNanos) {
      term.refuse(call, Status.MOVING, stalledUntilNanos, "moving");
      return;
    }
    load.count(call);
    if (term.isCongested()) {
      term.refuseAsBusy(call, "busy: the range's log is behind");
    } else {
      intake.offer(call);
    }
  }

  private void start(Call call) {
    if (!term.knowsTime()) {
      term.refuseAsBusy(call, Term.NO_TIME);
      return;
    }
    started.count();
    keyCalls.sweep();
    Ledger ledger = term.ledger();
    switch (call.request()) {
      case Request.Decide check when check.op() == Op.CHECK -> homeCalls.check(call, check);
      case Request.Decide _ -> keyCalls.accept(call);
      case Request.ReadUsage usage -> homeCalls.usage(call, usage);
      case Request.PutLimit _, Request.DeleteLimit _, Request.Grant _ ->
          homeCalls.change(call, (Request.OnWorkspace) call.request());
      case Request.ListLimits list -> homeCalls.listLimits(call, list);
      case Request.FindGrants find -> homeCalls.findGrants(call, find);
      case Request.ListHolds list -> term.read(call, () -> Listings.holds(ledger, list));
      case Request.ListWorkspaces list -> term.read(call, () -> Listings.workspaces(ledger, list));
      case Request.ReadAllotments read ->
          term.read(call, () -> Listings.allotments(ledger, term.range(), read));
      case Request.FindRoutes routes -> throw new AssertionError(routes + " is for the node");
    }
  }

  void receive(Position to, byte[] letter) {
    if (term.knowsTime()) {
      keyCalls.sweep();
      escrow.receive(to, letter);
    }
  }

  /** True while something here waits on a timer. */
  boolean tick() {
    load.tick(term.node().nanos());
    started.tick(term.node().nanos());
    // Not the rate of arrivals: refused callers would then call each other back ever sooner.
    term.returnTimes().setSpareRate(started.recentPeak());
    keyCalls.sweep();
    boolean escrowActive = escrow.tick();
    boolean callsWait = intake.tick();
    return term.tick() || callsWait || escrowActive || keyCalls.isExpiring();
  }

  void narrowed() {
    load = new LoadMeter(term.node().nanos());
    intake.scatter();
    escrow.evictStrangers();
  }

  void resign() {
    term.end();
    intake.scatter();
    escrow.evictStrangers();
  }

  @Override
  public double requestsPerSecond() {
    return load.requestsPerSecond();
  }

  @Override
  public List<HotWorkspace> hotWorkspaces() {
    return load.hotWorkspaces();
  }

  @Override
  public Optional<Position> loadMidpoint() {
    return load.midpoint();
  }

  @Override
  public Optional<Position> accountsMidpoint(long aboveBytes) {
    Accounts accounts = term.ledger().accounts();
    return accounts.footprint().bytes() > aboveBytes ? accounts.midpoint() : Optional.empty();
  }

  @Override
  public void stall(long millis) {
    stalledUntilNanos = term.node().nanos() + TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
