package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Request;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes use only as many lanes as their load needs. */
class PackedLanesTest extends NodesWithLanes {
  private static final int LIGHT = 40;
  private static final int HEAVY = 800;

  private int sent;

  @BeforeEach
  void openALaneForFewCalls() {
    lanes = 3;
    callsPerLane = 200;
  }

  @Test
  void aLightLoadIsPackedAHeavyOneIsSpreadAndTheNextLullMustLastLonger() {
    start(3);
    load(LIGHT, 12);
    assertThat(lanesInUse()).as(cluster::describe).containsOnly(1L);

    load(HEAVY, 3);
    assertThat(lanesInUse()).as(cluster::describe).containsOnly(3L);
    load(HEAVY, 9);
    assertThat(lanesInUse()).as(cluster::describe).containsOnly(3L);

    load(LIGHT, 15);
    assertThat(lanesInUse()).containsOnly(3L);
    load(LIGHT, 25);
    assertThat(lanesInUse()).as(cluster::describe).containsOnly(1L);
    assertKeysAreKnown();
  }

  @Test
  void packedNodesStayPackedThroughARestartAndARiseThatOneLaneCarries() {
    start(3);
    load(LIGHT, 12);
    restart(machine(1));

    for (int second = 0; second < 20; second++) {
      load(150, 1);
      assertThat(lanesInUse()).as(cluster::describe).containsOnly(1L);
    }
  }

  @Test
  void nodesOfUnlikeSizesPackToo() {
    lanesOfFounders = List.of(1, 2, 4);
    start(3);

    load(LIGHT, 25);

    assertThat(lanesInUse()).as(cluster::describe).containsOnly(1L);
    assertHealthy(3);
  }

  @Test
  void aWorkspaceInAnyLaneGetsTheServersThatWereOrderedAndKeepsThem() {
    lanes = 2;
    start(3);
    cluster.addMachine().start();
    cluster.addMachine().start();
    assertThat(world.runUntil(cluster::isReady, 20 * SECOND)).isTrue();
    world.runFor(6 * SECOND);
    List<String> workspaces = List.of("w0", "w1", "w2", "w3", "w4");

    workspaces.forEach(
        name -> admin(new AdminRequest.Split(name, 5, null, 0, 5), AdminReply.Ranges.class));
    load(LIGHT, 20);

    for (String name : workspaces) {
      assertThat(admin(new AdminRequest.ListRanges(name), AdminReply.Ranges.class).ranges())
          .map(AdminReply.RangeInfo::leader)
          .as(name)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void aSingleClusterMovesNothing() {
    start(1);

    load(LIGHT, 15);

    assertThat(lanesInUse()).containsOnly(3L);
  }

  private void load(int callsPerSecond, int seconds) {
    for (int i = 0; i < callsPerSecond * seconds; i++) {
      var charge = Request.Decide.charge("w" + i % WORKSPACES, "k" + sent++, Amounts.of("t", 0));
      caller.call(charge.firstSentAt(world.epochMillis()), true, 5_000, _ -> {});
      world.runFor(SECOND / callsPerSecond);
    }
  }

  private List<Long> lanesInUse() {
    return cluster.machines().stream()
        .map(
            machine ->
                IntStream.range(0, machine.process().nodes().size())
                    .filter(lane -> !machine.replicasIn(lane).isEmpty())
                    .count())
        .toList();
  }
}
