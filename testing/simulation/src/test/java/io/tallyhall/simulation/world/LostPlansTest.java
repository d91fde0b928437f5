package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.replication.Groups;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Of seven nodes, two that hold the range with the plans are lost. */
class LostPlansTest extends ShopOnThreeNodes {
  @Test
  void everyRangeThatDecidesGivesTheLastDefaultThoughAllNodesHaveRestarted() {
    startAmong(7, 1);
    expect(PlanChange.put(plan("large", 100), true, 0), Status.OK);
    expect(PlanChange.put(plan("small", 10), true, 0), Status.OK);
    cluster.machines().forEach(Machine::kill);
    cluster.machines().forEach(Machine::start);
    assertThat(world.runUntil(cluster::isReady, 20 * SECOND)).isTrue();
    List<Machine> lost = holdersOf(PlanChange.POSITION).subList(0, 2);
    List<String> workspaces =
        IntStream.range(0, 100)
            .mapToObj(i -> "w" + i)
            .filter(name -> !holdersOf(Position.home(name)).containsAll(lost))
            .toList();
    lost.forEach(Machine::kill);

    List<Answer> answers = new ArrayList<>();
    for (String name : workspaces) {
      caller.call(Request.Decide.charge(name, "k", tokens(11)), true, 5_000, answers::add);
    }
    world.runFor(4 * SECOND);

    assertThat(workspaces).isNotEmpty();
    assertThat(answers).hasSameSizeAs(workspaces).allMatch(it -> it.status() == Status.DENIED);
  }

  private List<Machine> holdersOf(Position position) {
    return cluster.machines().stream()
        .filter(
            machine ->
                machine.replicas().stream()
                    .filter(replica -> replica.group() != Groups.DIRECTORY)
                    .map(replica -> replica.bounds())
                    .anyMatch((Bounds bounds) -> bounds != null && bounds.contains(position)))
        .toList();
  }

  private static Plan plan(String name, long size) {
    return Plan.of(name, new PlanLimit("tokens", LimitSpec.of("tokens", PeriodKind.MONTH), size));
  }
}
