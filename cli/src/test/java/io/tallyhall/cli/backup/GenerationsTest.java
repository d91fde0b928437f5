package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.METER;
import static io.tallyhall.cli.backup.CheckedLoad.put;
import static io.tallyhall.cli.backup.CheckedLoad.tokens;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.cli.backup.Generations.Generation;
import io.tallyhall.platform.fake.MemoryDisk;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Several backups in one folder. */
class GenerationsTest {
  private final MemoryAccess source = new MemoryAccess(3, 1, 0);
  private final MemoryDisk folder = new MemoryDisk(new SplittableRandom(1));

  GenerationsTest() throws IOException {
    source.ask(put("shop", METER, PeriodKind.LIFETIME, 100));
    source.ask(Decide.charge("shop", "good", tokens(7)));
  }

  @Test
  void aBackupThatReadItsTokensAfterAMistakeIsNotFromBeforeIt() throws IOException {
    List<Instant> mistakes = new ArrayList<>();
    source.onCall = (_, _) -> mistakes.add(aMomentLater());
    backUp(DAYS.toMillis(1));
    // Its last calls ask each node for the settings.
    Instant mistake = mistakes.get(mistakes.size() - source.names.size());

    assertThatThrownBy(() -> Restore.check(source, folder, before(mistake), _ -> {}))
        .hasMessageContaining("no backup in the folder ended before");
  }

  @Test
  void aBackupOfAMistakeLeavesTheOneBeforeIt() throws IOException {
    backUp(DAYS.toMillis(1));
    Instant mistake = aMomentLater();
    source.ask(Decide.charge("shop", "mistake", tokens(90)));
    for (int i = 0; i < 3; i++) {
      backUp(DAYS.toMillis(1));
    }

    assertThat(
            Restore.check(source, folder, Restore.Options.ONLY_THE_BACKUP, _ -> {}).generations())
        .hasSize(3);
    MemoryAccess copy = new MemoryAccess(3, 2, source.millis());
    Restore.run(copy, folder, before(mistake), _ -> {});
    assertThat(CheckedLoad.usage(copy, "shop").used()).isEqualTo(7);
    assertThat(copy.ask(Decide.lookup("shop", "good")).status()).isEqualTo(Status.FOUND);
    assertThat(copy.ask(Decide.lookup("shop", "mistake")).status()).isEqualTo(Status.NOT_FOUND);

    assertThatThrownBy(
            () -> Restore.check(source, folder, before(mistake.minusSeconds(60)), _ -> {}))
        .hasMessageContaining("no backup in the folder ended before");
  }

  @Test
  void aDayOfRunsEachMinuteLeavesOneForEachHourAndTheLast() {
    List<Generation> kept = List.of();
    long nowMs = 0;
    for (int run = 0; run < 30 * 60 + 30; run++) {
      List<Generation> earlier = new ArrayList<>(kept);
      earlier.add(new Generation("m" + run, run, nowMs, nowMs, nowMs, nowMs, List.of()));
      nowMs += MINUTES.toMillis(1);
      kept = Generations.kept(earlier, nowMs, DAYS.toMillis(1));
    }

    assertThat(kept).hasSize(26);
    assertThat(kept.getFirst().beganAtMs()).isEqualTo(HOURS.toMillis(6));
    assertThat(kept.subList(0, 25)).allMatch(each -> each.beganAtMs() % HOURS.toMillis(1) == 0);
    assertThat(kept.getLast().beganAtMs()).isEqualTo(nowMs - MINUTES.toMillis(1));
    assertThat(Generations.kept(kept, nowMs + DAYS.toMillis(7), DAYS.toMillis(1)))
        .containsExactly(kept.getLast());
  }

