package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.replication.Groups;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A busy range needs a follower that runs only every 2 s, and is quick while it does. */
class StarvedFollowerTest extends ShopOnThreeNodes {
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void theRangeGoesOnAfterOneElection(int nodes) {
    assertThat(allowedInAMinute(nodes)).as("of 1,200 charges").isGreaterThan(1_100);
  }

  @Test
  void aSplitWorkspaceEndsItsOverrunHoldsAndAnswersWithinThirteenRoundTrips() {
    start(8);
    expect(new Request.Grant(SHOP, "tokens", "top-up", 500), Status.GRANTED);
    for (int i = 0; i < 8; i++) {
      long ttlMs = 600 + 30 * i;
      expect(Request.Decide.reserve(SHOP, "hold" + i, tokens(100), ttlMs), Status.ALLOWED);
      expect(Request.Decide.report(SHOP, "hold" + i, tokens(150), ttlMs), Status.REPORTED);
    }
    expect(new Request.Grant(SHOP, "tokens", "another", 500), Status.GRANTED);
    List<Machine> followers = cluster.machines().stream().filter(this::follows).toList();
    followers.getLast().kill();
    starve(followers.getFirst());
    world.runFor(8 * SECOND);
    patienceNanos = 13 * 2 * SECOND;

    expect(new Request.Grant(SHOP, "tokens", "a third", 500), Status.GRANTED);
    expect(new Request.ReadUsage(SHOP, null), Status.OK);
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
