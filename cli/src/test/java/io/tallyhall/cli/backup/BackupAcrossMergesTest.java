package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.HOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.platform.fake.MemoryDisk;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupAcrossMergesTest {
  private final MemoryAccess source = MemoryAccess.merging();
  private final CheckedLoad load = new CheckedLoad(source, 5_000);
  private final MemoryDisk folder = new MemoryDisk(new SplittableRandom(1));

  BackupAcrossMergesTest() {
    split(2);
    runLoad();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void aSliceThatIsAbsorbedDuringABackupCountsOnce(boolean afterHome, boolean splitsAgain)
      throws IOException {
    AtomicBoolean merged = new AtomicBoolean();
    Position home = Position.home(HOT);
    source.onCall =
        (_, request) -> {
          if (request instanceof BackupRequest.Barrier(Position at)
              && at.workspace() == home.workspace()
              && at.equals(home) != afterHome
              && !merged.getAndSet(true)) {
            merge();
            split(splitsAgain ? 2 : 1);
          }
        };

    backUp(false);

    assertThat(merged).isTrue();
    assertRestores();
  }

  @Test
  void aBackupBuildsOnOneFromBeforeAMerge() throws IOException {
    long first = backUp(false).backup().recordBytes();
    merge();

    assertThat(backUp(false).backup().recordBytes()).isEqualTo(first);

    runLoad();
    backUp(false);
    assertRestores();
  }

  @Test
  void aSalvagePrefersAMergedSurvivorToTheSlicesInTheFolder() throws IOException {
    backUp(false);
    merge();
    runLoad();
    source.cutPower("n0");
    source.cutPower("n1");

    assertThat(backUp(true).backup().salvaged())
        .isNotEmpty()
        .allMatch(part -> part.source().equals("survivor"));
    assertRestores();
  }

  private void split(int ways) {
    source.admin(new AdminRequest.Split(HOT, ways, null, 0));
  }

  private void merge() {
    split(1);
    source.await("the merge", () -> source.ranges(HOT).size() == 1);
  }

  private void runLoad() {
    source.everyStep = load::step;
    source.pause(200);
    source.everyStep = () -> {};
    source.pause(2_000);
  }

  private Backup.Result backUp(boolean salvage) throws IOException {
    return Backup.take(
        source, folder, new Backup.Options(8_000_000, salvage, 0), source.random, _ -> {});
  }

  private void assertRestores() throws IOException {
    MemoryAccess copy = new MemoryAccess(4, 2, source.millis());
    Restore.run(copy, folder, _ -> {});
    load.assertRestored(copy, Long.MAX_VALUE, 0);
  }
}
