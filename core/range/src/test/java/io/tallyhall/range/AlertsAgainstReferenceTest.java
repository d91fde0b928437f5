package io.tallyhall.range;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.range.reference.AlertHistories;
import io.tallyhall.range.reference.DueAlerts;
import io.tallyhall.range.reference.Ingredient;
import io.tallyhall.range.reference.Reference;
import io.tallyhall.range.reference.Shrinker;
import io.tallyhall.range.reference.Step;
import io.tallyhall.range.reference.Stories;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random histories raise the alerts that the reference says, each under an id of its own. The
 * properties are those of {@link AgainstReferenceTest}.
 */
class AlertsAgainstReferenceTest {
  private static final int HISTORIES = Integer.getInteger("histories", 200);
  private static final long FIRST_SEED = Long.getLong("firstSeed", 1);
  private static final int STORIES = Integer.getInteger("stories", 3);

  /** Longer than the gap between two censuses of an idle workspace, and the sending. */
  private static final long LAST_ALERT_MS = 12_000;

  @Test
  void theMixAgrees() {
    compare(mix(), 1, 1);
  }

  /** Then even a period without work sends {@code low_balance}. */
  @Test
  void soDoesItWhereSizesAreBelowTheAlert() {
    compare(mix(), 1, 8);
  }

