package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** When a node counts as unready or down. */
class ReportedHealthTest extends ShopOnThreeNodes {
  /** The first cut makes its replicas wait longer for their leaders. */
  @Test
  void aNodeThatIsCutOffAgainIsSoonUnready() {
    start(1);
    Machine flapping = cluster.machines().get(1);
    Runnable reconnect = cluster.isolate(flapping);
    world.runFor(4 * SECOND);
    reconnect.run();
    world.runFor(1_500 * MILLI);
    assertThat(flapping.isReady()).isTrue();

    cluster.isolate(flapping);
    world.runFor(4_200 * MILLI);

    assertThat(flapping.isReady()).isFalse();
  }

  @Test
  void aNodeThatRanBetweenTwoLooksOfTheCheckHasOnlyJustGoneDown() {
    start(1);
    Machine brief = cluster.machines().get(1);
    StatusCheck check = StatusCheck.start(world, cluster);
    brief.cutPower();
    world.runFor(10 * SECOND + MILLI);
    brief.start();
    world.runFor(198 * MILLI);
    brief.cutPower();

    world.runFor(4 * SECOND);
    assertThat(check.demandsANodeDown()).isFalse();
    world.runFor(2 * SECOND);
    assertThat(check.demandsANodeDown()).isTrue();
  }

  @Test
  void nodesThatAreFarApartStayReady() {
    slowDown(3_000, 1);
    List<Machine> running = cluster.machines().subList(0, 2);

    assertThat(world.runUntil(() -> !running.stream().allMatch(Machine::isReady), 20 * SECOND))
        .isFalse();
  }
}
