package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.replication.ReplicaView;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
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

  @Test
  void aNodeMovesUnaidedWhileOneOfItsReplicasVotesInTwoLanes() {
    lanes = 1;
    start(3);
    lanes = 2;
    cluster.machines().forEach(Machine::kill);
    cluster.machines().forEach(Machine::start);
    for (int ms = 0; ms < 20_000 && changingLanes().isEmpty(); ms++) {
      world.runFor(MILLI);
    }
    Machine mover = changingLanes().orElseThrow();
    List<Runnable> heals = cluster.machines().stream().map(cluster::isolate).toList();
    world.runFor(100 * MILLI);
    cluster.machines().forEach(Machine::cutPower);
    heals.forEach(Runnable::run);
    cluster.move(List.of(mover), true);

    cluster.machines().forEach(Machine::start);

    assertThat(world.runUntil(cluster::isReady, 60 * SECOND)).isTrue();
    assertHealthy(3);
  }

  private Optional<Machine> changingLanes() {
    return cluster.machines().stream()
        .filter(
            machine ->
                machine.replicas().stream()
                    .map(ReplicaView::voters)
                    .anyMatch(
                        voters ->
                            voters.stream().filter(id -> machine.isAmong(List.of(id))).count() > 1))
        .findFirst();
  }
}
