package io.tallyhall.simulation.load;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.simulation.world.SeededRandom;
import java.util.List;
import java.util.Map;

/** One key, and the calls that can be made about it at any time, in any order. */
final class Key {
  private final Callers callers;
  private final SeededRandom dice;
  private final Request.Decide admission;
  private final Amounts commitAmounts;
  private boolean decided;
  private boolean commitSent;
  private boolean committed;

  Key(Callers callers, SeededRandom dice, Request.Decide admission, Amounts commitAmounts) {
    this.callers = callers;
    this.dice = dice;
    this.admission = admission;
    this.commitAmounts = commitAmounts;
  }

  void admit() {
    send(admission);
    if (!admission.owner().isEmpty() && dice.chance(0.5)) {
      send(rival());
    }
  }

  void followUp() {
    if (admission.op() == Op.RESERVE && dice.chance(0.7)) {
      switch (dice.pick(List.of(Op.COMMIT, Op.COMMIT, Op.COMMIT, Op.RELEASE, Op.EXTEND))) {
        case COMMIT -> commit();
        case RELEASE -> send(about(Op.RELEASE, Amounts.NONE, 0));
        default -> send(about(Op.EXTEND, Amounts.NONE, dice.scaleBetween(1, 5_000)));
      }
    } else if (decided && dice.chance(0.15)) {
      send(misuse());
    } else {
      askAgain();
    }
  }

  /** Changes nothing once the key is decided, so it is safe at any age. */
  void askAgain() {
    send(dice.pick(List.of(admission, rival(), finish(), lookup())));
  }

  void askUntilAnswered() {
    callers.insist(dice.pick(List.of(finish(), lookup())), _ -> {});
  }

  /** Leaves nothing in doubt, so that the history can be judged. A hold may stay open. */
  void settle() {
    if (admission.op() == Op.RECORD) {
      releaseAndLookUp();
      return;
    }
    callers.insist(
        admission.asFinishOnly(),
        answer -> {
          if (admission.op() == Op.RESERVE && (commitSent || dice.chance(0.5))) {
            releaseAndLookUp();
          } else if (answer instanceof Answer.Conflict) {
            callers.insist(lookup(), _ -> {});
          }
        });
  }

  /** A release also closes the key of a record that never arrived. */
  private void releaseAndLookUp() {
    callers.insist(about(Op.RELEASE, Amounts.NONE, 0), _ -> callers.insist(lookup(), _ -> {}));
  }

  private Request.Decide finish() {
    return admission.op() == Op.RECORD ? admission : admission.asFinishOnly();
  }

  /** The same reservation from another caller, if it has an owner. */
  private Request.Decide rival() {
    return admission.owner().isEmpty()
        ? admission
        : admission.ownedBy(dice.pick(List.of("", "rival")));
  }

  private void commit() {
    commitSent = true;
    send(about(Op.COMMIT, commitAmounts, 0));
  }

  /** The same key with another call or other amounts. */
  private Request.Decide misuse() {
    Map<String, Long> more = admission.amounts().toMap();
    more.replaceAll((meter, amount) -> amount + commitAmounts.get(meter) + 1);
    if (committed && admission.op() == Op.RESERVE) {
      return about(Op.COMMIT, Amounts.of(more), 0);
    }
    Request.Decide otherAmounts = about(admission.op(), Amounts.of(more), admission.ttlMs());
    Request.Decide otherCall =
        about(admission.op() == Op.RECORD ? Op.CHARGE : Op.RECORD, admission.amounts(), 0);
    return admission.op() == Op.RESERVE
        ? dice.pick(List.of(otherAmounts, otherCall, about(Op.CHARGE, admission.amounts(), 0)))
        : dice.pick(
            List.of(
                otherAmounts,
                otherCall,
                about(Op.RESERVE, admission.amounts(), 1_000),
                about(Op.COMMIT, Amounts.NONE, 0),
                about(Op.RELEASE, Amounts.NONE, 0)));
  }

  private Request.Decide lookup() {
    return about(Op.LOOKUP, Amounts.NONE, 0);
  }

  private Request.Decide about(Op op, Amounts amounts, long ttlMs) {
    return new Request.Decide(
        op,
        admission.workspace(),
        admission.key(),
        amounts,
        ttlMs,
        false,
        admission.firstSentAtMs());
  }

  private void send(Request.Decide request) {
    callers.call(
        request,
        answer -> {
          decided |=
              answer instanceof Answer.Allowed
                  || answer instanceof Answer.Denied
                  || answer instanceof Answer.Committed;
          committed |= answer instanceof Answer.Committed;
        });
  }
}
