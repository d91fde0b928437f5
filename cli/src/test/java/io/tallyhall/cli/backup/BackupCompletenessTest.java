package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.BackupUnderLoadTest.SLOWLY;
import static io.tallyhall.cli.backup.CheckedLoad.HOT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.api.Position;
import io.tallyhall.cli.backup.BackupManifest.RecordsFile;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.storage.PieceFile;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A run that succeeds has every key, whatever the folder held and whatever one node says. */
class BackupCompletenessTest extends LoadedCluster {
  BackupCompletenessTest() throws IOException {}

  @ParameterizedTest
  @ValueSource(ints = {-2, 2})
  void noNodesClockCostsKeysOrDatesTheBackup(int days) throws IOException {
    backUp(source);
    long beganMs = source.cluster.clock().wallMillis();
    Backup.Result result =
        backUp(
            altered(
                (_, reply) ->
                    reply instanceof BackupReply.Inventory node
                        ? new BackupReply.Inventory(
                            node.cluster(),
                            node.timeMs() + DAYS.toMillis(days),
                            node.retentionMs(),
                            node.settingsVersion(),
                            node.settings(),
                            node.replicas(),
                            node.self())
                        : reply));
    assertThat(Instant.parse(result.backup().completeUntil()).toEpochMilli())
        .isBetween(beganMs, source.cluster.clock().wallMillis());
    assertRestores();
  }

  @Test
  void keysThatArriveUnderOlderTimesAreCopied() throws IOException {
    MemoryDisk first = new MemoryDisk(new SplittableRandom(2));
    Backup.take(source, first, SLOWLY, source.random, _ -> {});
    MemoryAccess second = new MemoryAccess(3, 5, source.millis());
    backUp(second);
    backUp(second);
    Restore.run(second, first, _ -> {});
    backUp(second);
    MemoryAccess third = new MemoryAccess(3, 6, second.millis());
    Restore.run(third, folder, _ -> {});
    load.assertRestored(third, Long.MAX_VALUE, 0);
  }

  @Test
  void aWrongGuessOfWhereNewKeysBeginIsFoundOut() throws IOException {
    backUp(
        altered(
            (_, reply) ->
                reply instanceof BackupReply.Opened opened
                    ? new BackupReply.Opened(
                        opened.bounds(),
                        opened.timeMs(),
                        opened.nextSinceMs() + 3_000,
                        true,
                        false,
                        0,
                        0,
                        false)
                    : reply));
    runLoad(300);
    backUp(source);
    assertRestores();
  }

  @Test
  void splitsAndRestartsCauseNoKeyToBeCopiedAgain() throws IOException {
    backUp(source);
    List<RecordsFile> before = manifest().records();
    List<Position> keys = keysInFolder();
    source.admin(new AdminRequest.Split(HOT, 7, null, 0));
    for (String node : source.names) {
      source.cutPower(node);
      source.start(node);
      source.pause(3_000);
    }
    backUp(source);
    assertThat(manifest().records())
        .extracting(RecordsFile::file)
        .isSubsetOf(before.stream().map(RecordsFile::file).toList());
    assertThat(keysInFolder()).isEqualTo(keys).doesNotHaveDuplicates();
    assertRestores();
  }

  @Test
  void keysLeaveTheFolderOnlyOnceTheClusterHasForgottenThem() throws IOException {
    backUp(source);
    List<Position> keys = keysInFolder();
    assertThat(manifest().retentionMs()).isEqualTo(DAYS.toMillis(1));
    skipHours(23);
    backUp(source);
    assertThat(keysInFolder()).containsAll(keys);
    assertThat(manifest().forgottenThroughMs()).isZero();
    skipHours(52);
    backUp(source);
    assertThat(keysInFolder()).doesNotContainAnyElementsOf(keys);
    assertThat(manifest().forgottenThroughMs()).isPositive();
  }

  @Test
  void aReplicaThatLacksKeysDoesNotTakeThemFromTheFolder() throws IOException {
    backUp(source);
    backUp(
        altered(
            (node, reply) ->
                node.equals("n1") && reply instanceof BackupReply.Page page
                    ? new BackupReply.Page(page.image(), List.of(), List.of(), page.last())
                    : reply));
    assertThat(said).anyMatch(line -> line.startsWith("n1 lacks keys"));
    assertRestores();
  }

  @Test
  void keysThatWereCountedButNotSentFailTheRun() throws IOException {
    backUp(source);
    List<Position> keys = keysInFolder();
    runLoad(200);
    ClusterAccess silent =
        altered(
            (_, reply) ->
                reply instanceof BackupReply.Page page
                    ? new BackupReply.Page(page.image(), List.of(), page.tallies(), page.last())
                    : reply);
    assertThatThrownBy(() -> backUp(silent)).hasMessageContaining("not those it counted");
    assertThat(keysInFolder()).isEqualTo(keys);
  }

