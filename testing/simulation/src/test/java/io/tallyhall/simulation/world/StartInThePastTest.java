package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.storage.StorageSettings;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After three idle days all nodes restart, and some clocks are two days behind for a while. */
class StartInThePastTest extends ShopOnThreeNodes {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void wrongClocksCostNoKey(int wrong) {
    chargeWithWrongClocks(wrong);
    expect(Decide.lookup(SHOP, "key0"), Status.FOUND);

    passHours(23);
    expect(Decide.lookup(SHOP, "key0"), Status.FOUND);

    passHours(3);
    expect(Decide.lookup(SHOP, "key0"), Status.NOT_FOUND);
  }

  private void passHours(long hours) {
    cluster.skipTime(hours * 3_600 * SECOND);
    world.runFor(15 * 60 * SECOND);
  }

  private void chargeWithWrongClocks(int wrong) {
    storage = StorageSettings.TINY;
    start(1);
    cluster.skipTime(3 * DAY_MS * MILLI);
    world.runFor(60 * SECOND);
    restartWithWrongClocks(wrong);
    // Enough to fill a file, since only files are dropped.
    for (int i = 0; i < 200; i++) {
      expect(Decide.charge(SHOP, "key" + i, tokens(1)), Status.ALLOWED);
    }
    restartWithWrongClocks(0);
    world.runFor(15 * 60 * SECOND);
  }

  private void restartWithWrongClocks(int wrong) {
    cluster.machines().forEach(Machine::kill);
    for (int i = 0; i < 3; i++) {
      cluster.machines().get(i).setClockJump(i < wrong ? -2 * DAY_MS : 0);
    }
    cluster.machines().forEach(Machine::start);
    assertThat(world.runUntil(cluster::isReady, 20 * SECOND)).isTrue();
  }
}
