package io.tallyhall.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.platform.Disk;
import io.tallyhall.platform.fake.FakeMachine;
import io.tallyhall.platform.fake.MemoryDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class PieceFileTest {
  private static final List<byte[]> OLD = List.of(new byte[] {1, 2, 3});
  private static final List<byte[]> NEW = List.of(new byte[0], new byte[300_000], new byte[] {9});

  private final MemoryDisk disk = new FakeMachine(1).disk();

  @Test
  void aMissingFileIsNotDamage() throws IOException {
    assertThat(PieceFile.read(disk, "state")).isEmpty();
  }

  @Test
  void aPowerCutAtAnyStepLeavesTheOldPiecesOrTheNew() throws IOException {
    for (int seed = 0; seed < 200; seed++) {
      MemoryDisk disk = new FakeMachine(seed).disk();
      PieceFile.write(disk, "state", OLD::forEach);
      disk.crashAfter(seed % 10);
      boolean acknowledged;
      try {
        PieceFile.write(disk, "state", NEW::forEach);
        acknowledged = true;
      } catch (MemoryDisk.Crash e) {
        acknowledged = false;
      }
      disk.powerCut();
      List<byte[]> read = PieceFile.read(disk, "state").orElseThrow();
      assertThat(read).containsExactlyElementsOf(acknowledged || read.size() > 1 ? NEW : OLD);
    }
  }

  @Test
  void whatIsReadAfterAKillSurvivesALaterPowerCut() throws IOException {
    for (int seed = 0; seed < 200; seed++) {
      MemoryDisk disk = new FakeMachine(seed).disk();
      PieceFile.write(disk, "state", OLD::forEach);
      disk.crashAfter(seed % 6);
      assertThatThrownBy(() -> PieceFile.write(disk, "state", NEW::forEach))
          .isInstanceOf(MemoryDisk.Crash.class);
      disk.kill();
      List<byte[]> read = PieceFile.read(disk, "state").orElseThrow();
      disk.powerCut();
      assertThat(PieceFile.read(disk, "state").orElseThrow()).containsExactlyElementsOf(read);
    }
  }

  @Test
  void everyFlippedBitAndEveryTruncationIsDamage() throws IOException {
    PieceFile.write(disk, "state", OLD::forEach);
    for (int offset = 0; offset < disk.size("state"); offset++) {
      MemoryDisk rotten = disk.copy();
      rotten.rot("state", offset);
      assertThatThrownBy(() -> PieceFile.read(rotten, "state"))
          .isInstanceOf(DamagedException.class);
      MemoryDisk cut = disk.copy();
      cut.open("state").truncate(offset);
      if (offset == disk.size("state") - Integer.BYTES) {
        // It is then as release 0.8.0 wrote it.
        assertThat(PieceFile.read(cut, "state").orElseThrow()).containsExactlyElementsOf(OLD);
      } else {
        assertThatThrownBy(() -> PieceFile.read(cut, "state")).isInstanceOf(DamagedException.class);
      }
    }
  }

  @Test
  void theContentOfAnotherFileIsDamage() throws IOException {
    PieceFile.write(disk, "other", OLD::forEach);
    disk.rename("other", "state");

    assertThatThrownBy(() -> PieceFile.read(disk, "state"))
        .hasMessage("state has the content of another file");
  }

  @Test
  void soIsAShorterFileOfAnEarlierReleaseAtTheStartOfAnother() throws IOException {
    PieceFile.write(disk, "state", OLD::forEach);
    disk.open("state").write(disk.size("state") - Integer.BYTES, ByteBuffer.allocate(100));

    assertThatThrownBy(() -> PieceFile.read(disk, "state")).isInstanceOf(DamagedException.class);
  }

  @Test
  void aFullDiskKeepsTheOldFileAndNoDraft() throws IOException {
    PieceFile.write(disk, "state", OLD::forEach);
    disk.setCapacity(1_000);
    assertThatThrownBy(() -> PieceFile.write(disk, "state", NEW::forEach))
        .isInstanceOf(Disk.FullException.class);
    assertThat(disk.list()).containsExactly("state");
    assertThat(PieceFile.read(disk, "state").orElseThrow()).containsExactlyElementsOf(OLD);
  }

  @Test
  void aDraftThatIsDeletedMeanwhileIsWrittenAgain() throws IOException {
    PieceFile.write(
        disk,
        "state",
        pieces -> {
          OLD.forEach(pieces);
          disk.delete("state.draft");
        });

    disk.powerCut();
    assertThat(PieceFile.read(disk, "state").orElseThrow()).containsExactlyElementsOf(OLD);
  }
}
