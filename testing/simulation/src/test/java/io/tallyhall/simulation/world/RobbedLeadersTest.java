package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.ChargingFleet.led;
import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Busy nodes, whose hosts take their time. */
class RobbedLeadersTest {
  private ChargingFleet fleet;
  private World world;
  private List<Machine> machines;
  private Machine victim;

  private void start(int nodes, boolean balance) {
    fleet = new ChargingFleet(Long.getLong("seed", 1), nodes, balance, _ -> {});
    world = fleet.world;
    machines = fleet.cluster.machines();
    victim = machines.get(1);
    fleet.keepCharging(200 * nodes);
    world.runFor(6 * SECOND);
    assertThat(led(victim)).isNotEmpty();
  }

  @AfterEach
  void audit() {
    fleet.assertEachChargeCountedOnce();
  }

  @Test
  void aRobbedLeaderLeavesAtOnceAndReturnsOnlyAfterTheTheft() {
    start(3, true);
    Thief thief = new Thief(world, victim, 0.5, 5 * MILLI);
    long began = world.elapsed();
    world.runUntil(() -> led(victim).isEmpty(), SECOND);
    assertThat(world.elapsed() - began).isLessThan(400 * MILLI);
    assertThat(world.runUntil(() -> !led(victim).isEmpty(), 8 * SECOND)).isFalse();

    thief.leave();
    assertThat(world.runUntil(() -> !led(victim).isEmpty(), 15 * SECOND)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 8})
  void nothingMovesWhenAllAreRobbedAlike(int pieceMillis) {
    start(3, false);
    machines.forEach(machine -> new Thief(world, machine, 0.4, pieceMillis * MILLI));
    world.runFor(SECOND);
    assertThat(fleet.countLeaderChanges(10 * SECOND)).isZero();
  }

  @Test
  void whenAThirdAreRobbedTheirRangesLeaveOnceAndStayAway() {
    start(6, true);
    List<Machine> robbed = List.of(machines.get(1), machines.get(5));
    robbed.forEach(machine -> new Thief(world, machine, 0.5, 5 * MILLI));
    world.runFor(SECOND);
    for (int tenth = 0; tenth < 120; tenth++) {
      assertThat(robbed).allMatch(machine -> led(machine).isEmpty());
      world.runFor(100 * MILLI);
    }
  }

  @Test
  void oneHiccupMovesNothing() {
    start(3, true);
    world.after(100 * MILLI, () -> world.after(30 * MILLI, victim.pause()));
    assertThat(fleet.countLeaderChanges(2 * SECOND)).isZero();
  }

  @Test
  void aNodeThatIsRobbedOnlyWhileItLeadsIsTriedEverLessOften() {
    start(3, true);
    int tries = 0;
    for (long end = world.elapsed() + 30 * SECOND; world.elapsed() < end; tries++) {
      Thief thief = new Thief(world, victim, 0.5, 5 * MILLI);
      assertThat(world.runUntil(() -> led(victim).isEmpty(), 2 * SECOND)).isTrue();
      thief.leave();
      world.runUntil(() -> !led(victim).isEmpty(), end - world.elapsed());
    }
    assertThat(tries).isBetween(2, 3);
  }

  @Test
  void aFrozenLeaderIsReplacedAtOnce() {
    start(3, true);
    List<Long> groups = led(victim).stream().map(view -> view.group()).toList();
    Runnable resume = victim.pause();
    long began = world.elapsed();
    world.runUntil(
        () ->
            machines.stream()
                .filter(machine -> !machine.equals(victim))
                .flatMap(machine -> led(machine).stream().map(view -> view.group()))
                .toList()
                .containsAll(groups),
        SECOND);
    assertThat(world.elapsed() - began).isLessThan(80 * MILLI);
    resume.run();
  }
}
