package io.tallyhall.simulation.load;

import static io.tallyhall.simulation.world.World.MILLI;

import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.simulation.history.History;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.World;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Several independent callers, and their unanswered calls. */
final class Callers {
  private static final int COUNT = 3;
  private static final long MAX_TIMEOUT_MS = 3_000;

  private static final int IMPATIENT_TRIES = 3;
  private static final long KEPT_QUEUED_NANOS = 1_200 * MILLI;

  /** A call under way. */
  private static final class Pending {
    final Request request;
    final boolean dated;
    @Nullable Answer lastAnswer;
    boolean wasInDoubt;

    Pending(Request request) {
      this(request, true);
    }

    Pending(Request request, boolean dated) {
      this.request = request;
      this.dated = dated;
    }
  }

  private final World world;
  private final SeededRandom random;
  private final List<SimulatedCaller> callers = new ArrayList<>();
  private final Set<Pending> pending = new LinkedHashSet<>();

  Callers(World world, SimulatedCluster cluster, History history) {
    this.world = world;
    this.random = world.newRandom();
    for (int i = 0; i < COUNT; i++) {
      callers.add(new SimulatedCaller(world, cluster, history));
    }
  }

  /** Gives up after a random time, which is sometimes shorter than a decision takes. */
  void call(Request request, Consumer<Answer> done) {
    SimulatedCaller caller = random.pick(callers);
    if (request instanceof Request.Decide decide && random.chance(0.15)) {
      // An identical copy from the same caller can join the first, sent or not.
      Request same = decide.firstSentAtMs() == 0 ? decide.firstSentAt(world.epochMillis()) : decide;
      Pending first = new Pending(same);
      Pending copy = new Pending(same);
      pending.add(first);
      pending.add(copy);
      if (isResentUnchanged(decide) && random.chance(0.5)) {
        tryImpatiently(caller, copy, IMPATIENT_TRIES);
        world.after(
            random.scaleBetween(1, 50 * MILLI), () -> callOnce(random.pick(callers), first, done));
      } else {
        callOnce(caller, first, done);
        world.after(random.scaleBetween(1, 50 * MILLI), () -> callOnce(caller, copy, _ -> {}));
      }
    } else {
      callOnce(caller, new Pending(request), done);
    }
  }

  private static boolean isResentUnchanged(Request.Decide call) {
    return call.op().takesBudget() || call.op() == Op.COMMIT;
  }

  /** Each try may join the last, take its place in the queue, or find its answer kept. */
  private void tryImpatiently(SimulatedCaller caller, Pending call, int tries) {
    long timeoutMs = random.scaleBetween(1, 100);
    caller.tryOnce(call.request, timeoutMs);
    if (tries > 1) {
      long pause = timeoutMs * MILLI + random.scaleBetween(1, 500 * MILLI);
      world.after(pause, () -> tryImpatiently(caller, call, tries - 1));
    } else {
      world.after(KEPT_QUEUED_NANOS, () -> pending.remove(call));
    }
  }

  /** Resends for as long as it takes to get more than "try again". */
  void askUntilDecided(Request request, Consumer<Answer> done) {
    askUntilDecided(request, _ -> true, done);
  }

  /** The same, until the answer is also a wanted one. */
  void askUntilDecided(Request request, Predicate<Answer> wanted, Consumer<Answer> done) {
    send(
        random.pick(callers),
        new Pending(request),
        MAX_TIMEOUT_MS,
        a -> !(a instanceof Answer.Retry) && wanted.test(a),
        done);
  }

  /** As a caller without a client library, who sets no {@code first_sent_at}. */
  void askUndated(Request request, Consumer<Answer> done) {
    Pending call = new Pending(request, false);
    send(random.pick(callers), call, MAX_TIMEOUT_MS, a -> !(a instanceof Answer.Retry), done);
  }

  /** They are not idle meanwhile, since {@code next} is still to be sent. */
  void afterAPause(Request next, Runnable send) {
    Pending call = new Pending(next);
    pending.add(call);
    world.after(
        500 * MILLI,
        () -> {
          pending.remove(call);
          send.run();
        });
  }

  boolean areIdle() {
    return pending.isEmpty();
  }

  boolean nothingIsUnanswered() {
    return callers.stream().allMatch(SimulatedCaller::nothingIsUnanswered);
  }

  String describe() {
    return pending.stream()
        .limit(5)
        .map(
            call ->
                "\n  waiting: "
                    + call.request
                    + " at "
                    + call.request.position()
                    + " last got "
                    + call.lastAnswer)
        .collect(Collectors.joining());
  }

  private void callOnce(SimulatedCaller caller, Pending call, Consumer<Answer> done) {
    send(caller, call, random.scaleBetween(2, MAX_TIMEOUT_MS), _ -> true, done);
  }

  private void send(
      SimulatedCaller caller,
      Pending call,
      long timeoutMs,
      Predicate<Answer> ends,
      Consumer<Answer> done) {
    pending.add(call);
    caller.call(
        call.request,
        call.dated,
        timeoutMs,
        answer -> {
          count(call.request, answer);
          call.lastAnswer = answer;
          call.wasInDoubt |= answer.status() == Status.UNKNOWN;
          if (!call.dated
              && call.wasInDoubt
              && answer.status() == Status.NO_LIMIT
              && call.request instanceof Request.Decide decide
              && decide.op().admits()) {
            // The earlier call's attempt may arrive once there is a limit, so the key must be
            // closed.
            pending.remove(call);
            askUndated(decide.asFinishOnly(), done);
          } else if (ends.test(answer)) {
            pending.remove(call);
            done.accept(answer);
          } else {
            world.after(200 * MILLI, () -> send(random.pick(callers), call, timeoutMs, ends, done));
          }
        });
  }

  private void count(Request request, Answer answer) {
    String call =
        request instanceof Request.Decide decide
            ? decide.op().toString()
            : request.getClass().getSimpleName();
    world.reached(
        answer instanceof Answer.Retry
            ? "call gave up " + answer.status()
            : "answer " + call + " " + answer.status());
    if (answer instanceof Answer.Committed committed && !committed.shortfall().isEmpty()) {
      world.reached("answer " + call + " with a shortfall");
    } else if (answer instanceof Answer.Reported reported) {
      world.reached("report on a hold that is " + reported.hold().state());
      if (reported.grown() != null && reported.hold().state() == HoldState.OPEN) {
        world.reached(reported.grown() ? "hold grown" : "hold not grown");
      }
    } else if (request instanceof Request.PutLimit put
        && put.replace()
        && answer instanceof Answer.Limit) {
      world.reached("limit replaced");
    }
  }
}