  @Test
  void eachHourKeepsItsBackupWhileARangeIsStopped() {
    long stoppedAtMs = 0;
    List<Generation> hourly = new ArrayList<>();
    for (int hour = 0; hour < 10; hour++) {
      long nowMs = HOURS.toMillis(hour);
      hourly.add(new Generation("m" + hour, hour, stoppedAtMs, nowMs, nowMs, nowMs, List.of()));
    }

    assertThat(Generations.kept(hourly, HOURS.toMillis(10), DAYS.toMillis(1))).isEqualTo(hourly);
  }

  @Test
  void aPowerCutAtAnyPointLeavesEveryListedBackupSoundAndTheNextRunTidies() throws IOException {
    backUp(DAYS.toMillis(1));
    Instant afterTheFirst = aMomentLater();
    backUp(DAYS.toMillis(1));
    backUp(DAYS.toMillis(1));
    boolean finished = false;
    for (int operations = 0; !finished; operations++) {
      source.ask(Decide.charge("shop", "k" + operations, tokens(0)));
      folder.crashAfter(operations);
      try {
        backUp(DAYS.toMillis(1));
        finished = true;
      } catch (MemoryDisk.Crash _) {
        // The folder is judged below.
      }
      folder.powerCut();
      Restore.check(source, folder, before(afterTheFirst), _ -> {});
      for (Generation each : generations()) {
        Restore.check(source, folder, before(Instant.ofEpochMilli(each.newestMs() + 1)), _ -> {});
      }
    }

    backUp(DAYS.toMillis(1));
    Set<String> named = new HashSet<>();
    for (Generation each : generations()) {
      named.add(each.manifest());
      named.addAll(each.files());
    }
    assertThat(folder.list()).containsExactlyInAnyOrderElementsOf(named);
    backUp(0);
    assertThat(folder.list()).hasSize(generations().getFirst().files().size() + 1);
  }

  @Test
  void aLostManifestCostsOnlyTheNewestBackup() throws IOException {
    backUp(DAYS.toMillis(1));
    Instant between = aMomentLater();
    backUp(DAYS.toMillis(1));
    folder.rot("backup");

    assertThatThrownBy(() -> Restore.check(source, folder, _ -> {}))
        .hasMessageContaining("--before");
    String first = Restore.check(source, folder, before(between), _ -> {}).backup().completeUntil();
    backUp(DAYS.toMillis(1));
    assertThat(Restore.check(source, folder, before(between), _ -> {}).backup().completeUntil())
        .isEqualTo(first);
  }

  @Test
  void keepingFewerMakesRoomOnAFullDisk() throws IOException {
    for (int i = 0; i < 3; i++) {
      backUp(DAYS.toMillis(1));
    }
    folder.setCapacity(folder.usedBytes());

    assertThatThrownBy(() -> backUp(DAYS.toMillis(1))).isInstanceOf(IOException.class);
    assertThat(generations()).hasSize(3);
    backUp(0);
    assertThat(generations()).hasSize(1);
    Restore.check(source, folder, _ -> {});
  }

  @Test
  void noEarlierBackupMakesRoomWhileTheNewestIsDamaged() throws IOException {
    backUp(DAYS.toMillis(1));
    backUp(DAYS.toMillis(1));
    generations().getLast().files().stream()
        .filter(it -> it.endsWith(".image"))
        .forEach(folder::rot);
    folder.setCapacity(0);

    assertThatThrownBy(() -> backUp(0)).isInstanceOf(IOException.class);
    assertThat(generations()).hasSize(2);
  }

  private Instant aMomentLater() {
    source.pause(100);
    Instant now = Instant.ofEpochMilli(source.cluster.clock().wallMillis());
    source.pause(100);
    return now;
  }

  private List<Generation> generations() throws IOException {
    return new BackupFolder(folder).generations();
  }

  private void backUp(long keepMs) throws IOException {
    Backup.take(source, folder, new Backup.Options(0, false, keepMs), source.random, _ -> {});
  }

  private static Restore.Options before(Instant time) {
    return Restore.Options.ONLY_THE_BACKUP.endingBefore(time);
  }
}
