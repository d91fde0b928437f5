package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopiedLanesTest extends NodesWithLanes {
  @ParameterizedTest
  @ValueSource(ints = {1_000, 1_500, 2_000})
  void aCopyDoesNotTakeThePlaceOfALaneThatGotItsRangesAfterwards(int copiedAfterMs) {
    lanes = 1;
    start(3);
    lanes = 3;
    cluster.machines().forEach(Machine::kill);
    cluster.machines().forEach(Machine::start);
    assertThat(world.runUntil(cluster::isReady, 20 * SECOND)).isTrue();
    world.runFor(copiedAfterMs * MILLI);
    Machine copy = cluster.copyOf(machine(0));
    restart(machine(1));
    restart(machine(2));
    world.runFor(20 * SECOND);
    cluster.network().cut(copy, machine(0));
    cluster.network().cut(machine(0), copy);

    copy.start();
    world.runFor(60 * SECOND);

    assertThat(copy.isReady()).isFalse();
    assertHealthy(3);
  }
}
