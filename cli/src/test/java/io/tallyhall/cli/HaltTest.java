package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.platform.Disk;
import io.tallyhall.server.runtime.FolderDisk;
import io.tallyhall.server.runtime.Halt;
import io.tallyhall.storage.DiskFailures;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

class HaltTest {
  /** Opens files as a node's storage does, until it is stopped. */
  public static final class Hoarder {
    public static void main(String[] arguments) throws IOException {
      LoggerFactory.getLogger(Hoarder.class).info("Started");
      Thread.setDefaultUncaughtExceptionHandler(Halt::because);
      FolderDisk disk = new FolderDisk(Path.of(arguments[0]));
      // A node's classes are in jars that it has open; these are files of their own.
      List<Object> kept = new ArrayList<>(List.of(Halt.class, DiskFailures.class));
      kept.add(Disk.FullException.class);
      while (true) {
        try {
          kept.add(disk.open("file" + kept.size()));
        } catch (IOException e) {
          DiskFailures.stopUnlessFull(e);
        }
      }
    }
  }

  @Test
  void aNodeWhoseOwnFilesUseUpItsLimitDoesNotBlameTheDisk(@TempDir Path dir) throws Exception {
    Process process =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -n 256 && exec \"$@\"",
                "sh",
                System.getProperty("java.home") + "/bin/java",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Hoarder.class.getName(),
                dir.toString())
            .redirectErrorStream(true)
            .start();

    assertThat(process.inputReader().readAllAsString())
        .contains("may open no more files", "ulimit -n")
        .doesNotContain("the disk failed");
    assertThat(process.waitFor()).isEqualTo(70);
  }
}
