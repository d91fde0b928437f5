package io.tallyhall.range.leader;

import io.tallyhall.api.Position;
import java.util.function.Consumer;

/**
 * Starts calls only as fast as the range's log takes them, and a bounded number in each turn. What
 * must wait does so here, fairly and before any work is spent on it, so the log's own queue stays
 * short, and escrow and replication do not wait behind many calls.
 */
public final class Intake {

  private static final int GROUP = 64;

  private final ProposalPipeline pipeline;
  private final Consumer<RangeAttempt> start;
  private final Backlog backlog;
  private final RangeAttempt[] group = new RangeAttempt[GROUP];
  private final Position[] positions = new Position[GROUP];
  private final Runnable startGroup = this::startGroup;
  private int grouped;

  private long turn = -1;
  private int startedInTurn;
  private boolean drainDue;

  public Intake(ProposalPipeline pipeline, Consumer<RangeAttempt> start) {
    this.pipeline = pipeline;
    this.start = start;
    backlog =
        new Backlog(
            attempt -> {
              pipeline.node().noteOverload();
              pipeline.refuseAsBusy(
                  attempt, "busy: the range has more requests than it can decide");
            });
    pipeline.whenRoomReturns(this::drainSoon);
  }

  public void offer(RangeAttempt attempt) {
    if (backlog.isEmpty() && takeSlot()) {
      gather(attempt);
    } else {
      backlog.add(attempt, pipeline.node().nanos());
      drainSoon();
    }
  }

  /** True while calls wait. */
  public boolean tick() {
    backlog.refuseOverdue(pipeline.node().nanos());
    drainSoon();
    return !backlog.isEmpty();
  }

  /** After a split, or the end of the term: every waiting call finds its owner afresh. */
  public void redispatchAll() {
    for (RangeAttempt attempt; (attempt = backlog.poll(pipeline.node().nanos())) != null; ) {
      pipeline.node().redispatch(attempt);
    }
  }

  private void drainSoon() {
    if (!drainDue && !backlog.isEmpty() && pipeline.hasRoom()) {
      drainDue = true;
      pipeline.node().nextTurn(this::drain);
    }
  }

  private void drain() {
    drainDue = false;
    for (RangeAttempt attempt;
        !backlog.isEmpty()
            && takeSlot()
            && (attempt = backlog.poll(pipeline.node().nanos())) != null; ) {
      gather(attempt);
    }
    drainSoon();
  }

  private void gather(RangeAttempt attempt) {
    if (grouped == 0) {
      pipeline.node().soon(startGroup);
    }
    group[grouped++] = attempt;
    if (grouped == GROUP) {
      startGroup();
    }
  }

  /**
   * A look-up's time goes mostly to cache misses. Loading what a whole group needs first lets them
   * overlap.
   */
  private void startGroup() {
    int count = grouped;
    grouped = 0;
    // These calls may have come after the process was frozen in mid-turn.
    pipeline.node().forgetClocks();
    for (int i = 0; i < count; i++) {
      positions[i] = group[i].position();
    }
    pipeline.node().records().prefetch(positions, count);
    pipeline.ledger().prefetch(positions, count);
    for (int i = 0; i < count; i++) {
      if (pipeline.owns(positions[i])) {
        start.accept(group[i]);
      } else {
        pipeline.node().redispatch(group[i]);
      }
    }
  }

  private boolean takeSlot() {
    if (turn != pipeline.node().turn()) {
      turn = pipeline.node().turn();
      startedInTurn = 0;
    }
    return pipeline.hasRoom() && pipeline.node().tryStart(startedInTurn++);
  }
}
