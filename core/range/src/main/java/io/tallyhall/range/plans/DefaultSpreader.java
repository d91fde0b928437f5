package io.tallyhall.range.plans;

import io.tallyhall.api.Answer;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.command.DefaultCopy;
import io.tallyhall.ledger.command.PlanCommand;
import io.tallyhall.ledger.state.Plans;
import io.tallyhall.range.leader.AttemptStep;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.RangeAttempt;
import io.tallyhall.range.leader.Waits;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;

/**
 * Gives every range a copy of the default plan, for when the plans cannot be read. A change is
 * acknowledged only once they all have it, so no copy is older than an acknowledged change.
 */
public final class DefaultSpreader {
  private static final long SEND_AGAIN_NANOS = 200_000_000;
  private static final int MOST_STRETCHES = 64;

  private record Held(RangeAttempt attempt, Answer answer, long untilNanos) {}

  private record Stretch(long last, long sentAtNanos) {}

  private final LeaderTerm term;
  private final ArrayDeque<Held> held = new ArrayDeque<>();

  /** The workspace hashes that may still lack {@link #spreading}, by the first of each stretch. */
  private final Map<Long, Stretch> lacking = new TreeMap<>();

  private DefaultCopy spreading = DefaultCopy.NONE;
  private boolean logging;

  DefaultSpreader(LeaderTerm term) {
    this.term = term;
  }

  /** Gives the answer to a change of the plans once no range has an earlier default. */
  public void acknowledge(RangeAttempt attempt, Answer answer) {
    long untilNanos = term.node().nanos() + term.waits().nanos(Waits.Wait.DEFAULT_SPREAD);
    held.add(new Held(attempt, answer, Math.min(untilNanos, attempt.deadlineNanos())));
    term.pipeline().keepTicking();
    tick();
  }

  /** True while some range may have an earlier default. */
  boolean tick() {
    if (!term.pipeline().owns(PlanChange.POSITION)) {
      giveUp(Long.MAX_VALUE);
      return false;
    }
    Plans plans = term.ledger().plans();
    if (!term.node().usesFormat8() || (!plans.isCopyStale() && plans.copy().isEverywhere())) {
      while (!held.isEmpty()) {
        Held next = held.remove();
        next.attempt.reply(next.answer);
      }
      return false;
    }
    if (plans.isCopyStale()) {
      log(new PlanCommand.RenewCopy());
    } else {
      spread(plans.copy());
    }
    giveUp(term.node().nanos());
    return true;
  }

  /** In any range. */
  void receive(PlanMessage.Keep keep, Position at) {
    term.pipeline()
        .submit(
            new PlanCommand.KeepCopy(at, keep.copy()),
            _ -> {
              if (term.pipeline().owns(at)
                  && term.ledger().plans().copy().number() >= keep.copy().number()) {
                long last = term.ledger().bounds().last().workspace();
                var kept = new PlanMessage.Kept(keep.copy().number(), at.workspace(), last);
                term.node().messenger().send(PlanChange.POSITION, kept.encode());
              }
            });
  }

  /** What is left of a stretch is halved, so thousands of ranges take few round trips. */
  void receive(PlanMessage.Kept kept) {
    Stretch stretch = kept.number() == spreading.number() ? lacking.remove(kept.first()) : null;
    if (stretch != null && Long.compareUnsigned(kept.last(), stretch.last) < 0) {
      long first = kept.last() + 1;
      long middle = first + ((stretch.last - first) >>> 1);
      if (middle != stretch.last && lacking.size() + 2 <= MOST_STRETCHES) {
        send(first, middle);
        send(middle + 1, stretch.last);
      } else {
        send(first, stretch.last);
      }
    }
    tick();
  }

  void resign() {
    giveUp(Long.MAX_VALUE);
  }

  private void spread(DefaultCopy copy) {
    if (copy.number() != spreading.number()) {
      spreading = copy;
      lacking.clear();
      send(0, -1);
    } else if (lacking.isEmpty()) {
      var everywhere = new DefaultCopy(copy.number(), copy.plan(), true);
      log(new PlanCommand.KeepCopy(PlanChange.POSITION, everywhere));
    }
    new TreeMap<>(lacking)
        .forEach(
            (first, stretch) -> {
              if (term.node().nanos() - stretch.sentAtNanos >= SEND_AGAIN_NANOS) {
                send(first, stretch.last);
              }
            });
  }

  private void send(long first, long last) {
    lacking.put(first, new Stretch(last, term.node().nanos()));
    term.node()
        .messenger()
        .send(new Position(first, 0, 0), new PlanMessage.Keep(spreading).encode());
  }

  private void log(PlanCommand command) {
    if (!logging) {
      logging = true;
      term.pipeline().submit(command, _ -> logged());
    }
  }

  /** A command that had no effect, as during a restore, is tried again at the next tick. */
  private void logged() {
    logging = false;
    if (!term.ledger().plans().isCopyStale()) {
      tick();
    }
  }

  private void giveUp(long nowNanos) {
    while (!held.isEmpty() && held.element().untilNanos <= nowNanos) {
      held.remove()
          .attempt
          .reply(AttemptStep.inDoubt("the default plan has not reached every range yet"));
    }
  }
}
