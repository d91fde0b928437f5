package io.tallyhall.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.cli.backup.BackupManifest.RecordsFile;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.platform.fake.MemoryDisk;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RotationTest {
  @Test
  void aRunThatNeedsADamagedFileBeforeItsTurnChecksThemAll() throws IOException {
    RestoreRig rig = new RestoreRig(3);
    rig.source.ask(LoggedCluster.put(PeriodKind.LIFETIME, 1_000));
    List<Request.Decide> charges =
        IntStream.range(0, 200)
            .mapToObj(i -> Request.Decide.charge("acme", "k" + i, Amounts.of("tokens", 1)))
            .toList();
    for (int from = 0; from < charges.size(); from += 50) {
      rig.source.ask(charges.subList(from, from + 50));
      rig.source.pause(5_000);
      rig.backUp(false);
    }
    // Of files that seem so large, a run checks only one.
    MemoryDisk folder =
        rig.folderWith(
            manifest ->
                manifest.get("records").forEach(file -> ((ObjectNode) file).put("bytes", 1 << 30)));
    for (String name : folder.list()) {
      if (name.endsWith(".records")) {
        folder.rot(name);
      }
    }
    rig.source.admin(new AdminRequest.Split("acme", 4, true, 0));

    Backup.take(rig.source, folder, new Backup.Options(0, false, 0), rig.source.random, _ -> {});

    MemoryAccess copy = rig.newCluster(0);
    Restore.run(copy, folder, _ -> {});
    assertThat(copy.ask(charges))
        .allMatch(answer -> answer instanceof Answer.Allowed allowed && allowed.replayed());
  }

  private static final long MINUTE_MS = 60_000;

  @Test
  void runsEveryMinuteEachReadLittleAndTogetherReadEveryFileInADay() {
    List<RecordsFile> files =
        IntStream.range(0, 1_000)
            .mapToObj(i -> new RecordsFile(i + ".records", 0, 16 << 20, List.of()))
            .toList();
    Set<String> read = new HashSet<>();
    for (long minute = 5_000; minute < 5_000 + 24 * 60; minute++) {
      Set<String> due = Rotation.due(files, minute * MINUTE_MS, (minute + 1) * MINUTE_MS);
      assertThat(due).hasSizeLessThan(10);
      read.addAll(due);
    }
    assertThat(read).hasSameSizeAs(files);
    assertThat(Rotation.due(files, 7, 7 + 24 * 60 * MINUTE_MS)).hasSameSizeAs(files);
  }
}
