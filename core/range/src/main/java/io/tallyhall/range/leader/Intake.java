package io.tallyhall.range.leader;

import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.bytes.Prefetch;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.storage.KeyRecords;
import java.util.function.Predicate;

/**
 * Starts calls only once the time is confirmed, as fast as the range's log takes them, and a
 * bounded number in each turn. The rest wait in the {@link Backlog}, fairly and before any work is
 * spent on them, so escrow and replication do not wait behind many calls.
 */
public final class Intake {

  /** Takes the calls whose turn has come. */
  public interface Starter {
    /** At most 64, with their positions. The range may have lost some since they were offered. */
    void start(RangeAttempt[] group, Position[] positions, int count);
  }

  private static final int GROUP = 64;

  /**
   * A claim is up to three times the work of a plain call. Where calls become claims, fewer start,
   * so that the turns stay as short. A greater weight would keep a node with long turns from
   * catching up; see journal/scarce-cost.md.
   */
  private static final int CLAIM_WEIGHT = 3;

  private final ProposalPipeline pipeline;
  private final LeaderContext node;
  private final RangeRefusals refusals;
  private final RangeTime time;
  private final LedgerState ledger;
  private final TimeGate gate;
  private final Starter starter;
  private final Backlog backlog;
  private final RangeAttempt[] group = new RangeAttempt[GROUP];
  private final Position[] positions = new Position[GROUP];
  private final Runnable startGroup = this::startGroup;
  private int grouped;

  private long turn = -1;
  private int startedInTurn;
  private boolean drainDue;

  public Intake(LeaderTerm term, TimeGate gate, Starter starter) {
    pipeline = term.pipeline();
    node = term.node();
    refusals = term.refusals();
    time = term.time();
    ledger = term.ledger();
    this.gate = gate;
    this.starter = starter;
    backlog =
        new Backlog(
            attempt -> {
              node.noteOverload();
              refusals.busy(attempt, "busy: the range has more requests than it can decide");
            });
    pipeline.whenRoomReturns(this::drainSoon);
    gate.listen(this::drainSoon);
  }

  public void offer(RangeAttempt attempt) {
    if (!gate.isClosed() && backlog.isEmpty() && takeSlot()) {
      gather(attempt);
    } else if (gate.isClosed() && mayHaveARecord(attempt)) {
      node.records().find(attempt.position(), attempt.filesRuledOut(), new AtTheGate(attempt));
    } else {
      enqueue(attempt, gate.nextQuestion());
    }
  }

  private boolean mayHaveARecord(RangeAttempt attempt) {
    return attempt.request() instanceof Request.Decide decide
        && decide.op() != Op.CHECK
        && !attempt.hasBeenAtTheGate()
        && time.isKnown()
        && ledger.holds().terms(attempt.position()) == null;
  }

  private void enqueue(RangeAttempt attempt, TimeGate.Question question) {
    if (pipeline.owns(attempt.position())) {
      backlog.add(attempt, node.nanos(), question, gate.isClosed());
      pipeline.keepTicking();
      gate.knock();
      drainSoon();
    } else {
      node.redispatch(attempt);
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
    backlog.takeAll().forEach(node::redispatch);
  }

  private void drainSoon() {
    if (!drainDue && !backlog.isEmpty() && pipeline.hasRoom()) {
      drainDue = true;
      node.nextTurn(this::drain);
    }
  }

  private void drain() {
    drainDue = false;
    if (!time.isKnown() && !node.awaitsTime()) {
      backlog.takeAll().forEach(attempt -> refusals.busy(attempt, RangeRefusals.NO_TIME));
    }
    Predicate<TimeGate.Question> passes = gate::passes;
    while (!backlog.isEmpty() && takeSlot()) {
      RangeAttempt attempt = backlog.poll(node.nanos(), passes);
      if (attempt == null) {
        gate.knock();
        return;
      }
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
    int weight = ledger.claims().anyPending() ? CLAIM_WEIGHT : 1;
    if (!pipeline.hasRoom()) {
      return false;
    }
    boolean granted = node.tryStart(startedInTurn, weight);
    startedInTurn += weight;
    return granted;
  }

  /** A resend that finds its record needs no time, and may have been waiting long enough. */
  private final class AtTheGate implements KeyRecords.Lookup {
    private final RangeAttempt attempt;

    AtTheGate(RangeAttempt attempt) {
      this.attempt = attempt;
    }

    @Override
    public void found(KeyRecords.Stored record) {
      enqueue(attempt.knowing(record), TimeGate.Question.NEEDLESS);
    }

    @Override
    public void absent() {
      enqueue(attempt, gate.nextQuestion());
    }

    @Override
    public void unavailable() {
      absent();
    }
  }
}
