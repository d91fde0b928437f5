package io.tallyhall.simulation.load;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.Request;
import io.tallyhall.audit.keys.KeyOutcome;
import io.tallyhall.simulation.world.SeededRandom;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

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

  /** Null unless it is a stream, whose work is reported. Then the highest totals sent. */
  private @Nullable Amounts totals;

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

  /** Makes a reservation a stream. */
  void stream() {
    totals = admission.amounts().map((_, _) -> 0);
  }

  /** Mostly higher totals than before, but sometimes an old report that was overtaken. */
  void report(long ttlMs) {
    Amounts before = requireNonNull(totals);
    Amounts held = admission.amounts();
    Amounts sent =
        random.chance(0.2)
            ? before.map((_, total) -> random.between(0, total))
            : before.map((meter, total) -> total + random.between(0, held.get(meter) / 2 + 1));
    totals = before.atLeast(sent);
    Request.Decide report = call(Op.REPORT, sent, ttlMs);
    if (random.chance(0.15)) {
      send(report.asFinal());
    } else if (random.chance(0.3)) {
      send(report.growingTo(held.map((_, size) -> random.between(0, 3 * size + 1))));
    } else {
      send(report);
    }
  }

  /** And leaves it to the expiry. */
  void reportAllItsWork() {
    totals = commitAmounts;
    send(call(Op.REPORT, commitAmounts, 1));
  }

  void followUp() {
    if (totals != null && random.chance(0.7)) {
      report(random.scaleBetween(1, 3_000));
    } else if (admission.op() == Op.RESERVE && random.chance(0.7)) {
      switch (random.pick(List.of(Op.COMMIT, Op.COMMIT, Op.COMMIT, Op.RELEASE, Op.EXTEND))) {
        case COMMIT -> commit();
        case RELEASE -> send(call(Op.RELEASE, Amounts.NONE, 0));
        default -> send(call(Op.EXTEND, Amounts.NONE, random.scaleBetween(1, 5_000)));
      }
    } else if (decided && totals == null && random.chance(0.15)) {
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
          if (totals != null) {
            endStream(totals);
          } else if (admission.op() == Op.RESERVE && (commitSent || random.chance(0.5))) {
            releaseAndLookUp();
          } else if (answer instanceof Answer.Conflict) {
            callers.askUntilDecided(lookup(), _ -> {});
          }
        });
  }

  /** The look-up shows what was billed, and a report of nothing when. */
  private void endStream(Amounts highest) {
    Request.Decide nothing = call(Op.REPORT, highest.map((_, _) -> 0), 1);
    Request.Decide end =
        random.chance(0.5)
            ? call(Op.RELEASE, Amounts.NONE, 0)
            : call(Op.REPORT, highest, 1).asFinal();
    askInTurn(List.of(end, lookup(), nothing), () -> {});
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

  /** The same key with another call, other amounts or another party. */
  private Request.Decide mismatchedCall() {
    if (!admission.party().isNone() && random.chance(0.5)) {
      return admission.by(
          random.pick(
              List.of(
                  Party.NONE,
                  Party.of("stranger", "key0"),
                  Party.of(admission.party().subject(), "stranger"))));
    }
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
            admission.firstSentAtMs())
        .by(KeyOutcome.usesAKey(op) ? admission.party() : Party.NONE);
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
