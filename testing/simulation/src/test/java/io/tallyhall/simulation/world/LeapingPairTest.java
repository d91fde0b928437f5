package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.replication.Groups;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader and one follower are a majority of their range, but a minority of five nodes. */
class LeapingPairTest extends ShopOnThreeNodes {
  private List<Machine> pair;
  private Machine thirdReplica;

  @BeforeEach
  void startFive() {
    startAmong(5, 1);
    expect(put(1_000_000_000), Status.OK);
    keepCharging(0);
    world.runFor(5 * SECOND);
    List<Machine> followers =
        cluster.machines().stream().filter(m -> hasHome(m) && !m.equals(homeLeader())).toList();
    pair = List.of(homeLeader(), followers.getFirst());
    thirdReplica = followers.getLast();
  }

  @ParameterizedTest
  @CsvSource({"1100, 0", "1100, 5000", "2000, 0", "2000, 700", "2000, 5000", "2900, 5000"})
  void aSharedLeapInACutPutsNoStampAhead(long leapMs, long sinceTheCutMs) {
    Runnable heal = cutOffThePair();
    world.runFor(sinceTheCutMs * MILLI);
    leadsMs.clear();

    pair.forEach(machine -> machine.leap(leapMs));
    world.runFor(10 * SECOND);
    heal.run();
    world.runFor(10 * SECOND);

    assertNoStampWasAhead();
  }

  @Test
  void norDoesOneWhileTheOthersAnswersAreOnTheirWay() {
    others().forEach(machine -> cluster.network().delay(machine, 0, 200 * MILLI));
    leadsMs.clear();

    pair.forEach(machine -> machine.leap(1_500));
    world.runFor(10 * SECOND);

    assertNoStampWasAhead();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyGoOnThroughPausesInTurnAndShortOnesTogether(boolean inACut) {
    if (inACut) {
      cutOffThePair();
    } else {
      loseTheThirdForGood();
    }
    for (Machine machine : pair) {
      world.runFor(5 * SECOND);
      world.after(2_500 * MILLI, machine.pause());
    }
    for (int i = 0; i < 5; i++) {
      world.runFor(3 * SECOND);
      pair.forEach(machine -> world.after(700 * MILLI, machine.pause()));
    }
    world.runFor(5 * SECOND);
    leadsMs.clear();
    world.runFor(10 * SECOND);

    assertNoStampWasAhead();
  }

  @Test
  void inACutTheyGoOn() {
    cutOffThePair();
    leadsMs.clear();
    world.runFor(60 * SECOND);

    assertThat(leadsMs).as("of 1,200 charges").hasSizeGreaterThan(1_190);
    assertNoStampWasAhead();
  }

  @Test
  void aNeededLeaderThatRunsOnlyEveryTwoSecondsGoesOn() {
    thirdReplica.kill();
    starve(pair.getFirst());
    for (int i = 0; i < 5; i++) {
      expect(Decide.charge(SHOP, "slow" + i, tokens(1)), Status.ALLOWED);
    }
    world.runFor(10 * SECOND);
    leadsMs.clear();
    world.runFor(60 * SECOND);

    assertThat(leadsMs).as("of 1,200 charges").hasSizeGreaterThan(1_100);
  }

  @Test
  void oneWhoseRoundTripOutlastsItsWakingHandsOver() {
    loseTheThirdForGood();
    cluster.network().delay(pair.getFirst(), 100 * MILLI, 100 * MILLI);
    starve(pair.getFirst());
    world.runFor(20 * SECOND);
    leadsMs.clear();
    world.runFor(60 * SECOND);

    assertNoStampWasAhead();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void oneClockThatRunsFastInACutPutsNoStampAhead(int fast) {
    cutOffThePair();
    for (int i = 0; i < 400; i++) {
      pair.get(fast).leap(10);
      world.runFor(100 * MILLI);
    }

    assertNoStampWasAhead();
  }

  /** They are most of their range's clocks, and cannot tell this from a plain cut. */
  @Test
  void clocksThatRunFastTogetherInACutMisleadNoOtherAndAreOverruledWhenItEnds() {
    Runnable heal = cutOffThePair();
    for (int i = 0; i < 400; i++) {
      if (i == 200) {
        heal.run();
      } else if (i == 210) {
        leadsMs.clear();
      }
      pair.forEach(machine -> machine.leap(10));
      world.runFor(100 * MILLI);
      assertThat(others())
          .map(machine -> machine.process().node().agreedMillis())
          .allMatch(millis -> millis == null || millis < world.epochMillis() + 1_000);
    }

    assertNoStampWasAhead();
  }

  /** The others still tell the time, but cannot replace it. */
  private void loseTheThirdForGood() {
    others().forEach(machine -> machine.disk().setCapacity(0));
    thirdReplica.kill();
  }

  private void starve(Machine machine) {
    world.after(2 * SECOND, machine.pause());
    world.after(2_030 * MILLI, () -> starve(machine));
  }

  private Runnable cutOffThePair() {
    List<Runnable> repairs = new ArrayList<>();
    for (Machine inside : pair) {
      for (Machine outside : others()) {
        repairs.add(cluster.network().cut(inside, outside));
        repairs.add(cluster.network().cut(outside, inside));
      }
    }
    return () -> repairs.forEach(Runnable::run);
  }

  private List<Machine> others() {
    return cluster.machines().stream().filter(machine -> !pair.contains(machine)).toList();
  }

  private static boolean hasHome(Machine machine) {
    return machine.replicas().stream()
        .filter(replica -> replica.group() != Groups.DIRECTORY)
        .anyMatch(replica -> replica.bounds().contains(Position.home(SHOP)));
  }
}
