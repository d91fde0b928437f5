package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.METER;
import static io.tallyhall.cli.backup.CheckedLoad.tokens;
import static io.tallyhall.cli.backup.RestoreRig.figures;
import static io.tallyhall.cli.backup.RestoreRig.line;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Labels;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.platform.Zones;
import io.tallyhall.restore.MergeReport.LeftOut;
import io.tallyhall.restore.WorkLine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whatever is wrong with one workspace or its lines, it is named and the other is restored. */
class RestoreContainmentTest {
  private final RestoreRig rig = new RestoreRig(3);
  private final List<WorkLine> work = new ArrayList<>();

  RestoreContainmentTest() throws IOException {
    put("odd", LimitSpec.of(METER, PeriodKind.MINUTE).withRollover(100));
    put("plain", LimitSpec.of(METER, PeriodKind.LIFETIME));
    rig.source.ask(new Request.Grant("odd", METER, "bought", 500, Answer.NEVER));
    rig.source.ask(Decide.charge("odd", "old", tokens(40)));
    rig.backUp(false);
    rig.source.pause(2_000);
    work.add(line("plain", "new", 70, rig.nowMs()));
  }

  @Test
  void aLineThatCannotBeBilledIsListedAndTheOthersAreBilled() throws IOException {
    work.add(line("odd", "good", 5, rig.nowMs()));
    work.add(new WorkLine("line 9", "odd", "bad", Amounts.of("typo", 1), rig.nowMs(), Op.CHARGE));
    work.add(line("nobody", "k", 1, rig.nowMs()));
    MemoryAccess copy = rig.newCluster(0);

    assertThatThrownBy(() -> rig.restore(copy, RestoreRig.billing(work)))
        .hasMessageContainingAll("nothing was changed", "odd, line 9: ", "no limit on the meter");
    Restore.Result result = rig.restore(copy, RestoreRig.billing(work).guessing());

    assertThat(result.leftOut()).extracting(LeftOut::what).containsOnly("line 9", "the line of k");
    assertThat(result.undetermined())
        .extracting(Undetermined::workspace)
        .containsOnly("odd", "nobody");
    assertThat(result.work().billed()).isEqualTo(2);
    assertThat(figures(copy, "odd", rig.nowMs())).containsExactly(45L, 0L, 0L);
    assertThat(figures(copy, "plain", rig.nowMs())).containsExactly(70L, 0L, 0L);
  }

  @Test
  void linesThatContradictEachOtherNameOnlyTheirWorkspace() throws IOException {
    work.add(line("odd", "twice", 5, rig.nowMs()));
    work.add(line("odd", "twice", 7, rig.nowMs()));
    MemoryAccess copy = rig.newCluster(0);

    Restore.Result result = rig.restore(copy, RestoreRig.billing(work).guessing());

    assertThat(result.undetermined()).extracting(Undetermined::workspace).containsOnly("odd");
    assertThat(figures(copy, "odd", rig.nowMs())).containsExactly(47L, 0L, 0L);
  }

  @Test
  void soDoLinesThatCannotBeOneCall() throws IOException {
    work.add(new WorkLine("line 8", "odd", "twice", tokens(5), rig.nowMs(), Op.CHARGE));
    work.add(
        new WorkLine(
            "line 9",
            "odd",
            "twice",
            tokens(5),
            rig.nowMs(),
            Op.RECORD,
            true,
            tokens(5),
            false,
            Party.NONE,
            Labels.NONE));
    MemoryAccess copy = rig.newCluster(0);

    Restore.Result result = rig.restore(copy, RestoreRig.billing(work).guessing());

    assertThat(result.leftOut()).extracting(LeftOut::what).containsExactly("line 9");
    assertThat(figures(copy, "odd", rig.nowMs())).containsExactly(45L, 0L, 0L);
    assertThat(figures(copy, "plain", rig.nowMs())).containsExactly(70L, 0L, 0L);
  }

  @ParameterizedTest
  @CsvSource({"1, all its lines, true", "9, its credit, false"})
  void aWorkspaceThatThrowsKeepsWhatItCanOfTheBackup(
      int failures, String lacking, boolean keepsCredit) throws IOException {
    long backedUpMs = rig.nowMs();

    MemoryAccess copy = restoreFailing(failures, lacking);

    assertThat(figures(copy, "odd", backedUpMs)).containsExactly(40L, 0L, 0L);
    assertThat(copy.ask(new Request.ListGrants("odd", METER)).toString().contains("bought"))
        .isEqualTo(keepsCredit);
    assertThat(copy.ask(Decide.charge("odd", "next", tokens(1))).status())
        .isEqualTo(Status.ALLOWED);
  }

  /** Only the odd workspace has periods, and so asks for its zone. */
  private MemoryAccess restoreFailing(int failures, String lacking) throws IOException {
    rig.source.pause(60_000);
    work.add(line("odd", "later", 5, rig.nowMs()));
    var left = new AtomicInteger(failures);
    Zones faulty =
        name -> {
          if (left.getAndDecrement() > 0) {
            throw new AssertionError("a fault");
          }
          return Zones.UTC_ONLY.find(name);
        };
    MemoryAccess copy = rig.newCluster(0);

    Restore.Result result =
        rig.restore(copy, new Restore.Options(work, List.of(), false, faulty).guessing());

    assertThat(result.leftOut()).singleElement().asString().contains("odd", lacking, "a fault");
    assertThat(result.undetermined()).extracting(Undetermined::workspace).containsOnly("odd");
    assertThat(figures(copy, "plain", rig.nowMs())).containsExactly(70L, 0L, 0L);
    return copy;
  }

  private void put(String workspace, LimitSpec spec) {
    rig.source.ask(new Request.PutLimit(workspace, METER, spec, 1_000, null, 0));
  }
}
