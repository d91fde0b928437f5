package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.api.Status;
import io.tallyhall.replication.Groups;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A busy range needs a follower that runs only every 2 s, and is quick while it does. */
class StarvedFollowerTest extends ShopOnThreeNodes {
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void theRangeGoesOnAfterOneElection(int nodes) {
    assertThat(allowedInAMinute(nodes)).as("of 1,200 charges").isGreaterThan(1_100);
  }

  private int allowedInAMinute(int nodes) {
    startAmong(nodes, 1);
    expect(put(1_000_000_000), Status.OK);
    keepCharging(0);
    world.runFor(5 * SECOND);
    List<Machine> followers = cluster.machines().stream().filter(this::follows).toList();

    followers.getLast().kill();
    starve(followers.getFirst());
    world.runFor(10 * SECOND);
    leadsMs.clear();
    world.runFor(60 * SECOND);
    return leadsMs.size();
  }

  private boolean follows(Machine machine) {
    return machine.replicas().stream()
        .filter(replica -> replica.group() != Groups.DIRECTORY && !replica.serving())
        .anyMatch(replica -> replica.bounds().contains(Position.home(SHOP)));
  }

  private void starve(Machine machine) {
    world.after(2 * SECOND, machine.pause());
    world.after(2_030 * MILLI, () -> starve(machine));
  }
}
