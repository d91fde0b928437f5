package io.tallyhall.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.platform.BootNote;
import io.tallyhall.platform.BootNote.Content;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

@EnabledOnOs(OS.LINUX)
class BootNoteFolderTest {
  private static final long NODE = 7;
  private static final Content CONTENT = new Content(1, 2, 3, 4, 5);

  static final class OnTmpfs implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "notes");
    }
  }

  @TempDir(factory = OnTmpfs.class)
  Path tmpfs;

  @TempDir Path data;

  private BootNote running;
  private Path folder;

  @BeforeEach
  void start() throws IOException {
    running = shelf().open(NODE);
    running.write(CONTENT);
    folder = list(tmpfs).getFirst();
  }

  @Test
  void theNextProcessFindsTheLastEnd() throws IOException {
    assertThat(running.found()).isNull();
    running.advance(9);
    endTheProcess();

    assertThat(shelf().open(NODE).found()).isEqualTo(new Content(1, 2, 3, 4, 9));
  }

  @Test
  void aNoteOfAnotherBootFolderOrAddressIsNotFound() throws IOException {
    for (BootNoteFolder other :
        List.of(
            new BootNoteFolder(tmpfs, "later boot", data, "here:1"),
            new BootNoteFolder(tmpfs, "boot", tmpfs, "here:1"),
            new BootNoteFolder(tmpfs, "boot", data, "here:2"))) {
      endTheProcess();
      assertThat(other.open(NODE)).isInstanceOf(BootNoteFile.class).returns(null, BootNote::found);
    }
  }

  @Test
  void aSecondProcessOfOneIdentityHasNoNote() throws IOException {
    assertThat(shelf().open(NODE)).isSameAs(BootNote.NONE);
  }

  @Test
  void theOldestUnusedNotesMakeRoom() throws IOException {
    Files.setLastModifiedTime(folder.resolve("" + NODE), FileTime.fromMillis(0));
    for (long node = 100; node < 100 + BootNoteFolder.MAX_NOTES; node++) {
      Path left = Files.createFile(folder.resolve("" + node));
      Files.setLastModifiedTime(left, FileTime.fromMillis(1_000 * node));
    }

    shelf().open(8);

    assertThat(list(folder))
        .hasSize(BootNoteFolder.MAX_NOTES)
        .map(file -> file.getFileName().toString())
        .contains("7", "8", "102")
        .doesNotContain("100", "101");
  }

  @Test
  void aFolderThatIsNoTmpfsOrNotPrivateIsRefused() throws IOException {
    assertThatThrownBy(() -> BootNoteFolder.on(Path.of("/proc"), data, "here:1"))
        .hasMessage("--boot-notes cannot be used: /proc is not on a tmpfs");
    assertThatThrownBy(() -> BootNoteFolder.on(tmpfs.resolve("typo"), data, "here:1"))
        .hasMessageEndingWith("typo does not exist");
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));
    assertThatThrownBy(() -> BootNoteFolder.on(tmpfs, data, "here:1"))
        .hasMessageEndingWith("is not this user's alone");
  }

  private BootNoteFolder shelf() throws IOException {
    return new BootNoteFolder(tmpfs, "boot", data, "here:1");
  }

  /** The same bytes in a file that nobody has locked. */
  private void endTheProcess() throws IOException {
    Path file = folder.resolve("" + NODE);
    byte[] bytes = Files.readAllBytes(file);
    Files.delete(file);
    Files.write(file, bytes);
  }

  private static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    }
  }
}
