package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.METER;
import static io.tallyhall.cli.backup.CheckedLoad.put;
import static io.tallyhall.cli.backup.CheckedLoad.tokens;
import static io.tallyhall.cli.backup.RestoreRig.figures;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.api.Answer;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.node.backup.BackupRequest;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A hold ends after its range's image, and a range that is copied later spends its room. */
class RestoreOpenHoldsTest {
  private static final long TTL_MS = 600_000;

  private final RestoreRig rig = new RestoreRig(3);
  private final MemoryAccess source = rig.source;
  private String job = "";

  RestoreOpenHoldsTest() throws IOException {}

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "0, true", "1, true"})
  void theUntouchedHoldStaysOpen(int rangeOfTheEnded, boolean withCredit) throws IOException {
    backUpAroundARelease(rangeOfTheEnded, withCredit);
    MemoryAccess copy = rig.newCluster(0);
    assertThat(rig.restore(copy, Restore.Options.ONLY_THE_BACKUP).endedHolds()).isOne();
    assertThat(figures(copy, "acme", rig.nowMs())).containsExactly(500L, 500L, 0L);
    assertThat(copy.ask(Decide.commit("acme", job, tokens(500))).status())
        .isEqualTo(Status.COMMITTED);
  }

  @Test
  void aBackupThatCannotTellWhichEndedNamesTheWorkspace() throws IOException {
    backUpAroundARelease(1, false);
    var earlier =
        rig.folderWith(
            manifest ->
                manifest.get("parts").forEach(part -> ((ObjectNode) part).remove("later_holds")));
    assertThat(
            Restore.check(source, earlier, Restore.Options.ONLY_THE_BACKUP, _ -> {}).undetermined())
        .extracting(Undetermined::workspace)
        .containsExactly("acme");
  }

  private void backUpAroundARelease(int rangeOfTheEnded, boolean withCredit) throws IOException {
    source.ask(put("acme", METER, PeriodKind.MONTH, withCredit ? 400 : 1_000));
    if (withCredit) {
      source.ask(new Request.Grant("acme", METER, "top-up", 600, Answer.NEVER));
    }
    source.admin(new AdminRequest.Split("acme", 3, true, 0));
    List<AdminReply.RangeInfo> ranges = source.ranges("acme");
    String older = keyIn(ranges.get(rangeOfTheEnded), "older");
    job = keyIn(ranges.getLast(), "job");
    for (String key : List.of(older, job)) {
      assertThat(source.ask(Decide.reserve("acme", key, tokens(500), TTL_MS)).status())
          .isEqualTo(Status.ALLOWED);
    }
    source.onCall =
        (_, request) -> {
          if (request instanceof BackupRequest.Barrier(Position position)
              && position.toString().equals(ranges.getLast().first())) {
            source.ask(Decide.release("acme", older));
            source.ask(Decide.charge("acme", keyIn(ranges.getLast(), "charge"), tokens(500)));
          }
        };
    rig.backUp(false);
  }

  private static String keyIn(AdminReply.RangeInfo range, String prefix) {
    return RestoreRig.keyIn(range, "acme", prefix);
  }
}
