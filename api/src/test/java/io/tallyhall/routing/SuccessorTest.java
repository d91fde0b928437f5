package io.tallyhall.routing;

import static io.tallyhall.routing.RoutingFixture.ALLOWED;
import static io.tallyhall.routing.RoutingFixture.busy;
import static io.tallyhall.routing.RoutingFixture.charge;
import static io.tallyhall.routing.RoutingFixture.route;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Route;
import io.tallyhall.api.Status;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What becomes of the attempts that a leader still owes when it is replaced. */
class SuccessorTest {
  private final RoutingFixture client = RoutingFixture.ledByA();

  @Test
  void aCallGoesToTheSuccessorAtOnceAndStaysInDoubt() {
    client.call("k", 100);
    client.sent.clear();

    announce("b", route(2, "b"));
    client.pass(0);

    assertThat(client.sent).extracting(RoutingFixture.Sent::address).containsExactly("b");
    client.keepAnswering(busy(5), 150);
    assertThat(client.statuses()).containsExactly(Status.UNKNOWN);
  }

  @Test
  void theFormerLeadersAnswerIsNoLongerAwaited() {
    client.attempt("k", 100);
    client.attempt("k", 100);

    announce("c", route(2, "b"));
    client.answerNext(ALLOWED);

    assertThat(client.statuses()).containsExactly(Status.UNKNOWN, Status.UNKNOWN);
  }

  @Test
  void aLeaderThatNamesItsSuccessorKeepsItsAttemptsUntilThatOneSpeaks() {
    client.router.relay(charge("k"), 100, client.answers::add);

    announce("a", route(2, "b"));
    assertThat(client.answers).isEmpty();
    announce("b", route(2, "b"));

    assertThat(client.statuses()).containsExactly(Status.UNKNOWN);
  }

  @Test
  void aFormerLeadersLateAnnouncementTakesNothingAway() {
    client.router.learn(route(3, "a"));
    client.attempt("k", 100);

    announce("b", route(2, "b"));

    assertThat(client.answers).isEmpty();
  }

  private void announce(String from, Route route) {
    client.router.answered(from, Router.ANNOUNCEMENT, new Answer.Routes(List.of(route)));
  }
}
