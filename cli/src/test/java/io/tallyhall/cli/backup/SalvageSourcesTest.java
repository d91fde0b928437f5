package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.HOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Status;
import io.tallyhall.cli.backup.BackupManifest.RecordsFile;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.platform.fake.FailingReads;
import io.tallyhall.platform.fake.MemoryDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A salvage takes each range from the best source that is left. */
class SalvageSourcesTest extends LoadedCluster {
  private static final Backup.Options SALVAGE = new Backup.Options(8_000_000, true, 0);

  SalvageSourcesTest() throws IOException {}

  @Test
  void aSalvageDoesNotTakeAFailedReadForALostFile() throws IOException {
    backUp(source);
    List<String> files = folder.list();
    source.cutPower("n0");
    source.cutPower("n1");
    for (String kind : List.of(".image", ".records")) {
      var failing = new FailingReads(folder, (name, _, _) -> name.endsWith(kind));
      assertThatThrownBy(() -> Backup.take(source, failing, SALVAGE, source.random, _ -> {}))
          .hasMessageContaining("run it again");
    }
    assertThat(folder.list()).isEqualTo(files);
  }

  @Test
  void aSalvageKeepsTheSoundFilesOfADamagedBackup() throws IOException {
    source.cutPower("n2");
    source.pause(3_000);
    runLoad(300);
    backUp(source);
    List<String> files = filesOf(".records").toList();
    folder.rot(files.getFirst());
    source.cutPower("n0");
    source.cutPower("n1");
    source.start("n2");
    var salvaged = Backup.take(source, folder, SALVAGE, source.random, _ -> {}).backup().salvaged();
    assertThat(salvaged).allMatch(part -> part.source().equals("earlier_backup"));
    assertThat(manifest().records())
        .extracting(RecordsFile::file)
        .containsExactlyInAnyOrderElementsOf(files);
  }

  @Test
  void aSalvageLeavesOutADamagedLaterImageOfAHome() throws IOException {
    source.cutPower("n2");
    source.pause(3_000);
    runLoad(300);
    backUp(source);
    List<BackupManifest.LaterImage> later =
        manifest().parts().stream()
            .map(BackupManifest.Part::later)
            .filter(Objects::nonNull)
            .toList();
    folder.rot(later.getFirst().image().file());
    source.cutPower("n0");
    source.cutPower("n1");
    source.start("n2");

    Backup.take(source, folder, SALVAGE, source.random, _ -> {});
    assertRestores();
  }

  @Test
  void aSalvageTakesTheUsageOfASurvivorThatLostKeysAndSaysSo() throws IOException {
    long used = CheckedLoad.usage(source, HOT).used();
    source.cutPower("n0");
    source.cutPower("n1");
    MemoryDisk disk = source.diskOf("n2");
    disk.list().stream()
        .filter(name -> name.startsWith("records-"))
        .forEach(name -> disk.rot(name, disk.size(name) / 3));
    var salvaged = Backup.take(source, folder, SALVAGE, source.random, _ -> {}).backup().salvaged();
    assertThat(salvaged).anyMatch(part -> part.source().equals("damaged_survivor"));
    assertThat(
            new BackupReader(
                    source,
                    List.of(folder),
                    Share.WHOLE,
                    Restore.Options.ONLY_THE_BACKUP,
                    new ProgressLines(source, _ -> {}))
                .lostKeys())
        .isNotEmpty();
    assertThat(keysInFolder()).isNotEmpty();
    MemoryAccess copy = new MemoryAccess(3, 2, source.millis());
    Restore.run(copy, folder, _ -> {});
    assertThat(CheckedLoad.usage(copy, HOT).used()).isEqualTo(used);
  }

  @Test
  void aSalvageCopiesARangeThatHasALeaderAndNoReplicaWithAllItsKeys() throws IOException {
    long used = CheckedLoad.usage(source, HOT).used();
    for (String node : source.names) {
      MemoryDisk disk = source.diskOf(node);
      disk.list().stream()
          .filter(name -> name.startsWith("records-"))
          .forEach(name -> disk.rot(name, disk.size(name) / 3));
    }
    var salvaged = Backup.take(source, folder, SALVAGE, source.random, _ -> {}).backup().salvaged();
    assertThat(salvaged).anyMatch(part -> part.source().equals("damaged_survivor"));
    MemoryAccess copy = new MemoryAccess(3, 2, source.millis());
    Restore.run(copy, folder, _ -> {});
    assertThat(CheckedLoad.usage(copy, HOT).used()).isEqualTo(used);
  }

  @Test
  void aFailedCallDoesNotSendASalvageToAShorterLog() throws IOException {
    List<String> opened = new ArrayList<>();
    ClusterAccess leaderless =
        altered(
            (node, reply) ->
                switch (reply) {
                  case BackupReply.Inventory it ->
                      withoutLeaders(it, node.equals("n0") ? 2 : 1, false);
                  case BackupReply.Opened _ when opened.add(node) && opened.size() == 1 ->
                      new BackupReply.Failed(Status.NOT_FOUND, "a read failed");
                  default -> reply;
                });
    Backup.take(leaderless, folder, SALVAGE, source.random, _ -> {});
    assertThat(opened).containsOnly("n0");
    assertRestores();
  }

