package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;

import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Both clocks of a leader leap ahead by so little that it may have been a pause, or a slow answer.
 */
class LeapingLeaderTest extends ShopOnThreeNodes {
  @ParameterizedTest
  @CsvSource({"600, 4, 1900", "1200, 1, 2800", "1200, 1, 3500", "600, 4, 4200"})
  void besideAFarVoterNoStampIsAhead(long roundTripMs, int ways, long leapMs) {
    slowDown(roundTripMs, ways);
    expect(put(1_000_000_000), Status.OK);
    keepCharging(0);
    world.runFor(20 * SECOND);

    leap(homeLeader(), leapMs);

    assertNoStampWasAhead();
  }

  /** Home tells the holders its time, and their leaders' clocks are right. */
  @ParameterizedTest
  @ValueSource(ints = {4, 8})
  void aCensusCarriesThatTimeToNoOtherRange(int ways) {
    start(ways);
    expect(put(1_000_000_000), Status.OK);
    keepCharging(0);
    world.runFor(2 * SECOND);
    Machine home = homeLeader();
    // Otherwise its peers' answers put it right within a millisecond.
    world.after(SECOND, cluster.network().delay(home, 0, 200 * MILLI));
    caller.call(new Request.ReadUsage(SHOP, null), true, FORWARDER_TIMEOUT_MS, _ -> {});
    world.runFor(20 * MILLI);

    leap(home, 1_900);

    assertNoStampWasAhead();
  }

  private void leap(Machine machine, long leapMs) {
    leadsMs.clear();
    machine.leap(leapMs);
    world.after(3 * SECOND, () -> machine.setClockJump(0));
    world.runFor(40 * SECOND);
  }
}
