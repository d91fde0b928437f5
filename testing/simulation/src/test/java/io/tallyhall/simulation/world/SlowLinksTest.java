package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One of three nodes is dead and another far away. The caller is as patient as a forwarder. */
class SlowLinksTest extends ShopOnThreeNodes {
  private static final long HOUR_MS = 3_600_000;

  @ParameterizedTest
  @CsvSource({"300, 4", "1100, 1", "1100, 4", "2000, 4", "3000, 1", "3000, 4"})
  void everyKindOfCallIsDecided(long roundTripMs, int ways) {
    slowDown(roundTripMs, ways);

    expect(new Request.ReadUsage(SHOP, null), Status.OK);
    for (String key : List.of("a", "b", "c")) {
      expect(Decide.reserve(SHOP, key, tokens(300), HOUR_MS), Status.ALLOWED);
    }
    expect(Decide.extend(SHOP, "a", 2 * HOUR_MS), Status.EXTENDED);
    expect(Decide.check(SHOP, tokens(100)), Status.ALLOWED);
    for (String key : List.of("d", "e", "f")) {
      world.runFor(patienceNanos);
      expect(Decide.charge(SHOP, key, tokens(101)), Status.DENIED);
    }
    expect(Decide.commit(SHOP, "b", tokens(500)), Status.COMMITTED);
    expect(new Request.Grant(SHOP, "tokens", "gift", 1_000), Status.GRANTED);
    expect(put(5), Status.OK);
  }

  @ParameterizedTest
  @CsvSource({"1100, 1", "3000, 1", "1100, 4", "3000, 4"})
  void soAreChangesAndDenialsWhileHoldsKeepExpiring(long roundTripMs, int ways) {
    slowDown(roundTripMs, ways);
    expect(new Request.ReadUsage(SHOP, null), Status.OK);
    abandonHolds(0);
    world.runFor(30 * SECOND);

    expect(new Request.ReadUsage(SHOP, null), Status.OK);
    expect(put(2_000), Status.OK);
    expect(Decide.charge(SHOP, "large", tokens(2_001)), Status.DENIED);
  }

  /** Two confirm the time and write the log. A census doubles that. */
  @ParameterizedTest
  @CsvSource({"1100, 1, 2", "3000, 1, 2", "1100, 4, 4", "3000, 4, 4"})
  void theFirstReadTakesNoMoreRoundTripsThanAnyOther(long roundTripMs, int ways, int roundTrips) {
    slowDown(roundTripMs, ways);
    List<Answer> answers = new ArrayList<>();

    caller.call(
        new Request.ReadUsage(SHOP, null), true, roundTrips * roundTripMs + 1_000, answers::add);

    world.runUntil(() -> !answers.isEmpty(), patienceNanos);
    assertThat(answers).extracting(Answer::status).containsExactly(Status.OK);
  }

  /**
   * It learns the delay from the late answer to its first call. A read takes 2 or 6 round trips.
   */
  @ParameterizedTest
  @CsvSource({"1, 2", "4, 6"})
  void aForwarderLosesTheTimeOfOneCall(int ways, int roundTrips) {
    slowDown(3_000, ways);
    patienceNanos = 2 * roundTrips * 3 * SECOND + SECOND;

    expect(new Request.ReadUsage(SHOP, null), Status.OK);
  }

  @Test
  void aRangeThatIsBusyWhenItsNearVoterDiesLosesNoMoreTime() {
    assertThat(firstAnswerAfterADeath(1, 2)).isLessThanOrEqualTo(13 * SECOND);
  }

  /** A pre-vote, a vote and a first commit. Each of a forwarder's two steps may be 2 s late. */
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0", "2, 1"})
  void oneWhoseLeaderDiesLosesThreeRoundTripsMore(int far, int leader) {
    assertThat(firstAnswerAfterADeath(far, leader)).isLessThanOrEqualTo((13 + 9 + 4) * SECOND);
  }

  private long firstAnswerAfterADeath(int far, int dead) {
    start(1);
    abandonHolds(0);
    cluster.network().delay(cluster.machines().get(far), 0, 3 * SECOND);
    world.runFor(20 * SECOND);
    cluster.machines().get(dead).kill();
    long diedAt = world.elapsed();
    patienceNanos = 120 * SECOND;

    expect(new Request.ReadUsage(SHOP, null), Status.OK);
    return world.elapsed() - diedAt;
  }

  private void abandonHolds(int number) {
    Request reserve = Decide.reserve(SHOP, "abandoned" + number, tokens(1), 20_000);
    caller.call(reserve, true, FORWARDER_TIMEOUT_MS, _ -> {});
    world.after(500 * MILLI, () -> abandonHolds(number + 1));
  }
}
