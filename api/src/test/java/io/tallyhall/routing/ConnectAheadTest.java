package io.tallyhall.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.Route;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectAheadTest {
  private final RoutingFixture fixture = RoutingFixture.ledByA();

  @Test
  void anAnnouncedReplicaIsPingedOnceAndAnAnnouncedLeaderNeedsNoRedirect() {
    announce(new Route(7, Bounds.ALL, 2, 1, "a", List.of("a", "b", "c", "d")));
    announce(new Route(7, Bounds.ALL, 3, 2, "d", List.of("b", "c", "d")));
    fixture.pass(400);
    assertThat(pinged()).containsExactly("d");

    fixture.attempt("key", 100);
    assertThat(fixture.sent.remove().address()).isEqualTo("d");
  }

  @Test
  void onlyABusyClientConnectsToFollowers() {
    fixture.responsive.removeAll(List.of("b", "c"));
    charge(0, 100);
    assertThat(pinged()).isEmpty();

    charge(100, 300);
    assertThat(pinged()).containsExactlyInAnyOrder("b", "c");
  }

  private void charge(int from, int to) {
    for (int i = from; i < to; i++) {
      fixture.attempt("key" + i, 100);
      fixture.answerNext(RoutingFixture.ALLOWED);
    }
    fixture.pass(400);
  }

  private void announce(Route route) {
    fixture.router.answered("a", Router.ANNOUNCEMENT, new Answer.Routes(List.of(route)));
  }

  private List<String> pinged() {
    return fixture.questions.stream().map(RoutingFixture.Sent::address).distinct().toList();
  }
}
