package io.tallyhall.node.admission;

import static io.tallyhall.node.admission.FixedCapacityNode.ADDRESS;
import static io.tallyhall.node.admission.VirtualTime.MS;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.routing.AttemptListener;
import io.tallyhall.routing.Resender;
import io.tallyhall.routing.Router;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** Programs that each have a real router, and that time out and resend by themselves. */
final class RetryingCallers {
  enum Retry {
    /** At random, up to 10 ms and doubling to a second, or later if the hint says so. */
    BACKOFF,
    /** All together every half second, whatever the hint. */
    ON_THE_BEAT
  }

  /** How a program makes each of its tries. */
  enum Way {
    /** As in {@code bench}. */
    SINGLE_ATTEMPT,
    /** The Java client's {@code send}, with the program's timeout and its {@code firstSentAt}. */
    JAVA_SEND,
    /** A node takes it in and forwards it. The program names no timeout, and hangs up. */
    HTTP,
    /** The Java client's {@code charge} with the program's timeout, which dates each try anew. */
    JAVA_CHARGE,
    /** The same in 0.7.0, whose queue had only the rule that a relay's still has. */
    FORMER_JAVA_CHARGE
  }

  private static final long FORWARDED_MS = 2_000;
  private static final long BEAT_NANOS = 500 * MS;
  private static final long WORKSPACE = Position.home("w").workspace();
  private static final Amounts AMOUNTS = Amounts.of("tokens", 1);

  /** Whether two in five of the other calls than commits open a hold. */
  boolean reserves;

  Way way = Way.SINGLE_ATTEMPT;
  long refusals;

  private final VirtualTime time;
  private final long timeoutMs;
  private final Retry retry;
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Router> routers = new ArrayList<>();
  private final List<Resender> resenders = new ArrayList<>();
  private final List<HttpIntake> intakes = new ArrayList<>();
  private final List<List<Integer>> waitsMsBySecond = new ArrayList<>();
  private int undecided;
  private int mostUndecided;
  private long lastLateNanos;

  RetryingCallers(
      VirtualTime time, FixedCapacityNode node, int count, long timeoutMs, Retry retry) {
    this.time = time;
    this.timeoutMs = timeoutMs;
    this.retry = retry;
    List<String> nodes = List.of(ADDRESS);
    for (int i = 0; i < count; i++) {
      int index = i;
      var router = new Router(node.connect(() -> routers.get(index)), time, random, nodes, 1 << 20);
      router.learn(FixedCapacityNode.ROUTE);
      routers.add(router);
      resenders.add(new Resender(router, time, random, 1 << 20));
    }
  }

  /** Each caller has a node of its own, whose thread is never full. */
  private HttpIntake intakeOf(int caller) {
    while (intakes.size() <= caller) {
      intakes.add(
          new HttpIntake(new Admission(0, Admission.MOST_ROOM, () -> 0), time, () -> false));
    }
    return intakes.get(caller);
  }

  /** A quarter are commits, as when two calls in five reserve. */
  void start(int calls) {
    while (waitsMsBySecond.size() <= time.nanos() / (1_000 * MS)) {
      waitsMsBySecond.add(new ArrayList<>());
    }
    for (int i = 0; i < calls; i++) {
      Op op = random.nextInt(4) == 0 ? Op.COMMIT : Op.CHARGE;
      new Call(op == Op.CHARGE && reserves && random.nextInt(5) < 2 ? Op.RESERVE : op).send();
    }
    undecided += calls;
    mostUndecided = Math.max(mostUndecided, undecided);
  }

  int undecided() {
    return undecided;
  }

  int mostUndecided() {
    return mostUndecided;
  }

  /** When the last call that had to be resent was decided. */
  long lastLateMs() {
    return lastLateNanos / MS;
  }

  /** Of the decided charges, by the second in which they began. The first second warms up. */
  int worstSecondMs(double quantile) {
    int worst = 0;
    for (List<Integer> waits : waitsMsBySecond.subList(1, waitsMsBySecond.size())) {
      Collections.sort(waits);
      worst = waits.isEmpty() ? worst : Math.max(worst, waits.get((int) (waits.size() * quantile)));
    }
    return worst;
  }