  @Test
  void aNodeOfAnOldReleaseFailsTheRunAndIsNamed() throws IOException {
    backUp(source);
    List<Position> keys = keysInFolder();
    assertThatThrownBy(() -> backUp(ofRelease04())).hasMessageContaining("runs release 0.4.0");
    assertThat(keysInFolder()).isEqualTo(keys);
    assertRestores();
  }

  @Test
  void aBackupOfFormat1RestoresAndIsReplacedByTheNextRun() throws IOException {
    backUp(source);
    JsonMapper json = new JsonMapper();
    var old = (ObjectNode) json.readTree(PieceFile.readExisting(folder, "backup").getFirst());
    old.put("format", 1).remove(List.of("retention_ms", "forgotten_through_ms", "tokens_age"));
    old.path("records").forEach(file -> ((ObjectNode) file).remove("spans"));
    old.path("parts").forEach(part -> ((ObjectNode) part).remove("reached"));
    PieceFile.write(folder, "backup", json.writeValueAsBytes(old));
    List<String> oldFiles = manifest().files();
    Instant between = Instant.ofEpochMilli(manifest().newestMs() + 1);
    assertRestores();
    runLoad(200);

    MemoryDisk keeping = folder.copy();
    Backup.take(
        source, keeping, new Backup.Options(0, false, DAYS.toMillis(1)), source.random, _ -> {});
    var older = Restore.Options.ONLY_THE_BACKUP.endingBefore(between);
    assertThat(Restore.check(source, keeping, older, _ -> {}).retentionHours())
        .as("format 1 stays as an earlier generation")
        .isZero();

    backUp(source);
    assertThat(folder.list()).doesNotContainAnyElementsOf(oldFiles);
    assertRestores();
  }

  @Test
  void theNextRunMendsAnyDamageToAnyKindOfFile() throws IOException {
    backUp(source);
    List<Position> keys = keysInFolder();
    List<ClusterAccess.Task<String>> damages =
        List.of(
            folder::rot,
            folder::delete,
            name -> folder.open(name).truncate(0),
            name -> PieceFile.write(folder, name, "other".getBytes(UTF_8)),
            name -> PieceFile.write(folder, name, _ -> {}));
    for (ClusterAccess.Task<String> damage : damages) {
      for (String kind : List.of("backup", ".image", ".records")) {
        damage.run(filesOf(kind).findFirst().orElseThrow());
        backUp(source);
        assertThat(keysInFolder()).isEqualTo(keys);
        assertThat(folder.list()).hasSize(manifest().files().size() + 1);
      }
    }
    assertRestores();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runsThatFailOverALostManifestDeleteOnlyTheirOwnFiles(boolean deleted) throws IOException {
    backUp(source);
    MemoryDisk sound = folder.copy();
    if (deleted) {
      folder.delete("backup");
    } else {
      folder.rot("backup");
    }
    Position hot = Position.home(HOT);
    source.onCall =
        (_, request) -> {
          if (request instanceof BackupRequest.Barrier(Position at) && at.compareTo(hot) > 0) {
            throw new MemoryAccess.Interrupted();
          }
        };
    for (int i = 0; i < 3; i++) {
      assertThatThrownBy(() -> backUp(source)).isInstanceOf(MemoryAccess.Interrupted.class);
    }
    assertThat(filesOf(".image").map(name -> name.substring(0, 16)).distinct()).hasSize(2);
    folder.takeFrom(sound, "backup");
    assertRestores();
  }

  @Test
  void somebodysOwnFileIsNotTakenForADamagedManifest() throws IOException {
    PieceFile.write(folder, "backup", "#!/bin/sh".getBytes(UTF_8));
    assertThatThrownBy(() -> backUp(source)).hasMessageContaining("holds backup, and no backup");
    assertThat(folder.list()).containsExactly("backup");
  }

  @Test
  void aCheckStartsOverIfABackupEndsMeanwhile() throws IOException {
    backUp(source);
    List<Long> read = new ArrayList<>();
    BackupFolder.readBesideBackups(
        List.of(folder),
        () -> {
          BackupManifest manifest = manifest();
          read.add(manifest.id());
          if (read.size() == 1) {
            backUp(source);
          }
          return new BackupFolder(folder).read(manifest.files().getFirst());
        });
    assertThat(read).hasSize(2).endsWith(manifest().id());
  }

  private ClusterAccess ofRelease04() {
    return altered(
        (_, reply) ->
            reply instanceof BackupReply.Inventory node
                ? new BackupReply.Inventory(
                    node.cluster(),
                    node.timeMs(),
                    node.retentionMs(),
                    node.settingsVersion(),
                    node.settings(),
                    node.replicas(),
                    null)
                : reply);
  }

  private void skipHours(int hours) {
    for (int i = 0; i < hours; i++) {
      source.cluster.clock().advanceMillis(HOURS.toMillis(1));
      source.pause(200);
    }
    source.pause(11_000);
  }
}
