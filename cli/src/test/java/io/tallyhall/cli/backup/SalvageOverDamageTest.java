package io.tallyhall.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Op;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.cli.billing.LimitRow;
import io.tallyhall.platform.Zones;
import io.tallyhall.restore.LoggedChange;
import io.tallyhall.restore.WorkLine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The folder has a range's keys, and its image is damaged. */
class SalvageOverDamageTest {
  private static final Amounts AMOUNTS = Amounts.of(Map.of("tokens", 1_000L, "images", 1L));

  private final RestoreRig rig = new RestoreRig(6);
  private final MemoryAccess source = rig.source;
  private final List<String> replicas = source.names.subList(3, 6);
  private final List<WorkLine> work = new ArrayList<>();

  SalvageOverDamageTest() throws IOException {
    for (String meter : List.of("tokens", "images")) {
      source.ask(
          new Request.PutLimit(
              "acme", meter, LimitSpec.of(meter, PeriodKind.YEAR), 1_000_000, null, 0));
    }
    source.await("the placement", () -> source.stepTowards("acme", 0, replicas));
  }

  @Test
  void itsKeysAreNotReadByTheMetersOfOtherRows() throws IOException {
    chargeAndBackUp();
    List<LimitRow> rows = new ArrayList<>(RestoreRig.limitRows(source, "acme"));
    rows.sort(Comparator.comparing(LimitRow::name));
    replicas.forEach(source::cutPower);

    assertSalvagesAll("lost", rows);
  }

  @Test
  void anOlderSurvivorDoesNotGetKeysWhoseUsageItLacks() throws IOException {
    source.pause(1_000);
    source.cutPower("n5");
    source.pause(3_000);
    chargeAndBackUp();
    source.cutPower("n3");
    source.cutPower("n4");
    source.start("n5");

    assertSalvagesAll("survivor", List.of());
  }

  private void chargeAndBackUp() throws IOException {
    for (String key : List.of("a", "b", "c")) {
      var allowed = (Answer.Allowed) source.ask(Decide.charge("acme", key, AMOUNTS));
      work.add(new WorkLine(key, "acme", key, AMOUNTS, allowed.decidedAtMs(), Op.CHARGE));
    }
    rig.backUp(false);
    rig.damageImageOf("acme", 0);
  }

  private void assertSalvagesAll(String from, List<LimitRow> rows) throws IOException {
    assertThat(rig.backUp(true).backup().salvaged()).anyMatch(it -> it.source().equals(from));
    MemoryAccess copy = rig.newCluster(0);

    rig.restore(
        copy,
        new Restore.Options(work, rows, false, Zones.UTC_ONLY)
            .withChanges(List.of(new LoggedChange.OfFormat(9, 1))));

    assertThat(((Answer.Usage) copy.ask(new Request.ReadUsage("acme", null))).limits())
        .extracting(it -> it.name() + " " + it.used())
        .containsExactlyInAnyOrder("tokens 3000", "images 3");
    assertThat(copy.ask(Decide.charge("acme", "a", AMOUNTS)))
        .isInstanceOfSatisfying(Answer.Allowed.class, it -> assertThat(it.replayed()).isTrue());
  }
}