  private final class Call {
    private final int caller = random.nextInt(routers.size());
    private final Position position = new Position(WORKSPACE, random.nextLong(), random.nextLong());
    private final long startNanos = time.nanos();
    private final Request.Decide request;
    private int failures;

    Call(Op op) {
      request =
          new Request.Decide(
              op, "w", "k", AMOUNTS, op == Op.RESERVE ? 1_000 : 0, false, time.wallMillis());
    }

    void send() {
      var attempt = new Attempt();
      time.after(timeoutMs * MS, () -> attempt.fail(0));
      Resender resender = resenders.get(caller);
      switch (way) {
        case SINGLE_ATTEMPT -> routers.get(caller).attempt(request, position, timeoutMs, attempt);
        case JAVA_SEND -> resender.sendRepeatable(request, position, timeoutMs, attempt::answered);
        case HTTP -> intakeOf(caller).offer(new Forwarded(attempt));
        case FORMER_JAVA_CHARGE ->
            sendAsFormerly(time.wallMillis(), time.nanos() + timeoutMs * MS, attempt);
        case JAVA_CHARGE ->
            resender.send(request.firstSentAt(0), position, timeoutMs, attempt::answered);
      }
    }

    /** That client resends after each refusal, with whatever time is left. */
    private void sendAsFormerly(long sinceMs, long deadlineNanos, Attempt attempt) {
      long leftMs = (deadlineNanos - time.nanos()) / MS;
      if (leftMs <= 0) {
        return;
      }
      String key = Long.toHexString(position.keyLow());
      var call =
          new Request.Decide(request.op(), "w", key, AMOUNTS, request.ttlMs(), false, sinceMs);
      routers
          .get(caller)
          .relay(
              call,
              leftMs,
              answer -> {
                if (answer instanceof Answer.Retry refusal) {
                  time.after(
                      refusal.retryAfterMs() * MS,
                      () -> sendAsFormerly(sinceMs, deadlineNanos, attempt));
                } else {
                  attempt.answered(answer);
                }
              });
    }

    private long pauseNanos(long hintMs) {
      double backoffMs = random.nextDouble() * Math.min(1_000, Math.scalb(10.0, failures));
      return retry == Retry.BACKOFF
          ? (long) (Math.max(hintMs, backoffMs) * MS)
          : BEAT_NANOS - time.nanos() % BEAT_NANOS;
    }

    private final class Forwarded extends HttpIntake.Call implements Resender.Listener {
      private final Attempt attempt;

      Forwarded(Attempt attempt) {
        super(RetryingCallers.Call.this.request, HttpIntake.Arrival.PLAIN);
        this.attempt = attempt;
      }

      @Override
      public boolean isAwaited() {
        return !attempt.over;
      }

      @Override
      protected void start(long waitedMs, int patienceMs) {
        resenders.get(caller).forward(request, position, FORWARDED_MS - waitedMs, patienceMs, this);
      }

      @Override
      protected void refuse() {
        attempt.fail(0);
      }

      @Override
      public void ended(Answer answer, boolean resent) {
        intakeOf(caller).ended(this, answer);
        attempt.answered(answer);
      }
    }

    /** An answer that comes after the timeout is not heard. */
    private final class Attempt implements AttemptListener {
      private boolean over;

      @Override
      public void answered(Answer answer) {
        if (answer instanceof Answer.Retry refusal) {
          refusals += over ? 0 : 1;
          fail(refusal.retryAfterMs());
        } else if (!over) {
          over = true;
          undecided--;
          lastLateNanos = failures > 0 ? time.nanos() : lastLateNanos;
          if (!request.settles()) {
            int second = (int) (startNanos / (1_000 * MS));
            waitsMsBySecond.get(second).add((int) ((time.nanos() - startNanos) / MS));
          }
        }
      }

      void fail(long hintMs) {
        if (!over) {
          over = true;
          time.after(pauseNanos(hintMs), Call.this::send);
          failures++;
        }
      }
    }
  }
}