  /** The same history is played again in the same month. A month would follow an anchor. */
  @Test
  void aPurgedWorkspaceGetsNewIds() {
    Set<Ingredient> mix = mix();
    mix.remove(Ingredient.ANCHORS);
    compare(mix, 2, 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        change to plan [tokens 0/1h at 100]; grant g1 500 on tokens expires never
        reserve k1 500 until 01:40; wait until 01:10; grant g2 1000 on tokens expires 01:30
        charge k2 400; wait until 02:10, DOWN
        """,
        """
        change to plan [users 1500/1h each soft]; charge k1 100 by ann
        replace users 1100/1h each at 30; override users for ann with 300; wait until 03:00
        replace users 600/1h each soft
        """,
        """
        change to plan [tokens 500/1h at 150]; reserve k1 700 until 00:10; replace tokens 1100/1h
        replace tokens 0/1h soft; delete the workspace; put tokens 300/1h at 30 at 150
        """,
        """
        change to plan [tokens 600/2h rollover 10000 at 30]; SPLIT; wait until 02:10; delete tokens
        change to plan [tokens 400/2h at 30] from 03:40; wait until 06:00, HOME_AWAY
        """,
        """
        change to plan [tokens 1160/2h]; reserve k1 670 until 00:20; charge k4 280
        grant g1 210 on tokens expires 00:50; put tokens 380/2h below 200
        wait until 01:00, HOME_AWAY; EARLY; grant g2 110 on tokens
        """,
        """
        change to plan [tokens 300 for life at 30]; charge k3 200
        change to plan [tokens 500 for life] from 01:20; grant g2 500 on tokens expires 01:20
        wait until 02:00
        """,
        """
        change to plan [users 900/1h each]; change to plan [users 900/1h each at 30] from 02:20
        wait until 02:00; record k15 300 by ann; wait until 05:00, DOWN
        """,
        """
        change to plan [users 2400/1h each at 30 at 80]; replace users 1100/1h each soft
        charge k6 400 by ann; replace users 400/1h each at 30 at 80
        change to plan [users 1200/1h each soft]
        """,
        """
        change to plan [tokens 900/1h]; SPLIT; charge k3 800; put tokens 200/1h below 400
        wait until 04:10, DOWN
        """,
        """
        change to plan [users 2090/1h each]; change to plan [tokens 340/1h] from 05:50
        put tokens 160/1h below 200; wait until 06:30, DOWN
        """,
        """
        change to plan [tokens 0/2h]; grant g1 360 on tokens expires 00:50
        change to plan [tokens 40/2h below 50]; wait until 04:00, HOME_AWAY
        """,
        """
        change to plan [cap 1800/1h below 1600]; SPLIT; reserve k1 100 until 01:00; record k2 200
        delete the workspace; commit k1 200
        """,
        """
        change to plan [cap 1800/1h below 1000]; SPLIT; reserve k1 500 until 01:00; delete cap
        commit k1 500; put cap 1800/1h below 1000; wait until 00:10; record k2 400; delete cap
        """,
        """
        change to plan [cap 200/2h soft]; charge k2 100; change to plan [cap 1400/2h]; record k3 600
        refund k3 400; grant g5 100 on cap expires never; charge k6 700
        replace cap 1100/2h soft at 30 at 80 at 150; charge k8 300; refund k6; record k10 200
        charge k11 200; change to plan [cap 0/2h at 30 at 80 at 150]; charge k12 100
        """
      })
  void aStoryThatOnceDifferedAgrees(String story) {
    for (Per level : List.of(Per.SUBJECT, Per.MEMBER)) {
      assertThat(differences(Stories.read(story), level, 1)).isEmpty();
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "story", matches = "(?s).+")
  void aChosenStoryAgrees() {
    aStoryThatOnceDifferedAgrees(System.getProperty("story"));
  }

  private static Set<Ingredient> mix() {
    return EnumSet.complementOf(
        AgainstReferenceTest.ingredients(System.getProperty("without", "")));
  }

  private static void compare(Set<Ingredient> mix, int lives, int belowTimes) {
    List<Long> failed =
        LongStream.range(FIRST_SEED, FIRST_SEED + HISTORIES / lives / lives)
            .filter(
                seed ->
                    !differences(AlertHistories.of(seed, mix, belowTimes), levelOf(seed), lives)
                        .isEmpty())
            .boxed()
            .toList();
    if (!failed.isEmpty()) {
      fail(
          "%d histories differ.%n%n%s",
          failed.size(),
          failed.stream()
              .limit(STORIES)
              .map(
                  seed ->
                      "Seed "
                          + seed
                          + ": "
                          + story(AlertHistories.of(seed, mix, belowTimes), levelOf(seed), lives))
              .collect(Collectors.joining("\n")));
    }
  }

  private static Per levelOf(long seed) {
    return seed % 2 == 0 ? Per.SUBJECT : Per.MEMBER;
  }

  private static String story(List<Step> history, Per level, int lives) {
    List<Step> shrunk =
        Shrinker.shrink(history, steps -> !differences(steps, level, lives).isEmpty());
    return shrunk.stream().map(Step::toString).collect(Collectors.joining("; "))
        + "\n  => "
        + differences(shrunk, level, lives);
  }

  /** The receiver drops an alert whose id it has had. */
  private static List<String> differences(List<Step> history, Per level, int lives) {
    RiggedCustomer ledger = new RiggedCustomer(level);
    ledger.forLife = lives > 1 ? PeriodKind.MONTH : PeriodKind.LIFETIME;
    Set<Position> ids = new HashSet<>();
    Map<DueAlerts.Kind, Integer> heard = new HashMap<>();
    ledger.rig.receiver =
        (alert, taken) -> {
          if (ids.add(alert.id())) {
            heard.merge(kindOf(alert, ledger.originMs), 1, Integer::sum);
          }
          taken.accept(true);
        };
    try {
      List<String> differences = differences(history, ledger, heard);
      for (int life = 1; life < lives && differences.isEmpty(); life++) {
        ledger.purge();
        heard.clear();
        differences =
            differences(history, ledger, heard).stream().map(it -> "after a purge, " + it).toList();
      }
      ledger.rig.assertSound();
      return differences;
    } catch (RuntimeException | AssertionError failure) {
      return List.of("%.400s at %s".formatted(failure, AgainstReferenceTest.origin(failure)));
    }
  }

  private static List<String> differences(
      List<Step> history, RiggedCustomer ledger, Map<DueAlerts.Kind, Integer> heard) {
    Reference reference = new Reference();
    for (Step step : history) {
      if (step instanceof Step.Wait) {
        ledger.finishSweeps();
      } else if (step == Step.Aside.READ) {
        ledger.read();
      }
      String answer = ledger.take(step);
      String expected = reference.take(ledger.asTaken(step));
      if (!answer.equals(expected)) {
        return List.of("\"%s\" gets %s, not %s".formatted(step, answer, expected));
      }
    }
    ledger.pass(LAST_ALERT_MS);
    return reference.alerts().differencesFrom(heard);
  }

  /** A prepaid balance belongs to no one period. */
  private static DueAlerts.Kind kindOf(Alert alert, long originMs) {
    long endMs = alert.usage().periodEndMs() - originMs;
    return new DueAlerts.Kind(
        alert.type().name().toLowerCase(Locale.ROOT),
        alert.party().isNone() ? alert.usage().name() : RiggedCustomer.nameOf(alert.party()),
        alert.type() == Alert.Type.LOW_BALANCE ? 0 : endMs > 48 * Step.HOUR_MS ? Step.NEVER : endMs,
        alert.percent());
  }
}
