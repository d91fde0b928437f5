package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBrokenLinkBetweenIdleReplicasIsNamed(boolean bothWays) {
    start(1);
    world.runFor(20 * SECOND);
    List<Machine> ends =
        cluster.machines().stream()
            .filter(machine -> !machine.name().equals(status().directoryLeader()))
            .toList();
    Runnable there = cluster.network().cut(ends.getFirst(), ends.getLast());
    Runnable back = bothWays ? cluster.network().cut(ends.getLast(), ends.getFirst()) : () -> {};

    for (int look = 0; look < 4; look++) {
      world.runFor(5 * SECOND);
      assertThat(status().state()).isNotEqualTo("healthy");
      assertThat(status().risks())
          .anyMatch(
              risk -> risk.startsWith(ends.getFirst().name() + " and " + ends.getLast().name()));
    }

    there.run();
    back.run();
    world.runFor(10 * SECOND);
    assertThat(status().state()).isEqualTo("healthy");
  }

  @Test
  void nodesThatAreFarApartStayReady() {
    slowDown(3_000, 1);
    List<Machine> running = cluster.machines().subList(0, 2);

    assertThat(world.runUntil(() -> !running.stream().allMatch(Machine::isReady), 20 * SECOND))
        .isFalse();
  }

  private AdminReply.Health status() {
    List<AdminReply> replies = new ArrayList<>();
    cluster
        .machines()
        .getFirst()
        .input(node -> node.admin(new AdminRequest.ReadStatus(), replies::add));
    assertThat(world.runUntil(() -> !replies.isEmpty(), 10 * SECOND)).isTrue();
    return (AdminReply.Health) replies.getFirst();
  }
}
