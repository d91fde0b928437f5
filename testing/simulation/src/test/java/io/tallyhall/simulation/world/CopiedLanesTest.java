package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import java.util.ArrayList;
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

  @Test
  void aMovedNodeTakesAVouchIfOnlyOneOfItsLanesHearsANodeThatStayed() {
    lanes = 1;
    callsPerLane = 1e9;
    start(5);
    lanes = 3;
    cluster.machines().forEach(this::restart);
    world.runFor(10 * SECOND);
    List<Machine> moving =
        cluster.machines().stream()
            .filter(it -> it.replicas().stream().anyMatch(view -> view.group() == Groups.DIRECTORY))
            .toList();
    moving.forEach(Machine::kill);
    cluster.move(moving, true);
    List<String> seeds = moving.stream().map(machine -> machine.settings().peer()).toList();
    moving.forEach(machine -> machine.setSeeds(seeds));
    moving.forEach(Machine::start);
    world.runFor(15 * SECOND);

    List<AdminReply> replies = new ArrayList<>();
    for (Machine machine : moving) {
      machine.input(node -> node.admin(new AdminRequest.Vouch(machine.name()), replies::add));
    }
    world.runFor(SECOND);

    assertThat(replies).hasSize(3).allMatch(AdminReply.Vouched.class::isInstance);
    assertThat(world.runUntil(cluster::isReady, 60 * SECOND)).as(cluster::describe).isTrue();
    assertKeysAreKnown();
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
