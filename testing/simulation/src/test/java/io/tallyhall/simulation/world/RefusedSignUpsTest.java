package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import org.junit.jupiter.api.Test;

/** One node's heap has no room for another workspace. */
class RefusedSignUpsTest extends NodesWithLanes {
  @Test
  void statusNamesThatOnceSomebodyIsRefused() {
    start(3);
    for (var lane : requireNonNull(machine(1).process()).nodes()) {
      lane.limitState(lane.stats().state().usedBytes());
    }
    assertHealthy(3);

    var put = new Request.PutLimit("new", "t", LimitSpec.of("t", PeriodKind.YEAR), 10, null, 1);
    assertThat(ask(put)).isEqualTo(Status.BUSY);
    world.runFor(2 * SECOND);

    assertThat(status().state()).isEqualTo("degraded");
    assertThat(status().risks()).singleElement().asString().contains("refused new workspaces");
  }
}
