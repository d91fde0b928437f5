package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;

import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A workspace with credit has long needed a node that is 3 s away when its holds expire. */
class SlowExpiriesTest extends ShopOnThreeNodes {
  private static final long ROUND_TRIP = 3 * SECOND;
  private static final long TTL_MS = 120_000;

  @Test
  void inOneRangeAGrantTakesAtMostThirteenRoundTrips() {
    grantOnceHoldsHaveExpired(1);
  }

  @Test
  @ExpectedToFail(
      value = "each census and each turn of ends takes several round trips",
      withExceptions = AssertionError.class)
  void inEightItTakesNoMore() {
    grantOnceHoldsHaveExpired(8);
  }

  private void grantOnceHoldsHaveExpired(int ways) {
    start(ways);
    expect(put(100_000), Status.OK);
    expect(grant("first"), Status.GRANTED);
    for (int i = 0; i < 16; i++) {
      expect(Request.Decide.reserve(SHOP, "hold" + i, tokens(100), TTL_MS), Status.ALLOWED);
    }
    expect(grant("second"), Status.GRANTED);
    cluster.network().delay(cluster.machines().get(1), 0, ROUND_TRIP);
    cluster.machines().get(2).kill();
    world.runFor(60 * SECOND);
    patienceNanos = 60 * SECOND;
    long readAt = world.nanos();
    expect(new Request.ReadUsage(SHOP, null), Status.OK);
    world.runFor(TTL_MS * MILLI - 60 * SECOND - (world.nanos() - readAt));
    patienceNanos = 13 * ROUND_TRIP;

    expect(grant("third"), Status.GRANTED);
  }

  private static Request grant(String key) {
    return new Request.Grant(SHOP, "tokens", key, 500);
  }
}
