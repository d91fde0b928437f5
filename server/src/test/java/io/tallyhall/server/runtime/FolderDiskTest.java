package io.tallyhall.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.platform.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderDiskTest {
  @TempDir Path dir;

  @Test
  void aFileThatCannotBeExaminedFailsTheListing() throws IOException {
    try (FolderDisk disk = new FolderDisk(dir)) {
      Files.createSymbolicLink(dir.resolve("log"), dir.resolve("log"));

      assertThatThrownBy(disk::list).isInstanceOf(IOException.class).hasMessageContaining("log");
    }
  }

  @Test
  void aFileIsFreedInStepsUnlessACopySharesIt() throws IOException {
    Files.write(dir.resolve("own"), new byte[100]);
    Files.createLink(dir.resolve("copy"), Files.write(dir.resolve("shared"), new byte[100]));

    try (FolderDisk disk = new FolderDisk(dir)) {
      for (String name : List.of("own", "shared", "missing")) {
        disk.freeBeyond(name, 10);
      }
    }

    assertThat(dir.resolve("own")).hasSize(10);
    assertThat(dir.resolve("copy")).hasSize(100);
    assertThat(dir.resolve("missing")).doesNotExist();
  }

  @Test
  void aLanesDeletedFolderIsMadeAgain() throws IOException {
    try (FolderDisk disk = new FolderDisk(dir)) {
      Disk lane = disk.ofLane(1);

      Files.delete(dir.resolve("lane-1"));
      assertThat(lane.freeBytes()).isPositive();
      Files.delete(dir.resolve("lane-1"));
      lane.syncNames();
      Files.delete(dir.resolve("lane-1"));
      lane.open("log").close();

      assertThat(lane.list()).containsExactly("log");
    }
  }

  @Test
  void aDeletedLockIsTakenAgain() throws IOException {
    Path file = dir.resolve(FolderLock.NAME);
    try (FolderLock lock = new FolderLock(dir)) {
      Files.delete(file);

      assertThat(lock.takeAgainIfDeleted()).isTrue();

      try (FileChannel second = FileChannel.open(file, StandardOpenOption.WRITE)) {
        assertThatThrownBy(second::tryLock).isInstanceOf(OverlappingFileLockException.class);
      }
    }
  }

  @Test
  void aLargeFileReadsBackAfterItIsRenamedAndDeleted() throws IOException {
    byte[] content = new byte[3_000_001];
    new Random(1).nextBytes(content);
    try (FolderDisk disk = new FolderDisk(dir.resolve("new/data"));
        Disk.File file = disk.open("draft")) {
      file.write(5, ByteBuffer.wrap(content));
      disk.rename("draft", "final");
      assertThat(disk.list()).containsExactly("final");
      disk.delete("final");
      ByteBuffer read = ByteBuffer.allocate(content.length);
      file.read(5, read);
      assertThat(read.array()).isEqualTo(content);
      assertThatThrownBy(() -> file.read(6, read.clear())).isInstanceOf(EOFException.class);
    }
  }
}
