package io.tallyhall.routing;

import static io.tallyhall.routing.RoutingFixture.NODES;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Route;
import io.tallyhall.api.Status;
import io.tallyhall.routing.RoutingFixture.Sent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Many tries at few keys meet small windows, new leaders, broken connections and late answers, in a
 * random order. Whatever the router joins, keeps or withdraws, each try must get one true answer.
 */
class RandomInterleavingsTest {
  private static final int SEEDS = Integer.getInteger("seeds", 300);
  private static final int STEPS = 600;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachTryGetsOneAnswerThatWasTrueWhileItWaited(boolean nodesTakePolls) {
    for (int seed = 0; seed < SEEDS; seed++) {
      try {
        new Run(seed, nodesTakePolls).play();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  /** What the cluster knows of a key. A hold's expiry says when the node looked at it. */
  private record Decision(Request.Decide first, long number) {}

  /** A replica has said at that time that the hold with that expiry still stands. */
  private record Confirmed(String node, long expiresAtMs, long at) {}

  private record Reply(Sent to, Answer answer) {}

  private static final class Try {
    final Request.Decide request;
    final long beganAt;
    @Nullable Answer answer;
    boolean mayHaveActed;

    Try(Request.Decide request, long beganAt) {
      this.request = request;
      this.beganAt = beganAt;
    }
  }

  private static final class Run {
    final RoutingFixture client = RoutingFixture.ledByA();
    final SplittableRandom random;
    final Map<Request, Try> tries = new IdentityHashMap<>();
    final Map<String, Decision> decisions = new HashMap<>();
    final Map<String, Integer> freshAnswers = new HashMap<>();
    final List<Confirmed> confirmations = new ArrayList<>();
    final List<Sent> arriving = new ArrayList<>();
    final List<Sent> orphans = new ArrayList<>();
    final List<Reply> returning = new ArrayList<>();
    final int sloth;
    long events;
    long term = 1;
    int step;

    Run(long seed, boolean nodesTakePolls) {
      random = new SplittableRandom(seed);
      client.confirming.addAll(nodesTakePolls ? NODES : List.of());
      sloth = 2 << random.nextInt(7);
      NODES.forEach(node -> client.router.resizeWindow(node, 1 + random.nextInt(4)));
    }

    void play() {
      for (; step < STEPS; step++) {
        act();
        collectSent();
      }
      for (int round = 0; round < 200; round++) {
        collectSent();
        while (!arriving.isEmpty() || !returning.isEmpty() || !orphans.isEmpty()) {
          serve();
          deliver();
          serveAnOrphan();
          collectSent();
        }
        client.pass(25);
      }
      assertThat(tries.values()).allMatch(it -> it.answer != null, "is answered");
      assertThat(client.router).extracting("inFlight").isEqualTo(0);
    }

    void act() {
      int draw = random.nextInt(100);
      String node = NODES.get(random.nextInt(NODES.size()));
      if (draw < 35) {
        begin();
      } else if (draw < 55) {
        serve();
      } else if (draw < 75) {
        deliver();
      } else if (draw < 90) {
        client.pass(random.nextInt(sloth));
      } else if (draw < 93) {
        client.router.resizeWindow(node, 1 + random.nextInt(4));
      } else if (draw < 95) {
        client.router.answered(node, Router.ANNOUNCEMENT, new Answer.Routes(List.of(anyRoute())));
      } else if (draw < 96) {
        arriving.removeIf(sent -> sent.address().equals(node) && orphans.add(sent));
        returning.removeIf(reply -> reply.to().address().equals(node));
        client.router.broken(node);
      } else if (draw < 98) {
        serveAnOrphan();
      } else if (!client.responsive.remove(node)) {
        client.responsive.add(node);
      }
    }

    Route anyRoute() {
      term += random.nextInt(2);
      return RoutingFixture.route(term - random.nextInt(2), NODES.get(random.nextInt(3)));
    }

    void begin() {
      int number = step / 40 + random.nextInt(4);
      Amounts amounts = Amounts.of("tokens", random.nextInt(8) == 0 ? 2 : 1);
      Request.Decide request =
          (number % 2 == 0) == (random.nextInt(12) > 0)
              ? Request.Decide.charge("quillbyte", "k" + number, amounts)
              : Request.Decide.reserve("quillbyte", "k" + number, amounts, 1_000);
      request = request.firstSentAt(client.wallMillis() - random.nextInt(50));
      request = random.nextInt(12) == 0 ? request.asFinishOnly() : request;
      Try one = new Try(request, ++events);
      tries.put(request, one);
      long timeoutMs = 1 + random.nextInt(200);
      long latestNanos = client.nanos() + timeoutMs * 1_000_000 + 2 * Router.SWEEP_NANOS;
      Consumer<Answer> ended =
          answer -> {
            assertThat(client.nanos()).as("a call's end").isLessThanOrEqualTo(latestNanos);
            end(one, answer);
          };
      Position position = request.position();
      switch (random.nextInt(6)) {
        case 0 -> client.router.attemptForCall(request, position, timeoutMs, 0, it -> end(one, it));
        case 1 -> client.resender.send(request, position, timeoutMs, ended);
        case 2, 3 -> client.resender.sendRepeatable(request, position, timeoutMs, ended);
        default -> client.router.attempt(request, position, timeoutMs, it -> end(one, it));
      }
    }

    void collectSent() {
      for (Sent sent; (sent = client.sent.poll()) != null; ) {
        arriving.add(sent);
      }
    }

    void serve() {
      if (arriving.isEmpty()) {
        return;
      }
      Sent sent = arriving.remove(random.nextInt(arriving.size()));
      Answer answer =
          switch (step < STEPS ? random.nextInt(12) : -1) {
            case 0 -> RoutingFixture.busy(5);
            case 1 -> RoutingFixture.moving(0, anyRoute());
            case 2 -> {
              orphans.add(sent);
              yield Router.unknown("its leader fell");
            }
            default -> decide(sent);
          };
      returning.add(new Reply(sent, answer));
    }

    void serveAnOrphan() {
      if (!orphans.isEmpty()) {
        decide(orphans.remove(random.nextInt(orphans.size())));
      }
    }

    void deliver() {
      if (!returning.isEmpty()) {
        Reply reply = returning.remove(random.nextInt(returning.size()));
        client.answer(reply.to(), reply.answer());
      }
    }

    Answer confirm(String node, Request.ConfirmHold asked) {
      if (random.nextInt(4) == 0) {
        return new Answer.Refused(Status.NOT_FOUND, "ask the leader");
      }
      confirmations.add(new Confirmed(node, asked.expiresAtMs(), ++events));
      return new Answer.Confirmation(NODES.indexOf(node), 1, 2);
    }

    boolean isConfirmedSince(long began, long expiresAtMs) {
      return confirmations.stream()
              .filter(it -> it.at() > began && it.expiresAtMs() == expiresAtMs)
              .map(Confirmed::node)
              .distinct()
              .count()
          >= 2;
    }

    Answer decide(Sent sent) {
      if (sent.request() instanceof Request.ConfirmHold asked) {
        return confirm(sent.address(), asked);
      }
      Request request = sent.request() instanceof Request.Relay it ? it.request() : sent.request();
      Try one = requireNonNull(tries.get(request));
      assertThat(one.answer == null || !isRefusal(one.answer)).as("acts after a refusal").isTrue();
      one.mayHaveActed = true;
      Decision known =
          decisions.putIfAbsent(one.request.key(), new Decision(one.request, ++events));
      Decision decision = known != null ? known : new Decision(one.request, events);
      if (decision.first().finishOnly()) {
        return new Answer.Closed(Status.VOIDED, known != null);
      } else if (!matches(decision, one.request)) {
        return new Answer.Refused(Status.MISMATCH, "mismatch");
      }
      boolean holds = one.request.op() == Op.RESERVE;
      return new Answer.Allowed(
          decision.number(),
          holds ? new Answer.HoldView(HoldState.OPEN, events) : null,
          known != null);
    }

    void end(Try one, Answer answer) {
      assertThat(one.answer).as("an earlier answer").isNull();
      one.answer = answer;
      Decision decision = decisions.get(one.request.key());
      if (answer instanceof Answer.Retry) {
        assertThat(isRefusal(answer) && one.mayHaveActed).as("is refused after acting").isFalse();
      } else if (decision == null) {
        throw new AssertionError(answer + " for an undecided key");
      } else if (answer instanceof Answer.Allowed allowed) {
        assertThat(allowed.decidedAtMs()).isEqualTo(decision.number());
        assertThat(matches(decision, one.request)).as("is for this request").isTrue();
        if (allowed.hold() != null
            && !isConfirmedSince(one.beganAt, allowed.hold().expiresAtMs())) {
          assertThat(allowed.hold().expiresAtMs()).as("the hold's age").isGreaterThan(one.beganAt);
        }
        if (!allowed.replayed()) {
          assertThat(freshAnswers.merge(one.request.key(), 1, Integer::sum)).isOne();
        }
      } else {
        assertThat(answer.status() == Status.VOIDED).isEqualTo(decision.first().finishOnly());
        assertThat(answer.status() == Status.MISMATCH && matches(decision, one.request)).isFalse();
      }
      if (step < STEPS && random.nextInt(6) == 0) {
        begin();
      }
    }

    static boolean matches(Decision decision, Request.Decide request) {
      return decision.first().op() == request.op()
          && decision.first().amounts().equals(request.amounts());
    }

    static boolean isRefusal(Answer answer) {
      return answer.status() == Status.BUSY || answer.status() == Status.MOVING;
    }
  }
}
