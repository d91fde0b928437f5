package io.tallyhall.range.leader;

import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.bytes.Warmth;
import java.util.function.Consumer;

/**
 * Starts calls only as fast as the range's log takes them, and a bounded number in each turn. What
 * must wait does so here, fairly and before any work is spent on it, so the log's own queue stays
 * short and escrow and replication never stand behind a crowd.
 */
public final class Intake {

  private static final int GROUP = 32;

  private final Term term;
  private final Consumer<Call> start;
  private final Backlog backlog;
  private final Call[] group = new Call[GROUP];
  private final Position[] positions = new Position[GROUP];
  private final Runnable startGroup = this::startGroup;
  private int grouped;

  private long turn = -1;
  private int startedInTurn;
  private boolean drainDue;

  public Intake(Term term, Consumer<Call> start) {
    this.term = term;
    this.start = start;
    backlog =
        new Backlog(
            call -> {
              term.node().noteOverload();
              term.refuseAsBusy(call, "busy: the range has more requests than it can decide");
            });
    term.whenRoomReturns(this::drainSoon);
  }

  public void offer(Call call) {
    if (backlog.isEmpty() && takeSlot()) {
      gather(call);
    } else {
      backlog.add(call, term.node().nanos());
      drainSoon();
    }
  }

  /** True while calls wait. */
  public boolean tick() {
    backlog.refuseOverdue(term.node().nanos());
    drainSoon();
    return !backlog.isEmpty();
  }

  /** After a split, or the end of the term: every waiting call finds its owner afresh. */
  public void scatter() {
    for (Call call; (call = backlog.poll(term.node().nanos())) != null; ) {
      term.node().aimAgain(call);
    }
  }

  private void drainSoon() {
    if (!drainDue && !backlog.isEmpty() && term.hasRoom()) {
      drainDue = true;
      term.node().nextTurn(this::drain);
    }
  }

  private void drain() {
    drainDue = false;
    for (Call call;
        !backlog.isEmpty() && takeSlot() && (call = backlog.poll(term.node().nanos())) != null; ) {
      gather(call);
    }
    drainSoon();
  }

  private void gather(Call call) {
    if (grouped == 0) {
      term.node().soon(startGroup);
    }
    group[grouped++] = call;
    if (grouped == GROUP) {
      startGroup();
    }
  }

  /**
   * A call's time goes mostly to cache misses, on what another thread decoded and on the filters.
   * Loading those for a whole group first lets the misses overlap.
   */
  private void startGroup() {
    int count = grouped;
    grouped = 0;
    // These calls may have come after the process was frozen in mid-turn.
    term.node().forgetClocks();
    for (int i = 0; i < count; i++) {
      positions[i] = group[i].position();
      if (group[i].request() instanceof Request.Decide decide && !decide.amounts().isEmpty()) {
        Warmth.keep(
            decide.workspace().charAt(0)
                + decide.amounts().meter(0).charAt(0)
                + decide.amounts().value(0));
      }
    }
    term.node().records().warm(positions, count);
    term.ledger().warm(positions, count);
    for (int i = 0; i < count; i++) {
      if (term.owns(positions[i])) {
        start.accept(group[i]);
      } else {
        term.node().aimAgain(group[i]);
      }
    }
  }

  private boolean takeSlot() {
    if (turn != term.node().turn()) {
      turn = term.node().turn();
      startedInTurn = 0;
    }
    return term.hasRoom() && term.node().claimStart(startedInTurn++);
  }
}
