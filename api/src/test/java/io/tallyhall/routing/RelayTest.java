package io.tallyhall.routing;

import static io.tallyhall.routing.RoutingFixture.ALLOWED;
import static io.tallyhall.routing.RoutingFixture.charge;
import static io.tallyhall.routing.RoutingFixture.moving;
import static io.tallyhall.routing.RoutingFixture.route;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The router cannot reach "a", which the other nodes still name as the leader. */
class RelayTest {
  private static final Answer ASK_A = moving(0, route(1, "a"));

  private final RoutingFixture stage = RoutingFixture.ledByA();

  @BeforeEach
  void loseTheLeader() {
    stage.responsive.remove("a");
    stage.router.unreachable("a", "no route to host");
  }

  @Test
  void aFollowerPassesTheAttemptOn() {
    stage.pass(1_000);
    stage.attempt("k", 2_000);
    String follower = stage.answerNext(ASK_A).address();

    assertThat(stage.answerNext(ALLOWED))
        .returns(follower, RoutingFixture.Sent::address)
        .returns(new Request.Relay(charge("k")), RoutingFixture.Sent::request);
    assertThat(stage.statuses()).containsExactly(Status.ALLOWED);
  }

  @Test
  void notWhileTheLeaderMayJustHaveDied() {
    stage.attempt("k", 2_000);
    assertThat(turnAway()).noneMatch(Request.Relay.class::isInstance);
  }

  @Test
  void notThroughANodeThatIsReachedWithoutABinaryPort() {
    stage.relays = false;
    stage.pass(1_000);
    stage.attempt("k", 2_000);
    assertThat(turnAway()).noneMatch(Request.Relay.class::isInstance);
  }

  @Test
  void aRelayAsksForNoFurtherRelay() {
    stage.pass(1_000);
    stage.router.relay(charge("k"), 2_000, stage.answers::add);
    assertThat(turnAway()).noneMatch(Request.Relay.class::isInstance);
  }

  @Test
  void aRelayPassesALateAnswerOn() {
    stage.router.learn(route(2, "b"));
    stage.responsive.remove("b");
    stage.router.relay(charge("k"), 10_000, stage.answers::add);
    stage.pass(1_000);
    stage.answerNext(ALLOWED);

    assertThat(stage.statuses()).containsExactly(Status.ALLOWED);
  }

  @Test
  void aLateAnswerThroughARelayIsAllowedForAtItsLeader() {
    stage.pass(1_000);
    stage.attempt("k", 2_000);
    stage.answerNext(ASK_A);
    stage.pass(4_000);
    stage.answerNext(ALLOWED);

    assertThat(stage.router.allowanceMs(charge("k"), charge("k").position())).isGreaterThan(4_000);
  }

  private List<Request> turnAway() {
    List<Request> requests = new ArrayList<>();
    while (!stage.sent.isEmpty()) {
      requests.add(stage.answerNext(ASK_A).request());
    }
    assertThat(stage.statuses()).containsExactly(Status.MOVING);
    return requests;
  }
}
