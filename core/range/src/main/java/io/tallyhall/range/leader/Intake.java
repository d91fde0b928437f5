package io.tallyhall.range.leader;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.Prefetch;

/**
 * Starts calls only as fast as the range's log takes them, and a bounded number in each turn. What
 * must wait does so here, fairly and before any work is spent on it, so the log's own queue stays
 * short, and escrow and replication do not wait behind many calls.
 */
public final class Intake {

  /** Takes the calls whose turn has come. */
  public interface Starter {
    /** At most 64, with their positions. The range may have lost some since they were offered. */
    void start(RangeAttempt[] group, Position[] positions, int count);
  }

  private static final int GROUP = 64;

  private final ProposalPipeline pipeline;
  private final LeaderContext node;
  private final RangeRefusals refusals;
  private final Starter starter;
  private final Backlog backlog;
  private final RangeAttempt[] group = new RangeAttempt[GROUP];
  private final Position[] positions = new Position[GROUP];
  private final Runnable startGroup = this::startGroup;
  private int grouped;

  private long turn = -1;
  private int startedInTurn;
  private boolean drainDue;

  public Intake(LeaderTerm term, Starter starter) {
    pipeline = term.pipeline();
    node = term.node();
    refusals = term.refusals();
    this.starter = starter;
    backlog =
        new Backlog(
            attempt -> {
              node.noteOverload();
              refusals.busy(attempt, "busy: the range has more requests than it can decide");
            });
    pipeline.whenRoomReturns(this::drainSoon);
  }

  public void offer(RangeAttempt attempt) {
    if (backlog.isEmpty() && takeSlot()) {
      gather(attempt);
    } else {
      backlog.add(attempt, node.nanos());
      pipeline.keepTicking();
      drainSoon();
    }
  }

  /** True while calls wait. */
  public boolean tick() {
    backlog.refuseOverdue(node.nanos());
    drainSoon();
    return !backlog.isEmpty();
  }

  /** After a split, or the end of the term: every waiting call finds its owner afresh. */
  public void redispatchAll() {
    for (RangeAttempt attempt; (attempt = backlog.poll(node.nanos())) != null; ) {
      node.redispatch(attempt);
    }
  }

  private void drainSoon() {
    if (!drainDue && !backlog.isEmpty() && pipeline.hasRoom()) {
      drainDue = true;
      node.nextTurn(this::drain);
    }
  }

  private void drain() {
    drainDue = false;
    for (RangeAttempt attempt;
        !backlog.isEmpty() && takeSlot() && (attempt = backlog.poll(node.nanos())) != null; ) {
      gather(attempt);
    }
    drainSoon();
  }

  private void gather(RangeAttempt attempt) {
    if (grouped == 0) {
      node.soon(startGroup);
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
    if (count == 0) {
      return;
    }
    grouped = 0;
    // These calls may have come after the process was frozen in mid-turn.
    node.forgetClocks();
    for (int i = 0; i < count; i++) {
      positions[i] = group[i].position();
    }
    long touched = 0;
    for (int i = 0; i < count; i++) {
      touched += positions[i].keyLow() + group[i].touchRequest();
    }
    Prefetch.keep(touched);
    starter.start(group, positions, count);
  }

  private boolean takeSlot() {
    if (turn != node.turn()) {
      turn = node.turn();
      startedInTurn = 0;
    }
    return pipeline.hasRoom() && node.tryStart(startedInTurn++);
  }
}
