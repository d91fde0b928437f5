package io.tallyhall.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.range.reference.Figures;
import io.tallyhall.range.reference.Reference;
import io.tallyhall.range.reference.Step;
import io.tallyhall.range.reference.Stories;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Limits that cluster format 6 replaced go on after the upgrade as the reference says. */
class UpgradeStoriesTest {
  private static final String HELD =
      "change to plan [tokens 1000/1h]; reserve k 400 until 09:00; PAUSE;";
  private static final List<String> ENDS = List.of("release k", "commit k 1000");

  @Test
  void aHoldOfAPeriodThatHasEnded() {
    ENDS.forEach(
        end ->
            assertAgrees(HELD + "wait until 00:30; change to anchor 23:20; wait until 01:10", end));
  }

  @Test
  void aHoldBeforeAnAnchorThatCameBack() {
    String anchors = "change to anchor 23:40; change to anchor 23:20; change to anchor 23:40";
    ENDS.forEach(end -> assertAgrees(HELD + anchors, end));
  }

  @Test
  void aHoldWhoseSuccessorsPeriodHasEnded() {
    assertAgrees(HELD + "change to anchor 23:10; charge c 500; wait until 00:20", "commit k 1000");
  }

  @Test
  void aHoldWhoseSuccessorHasRolledTheirSizeOver() {
    String before =
        """
        change to plan [tokens 1000/1h rollover 900]
        reserve k 400 until 09:00
        change to anchor 23:10
        wait until 00:20
        """;
    ENDS.forEach(end -> assertAgrees(before, end));
  }

  @Test
  void aHoldBesideOneThatOverranBeforeTheUpgrade() {
    assertAgrees(
        HELD + "reserve other 100 until 08:00; change to anchor 23:10; commit other 300",
        "release k");
  }

  @Test
  void aSoftHoldThatHadNoRoom() {
    assertAgrees(
        """
        change to plan [tokens 200/1h soft]
        reserve k 500 until 09:00
        change to plan [tokens 1000/1h]
        """,
        "release k");
  }

  private static void assertAgrees(String before, String after) {
    for (boolean isSplit : List.of(false, true)) {
      var ledger = new RiggedCustomer();
      var reference = new Reference();
      ledger.rig.clusterFormat = 6;
      for (Step step : Stories.read(before)) {
        ledger.take(step);
        reference.take(ledger.asTaken(step));
        ledger.take(isSplit ? Step.Aside.SPLIT : Step.Aside.READ);
        ledger.take(Step.Aside.PAUSE);
      }
      Figures old = ledger.read();
      ledger.rig.clusterFormat = 7;
      ledger.take(Step.Aside.PAUSE);
      assertThat(ledger.read().differencesFrom(old)).isEmpty();

      Step last = Stories.read(after).getFirst();
      assertThat(ledger.take(last)).isEqualTo(reference.take(last));
      assertThat(ledger.read().differencesFrom(reference.read())).isEmpty();
      ledger.rig.assertSound();
    }
  }
}