  @Test
  void aSalvageWaitsForKeysThatCannotBeReadForAWhile() throws IOException {
    source.cutPower("n0");
    source.cutPower("n1");
    long readableAtMs = source.millis() + 9_000;
    ClusterAccess failing =
        altered(
            (_, reply) ->
                reply instanceof BackupReply.Opened it && source.millis() < readableAtMs
                    ? new BackupReply.Opened(
                        it.bounds(), it.timeMs(), it.nextSinceMs(), false, true, 0, 0, false)
                    : reply);
    assertThat(Backup.take(failing, folder, SALVAGE, source.random, _ -> {}).backup().salvaged())
        .extracting(BackupSummary.Salvaged::source)
        .containsOnly("survivor");
  }

  @Test
  void ofSurvivorsWithEqualLogsASoundOneIsTaken() throws IOException {
    ClusterAccess leaderless =
        altered(
            (node, reply) ->
                reply instanceof BackupReply.Inventory it
                    ? withoutLeaders(it, 1, !node.equals("n2"))
                    : reply);
    Backup.take(leaderless, folder, SALVAGE, source.random, _ -> {});
    assertThat(manifest().parts()).noneMatch(BackupManifest.Part::cutLog);
  }

  @Test
  void aSalvageWaitsForASurvivorThatIsAwayForSomeSeconds() throws IOException {
    long[] awayUntilMs = {0};
    source.onCall =
        (_, request) -> {
          if (request instanceof BackupRequest.Close && awayUntilMs[0] == 0) {
            awayUntilMs[0] = source.millis() + 3_000;
          }
        };
    ClusterAccess restarting =
        altered(
            (node, reply) -> {
              if (node.equals("n2") && source.millis() < awayUntilMs[0]) {
                return new BackupReply.Failed(Status.BUSY, "it is away");
              }
              return reply instanceof BackupReply.Inventory it
                  ? withoutLeaders(it, node.equals("n2") ? 2 : 1, !node.equals("n2"))
                  : reply;
            });
    Backup.take(restarting, folder, SALVAGE, source.random, _ -> {});
    assertThat(manifest().parts()).noneMatch(BackupManifest.Part::cutLog);
  }

  @Test
  void aSalvageDoesNotChooseBetweenATrialsFolderAndARealOne() throws IOException {
    MemoryAccess trial = source.copyForATrial(2);
    trial.pause(5_000);
    runLoad(300);
    source.pause(8_000);
    source.names.forEach(source::cutPower);
    source.cluster.start("n1", trial.diskOf("n1").copy(), source.random.split());
    source.start("n2");
    assertRefusesUntilN1Stops();
  }

  @ParameterizedTest
  @ValueSource(strings = {"n2", "n2 n0", "n0"})
  void aSalvageDoesNotTakeATrialThatReplacedDisks(String replaced) throws IOException {
    MemoryAccess trial = source.copyForATrial(2);
    trial.pause(5_000);
    for (String name : replaced.split(" ", -1)) {
      trial.cutPower(name);
      trial.cluster.start(name, new MemoryDisk(trial.random.split()), trial.random.split());
      trial.pause(30_000);
    }
    source.pause(70_000);
    runLoad(300);
    source.pause(8_000);
    source.cutPower("n0");
    source.cutPower("n1");
    source.cluster.start("n1", trial.diskOf("n1").copy(), source.random.split());
    source.pause(60_000);
    assertRefusesUntilN1Stops();
  }

  private void assertRefusesUntilN1Stops() throws IOException {
    assertThatThrownBy(() -> Backup.take(source, folder, SALVAGE, source.random, _ -> {}))
        .hasMessageContaining("the folders of n1, n2 have different histories");

    source.cutPower("n1");
    Backup.take(source, folder, SALVAGE, source.random, _ -> {});
    assertRestores();
  }

  private static BackupReply withoutLeaders(
      BackupReply.Inventory node, long lastIndex, boolean damaged) {
    return new BackupReply.Inventory(
        node.cluster(),
        node.timeMs(),
        node.retentionMs(),
        node.settingsVersion(),
        node.settings(),
        node.replicas().stream()
            .map(
                it ->
                    new BackupReply.ReplicaInfo(
                        it.range(), it.bounds(), false, 1, lastIndex, damaged, false, 0))
            .toList(),
        node.self());
  }

  @Test
  void aSurvivorWithLaterTimesButAShorterLogGivesWayToTheBackup() throws IOException {
    source.cutPower("n2");
    source.pause(3_000);
    runLoad(300);
    backUp(source);
    source.cutPower("n0");
    source.cutPower("n1");
    source.start("n2");
    ClusterAccess later =
        altered(
            (_, reply) ->
                reply instanceof BackupReply.Opened opened
                    ? new BackupReply.Opened(
                        opened.bounds(),
                        opened.timeMs() + 10_000,
                        opened.nextSinceMs(),
                        false,
                        false,
                        0,
                        0,
                        false)
                    : reply);
    Backup.take(later, folder, SALVAGE, source.random, _ -> {});
    assertRestores();
  }
}
