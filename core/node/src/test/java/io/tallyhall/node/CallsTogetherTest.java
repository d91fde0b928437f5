package io.tallyhall.node;

import static io.tallyhall.node.MemoryCluster.WORKSPACE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.range.leader.RangeAttempt;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Calls that an I/O thread hands over at once are answered as each would be alone. */
class CallsTogetherTest {
  private static final int HOLDS = 150;
  private static final Amounts ONE = Amounts.of("tokens", 1);

  private final MemoryCluster cluster = MemoryCluster.found(List.of("a", "b", "c"), 1);

  CallsTogetherTest() throws IOException {}

  @Test
  void eachPollGetsTheAnswerAboutItsOwnHoldAndRange() {
    cluster.lead("a");
    List<Request> reserves =
        IntStream.range(0, HOLDS)
            .<Request>mapToObj(i -> Request.Decide.reserve(WORKSPACE, "k" + i, ONE, 60_000))
            .toList();
    List<Answer> held = sendTogether("a", reserves);
    sendTogether(
        "a",
        IntStream.range(0, HOLDS)
            .filter(i -> i % 3 == 0)
            .<Request>mapToObj(i -> Request.Decide.release(WORKSPACE, "k" + i))
            .toList());
    long range =
        ((Answer.Routes) sendTogether("a", List.of(findRoutes())).getFirst())
            .routes()
            .getFirst()
            .range();

    List<Request> polls = new ArrayList<>();
    List<Status> expected = new ArrayList<>();
    for (int i = 0; i < HOLDS; i++) {
      long expiresAtMs = requireNonNull(((Answer.Allowed) held.get(i)).hold()).expiresAtMs();
      boolean asksAnotherRange = i == 100;
      boolean namesAnotherExpiry = i % 7 == 0;
      polls.add(
          new Request.ConfirmHold(
              WORKSPACE,
              reserves.get(i).position(),
              range + (asksAnotherRange ? 1 : 0),
              expiresAtMs + (namesAnotherExpiry ? 1 : 0)));
      expected.add(
          i % 3 == 0 || asksAnotherRange || namesAnotherExpiry ? Status.NOT_FOUND : Status.OK);
    }

    for (String node : List.of("a", "b")) {
      assertThat(sendTogether(node, polls)).map(Answer::status).isEqualTo(expected);
    }
  }

  @Test
  void callsForALeaderAndForAnyNodeMayBeMixed() {
    cluster.lead("a");
    Request first = Request.Decide.charge(WORKSPACE, "first", ONE);
    Request poll = new Request.ConfirmHold(WORKSPACE, first.position(), 0, 1);
    List<Request> calls =
        List.of(
            first, first, findRoutes(), Request.Decide.charge(WORKSPACE, "next", ONE), poll, first);

    List<Answer> answers = sendTogether("a", calls);

    assertThat(answers)
        .map(Answer::status)
        .containsExactly(
            Status.ALLOWED,
            Status.ALLOWED,
            Status.OK,
            Status.ALLOWED,
            Status.NOT_FOUND,
            Status.ALLOWED);
    assertThat(answers)
        .map(Answer::replayed)
        .containsExactly(false, true, false, false, false, true);
    assertThat(sendTogether("b", calls))
        .map(Answer::status)
        .containsExactly(
            Status.MOVING,
            Status.MOVING,
            Status.OK,
            Status.MOVING,
            Status.NOT_FOUND,
            Status.MOVING);
  }

  private static Request findRoutes() {
    return new Request.FindRoutes(Position.home(WORKSPACE));
  }

  private List<Answer> sendTogether(String node, List<Request> requests) {
    List<List<Answer>> answers = new ArrayList<>();
    RangeAttempt[] calls = new RangeAttempt[requests.size()];
    for (int i = 0; i < calls.length; i++) {
      Request request = requests.get(i);
      answers.add(new ArrayList<>());
      calls[i] = RangeAttempt.of(request, request.position(), Long.MAX_VALUE, answers.get(i)::add);
    }
    cluster.node(node).attempt(calls);
    cluster.run(200);
    assertThat(answers).allSatisfy(own -> assertThat(own).hasSize(1));
    return answers.stream().map(List::getFirst).toList();
  }
}
