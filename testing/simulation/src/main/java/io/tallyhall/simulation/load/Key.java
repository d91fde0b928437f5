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
  static final int STEPS_OF_A_HOLD = 3;

  private final Callers callers;
  private final SeededRandom random;
  private final Request.Decide admission;
  private final Amounts commitAmounts;
  private boolean decided;
  private boolean commitSent;
  private boolean committed;

  Key(Callers callers, SeededRandom random, Request.Decide admission, Amounts commitAmounts) {
    this.callers = callers;
    this.random = random;
    this.admission = admission;
    this.commitAmounts = commitAmounts;
  }

  void admit() {
    send(admission);
    if (!admission.owner().isEmpty() && random.chance(0.5)) {
      send(fromAnotherOwner());
    }
  }

  /** One after the other, each until it is decided. */
  void reserveExtendAndCommit(Runnable afterEach) {
    commitSent = true;
    askInTurn(
        List.of(admission, call(Op.EXTEND, Amounts.NONE, 1), call(Op.COMMIT, commitAmounts, 0)),
        afterEach);
  }

  private void askInTurn(List<Request.Decide> calls, Runnable afterEach) {
    if (!calls.isEmpty()) {
      callers.askUntilDecided(
          calls.getFirst(),
          _ -> {
            afterEach.run();
            askInTurn(calls.subList(1, calls.size()), afterEach);
          });
    }
  }

  void followUp() {
    if (admission.op() == Op.RESERVE && random.chance(0.7)) {
      switch (random.pick(List.of(Op.COMMIT, Op.COMMIT, Op.COMMIT, Op.RELEASE, Op.EXTEND))) {
        case COMMIT -> commit();
        case RELEASE -> send(call(Op.RELEASE, Amounts.NONE, 0));
        default -> send(call(Op.EXTEND, Amounts.NONE, random.scaleBetween(1, 5_000)));
      }
    } else if (decided && random.chance(0.15)) {
      send(mismatchedCall());
    } else {
      askAgain();
    }
  }

  /** Changes nothing once the key is decided, so it is safe at any age. */
  void askAgain() {
    send(random.pick(List.of(admission, fromAnotherOwner(), finish(), lookup())));
  }

  void askUntilAnswered() {
    callers.askUntilDecided(random.pick(List.of(finish(), lookup())), _ -> {});
  }

  /** Leaves nothing in doubt, so that the history can be judged. A hold may stay open. */
  void settle() {
    if (admission.op() == Op.RECORD) {
      releaseAndLookUp();
      return;
    }
    callers.askUntilDecided(
        admission.asFinishOnly(),
        answer -> {
          if (admission.op() == Op.RESERVE && (commitSent || random.chance(0.5))) {
            releaseAndLookUp();
          } else if (answer instanceof Answer.Conflict) {
            callers.askUntilDecided(lookup(), _ -> {});
          }
        });
  }

  /** A release also closes the key of a record that never arrived. */
  void releaseAndLookUp() {
    callers.askUntilDecided(
        call(Op.RELEASE, Amounts.NONE, 0), _ -> callers.askUntilDecided(lookup(), _ -> {}));
  }

  private Request.Decide finish() {
    return admission.op() == Op.RECORD ? admission : admission.asFinishOnly();
  }

  /** The same reservation from another caller, if it has an owner. */
  private Request.Decide fromAnotherOwner() {
    return admission.owner().isEmpty()
        ? admission
        : admission.ownedBy(random.pick(List.of("", "rival")));
  }

  void commit() {
    commitSent = true;
    send(call(Op.COMMIT, commitAmounts, 0));
  }

  /** The same key with another call or other amounts. */
  private Request.Decide mismatchedCall() {
    Map<String, Long> more = admission.amounts().toMap();
    more.replaceAll((meter, amount) -> amount + commitAmounts.get(meter) + 1);
    if (committed && admission.op() == Op.RESERVE) {
      return call(Op.COMMIT, Amounts.of(more), 0);
    }
    Request.Decide otherAmounts = call(admission.op(), Amounts.of(more), admission.ttlMs());
    Request.Decide otherCall =
        call(admission.op() == Op.RECORD ? Op.CHARGE : Op.RECORD, admission.amounts(), 0);
    return admission.op() == Op.RESERVE
        ? random.pick(List.of(otherAmounts, otherCall, call(Op.CHARGE, admission.amounts(), 0)))
        : random.pick(
            List.of(
                otherAmounts,
                otherCall,
                call(Op.RESERVE, admission.amounts(), 1_000),
                call(Op.COMMIT, Amounts.NONE, 0),
                call(Op.RELEASE, Amounts.NONE, 0)));
  }

  private Request.Decide lookup() {
    return call(Op.LOOKUP, Amounts.NONE, 0);
  }

  private Request.Decide call(Op op, Amounts amounts, long ttlMs) {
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
