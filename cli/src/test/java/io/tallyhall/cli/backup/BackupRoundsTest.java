package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.HOT;
import static io.tallyhall.cli.backup.CheckedLoad.tokens;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.cli.backup.BackupManifest.RecordsFile;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.platform.Disk;
import io.tallyhall.platform.fake.MemoryDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** What {@code backup --every} does to its folder. */
class BackupRoundsTest extends LoadedCluster {
  private BackupRounds rounds = roundsKeeping(0, 0);

  BackupRoundsTest() throws IOException {}

  @Test
  void aQuickRoundAfterASplitAsksForNoOlderKeyAndCutsNoOlderFile() throws IOException {
    rounds.take(source);
    rounds.take(source);
    List<RecordsFile> before = manifest().records();
    long sinceMs = manifest().beganAtMs();
    source.admin(new AdminRequest.Split(HOT, 7, null, 0));
    runLoad(200);
    List<Long> scannedFromMs = new ArrayList<>();
    source.onCall =
        (_, request) -> {
          if (request instanceof BackupRequest.Scan scan) {
            scannedFromMs.add(scan.fromMs());
          }
        };

    rounds.take(source);

    assertThat(scannedFromMs).isNotEmpty().allMatch(fromMs -> fromMs >= sinceMs);
    assertThat(manifest().records()).containsAll(before);
    assertThat(keysInFolder()).doesNotHaveDuplicates();
    assertRestores();
  }

  @Test
  void roundsGoOnDuringAProofAmidSplitsAndALostLeader() throws IOException {
    source.everyStep = load::step;
    rounds.take(source);
    rounds.take(source);
    List<String> quickBefore = quickFiles();
    BackupRounds.Proof proof = rounds.dueProof().orElseThrow();
    AtomicInteger opened = new AtomicInteger();
    ClusterAccess interrupted =
        altered(
            (_, reply) -> {
              if (reply instanceof BackupReply.Opened && opened.incrementAndGet() <= 2) {
                source.admin(new AdminRequest.Split(HOT, 3 + opened.get(), null, 0));
                String leader = source.ranges(HOT).getFirst().leader();
                source.cutPower(leader);
                source.start(leader);
                takeRound();
              }
              return reply;
            });

    assertThat(proof.run(interrupted)).isZero();
    assertThat(rounds.dueProof()).isEmpty();
    long beganMs = source.millis();
    rounds.take(source);

    assertThat(quickBefore).isNotEmpty();
    assertThat(quickFiles().stream().filter(quickBefore::contains)).isEmpty();
    assertThat(keysInFolder()).doesNotHaveDuplicates();
    source.everyStep = () -> {};
    source.pause(1_000);
    MemoryAccess copy = new MemoryAccess(3, 2, source.millis());
    load.assertRestored(copy, beganMs, Restore.run(copy, folder, _ -> {}).endedHolds());
  }

  @Test
  void aProofReportsAndAddsTheKeysThatRoundsHaveMissed() throws IOException {
    rounds.take(
        altered(
            (_, reply) ->
                reply instanceof BackupReply.Opened it
                    ? new BackupReply.Opened(
                        it.bounds(),
                        it.timeMs(),
                        it.nextSinceMs() + 3_000,
                        true,
                        false,
                        0,
                        0,
                        false)
                    : reply));
    runLoad(300);
    source.pause(3_000);
    rounds.take(source);
    int had = keysInFolder().size();

    long missed = rounds.dueProof().orElseThrow().run(source);
    rounds.take(source);

    assertThat(missed).isPositive().isEqualTo(keysInFolder().size() - had);
    assertRestores();
  }

  @Test
  void aMissingFileIsCopiedAgainAtOnceAndADamagedOneByTheNextProof() throws IOException {
    rounds.take(source);
    folder.delete(manifest().records().getFirst().file());
    rounds.take(source);
    Restore.check(source, folder, _ -> {});

    rounds.take(source);
    folder.rot(manifest().records().getFirst().file(), 40);
    assertThat(rounds.dueProof().orElseThrow().run(source)).isZero();
    rounds.take(source);
    assertRestores();
  }

  @Test
  void aProofThatARepairHasOvertakenIsNotTakenUp() throws IOException {
    rounds.take(source);
    rounds.dueProof().orElseThrow().run(source);
    folder.rot(manifest().records().getFirst().file(), 40);
    folder.rot("backup", 40);

    rounds.take(source);
    rounds.take(source);

    assertRestores();
  }

