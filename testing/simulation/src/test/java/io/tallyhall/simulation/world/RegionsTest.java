package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingInt;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One cluster whose three zones are regions. */
class RegionsTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void afterARegionsLossNoNodeIsSlowAndBothOthersLead(int lost) {
    var fleet =
        new ChargingFleet(
            Long.getLong("seed", 1) * 3 + lost,
            9,
            true,
            network -> {
              network.setDistance("zone0", "zone1", 30 * MILLI);
              network.setDistance("zone1", "zone2", 60 * MILLI);
              network.setDistance("zone0", "zone2", 80 * MILLI);
            });
    fleet.keepCharging(150);
    fleet.world.runFor(10 * SECOND);
    List<Machine> machines = fleet.cluster.machines();
    assertThat(machines).noneMatch(ChargingFleet::callsItselfSlow);

    machines.stream().filter(it -> zoneOf(it).equals("zone" + lost)).forEach(Machine::cutPower);
    List<Machine> left = machines.stream().filter(it -> it.process() != null).toList();
    for (int second = 0; second < 15; second++) {
      fleet.world.runFor(SECOND);
      assertThat(left).noneMatch(ChargingFleet::callsItselfSlow);
    }

    Map<String, Integer> led =
        left.stream()
            .collect(
                groupingBy(RegionsTest::zoneOf, summingInt(it -> ChargingFleet.led(it).size())));
    int ranges = led.values().stream().mapToInt(count -> count).sum();
    assertThat(led.values()).hasSize(2).allMatch(count -> 3 * count <= 2 * ranges);
    fleet.assertEachChargeCountedOnce();
  }

  private static String zoneOf(Machine machine) {
    return machine.settings().zone();
  }
}
