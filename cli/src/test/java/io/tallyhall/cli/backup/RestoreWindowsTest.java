package io.tallyhall.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Op;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.restore.WorkLine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RestoreWindowsTest {
  @Test
  void aSlidingLimitCountsTheKeysThatCameAfterHomeWasFirstCopied() throws IOException {
    RestoreRig rig = new RestoreRig(3);
    LimitSpec spec = LimitSpec.of("tokens", PeriodKind.HOUR).withSliding(true);
    rig.source.ask(new Request.PutLimit("acme", "rate", spec, 200, null, 0));
    rig.source.admin(new AdminRequest.Split("acme", 4, null, 0));
    Position home = Position.home("acme");
    rig.source.onCall =
        (_, request) -> {
          if (request instanceof BackupRequest.Barrier(Position position)
              && position.compareTo(home) > 0
              && position.workspace() == home.workspace()) {
            IntStream.range(0, 20).forEach(i -> rig.source.ask(charge("k" + i)));
          }
        };
    rig.backUp(false);

    MemoryAccess copy = rig.newCluster(0);
    rig.restore(copy, Restore.Options.ONLY_THE_BACKUP);

    var usage = (Answer.Usage) copy.ask(new Request.ReadUsage("acme", null));
    assertThat(usage.limits().getFirst().inWindow()).isEqualTo(200);
    assertThat(copy.ask(charge("one more")).status()).isEqualTo(Status.DENIED);
  }

  @Test
  void loggedWorkOfTheBackupsOwnSecondsCountsOnce() throws IOException {
    RestoreRig rig = new RestoreRig(3);
    LimitSpec spec = LimitSpec.of("tokens", PeriodKind.HOUR).withSliding(true);
    rig.source.ask(new Request.PutLimit("acme", "rate", spec, 1_000_000, null, 0));
    rig.source.admin(new AdminRequest.Split("acme", 4, null, 0));
    List<WorkLine> work = new ArrayList<>();
    rig.source.onCall =
        (_, _) -> {
          String key = "k" + work.size();
          var allowed = (Answer.Allowed) rig.source.ask(charge(key));
          work.add(RestoreRig.line("acme", key, 10, allowed.decidedAtMs()));
        };
    rig.backUp(false);
    MemoryAccess copy = rig.newCluster(0);

    rig.restore(copy, RestoreRig.billing(work));

    var usage = (Answer.Usage) copy.ask(new Request.ReadUsage("acme", null));
    assertThat(usage.limits().getFirst().inWindow()).isEqualTo(10L * work.size());
  }

  private static Request charge(String key) {
    return Request.Decide.charge("acme", key, Amounts.of("tokens", 10));
  }

  @Test
  void aCommitStaysInTheWindowAsLongAsItMayHaveAndIsNamed() throws IOException {
    RestoreRig rig = new RestoreRig(3);
    LimitSpec spec = LimitSpec.of("tokens", PeriodKind.MINUTE).withSliding(true);
    rig.source.ask(new Request.PutLimit("acme", "rate", spec, 100, null, 0));
    rig.backUp(false);
    long heldMs = rig.nowMs();
    List<WorkLine> work =
        List.of(
            new WorkLine("", "acme", "stream", Amounts.of("tokens", 100), heldMs, Op.COMMIT),
            new WorkLine("", "acme", "last", Amounts.of("tokens", 0), heldMs + 50_000, Op.CHARGE));
    MemoryAccess copy = rig.newCluster(80_000);
    assertThat(rig.restore(copy, RestoreRig.billing(work)).unsureUsage())
        .extracting(UnsureUsage::name)
        .containsExactly("rate");
    assertThat(copy.ask(charge("one more")).status()).isEqualTo(Status.DENIED);
  }
}