  @Test
  void aFullDiskLeavesTheLastBackupAndFewerEarlierOnesMakeRoom() throws IOException {
    rounds = roundsKeeping(DAYS.toMillis(1), 0);
    for (int i = 0; i < 3; i++) {
      rounds.take(source);
    }
    folder.setCapacity(folder.usedBytes());

    assertThatThrownBy(() -> rounds.take(source)).isInstanceOf(Disk.FullException.class);
    Restore.check(source, folder, _ -> {});

    roundsKeeping(0, 0).take(source);
    assertRestores();
  }

  @Test
  void aRestoreOutlastsTheRoundsThatDeleteItsFiles() throws IOException {
    rounds.take(source);
    runLoad(200);
    rounds.take(source);
    List<String> files = manifest().files();
    MemoryAccess copy = new MemoryAccess(3, 2, source.millis());
    copy.onCall =
        (_, _) -> {
          copy.onCall = (_, _) -> {};
          takeRoundsAroundAProof();
        };

    Restore.run(copy, folder, _ -> {});

    assertThat(files.stream().filter(name -> !folder.list().contains(name)))
        .anyMatch(name -> name.endsWith(".records"));
    assertThat(folder.openFiles()).isZero();
    load.assertRestored(copy, Long.MAX_VALUE, 0);
  }

  @Test
  void roundsOnAClusterThatThenTakesARestoreGetItsKeys() throws IOException {
    MemoryDisk first = new MemoryDisk(new SplittableRandom(2));
    Backup.take(source, first, BackupUnderLoadTest.SLOWLY, source.random, _ -> {});
    MemoryAccess second = new MemoryAccess(3, 5, source.millis());
    rounds.take(second);
    Restore.run(second, first, _ -> {});

    rounds.take(second);

    MemoryAccess third = new MemoryAccess(3, 6, second.millis());
    Restore.run(third, folder, _ -> {});
    load.assertRestored(third, Long.MAX_VALUE, 0);
  }

  /** A round every 20 minutes and a proof every 60 stand for five seconds and ten minutes. */
  @Test
  void theFilesStopGrowingOnceKeysExpire() throws IOException {
    rounds = roundsKeeping(DAYS.toMillis(1), MINUTES.toMillis(60));
    List<Integer> filesByHour = new ArrayList<>();
    for (int round = 0; round < 3 * 60; round++) {
      source.cluster.clock().advanceMillis(MINUTES.toMillis(20));
      source.ask(Decide.charge("quiet", "round-" + round, tokens(0)));
      rounds.take(source);
      for (BackupRounds.Proof proof : rounds.dueProof().stream().toList()) {
        assertThat(proof.run(source)).isZero();
      }
      if (round % 3 == 0) {
        filesByHour.add((int) filesOf(".records").count());
      }
    }

    // The earlier backups reach back a day, and the oldest has up to 30 hours before that.
    assertThat(filesByHour.subList(54, 60)).allMatch(files -> files < (24 + 30) * 2);
    assertThat(manifest().records()).hasSizeBetween(24, 30 * 2);
    assertThat(filesOf(".manifest")).hasSizeBetween(24, 26);
    assertThat(keysInFolder()).doesNotHaveDuplicates().hasSizeBetween(3 * 24, 3 * 30);
    Restore.check(source, folder, _ -> {});
  }

  private BackupRounds roundsKeeping(long keepMs, long proveEveryMs) throws IOException {
    return new BackupRounds(
        folder, new Backup.Options(0, false, keepMs), proveEveryMs, source.random, said::add);
  }

  private List<String> quickFiles() throws IOException {
    return manifest().slices().stream().filter(it -> it.span().quick()).map(Slice::file).toList();
  }

