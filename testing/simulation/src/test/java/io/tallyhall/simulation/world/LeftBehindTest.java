package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.platform.fake.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes that an adoption or a copy has left behind. */
class LeftBehindTest extends NodesWithLanes {
  @Test
  void aFolderFromBeforeAnAdoptionLetsNoNewNodeIntoItsCluster() {
    lanes = 1;
    start(3);
    machine(0).kill();
    MemoryDisk old = machine(0).disk().copy();
    cluster.stopAndAdopt();
    cluster.machines().forEach(Machine::start);
    assertThat(world.runUntil(cluster::isReady, 60 * SECOND)).isTrue();
    machine(0).cutPower();
    machine(0).replaceDisk(old);
    machine(0).start();
    world.runFor(2 * SECOND);

    Machine joiner = cluster.addMachine();
    Runnable healFirst = cluster.network().cut(joiner, machine(1));
    Runnable healSecond = cluster.network().cut(joiner, machine(2));
    joiner.start();
    world.runFor(25 * SECOND);
    healFirst.run();
    healSecond.run();

    assertThat(world.runUntil(joiner::isReady, 60 * SECOND)).as(cluster::describe).isTrue();
  }

  @Test
  void aNodeThatIsNotHeardLearnsAtOnceThatItsCopyHasTakenItsPlace() {
    lanes = 1;
    start(3);
    Machine original = machine(0);
    Machine copy = cluster.copyOf(original);
    for (Machine other : List.of(machine(1), machine(2), copy)) {
      cluster.network().cut(original, other);
    }
    cluster.network().cut(copy, original);
    world.runFor(4 * SECOND);

    copy.start();

    assertThatThrownBy(() -> world.runFor(15 * SECOND))
        .hasMessageContaining("n1 stopped")
        .hasMessageContaining("another node has taken the place of n1");
  }
}