  private void takeRound() {
    try {
      rounds.take(source);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void takeRoundsAroundAProof() {
    try {
      rounds.dueProof().orElseThrow().run(source);
      rounds.take(source);
      rounds.take(source);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void aRoundKeepsNoKeyThatItsClusterHasLostWithItsUsage() throws IOException {
    MemoryAccess rewound = source.copyForATrial(7);
    rounds.take(source);
    source.ask(Decide.charge("quiet", "lost", tokens(1)));
    rounds.take(source);
    rounds.take(source);
    assertThat(keysInFolder()).contains(Position.of("quiet", "lost"));
    rewound.pause(Math.max(0, source.millis() - rewound.millis()) + 1_000);
    rounds.take(rewound);
    assertThat(keysInFolder()).isNotEmpty().doesNotContain(Position.of("quiet", "lost"));
  }

  @Test
  void aRangeWithoutALeaderHoldsUpOnlyItsOwnWorkspaces() throws IOException {
    RestoreRig rig = new RestoreRig(5);
    MemoryAccess five = rig.source;
    for (String workspace : List.of("torn", "well")) {
      five.ask(CheckedLoad.put(workspace, CheckedLoad.METER, PeriodKind.MONTH, 1_000));
    }
    rig.splitOnto("torn", List.of("n0", "n1", "n2"), List.of("n2", "n3", "n4"));
    rig.splitOnto("well", List.of("n0", "n1", "n2"), List.of("n0", "n1", "n2"));
    five.ask(Decide.charge("torn", "before", tokens(7)));
    rounds.take(five);

    five.cutPower("n3");
    five.cutPower("n4");
    five.pause(3_000);
    five.ask(Decide.charge("well", "after", tokens(5)));
    long nowMs = rig.nowMs();

    assertThat(rounds.take(five).stretchesBehind()).isPositive();
    assertThat(rounds.standing().orElseThrow().completeUntilMs()).isLessThan(nowMs - 3_000);
    MemoryAccess copy = rig.newCluster(0);
    assertThat(Restore.run(copy, folder, _ -> {}).unsureUsage()).isEmpty();
    assertThat(RestoreRig.figures(copy, "well", nowMs)).containsExactly(5L, 0L, 0L);
    assertThat(RestoreRig.figures(copy, "torn", nowMs)).containsExactly(7L, 0L, 0L);

    five.start("n3");
    five.start("n4");
    five.pause(10_000);
    assertThat(rounds.take(five).stretchesBehind()).isZero();
    assertThat(rounds.dueProof().orElseThrow().run(five)).isZero();
  }

  @Test
  void theExportsOfAKilledCommandGiveWayToItsSuccessors() throws IOException {
    rounds.take(source);
    for (String node : source.names) {
      var replica =
          source
              .call(node, new BackupRequest.Inventory(), BackupReply.Inventory.class)
              .replicas()
              .getFirst();
      for (long id = 0; id < 4; id++) {
        source
            .cluster
            .node(node)
            .backup(
                new BackupRequest.Open(id, replica.range(), replica.bounds(), 0, 0, false),
                _ -> {});
      }
    }
    long startMs = source.millis();

    assertThat(rounds.take(source).stretchesBehind()).isZero();
    assertThat(source.millis() - startMs).isLessThan(10_000);
  }

  @Test
  void aFollowerThatCannotFileItsKeysIsPassedOver() throws IOException {
    runLoad(200);
    MemoryDisk full = source.diskOf("n2");
    full.setCapacity(full.usedBytes());
    long startMs = source.millis();

    backUp(source);

    assertThat(source.millis() - startMs).isLessThan(30_000);
    full.setCapacity(Long.MAX_VALUE);
    assertRestores();
  }

  @Test
  void damageToAnEarlierBackupIsFoundByACheckAndWithinADay() throws IOException {
    rounds = roundsKeeping(DAYS.toMillis(2), 0);
    rounds.take(source);
    String image = manifest().files().getFirst();
    rounds.take(source);
    folder.rot(image, 20);

    assertThat(
            Restore.check(source, folder, Restore.Options.ONLY_THE_BACKUP, _ -> {})
                .damagedBackups())
        .singleElement()
        .asString()
        .contains(image);
    source.cluster.clock().advanceMillis(DAYS.toMillis(1));
    source.pause(10_000);
    rounds.take(source);
    rounds.dueProof().orElseThrow().run(source);
    assertThat(said).anyMatch(line -> line.contains("earlier backup") && line.contains(image));
  }

  @Test
  void aFolderWhoseManifestIsDamagedTakesNoOtherClustersBackup() throws IOException {
    rounds = roundsKeeping(DAYS.toMillis(1), 0);
    rounds.take(source);
    rounds.take(source);
    folder.rot("backup", 40);

    assertThatThrownBy(() -> rounds.take(new MemoryAccess(3, 9, source.millis())))
        .isInstanceOf(Backup.WrongFolder.class);
  }
}
